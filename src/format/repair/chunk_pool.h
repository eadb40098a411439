// The equal chunks in which a stream's rows lie as they aired, and in which a cache keeps its pages.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/record/bytes.h"

namespace kestrel::repair {

/// A chunk stays while it is pinned, or while any of its bytes are claimed by a page. So a page need not be
/// copied out of its rows, and those rows serve repair for as long as the page is kept.
class ChunkPool {
 public:
  using Index = std::uint32_t;
  /// Counts the bytes of all chunks, by index. Bytes that pass the end of a chunk go on in the next that it
  /// is linked to.
  using Location = std::uint32_t;
  /// Who has pinned a chunk: a bulk stream by its number, or the cache while it copies pages into it.
  using Holder = std::uint8_t;
  static constexpr Holder kCache = 16;
  /// Names a chunk until that is freed.
  struct Ticket {
    Index index = 0;
    std::uint32_t serial = 0;
  };

  /// Its chunks suit a cache of that size.
  explicit ChunkPool(std::size_t cache_bytes);

  [[nodiscard]] std::size_t chunk_bytes() const { return std::size_t{1} << chunk_bits_; }
  [[nodiscard]] unsigned chunk_bits() const { return chunk_bits_; }

  /// The new chunk is pinned.
  Ticket open(Holder holder);
  [[nodiscard]] bool has(Ticket ticket) const {
    return ticket.serial != 0 && ticket.index < chunks_.size() &&
           chunks_[ticket.index].serial == ticket.serial;
  }
  [[nodiscard]] std::uint8_t* bytes(Index index) const { return chunks_[index].bytes.get(); }
  [[nodiscard]] bool is_pinned(Index index) const { return chunks_[index].holder != kNobody; }
  [[nodiscard]] bool is_claimed(Index index) const { return chunks_[index].claimed > 0; }
  void pin(Index index, Holder holder);
  void unpin(Index index);
  /// Says that no sum will need a chunk's rows any more.
  void retire(Index index);
  void link(Index index, Index next) { chunks_[index].next = next; }

  /// Says that a frame which is being given out lies there, in pinned chunks. An empty one ends the offer.
  void offer(ByteView frame, Location location = 0) { offer_ = {frame, location}; }
  /// Claims `head` and `body` where they are, if `body` is a part of the frame on offer and follows the same
  /// bytes as `head` has.
  std::optional<Location> claim_offered(ByteView head, ByteView body);
  void claim(Location location, std::size_t size);
  void release(Location location, std::size_t size);
  void release_all();

  /// Visits each chunk that the bytes lie in, with the offset and the count of those in it.
  template <typename Visit>
  void each_part(Location location, std::size_t size, const Visit& visit) const {
    Index index = location >> chunk_bits_;
    for (std::size_t offset = location & (chunk_bytes() - 1); size > 0; offset = 0) {
      const std::size_t count = std::min(size, chunk_bytes() - offset);
      size -= count;
      visit(std::exchange(index, chunks_[index].next), offset, count);
    }
  }

  /// Whether it would be worth moving a chunk's pages in order to free it.
  [[nodiscard]] bool is_sparse(Index index) const { return spare_in(chunks_[index]) > 0; }
  /// What that would free in all.
  [[nodiscard]] std::size_t wasted_bytes() const { return spare_[kNobody]; }
  /// What no page has claimed in the chunks that a stream has pinned, and in those of all streams.
  [[nodiscard]] std::size_t pinned_bytes(Holder holder) const { return spare_[holder]; }
  [[nodiscard]] std::size_t pinned_bytes() const;
  [[nodiscard]] std::size_t claimed_bytes() const { return claimed_bytes_; }
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Asserts that the chunks add up to its counts, and that none is kept without a reason.
  void check_invariants() const;

 private:
  static constexpr Holder kNobody = kCache + 1;
  enum class Content : std::uint8_t { kPages, kOldRows, kRowsInWindow };
  struct Chunk {
    std::unique_ptr<std::uint8_t[]> bytes;  // NOLINT(*-c-arrays): a vector would clear them
    Index next = 0;
    std::uint32_t serial = 0;  ///< Zero while it is free.
    std::uint16_t claimed = 0;
    Holder holder = kNobody;
    Content content = Content::kPages;
  };

  /// Its part of its holder's count.
  [[nodiscard]] std::size_t spare_in(const Chunk& chunk) const;
  /// Every change to a chunk's claims or holder goes through here, which frees it if nothing keeps it.
  void update(Index index, std::size_t claimed, Holder holder);

  unsigned chunk_bits_;
  std::vector<Chunk> chunks_;
  std::vector<Index> free_;
  std::uint32_t last_serial_ = 0;
  std::size_t claimed_bytes_ = 0;
  std::array<std::size_t, kNobody + 1> spare_{};  ///< By holder.
  std::pair<ByteView, Location> offer_;
};

}  // namespace kestrel::repair
