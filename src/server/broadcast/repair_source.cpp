#include "server/broadcast/repair_source.h"

#include "base/record/assert.h"
#include "base/record/limits.h"
#include "format/wire/galois.h"

namespace kestrel::broadcast {
namespace {

/// Making a sum, or using one, takes time in proportion to the rows in its class.
constexpr double kMostRowsInClass = 1000;
/// The work of solving grows with the square of a class's missing rows.
constexpr double kMostUnknownsInClass = 250;
/// More classes than this leaves would save no work worth having.
constexpr double kLeastRowsInClass = 100;
constexpr std::uint8_t kMostClasses = 128;
/// The classes change only once they are out by this factor, since terminals that are in a gap lose their
/// progress.
constexpr double kClassesSlack = 1.8;
/// In a gust the window is so short that they could not begin again. Only fewer classes make them.
constexpr double kFewerClassesSlackInGust = 4;

/// The share by which a window may shrink in a second. Terminals may be mending a gap that needs all of it.
constexpr double kFastestShrinking = 0.12;

/// Short sums take the rows of this span, but no more than so many.
constexpr Duration kShortSpan = std::chrono::milliseconds(200);
constexpr std::uint64_t kMostShortRows = 256;

}  // namespace

void RepairSource::add(wire::StreamOffset offset, ByteView bytes, Instant committed) {
  // The window starts at a whole row that this server has, which may be the last one that has begun.
  if (starts_.empty()) {
    window_.first_row = (offset + row_bytes_ - 1) / row_bytes_;
    end_row_ = offset / row_bytes_;
  }
  KESTREL_ASSERT(offset >= window_.end);
  starts_.emplace_back(committed, offset);
  window_.end = offset + bytes.size();
  for (; end_row_ * row_bytes_ < window_.end; ++end_row_) rows_.add(0);
  while (!bytes.empty()) {
    const std::span room = rows_.row_of_age(end_row_ - offset / row_bytes_).subspan(offset % row_bytes_);
    const std::size_t count = std::min(bytes.size(), room.size());
    std::copy_n(bytes.begin(), count, room.begin());
    bytes = bytes.subspan(count);
    offset += count;
  }
}

Bytes RepairSource::sum(const repair::RowSum& rows) const {
  constexpr std::size_t kTermsOfLongSum = 256;
  KESTREL_ASSERT(rows.window.end == window().end && rows.window.first_row >= window_.first_row);
  Bytes factors;
  std::vector<const std::uint8_t*> terms;
  factors.reserve(kTermsOfLongSum);
  terms.reserve(kTermsOfLongSum);
  rows.terms(row_bytes_).each_term(0, [&](std::uint64_t row, std::uint8_t factor) {
    factors.push_back(factor);
    terms.push_back(rows_.row_of_age(end_row_ - row).data());
  });
  Bytes total(row_bytes_);
  wire::add_multiples(factors, terms, total);
  return total;
}

// A hole waits for its class's turn, so there are no more classes than one block has packets, unless the work
// calls for them.
void RepairSource::choose_classes(const RepairPlan& plan) {
  const std::uint64_t whole_rows = window_.end / row_bytes_ - window_.first_row;
  const auto rows = static_cast<double>(whole_rows);
  const double packets = plan.bytes_per_second / static_cast<double>(row_bytes_);
  const double mendable = std::min(rows, packets * seconds(starts_.back().first - starts_.front().first));
  const double best = std::max({rows / kMostRowsInClass, mendable / kMostUnknownsInClass,
                                std::min(packets * seconds(plan.interval), rows / kLeastRowsInClass)});
  while (best > kClassesSlack * window_.classes && window_.classes < kMostClasses) window_.classes *= 2;
  const bool is_short = 3 * (starts_.back().first - starts_.front().first) < plan.window;
  const double slack = is_short ? kFewerClassesSlackInGust : kClassesSlack;
  while (best * slack < window_.classes && window_.classes > 1) window_.classes /= 2;
}

std::size_t RepairSource::advance(const RepairPlan& plan, Instant now, wire::StreamOffset kept_from,
                                  std::size_t most) {
  const double step = seconds(std::min(now - std::exchange(credited_, now), kTakeoverTimeout));
  const double due = step * plan.bytes_per_second;
  most_bytes_ =
      std::max(static_cast<double>(plan.window_bytes), most_bytes_ * (1 - step * kFastestShrinking));
  if (starts_.empty()) return 0;
  const auto too_old = [&](const std::pair<Instant, wire::StreamOffset>& start) {
    return starts_.back().first - start.first > plan.window ||
           static_cast<double>(window_.end - start.second) > most_bytes_;
  };
  while (starts_.size() > 1 && starts_[1].second <= kept_from && too_old(starts_.front()))
    starts_.pop_front();
  window_.first_row = std::max(window_.first_row, starts_.front().second / row_bytes_);
  rows_.keep_newest(std::max<std::uint64_t>(end_row_ - window_.first_row, 1));
  if (window_.first_row * row_bytes_ >= window_.end) return 0;

  choose_classes(plan);
  const double most_credit =
      1 + seconds(kTakeoverTimeout) * plan.bytes_per_second / static_cast<double>(row_bytes_);
  credit_ = std::min(credit_ + due / static_cast<double>(row_bytes_), most_credit);
  const std::size_t count = std::min(static_cast<std::size_t>(credit_), most);
  credit_ -= static_cast<double>(count);
  return count;
}

wire::RepairWindow RepairSource::window() const {
  return {window_.first_row, std::max(window_.end, window_.first_row * row_bytes_), window_.classes};
}

std::size_t RepairSource::short_sums(const RepairPlan& plan, std::size_t rows, std::size_t usual) {
  if (rows == 0 || usual == 0) return usual;
  const double due = std::clamp(short_credit_ + plan.most_short_sums * static_cast<double>(rows), 1.0,
                                static_cast<double>(usual));
  short_credit_ = due - std::floor(due);
  return static_cast<std::size_t>(due);
}

std::uint64_t RepairSource::short_from(wire::StreamOffset from) const {
  if (starts_.empty()) return 0;
  const auto in_span = std::ranges::partition_point(
      starts_, [&](const auto& start) { return starts_.back().first - start.first > kShortSpan; });
  const std::uint64_t last = window_.end / row_bytes_;
  const std::uint64_t first = std::min(
      from / row_bytes_, std::max(in_span->second / row_bytes_, last - std::min(last, kMostShortRows)));
  return std::max(first, window_.first_row);
}

}  // namespace kestrel::broadcast
