#include "format/repair/stream_buffer.h"

#include <algorithm>

#include "base/record/prefetch.h"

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

Bytes& StreamBuffer::chunk_at(Position start) {
  std::shared_ptr<Bytes>& shared = chunks_[start];
  if (shared.use_count() != 1) shared = std::make_shared<Bytes>(shared ? *shared : Bytes(chunk_bytes_));
  Bytes& chunk = *shared;
  auto row = lone_rows_.lower_bound(start);
  for (; row != lone_rows_.end() && row->first < start + std::ssize(chunk); row = lone_rows_.erase(row))
    std::memcpy(&chunk[row->first - start], row->second.data(), row_bytes_);
  return chunk;
}

void StreamBuffer::write_row(std::uint64_t row, ByteView bytes) {
  const Position start = chunk_of(row_start(row));
  const auto others = std::distance(lone_rows_.lower_bound(start),
                                    lone_rows_.lower_bound(start + static_cast<Position>(chunk_bytes_)));
  const bool fills_chunk = static_cast<std::size_t>(others + 1) * row_bytes_ == chunk_bytes_;
  if (fills_chunk || chunks_.contains(start)) return write(row_start(row), bytes);
  lone_rows_.try_emplace(row_start(row), bytes.begin(), bytes.end());
}

void StreamBuffer::write(Position at, ByteView bytes) {
  while (!bytes.empty()) {
    const Position start = chunk_of(at);
    Bytes& chunk = chunk_at(start);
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
    const Position in_row = (at - start) % static_cast<Position>(row_bytes_);
    const auto chunk = chunks_.find(start);
    const ByteView rest = chunk != chunks_.end() ? ByteView(*chunk->second).subspan(at - start)
                                                 : ByteView(lone_rows_.at(at - in_row)).subspan(in_row);
    if (scratch.empty() && rest.size() >= size) return rest.first(size);
    scratch.reserve(size);
    Writer(scratch).raw(rest.first(std::min(rest.size(), size - scratch.size())));
    at += std::ssize(rest);
  }
  return scratch;
}

void StreamBuffer::prefetch(Position at, std::size_t size, std::size_t leading) const {
  const Position start = chunk_of(at);
  const auto chunk = chunks_.find(start);
  if (chunk == chunks_.end()) return;
  const ByteView rest = ByteView(*chunk->second).subspan(at - start);
  record::prefetch(rest.first(rest.size() < size ? rest.size() : leading));
}

void StreamBuffer::discard_before(Position position) {
  chunks_.erase(chunks_.begin(), chunks_.lower_bound(chunk_of(position)));
  lone_rows_.erase(lone_rows_.begin(), lone_rows_.lower_bound(chunk_of(position)));
}

void StreamBuffer::discard_between(Position from, Position to) {
  const auto erase_within = [&](auto& parts, std::size_t size) {
    const Position last = to - static_cast<Position>(size);
    if (from <= last) parts.erase(parts.lower_bound(from), parts.upper_bound(last));
  };
  erase_within(chunks_, chunk_bytes_);
  erase_within(lone_rows_, row_bytes_);
}

}  // namespace kestrel::repair
