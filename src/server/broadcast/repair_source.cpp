#include "server/broadcast/repair_source.h"

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

// The work of solving grows with the square of a class's rows, and a short gap waits for each class's turn.
constexpr std::uint64_t kMostRowsInClass = 160;
constexpr std::uint64_t kLeastRowsInClass = 50;
/// A section is behind while any class has a hole, so under steady loss it would never catch up with more.
constexpr std::uint8_t kMostClasses = 32;

}  // namespace

void RepairSource::add(wire::StreamOffset offset, ByteView bytes, Instant committed) {
  // The window starts at a whole row that this server has, which may be the last one that has begun.
  if (starts_.empty()) window_.first_row = (offset + buffer_.row_bytes() - 1) / buffer_.row_bytes();
  buffer_.write(buffer_.position_of(offset), bytes);
  starts_.emplace_back(committed, offset);
  window_.end = offset + bytes.size();
}

void RepairSource::choose_classes() {
  const std::uint64_t rows = window_.end / buffer_.row_bytes() - window_.first_row;
  while (rows > kMostRowsInClass * window_.classes && window_.classes < kMostClasses) window_.classes *= 2;
  while (rows < kLeastRowsInClass * window_.classes && window_.classes > 1) window_.classes /= 2;
}

std::size_t RepairSource::advance(const RepairPlan& plan, Instant now) {
  const double due =
      seconds(std::min(now - std::exchange(credited_, now), kTakeoverTimeout)) * plan.bytes_per_second;
  if (starts_.empty()) return 0;
  const auto too_old = [&](const std::pair<Instant, wire::StreamOffset>& start) {
    return starts_.back().first - start.first > plan.window || window_.end - start.second > plan.window_bytes;
  };
  const std::size_t row_bytes = buffer_.row_bytes();
  while (starts_.size() > 1 && too_old(starts_.front())) starts_.pop_front();
  window_.first_row = std::max(window_.first_row, starts_.front().second / row_bytes);
  buffer_.discard_before(buffer_.row_start(window_.first_row));
  if (window_.first_row * row_bytes >= window_.end) return 0;

  choose_classes();
  credit_ += due / static_cast<double>(row_bytes);
  const auto count = static_cast<std::size_t>(credit_);
  credit_ -= static_cast<double>(count);
  return count;
}

wire::RepairWindow RepairSource::window() const {
  return {window_.first_row, std::max(window_.end, window_.first_row * buffer_.row_bytes()), window_.classes};
}

std::pair<std::uint8_t, Bytes> RepairSource::make(wire::BlockId packet) {
  const auto row_class = static_cast<std::uint8_t>(made_++ % window_.classes);
  return {row_class, repair::sum_rows(buffer_, {window_, row_class, packet})};
}

}  // namespace kestrel::broadcast
