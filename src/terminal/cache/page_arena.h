// Holds pages' bytes end to end in equal chunks, with no heap block for each.
#pragma once

#include <map>
#include <memory>

#include "base/record/bytes.h"

namespace kestrel::core {

/// Pages of one disk are replaced in the order in which they came, so their chunks empty by themselves.
class PageArena {
 public:
  using Location = std::uint32_t;
  /// Pages that will live about equally long share a lane.
  using Lane = std::uint32_t;
  /// A location can name no more.
  static constexpr std::size_t kMostBytes = 4'000'000'000;

  explicit PageArena(std::size_t cache_bytes);

  Location add(Lane lane, std::initializer_list<ByteView> pieces);
  void remove(Location location, std::size_t size);
  /// The bytes are gathered in `scratch` if they do not lie together.
  [[nodiscard]] ByteView read(Location location, std::size_t size, Bytes& scratch) const;
  /// Asks the processor for what read() and a reader of the first bytes will need.
  void prefetch(Location location, std::size_t size) const;

  /// Whether moving these bytes would help to empty a chunk.
  [[nodiscard]] bool is_stranded(Location location, std::size_t size) const;
  /// What chunks that are no longer being filled have room for.
  [[nodiscard]] std::size_t wasted_bytes() const;
  [[nodiscard]] std::size_t live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  using Room = std::unique_ptr<std::uint8_t[]>;  // NOLINT(*-c-arrays): a vector would clear it
  struct Chunk {
    Room bytes;
    std::uint32_t next = kNone;  ///< Where a page that passes its end goes on.
    std::uint16_t live_bytes = 0;
    bool filling = false;
  };
  struct End {
    std::uint32_t chunk = kNone;
    std::size_t used = 0;
  };

  /// Visits each chunk that the bytes lie in, with the offset and the count of those in it.
  template <typename Visit>
  void each_part(Location location, std::size_t size, const Visit& visit) const;
  void extend(End& end);
  /// Asks the processor for the room that a lane's next bytes will take.
  void prefetch_room(End end, std::size_t size) const;
  void release_if_empty(std::uint32_t index);

  std::size_t chunk_bytes_;
  std::vector<Chunk> chunks_;
  std::vector<std::uint32_t> free_;
  std::map<Lane, End> ends_;
  /// Of chunks that have just emptied. The heap is slow to take back and give out blocks of this size.
  std::vector<Room> spares_;
  std::size_t live_bytes_ = 0;
};

}  // namespace kestrel::core
