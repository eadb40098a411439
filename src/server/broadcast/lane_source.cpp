#include "server/broadcast/lane_source.h"

namespace kestrel::broadcast {
namespace {

// A sum costs both ends a pass over its rows, and the fewer those are, the more the code wastes.
constexpr std::uint32_t kMostRowsInClass = 2600;
constexpr std::uint32_t kLeastRowsInClass = 1200;
constexpr std::uint8_t kMostClasses = 128;
/// Most sums reach back only this part of the window. Those are cheap to use, and bear steady loss soon after
/// power-on or a long fade. Their starts are foretold, for terminals that do not keep the rows.
constexpr std::uint32_t kShortSumDivisor = 6;
constexpr std::uint32_t kLeastRowsInShortSum = 200;
constexpr double kLeastSumsInShortSum = 8;
/// One sum in this many takes the whole window, for bursts.
constexpr std::uint64_t kSumsForEachLong = 4;
constexpr double kMostShortReach = 0.9;
constexpr double kSumsAfterLastRows = 3;

}  // namespace

bool LaneSource::add(ByteView frame) {
  const bool begins_row = row_.empty() || row_.size() + frame.size() > buffer_.row_bytes();
  for (bool begins = true; !frame.empty(); begins = false) {
    const std::size_t count =
        std::min(frame.size(), buffer_.row_bytes() - std::max(row_.size(), sizeof(wire::FirstFrame)));
    if (row_.empty()) {
      row_.reserve(buffer_.row_bytes());
      const bool fills_row = count + sizeof(wire::FirstFrame) == buffer_.row_bytes();
      Writer(row_).fixed<wire::FirstFrame>(begins ? 0 : fills_row ? wire::kNoFrameBegins : count);
    }
    Writer(row_).raw(frame.first(count));
    frame = frame.subspan(count);
    if (row_.size() == buffer_.row_bytes()) pad();
  }
  return begins_row;
}

void LaneSource::pad() {
  if (!row_.empty()) whole_rows_.push_back(std::exchange(row_, {}));
}

void LaneSource::protect_last_rows() {
  if (std::exchange(protected_row_, next_row_) < next_row_) sums_due_ += kSumsAfterLastRows * window_.classes;
}

wire::ManifestFrame::Window LaneSource::begin_run(const LanePlan& plan, Instant now) {
  // A lane with few rows would otherwise wait long for the sum that mends one.
  if (!runs_.empty() && runs_.back().rows < next_row_ && runs_.back().sums + 1 >= sums_made_)
    sums_due_ = std::max(sums_due_, 1.0);
  runs_.push_back({now, next_row_, sums_made_});
  while (now - runs_.front().at > plan.window) runs_.pop_front();
  const std::size_t recent = std::max<std::size_t>(next_row_ - runs_.front().rows, kLeastWindowRows);
  const std::size_t most =
      std::clamp(plan.window_bytes / buffer_.row_bytes(), kLeastWindowRows, wire::kMostLaneWindowRows);
  window_.next_row = next_row_;
  window_.next_sum = sums_made_;
  // A new lane's window has room for its first run.
  window_.rows = static_cast<std::uint32_t>(
      std::min(next_row_ < kLeastRowsInShortSum ? kLeastRowsInShortSum : recent, most));
  while (window_.rows > kMostRowsInClass * window_.classes && window_.classes < kMostClasses)
    window_.classes *= 2;
  while (window_.rows < kLeastRowsInClass * window_.classes && window_.classes > 1) window_.classes /= 2;
  const double rows_in_class = static_cast<double>(window_.rows) / window_.classes;
  sums_per_row_ = broadcast::sums_per_row(plan.loss, rows_in_class);
  made_per_row_ = std::clamp(
      static_cast<double>(sums_made_ - runs_.front().sums) / static_cast<double>(recent), sums_per_row_, 1.0);
  window_.sums = static_cast<std::uint32_t>(made_per_row_ * rows_in_class + kSumsAfterLastRows);
  first_row_ = std::max(first_row_, next_row_ - std::min<std::uint64_t>(next_row_, window_.rows));
  buffer_.discard_before(buffer_.row_start(first_row_));
  return window_;
}

LaneSource::Packet LaneSource::make_sum() {
  sums_due_ -= 1;
  const std::uint64_t number = sums_made_++;
  const std::uint8_t classes = window_.classes;
  Packet packet{
      .reach = static_cast<std::uint32_t>(std::min<std::uint64_t>(window_.rows, next_row_ - first_row_))};
  if (const auto start = foretold_.extract(number); start && start.mapped() < next_row_)
    packet.reach =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(packet.reach, next_row_ - start.mapped()));
  // A short sum keeps clear of the window's start, which would cut it short of what was foretold.
  const double most = window_.rows * kMostShortReach;
  const double reach =
      std::min<double>(std::max(window_.rows / kShortSumDivisor, kLeastRowsInShortSum * classes), most);
  const double wanted = std::max(reach * sums_per_row_ / classes, kLeastSumsInShortSum);
  const double fitting = most * made_per_row_ / classes;
  const std::uint64_t later = number + static_cast<std::uint64_t>(std::min(wanted, fitting)) * classes;
  const bool is_long = wanted < fitting && (later / classes + later % classes) % kSumsForEachLong == 0;
  if (!is_long && later > number && foretold_.try_emplace(later, next_row_).second)
    packet.successor = static_cast<std::uint16_t>(later - number);
  packet.bytes = repair::sum_rows(
      buffer_, repair::lane_sum(number, classes, next_row_ - packet.reach, next_row_, buffer_.row_bytes()));
  return packet;
}

LaneSource::Packet LaneSource::next() {
  if (sums_due_ >= 1) return make_sum();
  Packet packet{std::move(whole_rows_.front())};
  whole_rows_.pop_front();
  const std::size_t used = packet.bytes.size();
  packet.bytes.resize(buffer_.row_bytes(), wire::kPadding);
  buffer_.write(buffer_.row_start(next_row_++), packet.bytes);
  packet.bytes.resize(used);
  sums_due_ += sums_per_row_;
  return packet;
}

}  // namespace kestrel::broadcast
