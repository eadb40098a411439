// Holds pages' bytes in equal chunks: where their rows lie, or else end to end in lanes.
#pragma once

#include <map>
#include <memory>

#include "base/record/bytes.h"
#include "format/repair/chunk_pool.h"

namespace kestrel::core {

/// Pages of one disk are replaced in the order in which they came, so their chunks empty by themselves.
class PageArena {
 public:
  using Location = repair::ChunkPool::Location;
  /// Pages that will live about equally long share a lane.
  using Lane = std::uint32_t;
  /// A location can name no more.
  static constexpr std::size_t kMostBytes = 4'000'000'000;

  /// No other arena may have pages in that pool.
  explicit PageArena(std::shared_ptr<repair::ChunkPool> pool) : pool_(std::move(pool)) {}
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;
  ~PageArena() { pool_->release_all(); }

  /// Keeps the two together. They stay where they are if they are of a frame that is being received, and are
  /// otherwise copied into the lane.
  Location add(Lane lane, ByteView head, ByteView body);
  void remove(Location location, std::size_t size);
  /// The bytes are gathered in `scratch` if they do not lie together.
  [[nodiscard]] ByteView read(Location location, std::size_t size, Bytes& scratch) const;
  /// Asks the processor for what read() and a reader of the first bytes will need.
  void prefetch(Location location, std::size_t size) const;

  /// Whether moving these bytes would help to empty a chunk.
  [[nodiscard]] bool is_stranded(Location location, std::size_t size) const;
  /// What moving all those would free.
  [[nodiscard]] std::size_t wasted_bytes() const { return pool_->wasted_bytes(); }
  [[nodiscard]] std::size_t live_bytes() const { return pool_->claimed_bytes(); }
  /// It counts the chunks that only repair keeps too, since evicting their pages has freed nothing.
  [[nodiscard]] std::size_t memory_bytes() const { return pool_->memory_bytes(); }
  void check_invariants() const { pool_->check_invariants(); }

 private:
  using Index = repair::ChunkPool::Index;
  /// The pinned chunk that a lane is filling.
  struct End {
    Index chunk = 0;
    std::size_t used = 0;
  };

  std::shared_ptr<repair::ChunkPool> pool_;
  std::map<Lane, End> ends_;
};

}  // namespace kestrel::core
