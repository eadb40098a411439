#include "terminal/cache/page_arena.h"

#include <algorithm>

#include "base/record/prefetch.h"

namespace kestrel::core {

PageArena::Location PageArena::add(Lane lane, ByteView head, ByteView body) {
  if (head.empty() && body.empty()) return 0;
  if (const std::optional<Location> in_rows = pool_->claim_offered(head, body)) return *in_rows;
  const auto [found, is_new] = ends_.try_emplace(lane);
  End& end = found->second;
  if (is_new) end.chunk = pool_->open(repair::ChunkPool::kCache).index;
  std::optional<Location> location;
  for (ByteView bytes : {head, body}) {
    while (!bytes.empty()) {
      if (end.used == pool_->chunk_bytes()) {
        const Index full = std::exchange(end, {pool_->open(repair::ChunkPool::kCache).index}).chunk;
        pool_->link(full, end.chunk);
        pool_->unpin(full);
      }
      const std::size_t count = std::min(bytes.size(), pool_->chunk_bytes() - end.used);
      const auto here = static_cast<Location>(end.chunk * pool_->chunk_bytes() + end.used);
      location = location.value_or(here);
      std::memcpy(pool_->bytes(end.chunk) + end.used, bytes.data(), count);
      pool_->claim(here, count);
      end.used += count;
      bytes = bytes.subspan(count);
    }
  }
  return location.value_or(0);
}

void PageArena::remove(Location location, std::size_t size) {
  pool_->release(location, size);
  std::erase_if(ends_, [this](const auto& lane) {
    const bool is_empty = !pool_->is_claimed(lane.second.chunk);
    if (is_empty) pool_->unpin(lane.second.chunk);
    return is_empty;
  });
}

ByteView PageArena::read(Location location, std::size_t size, Bytes& scratch) const {
  const std::size_t start = location & (pool_->chunk_bytes() - 1);
  if (size > 0 && start + size <= pool_->chunk_bytes())
    return {pool_->bytes(location >> pool_->chunk_bits()) + start, size};
  scratch.clear();
  pool_->each_part(location, size, [&](Index index, std::size_t offset, std::size_t count) {
    Writer(scratch).raw({pool_->bytes(index) + offset, count});
  });
  return scratch;
}

void PageArena::prefetch(Location location, std::size_t size) const {
  const bool lie_together = (location & (pool_->chunk_bytes() - 1)) + size <= pool_->chunk_bytes();
  pool_->each_part(location, size, [&](Index index, std::size_t offset, std::size_t count) {
    kestrel::prefetch({pool_->bytes(index) + offset, lie_together ? std::min(count, kLineBytes) : count});
  });
}

bool PageArena::is_stranded(Location location, std::size_t size) const {
  bool stranded = false;
  pool_->each_part(location, size, [&](Index index, std::size_t, std::size_t) {
    stranded = stranded || (!pool_->is_pinned(index) && pool_->is_sparse(index));
  });
  return stranded;
}

}  // namespace kestrel::core
