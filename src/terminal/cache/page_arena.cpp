#include "terminal/cache/page_arena.h"

#include <algorithm>

#include "base/record/prefetch.h"

namespace kestrel::core {
namespace {

/// An empty arena keeps the lists for this many chunks, which is twice what the least cache holds.
constexpr std::size_t kMostIdleChunks = 512;
/// Lanes free and take chunks in turn, so a few spare ones serve them all. A small arena keeps none.
constexpr std::size_t kMostSpareChunks = 4;
constexpr std::size_t kChunksForEachSpare = 512;

}  // namespace

PageArena::PageArena(std::size_t cache_bytes)
    : chunk_bytes_(std::clamp<std::size_t>(std::bit_floor(cache_bytes / 2048), 1024, 16 * 1024)) {}

template <typename Visit>
void PageArena::each_part(Location location, std::size_t size, const Visit& visit) const {
  auto index = static_cast<std::uint32_t>(location / chunk_bytes_);
  for (std::size_t offset = location % chunk_bytes_; size > 0; offset = 0) {
    const std::size_t count = std::min(size, chunk_bytes_ - offset);
    size -= count;
    visit(std::exchange(index, chunks_[index].next), offset, count);
  }
}

void PageArena::release_if_empty(std::uint32_t index) {
  if (chunks_[index].live_bytes > 0 || chunks_[index].filling) return;
  if (spares_.size() < std::min(kMostSpareChunks, live_bytes_ / chunk_bytes_ / kChunksForEachSpare))
    spares_.push_back(std::move(chunks_[index].bytes));
  if (live_bytes_ < kChunksForEachSpare * chunk_bytes_) spares_.clear();
  chunks_[index] = {};
  free_.push_back(index);
}

void PageArena::extend(End& end) {
  if (free_.empty()) {
    free_.push_back(static_cast<std::uint32_t>(chunks_.size()));
    chunks_.emplace_back();
  }
  const std::uint32_t index = free_.back();
  free_.pop_back();
  if (spares_.empty())
    spares_.push_back(std::make_unique_for_overwrite<std::uint8_t[]>(chunk_bytes_));  // NOLINT(*-c-arrays)
  chunks_[index] = {.bytes = std::move(spares_.back()), .filling = true};
  spares_.pop_back();
  if (end.chunk != kNone) {
    chunks_[end.chunk].next = index;
    chunks_[end.chunk].filling = false;
    release_if_empty(end.chunk);
  }
  end = {index, 0};
}

void PageArena::prefetch_room(End end, std::size_t size) const {
  const std::size_t here = std::min(size, chunk_bytes_ - end.used);
  kestrel::prefetch({chunks_[end.chunk].bytes.get() + end.used, here});
  if (!spares_.empty()) kestrel::prefetch({spares_.back().get(), std::min(size - here, chunk_bytes_)});
}

PageArena::Location PageArena::add(Lane lane, std::initializer_list<ByteView> pieces) {
  if (std::ranges::all_of(pieces, &ByteView::empty)) return 0;
  End& end = ends_[lane];
  if (end.chunk == kNone || end.used == chunk_bytes_) extend(end);
  const auto location = static_cast<Location>(end.chunk * chunk_bytes_ + end.used);
  const std::size_t before = live_bytes_;
  for (ByteView bytes : pieces) {
    while (!bytes.empty()) {
      if (end.used == chunk_bytes_) extend(end);
      const std::size_t count = std::min(bytes.size(), chunk_bytes_ - end.used);
      std::memcpy(&chunks_[end.chunk].bytes[end.used], bytes.data(), count);
      chunks_[end.chunk].live_bytes += count;
      live_bytes_ += count;
      end.used += count;
      bytes = bytes.subspan(count);
    }
  }
  // A lane's pages are of much the same size, and the next is hashed before it comes here.
  prefetch_room(end, live_bytes_ - before);
  return location;
}

void PageArena::remove(Location location, std::size_t size) {
  live_bytes_ -= size;
  each_part(location, size, [this](std::uint32_t index, std::size_t, std::size_t count) {
    Chunk& chunk = chunks_[index];
    chunk.live_bytes -= count;
    if (chunk.live_bytes == 0 && std::exchange(chunk.filling, false))
      std::erase_if(ends_, [&](const auto& lane) { return lane.second.chunk == index; });
    release_if_empty(index);
  });
  // After a burst of pages, the lists alone could take the room that a small cache needs for its reads.
  if (free_.size() == chunks_.size() && chunks_.size() > kMostIdleChunks) {
    chunks_ = std::vector<Chunk>();
    free_ = std::vector<std::uint32_t>();
  }
}

ByteView PageArena::read(Location location, std::size_t size, Bytes& scratch) const {
  const std::size_t start = location % chunk_bytes_;
  if (size > 0 && start + size <= chunk_bytes_) return {&chunks_[location / chunk_bytes_].bytes[start], size};
  scratch.clear();
  each_part(location, size, [&](std::uint32_t index, std::size_t offset, std::size_t count) {
    Writer(scratch).raw({&chunks_[index].bytes[offset], count});
  });
  return scratch;
}

void PageArena::prefetch(Location location, std::size_t size) const {
  const bool lie_together = location % chunk_bytes_ + size <= chunk_bytes_;
  each_part(location, size, [&](std::uint32_t index, std::size_t offset, std::size_t count) {
    kestrel::prefetch({&chunks_[index].bytes[offset], lie_together ? std::min(count, kLineBytes) : count});
  });
}

bool PageArena::is_stranded(Location location, std::size_t size) const {
  bool stranded = false;
  each_part(location, size, [&](std::uint32_t index, std::size_t, std::size_t) {
    stranded = stranded || (!chunks_[index].filling && chunks_[index].live_bytes < chunk_bytes_ / 32 * 31);
  });
  return stranded;
}

std::size_t PageArena::wasted_bytes() const {
  const std::size_t room = (chunks_.size() - free_.size() - ends_.size()) * chunk_bytes_;
  return room - std::min(room, live_bytes_);
}

std::size_t PageArena::memory_bytes() const {
  constexpr std::size_t kHeapHeaderBytes = 16;
  return (chunks_.size() - free_.size() + spares_.size()) * (chunk_bytes_ + kHeapHeaderBytes) +
         chunks_.capacity() * sizeof(Chunk) + free_.capacity() * sizeof(std::uint32_t);
}

}  // namespace kestrel::core
