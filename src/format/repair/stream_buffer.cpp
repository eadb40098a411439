#include "format/repair/stream_buffer.h"

#include <algorithm>

namespace kestrel::repair {
namespace {

constexpr std::size_t kUsualChunkBytes = 16 * 1024;

}  // namespace

StreamBuffer::StreamBuffer(std::size_t row_bytes, Position origin)
    : row_bytes_(row_bytes),
      chunk_bytes_(std::max<std::size_t>(kUsualChunkBytes / row_bytes, 1) * row_bytes),
      origin_(origin) {}

Position StreamBuffer::chunk_of(Position at) const {
  const auto size = static_cast<Position>(chunk_bytes_);
  return at - ((at - origin_) % size + size) % size;
}

void StreamBuffer::write(Position at, ByteView bytes) {
  while (!bytes.empty()) {
    const Position start = chunk_of(at);
    Bytes& chunk = chunks_.try_emplace(start, chunk_bytes_).first->second;
    const std::size_t count = std::min(bytes.size(), chunk_bytes_ - static_cast<std::size_t>(at - start));
    std::memcpy(&chunk[at - start], bytes.data(), count);
    bytes = bytes.subspan(count);
    at += static_cast<Position>(count);
  }
}

ByteView StreamBuffer::read(Position at, std::size_t size, Bytes& scratch) const {
  scratch.clear();
  while (scratch.size() < size) {
    const Position start = chunk_of(at);
    const ByteView rest = ByteView(chunks_.at(start)).subspan(at - start);
    if (scratch.empty() && rest.size() >= size) return rest.first(size);
    Writer(scratch).raw(rest.first(std::min(rest.size(), size - scratch.size())));
    at += std::ssize(rest);
  }
  return scratch;
}

void StreamBuffer::discard_before(Position position) {
  chunks_.erase(chunks_.begin(), chunks_.lower_bound(chunk_of(position)));
}

}  // namespace kestrel::repair
