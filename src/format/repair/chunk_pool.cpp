#include "format/repair/chunk_pool.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/record/assert.h"
#include "format/wire/manifest.h"

namespace kestrel::repair {
namespace {

static_assert(ChunkPool::kCache == wire::kMostBulkStreams);

/// A pool that is nearly empty keeps the lists for this many chunks, which is what the least cache holds.
constexpr std::size_t kMostIdleChunks = 256;
/// By its content: a chunk is sparse if this part of it is unclaimed. Rows have their frames' headings too,
/// and freeing those of the window spoils the sums that take them.
constexpr std::array<std::size_t, 3> kSparseDivisors{32, 16, 4};

}  // namespace

ChunkPool::ChunkPool(std::size_t cache_bytes)
    : chunk_bits_(
          std::countr_zero(std::clamp<std::size_t>(std::bit_floor(cache_bytes / 2048), 1024, 16 * 1024))) {}

std::size_t ChunkPool::spare_in(const Chunk& chunk) const {
  const std::size_t spare = chunk.serial == 0 ? 0 : chunk_bytes() - chunk.claimed;
  const std::size_t usual = chunk_bytes() / kSparseDivisors[static_cast<std::size_t>(chunk.content)];
  return chunk.holder != kNobody || spare > usual ? spare : 0;
}

void ChunkPool::update(Index index, std::size_t claimed, Holder holder) {
  Chunk& chunk = chunks_[index];
  KESTREL_ASSERT(chunk.serial != 0 && claimed <= chunk_bytes());
  spare_[chunk.holder] -= spare_in(chunk);
  claimed_bytes_ = claimed_bytes_ + claimed - chunk.claimed;
  chunk.claimed = static_cast<std::uint16_t>(claimed);
  chunk.holder = holder;
  if (claimed > 0 || holder != kNobody) {
    spare_[holder] += spare_in(chunk);
    return;
  }
  chunk = {};
  free_.push_back(index);
  std::ranges::push_heap(free_, std::greater());
  // After a burst of pages, the lists alone could take the room that a small cache needs for its reads.
  if (chunks_.capacity() <= kMostIdleChunks || chunks_.size() - free_.size() > kMostIdleChunks / 4 ||
      chunks_.back().serial != 0)
    return;
  while (!chunks_.empty() && chunks_.back().serial == 0) chunks_.pop_back();
  std::erase_if(free_, [this](Index each) { return each >= chunks_.size(); });
  std::ranges::make_heap(free_, std::greater());
  chunks_.shrink_to_fit();
  free_.shrink_to_fit();
}

ChunkPool::Ticket ChunkPool::open(Holder holder) {
  if (free_.empty()) {
    KESTREL_ASSERT(chunks_.size() << chunk_bits_ <= UINT32_MAX);
    free_.push_back(static_cast<Index>(chunks_.size()));
    chunks_.emplace_back();
  }
  // The lowest goes first, so that the lists can shrink.
  std::ranges::pop_heap(free_, std::greater());
  const Index index = free_.back();
  free_.pop_back();
  last_serial_ = std::max(last_serial_ + 1, 1U);
  chunks_[index] = {
      .bytes = std::make_unique_for_overwrite<std::uint8_t[]>(chunk_bytes()),  // NOLINT(*-c-arrays)
      .serial = last_serial_,
      .holder = holder,
      .content = holder == kCache ? Content::kPages : Content::kRowsInWindow};
  spare_[holder] += chunk_bytes();
  return {index, last_serial_};
}

void ChunkPool::pin(Index index, Holder holder) {
  if (chunks_[index].holder == holder) return;
  KESTREL_ASSERT(!is_pinned(index));
  update(index, chunks_[index].claimed, holder);
}

void ChunkPool::unpin(Index index) { update(index, chunks_[index].claimed, kNobody); }

void ChunkPool::retire(Index index) {
  Chunk& chunk = chunks_[index];
  spare_[chunk.holder] -= spare_in(chunk);
  chunk.content = Content::kOldRows;
  spare_[chunk.holder] += spare_in(chunk);
}

std::optional<ChunkPool::Location> ChunkPool::claim_offered(ByteView head, ByteView body) {
  const auto& [frame, start] = offer_;
  const std::size_t at =
      std::bit_cast<std::uintptr_t>(body.data()) - std::bit_cast<std::uintptr_t>(frame.data());
  if (body.empty() || at < head.size() || at >= frame.size() || body.size() > frame.size() - at ||
      !std::ranges::equal(head, frame.subspan(at - head.size(), head.size())))
    return std::nullopt;
  Location location = 0;
  each_part(start, at - head.size() + 1, [&](Index index, std::size_t offset, std::size_t count) {
    location = static_cast<Location>((std::size_t{index} << chunk_bits_) + offset + count - 1);
  });
  // A faulty sender's rows may say that frames overlap.
  bool fits = true;
  each_part(location, head.size() + body.size(), [&](Index index, std::size_t, std::size_t count) {
    fits = fits && chunks_[index].claimed + count <= chunk_bytes();
  });
  if (!fits) return std::nullopt;
  claim(location, head.size() + body.size());
  return location;
}

void ChunkPool::claim(Location location, std::size_t size) {
  each_part(location, size, [this](Index index, std::size_t, std::size_t count) {
    KESTREL_ASSERT(is_pinned(index));
    update(index, chunks_[index].claimed + count, chunks_[index].holder);
  });
}

void ChunkPool::release(Location location, std::size_t size) {
  each_part(location, size, [this](Index index, std::size_t, std::size_t count) {
    update(index, chunks_[index].claimed - count, chunks_[index].holder);
  });
}

void ChunkPool::release_all() {
  for (Index index = 0; index < chunks_.size(); ++index) {
    const Holder holder = chunks_[index].holder;
    if (chunks_[index].serial != 0) update(index, 0, holder == kCache ? kNobody : holder);
  }
}

std::size_t ChunkPool::pinned_bytes() const {
  return std::accumulate(spare_.begin(), spare_.begin() + kCache, std::size_t{0});
}

std::size_t ChunkPool::memory_bytes() const {
  constexpr std::size_t kHeapHeaderBytes = 16;
  return (chunks_.size() - free_.size()) * (chunk_bytes() + kHeapHeaderBytes) +
         chunks_.capacity() * sizeof(Chunk) + free_.capacity() * sizeof(Index);
}

void ChunkPool::check_invariants() const {
  std::array<std::size_t, kNobody + 1> spare{};
  std::size_t claimed = 0;
  std::size_t free = 0;
  for (const Chunk& chunk : chunks_) {
    KESTREL_ASSERT((chunk.serial != 0) == (chunk.claimed > 0 || chunk.holder != kNobody));
    spare[chunk.holder] += spare_in(chunk);
    claimed += chunk.claimed;
    free += chunk.serial == 0 ? 1 : 0;
  }
  KESTREL_ASSERT(spare == spare_ && claimed == claimed_bytes_ && free == free_.size());
}

}  // namespace kestrel::repair
