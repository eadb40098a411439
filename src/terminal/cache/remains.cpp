#include "terminal/cache/remains.h"

#include "base/record/prefetch.h"

namespace kestrel::core {
namespace {

/// Smaller ones fit the holes that any heap has.
constexpr std::size_t kLeastBytesInChunks = 1024;

}  // namespace

ByteView Remains::first_part() const {
  if (chunks_.empty()) return own_;
  const ByteView rest = ByteView(*chunks_.front()).subspan(offset_);
  return rest.first(std::min(rest.size(), size()));
}

ByteView Remains::read(Bytes& scratch) const {
  if (chunks_.size() <= 1) return first_part();
  scratch.clear();
  Writer(scratch).raw(first_part());
  for (const auto& chunk : std::span(chunks_).subspan(1))
    Writer(scratch).raw(ByteView(*chunk).first(std::min(chunk->size(), size() - scratch.size())));
  return scratch;
}

void Remains::prefetch(std::size_t leading) const {
  record::prefetch(chunks_.size() <= 1 ? first_part().first(leading) : first_part());
}

std::shared_ptr<const Remains> RemainsWriter::write(Bytes bytes, bool apart) {
  auto remains = std::make_shared<Remains>();
  remains->size_ = static_cast<std::uint32_t>(bytes.size());
  if (apart || bytes.size() < kLeastBytesInChunks) {
    remains->own_ = std::move(bytes);
    return remains;
  }
  for (ByteView left = bytes; !left.empty();) {
    std::shared_ptr<Remains::Chunk> chunk = chunk_.lock();
    if (!chunk || used_ == chunk->size()) {
      chunk_ = chunk = std::make_shared_for_overwrite<Remains::Chunk>();
      used_ = 0;
    }
    if (remains->chunks_.empty()) remains->offset_ = static_cast<std::uint32_t>(used_);
    const std::size_t count = std::min(left.size(), chunk->size() - used_);
    std::memcpy(chunk->data() + used_, left.data(), count);
    used_ += count;
    left = left.subspan(count);
    remains->chunks_.push_back(std::move(chunk));
  }
  return remains;
}

}  // namespace kestrel::core
