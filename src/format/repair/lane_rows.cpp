#include "format/repair/lane_rows.h"

#include "base/record/limits.h"

namespace kestrel::repair {
namespace {

/// A row that has left the window waits this long for its neighbours, which a slower line may bring.
constexpr Duration kLongestWait = std::chrono::seconds(2);
/// A frame's kind and length.
constexpr std::size_t kMostPrefixBytes = 4;
constexpr std::size_t kUsualFrameRows = 8;

constexpr auto kMissing = static_cast<wire::Checksum>(LaneRows::State::kMissing);
constexpr auto kUnwanted = static_cast<wire::Checksum>(LaneRows::State::kUnwanted);
constexpr auto kLeastCheck = static_cast<wire::Checksum>(LaneRows::State::kThere);

wire::Checksum check_of(ByteView row) { return std::max(wire::checksum_of(row), kLeastCheck); }

}  // namespace

LaneRows::State LaneRows::state(std::uint64_t row) const {
  if (row < first_) return State::kUnwanted;
  return row < end() ? static_cast<State>(std::min(checks_[row - first_], kLeastCheck)) : State::kMissing;
}

std::size_t LaneRows::missing(std::uint64_t from, std::uint64_t to) const {
  const auto at = [this](std::uint64_t row) {
    return checks_.begin() + static_cast<std::ptrdiff_t>(std::clamp(row, first_, end()) - first_);
  };
  return std::count(at(from), at(to), kMissing);
}

void LaneRows::advance(std::uint64_t first, std::uint64_t window_start, std::uint64_t end, Instant now) {
  now_ = now;
  if (scratch_.capacity() > kUsualFrameRows * row_bytes_) scratch_ = Bytes();
  if (first > first_) {
    checks_.erase(checks_.begin(),
                  checks_.begin() + static_cast<std::ptrdiff_t>(std::min(first - first_, checks_.size())));
    first_ = first;
  }
  if (end > this->end()) checks_.resize(end - first_, kMissing);
  const std::uint64_t start = window_start * frame_bytes_in_row();
  loans_.forget_before(start - std::min<std::uint64_t>(start, kMaxFrameBytes));
  const std::uint64_t arriving = arriving_from();
  for (auto copy = copies_.begin();
       copy != copies_.end() && copy->first < std::min(window_start, arriving);) {
    const bool waits = copy->second.unspent > 0 && now - copy->second.since < kLongestWait;
    copy = waits ? std::next(copy) : drop(copy);
  }
}

LaneRows::Copies::iterator LaneRows::drop(Copies::iterator copy) {
  if (copy->first >= counted_) bytes_lost_ += static_cast<std::int64_t>(copy->second.unspent);
  return copies_.erase(copy);
}

void LaneRows::count_to(std::uint64_t due) {
  if (due <= counted_) return;
  const std::uint64_t from = std::exchange(counted_, due);
  const std::uint64_t unannounced = due - std::clamp(end(), from, due);
  std::uint64_t lost = (missing(from, due) + unannounced) * frame_bytes_in_row();
  for (auto copy = copies_.lower_bound(from); copy != copies_.end() && copy->first < due; ++copy)
    lost += copy->second.unspent;
  bytes_counted_ += static_cast<std::int64_t>((due - from) * frame_bytes_in_row());
  bytes_lost_ += static_cast<std::int64_t>(lost);
}

void LaneRows::set_lending(bool lending) {
  if (!std::exchange(lending_, lending) && lending)
    std::erase_if(copies_, [](const auto& copy) { return copy.second.unspent == 0; });
}

std::uint64_t LaneRows::arriving_from() const {
  std::uint64_t from = end();
  for (auto copy = copies_.rbegin();
       copy != copies_.rend() && (copy == copies_.rbegin() || copy->first + 1 == from); ++copy) {
    from = copy->first;
    if (copy->second.first_frame() != wire::kNoFrameBegins) break;
  }
  return from;
}

void LaneRows::shed(std::size_t bytes) {
  const std::uint64_t arriving = arriving_from();
  while (copy_bytes() > bytes && copies_.begin()->first < arriving) drop(copies_.begin());
  if (bytes > 0) return;
  loans_.forget_before(end() * frame_bytes_in_row());
  scratch_ = Bytes();
}

void LaneRows::drop_arriving_frame() {
  for (auto copy = copies_.lower_bound(arriving_from()); copy != copies_.end();) copy = drop(copy);
}

ByteView LaneRows::gather(std::uint64_t offset, std::size_t size) {
  scratch_.clear();
  std::uint64_t row = offset / frame_bytes_in_row();
  std::size_t skipped = offset % frame_bytes_in_row();
  for (auto copy = copies_.find(row); scratch_.size() < size && copy != copies_.end() && copy->first == row++;
       ++copy) {
    const ByteView rest = copy->second.frames().subspan(std::exchange(skipped, 0));
    if (scratch_.empty() && rest.size() >= size) return rest.first(size);
    Writer(scratch_).raw(rest.first(std::min(rest.size(), size - scratch_.size())));
  }
  return scratch_;
}

std::optional<std::size_t> LaneRows::size_at(std::uint64_t offset) {
  const ByteView prefix = gather(offset, kMostPrefixBytes);
  if (prefix.empty()) return std::nullopt;
  if (prefix.front() == wire::kPadding) return frame_bytes_in_row() - offset % frame_bytes_in_row();
  if (std::all_of(prefix.begin() + 1, prefix.end(), [](std::uint8_t byte) { return byte >= 0x80; }))
    return std::nullopt;
  Reader in(prefix.subspan(1));
  const std::size_t body = in.varint();
  return prefix.size() - in.remaining() + body;
}

void LaneRows::spend(std::uint64_t offset, std::size_t size) {
  const std::size_t width = frame_bytes_in_row();
  for (auto copy = copies_.find(offset / width); size > 0;) {
    const std::size_t here = std::min(size, width - offset % width);
    offset += here;
    size -= here;
    const std::size_t spent = std::min(here, copy->second.unspent);
    copy->second.unspent -= spent;
    if (copy->first >= counted_from_ && copy->first < counted_)
      bytes_lost_ -= static_cast<std::int64_t>(spent);
    copy = lending_ && copy->second.unspent == 0 ? copies_.erase(copy) : std::next(copy);
  }
}

void LaneRows::give_frames(std::uint64_t offset, std::uint64_t row, const FrameSink& sink) {
  const std::size_t width = frame_bytes_in_row();
  while (offset < (row + 1) * width) {
    const std::optional<std::size_t> size = size_at(offset);
    if (!size) return;
    const std::uint64_t start = std::exchange(offset, offset + *size);
    if (offset <= row * width) continue;
    if (!copies_.contains((offset - 1) / width)) return;
    const ByteView frame = gather(start, *size);
    if (frame.size() < *size) return;
    if (frame.front() != wire::kPadding) sink.take(frame);
    if (const std::optional<wire::PageFrame> page = wire::as_page(frame)) loans_.add(start, *page);
    spend(start, *size);
  }
}

void LaneRows::add(std::uint64_t row, Bytes bytes, const FrameSink& sink) {
  if (row < first_ || row >= end() || bytes.size() != row_bytes_) return;
  checks_[row - first_] = check_of(bytes);
  auto [copy, is_new] = copies_.try_emplace(row, Copy{std::move(bytes), frame_bytes_in_row(), now_});
  if (!is_new) return;
  const std::size_t first = copy->second.first_frame();
  // The frame that runs into this row begins in the nearest earlier row in which any does.
  std::optional<std::uint64_t> from;
  while (first != 0 && !from && copy != copies_.begin() && std::prev(copy)->first + 1 == copy->first) {
    --copy;
    if (copy->second.first_frame() < frame_bytes_in_row())
      from = copy->first * frame_bytes_in_row() + copy->second.first_frame();
  }
  if (from || first < frame_bytes_in_row())
    give_frames(from.value_or(row * frame_bytes_in_row() + first), row, sink);
}

ByteView LaneRows::read(std::uint64_t row, const RecallPage& recall) {
  if (const auto copy = copies_.find(row); copy != copies_.end()) return copy->second.bytes;
  scratch_.resize(row_bytes_);
  if (recall) loans_.write_row(row * frame_bytes_in_row(), recall, scratch_);
  if (recall && check_of(scratch_) == checks_[row - first_]) return scratch_;
  checks_[row - first_] = kUnwanted;
  return {};
}

}  // namespace kestrel::repair
