#include "format/repair/bulk_rows.h"

#include "base/record/limits.h"

namespace kestrel::repair {
namespace {

/// A frame's kind and length.
constexpr std::size_t kMostPrefixBytes = 4;
constexpr std::size_t kUsualFrameRows = 8;
constexpr std::size_t kMostSpares = 4;
/// A stream that remembers fewer rows is slow or has a small cache, so it keeps no memory just to save time.
constexpr std::size_t kLeastBusyRows = 2000;

constexpr auto kMissing = static_cast<wire::Checksum>(BulkRows::State::kMissing);
constexpr auto kUnwanted = static_cast<wire::Checksum>(BulkRows::State::kUnwanted);
static_assert(kLeastCheck == static_cast<wire::Checksum>(BulkRows::State::kThere));

}  // namespace

BulkRows::State BulkRows::state(std::uint64_t row) const {
  if (row < first_) return State::kUnwanted;
  return row < end() ? static_cast<State>(std::min(checks_[row - first_], kLeastCheck)) : State::kMissing;
}

std::span<const BulkRows::Hole> BulkRows::holes_from(std::uint64_t row) const {
  return {std::ranges::upper_bound(holes_, row, {}, &Hole::end), holes_.end()};
}

std::size_t BulkRows::missing(std::uint64_t from, std::uint64_t to) const {
  std::size_t count = 0;
  for (const Hole& hole : holes_from(from)) {
    if (std::max(hole.first, from) >= to) break;
    count += std::min(hole.end, to) - std::max(hole.first, from);
  }
  return count;
}

std::uint64_t BulkRows::first_missing(std::uint64_t from) const {
  const std::span holes = holes_from(from);
  return std::max(from, holes.empty() ? end() : holes.front().first);
}

bool BulkRows::lacks_term_of(const Sum& sum, std::uint64_t from) const {
  from = std::max(from, sum.first());
  const std::uint64_t classes = std::uint64_t{1} << sum.class_bits();
  for (const Hole& hole : holes_from(from)) {
    if (hole.first >= sum.end()) break;
    std::uint64_t row = std::max(hole.first, from);
    for (row += (sum.row_class() - row) & (classes - 1); row < std::min(hole.end, sum.end());
         row += classes) {
      if (sum.factor_of(row) != 0) return true;
    }
  }
  return false;
}

void BulkRows::fill_hole(std::uint64_t row) {
  --missing_;
  auto hole = holes_.end() - std::ssize(holes_from(row));
  if (row > hole->first) hole = std::next(holes_.insert(hole, {hole->first, row}));
  hole->first = row + 1;
  if (hole->first == hole->end) holes_.erase(hole);
}

BulkRows::Copies::iterator BulkRows::copy_from(std::uint64_t row) {
  auto copy = copies_.end();
  for (std::size_t left = kUsualFrameRows; left > 0; --left, --copy) {
    if (copy == copies_.begin() || std::prev(copy)->row < row) return copy;
  }
  return std::ranges::lower_bound(copies_.begin(), copy, row, {}, &Copy::row);
}

BulkRows::Copies::iterator BulkRows::copy_of(std::uint64_t row) {
  const auto copy = copy_from(row);
  return copy != copies_.end() && copy->row == row ? copy : copies_.end();
}

void BulkRows::advance(std::uint64_t first, std::uint64_t window_start, std::uint64_t end) {
  if (scratch_.capacity() > kUsualFrameRows * row_bytes_ || checks_.size() < kLeastBusyRows)
    scratch_ = Bytes();
  if (first > first_) {
    missing_ -= missing(first_, first);
    checks_.erase(checks_.begin(),
                  checks_.begin() + static_cast<std::ptrdiff_t>(std::min(first - first_, checks_.size())));
    first_ = first;
    holes_.erase(holes_.begin(), holes_.end() - std::ssize(holes_from(first)));
    if (!holes_.empty()) holes_.front().first = std::max(holes_.front().first, first);
  }
  if (end > this->end()) {
    missing_ += end - this->end();
    if (holes_.empty() || holes_.back().end != this->end()) holes_.push_back({this->end()});
    holes_.back().end = end;
    checks_.resize(end - first_, kMissing);
  }
  // In a busy stream, a sum that has waited for its manifest reaches back past the window.
  const std::uint64_t start = (checks_.size() < kLeastBusyRows ? window_start : first) * frame_bytes_in_row();
  loans_.forget_before(start - std::min<std::uint64_t>(start, kMaxFrameBytes));
  drop_copies_before(first);
  // The rows around a hole stay while it may yet be solved.
  const auto may_go = [&](std::uint64_t row) { return row < window_start || newest_ - row >= kept_rows_; };
  for (auto copy = copies_.begin(); copy != copies_.end() && may_go(copy->row);)
    copy = copy->row < window_start && copy->unspent == 0 ? drop(copy) : review(copy);
}

BulkRows::Copies::iterator BulkRows::review(Copies::iterator copy) {
  return copy->unspent == 0 && newest_ - copy->row >= kept_rows_ ? drop(copy) : std::next(copy);
}

BulkRows::Copies::iterator BulkRows::drop(Copies::iterator copy) {
  if (copy->row >= counted_) bytes_lost_ += static_cast<std::int64_t>(copy->unspent);
  if (spares_.size() < kMostSpares && checks_.size() >= kLeastBusyRows)
    spares_.push_back(std::move(copy->bytes));
  return copies_.erase(copy);
}

void BulkRows::count_to(std::uint64_t due) {
  if (due <= counted_) return;
  const std::uint64_t from = std::exchange(counted_, due);
  const std::uint64_t unannounced = due - std::clamp(end(), from, due);
  std::uint64_t lost = (missing(from, due) + unannounced) * frame_bytes_in_row();
  for (auto copy = copy_from(from); copy != copies_.end() && copy->row < due; ++copy) lost += copy->unspent;
  bytes_counted_ += static_cast<std::int64_t>((due - from) * frame_bytes_in_row());
  bytes_lost_ += static_cast<std::int64_t>(lost);
}

std::uint64_t BulkRows::arriving_from() const {
  std::uint64_t from = end();
  for (auto copy = copies_.rbegin();
       copy != copies_.rend() && (copy == copies_.rbegin() || copy->row + 1 == from); ++copy) {
    from = copy->row;
    if (copy->first_frame() != wire::kNoFrameBegins) break;
  }
  return from;
}

void BulkRows::drop_copies_before(std::uint64_t row) {
  if (copies_.empty() || copies_.front().row >= row) return;
  row = std::min(row, arriving_from());
  while (copies_.front().row < row) drop(copies_.begin());
}

void BulkRows::forget_the_past() {
  drop_copies_before(end());
  loans_.forget_before(end() * frame_bytes_in_row());
  spares_.clear();
  scratch_ = Bytes();
}

void BulkRows::drop_arriving_frame() {
  for (auto copy = copy_from(arriving_from()); copy != copies_.end();) copy = drop(copy);
  spares_.clear();
}

ByteView BulkRows::gather(std::uint64_t offset, std::size_t size) {
  scratch_.clear();
  std::uint64_t row = offset / frame_bytes_in_row();
  std::size_t skipped = offset % frame_bytes_in_row();
  for (auto copy = copy_of(row); scratch_.size() < size && copy != copies_.end() && copy->row == row++;
       ++copy) {
    const ByteView rest = copy->frames().subspan(std::exchange(skipped, 0));
    if (scratch_.empty() && rest.size() >= size) return rest.first(size);
    Writer(scratch_).raw(rest.first(std::min(rest.size(), size - scratch_.size())));
  }
  return scratch_;
}

std::optional<std::size_t> BulkRows::size_at(std::uint64_t offset) {
  const ByteView prefix = gather(offset, kMostPrefixBytes);
  if (prefix.empty()) return std::nullopt;
  if (prefix.front() == wire::kPadding) return frame_bytes_in_row() - offset % frame_bytes_in_row();
  if (std::all_of(prefix.begin() + 1, prefix.end(), [](std::uint8_t byte) { return byte >= 0x80; }))
    return std::nullopt;
  Reader in(prefix.subspan(1));
  const std::size_t body = in.varint();
  return prefix.size() - in.remaining() + body;
}

void BulkRows::spend(std::uint64_t offset, std::size_t size) {
  const std::size_t width = frame_bytes_in_row();
  for (auto copy = copy_of(offset / width); size > 0;) {
    const std::size_t here = std::min(size, width - offset % width);
    offset += here;
    size -= here;
    const std::size_t spent = std::min(here, copy->unspent);
    copy->unspent -= spent;
    if (copy->row >= counted_from_ && copy->row < counted_) bytes_lost_ -= static_cast<std::int64_t>(spent);
    copy = review(copy);
  }
}

void BulkRows::give_frames_from(std::uint64_t offset, std::uint64_t row, const FrameSink& sink) {
  const std::size_t width = frame_bytes_in_row();
  while (offset < (row + 1) * width) {
    const std::optional<std::size_t> size = size_at(offset);
    if (!size) return;
    const std::uint64_t start = std::exchange(offset, offset + *size);
    if (offset <= row * width) continue;
    if (copy_of((offset - 1) / width) == copies_.end()) return;
    const ByteView frame = gather(start, *size);
    if (frame.size() < *size) return;
    if (frame.front() != wire::kPadding) sink.take(frame);
    if (const std::optional<wire::PagePlace> page = wire::place_of_page(frame)) loans_.add(start, *page);
    spend(start, *size);
  }
}

ByteView BulkRows::add(std::uint64_t row, ByteView bytes) {
  newest_ = std::max(newest_, row);
  auto copy = kept_rows_ > 0 && row >= kept_rows_ ? copy_of(row - kept_rows_) : copies_.end();
  if (copy != copies_.end()) review(copy);
  if (spares_.empty()) spares_.emplace_back(row_bytes_ + kCheckBytes);
  copy = copies_.insert(copy_from(row), {row, std::move(spares_.back()), frame_bytes_in_row()});
  spares_.pop_back();
  Bytes& whole = copy->bytes;
  std::fill(std::copy(bytes.begin(), bytes.end(), whole.begin()), whole.end(), wire::kPadding);
  if (std::exchange(checks_[row - first_], write_check(row, whole)) == kMissing) fill_hole(row);
  return whole;
}

void BulkRows::give_frames(std::uint64_t row, const FrameSink& sink) {
  auto copy = copy_of(row);
  const std::size_t first = copy->first_frame();
  // The frame that runs into this row begins in the nearest earlier row in which any does.
  std::optional<std::uint64_t> from;
  while (first != 0 && !from && copy != copies_.begin() && std::prev(copy)->row + 1 == copy->row) {
    --copy;
    if (copy->first_frame() < frame_bytes_in_row())
      from = copy->row * frame_bytes_in_row() + copy->first_frame();
  }
  if (from || first < frame_bytes_in_row())
    give_frames_from(from.value_or(row * frame_bytes_in_row() + first), row, sink);
}

ByteView BulkRows::read(std::uint64_t row, const RecallPage& recall) {
  if (const auto copy = copy_of(row); copy != copies_.end()) return copy->bytes;
  scratch_.resize(row_bytes_ + kCheckBytes);
  if (recall) loans_.write_row(row * frame_bytes_in_row(), recall, std::span(scratch_).first(row_bytes_));
  if (recall && write_check(row, scratch_) == checks_[row - first_]) return scratch_;
  checks_[row - first_] = kUnwanted;
  return {};
}

}  // namespace kestrel::repair
