#include "server/broadcast/stream_source.h"

#include <cmath>

namespace kestrel::broadcast {
namespace {

/// Solving for a burst costs the square of its rows in each class. But each class mends alone, so more
/// classes are slower and bear less.
constexpr std::uint32_t kMostSumsInClass = 640;
/// A change of shape spoils the sums that terminals have running. So the reach is set this much short of what
/// they keep, and follows that only in such steps. It follows the stream's rate in far longer ones.
constexpr double kReachToSpare = 0.92;
constexpr double kStepOfMemory = 1.2;
constexpr double kStepOfRate = 1.8;
constexpr double kLeastChangeOfLoss = 0.004;
/// A new stream's rate is not known until it has aired for this part of the window.
constexpr int kWarmUpDivisor = 6;
constexpr std::size_t kUsualTerms = 256;
constexpr std::uint32_t kSumsAfterLastRows = 3;
static_assert((kSumsAfterLastRows << wire::kMostClassBits) + 2 <= UINT8_MAX,
              "a byte counts the sums after one row");

}  // namespace

bool StreamSource::add(ByteView frame) {
  const bool begins_row = row_.empty() || row_.size() + frame.size() > row_bytes_;
  for (bool begins = true; !frame.empty(); begins = false) {
    const std::size_t count =
        std::min(frame.size(), row_bytes_ - std::max(row_.size(), sizeof(wire::FirstFrame)));
    if (row_.empty()) {
      row_.reserve(row_bytes_);
      const bool fills_row = count + sizeof(wire::FirstFrame) == row_bytes_;
      Writer(row_).fixed<wire::FirstFrame>(begins ? 0 : fills_row ? wire::kNoFrameBegins : count);
    }
    Writer(row_).raw(frame.first(count));
    frame = frame.subspan(count);
    if (row_.size() == row_bytes_) pad();
  }
  return begins_row;
}

void StreamSource::pad() {
  if (!row_.empty()) whole_rows_.push_back(std::exchange(row_, {}));
}

void StreamSource::protect_last_rows() {
  if (std::exchange(protected_row_, next_row_) < next_row_)
    sums_due_ += kSumsAfterLastRows * window_.classes();
}

void StreamSource::reshape(const StreamPlan& plan, Instant now) {
  const auto kept =
      static_cast<double>(std::min(plan.window_bytes / row_bytes_, wire::kMostStreamWindowRows));
  double in_window = kept;
  if (now - began_.value() >= plan.window / kWarmUpDivisor) {
    const Duration measured = std::max(now - runs_.front().at, plan.window / kWarmUpDivisor);
    in_window =
        static_cast<double>(next_row_ - runs_.front().rows) * seconds(plan.window) / seconds(measured);
  }
  const auto reach = static_cast<std::uint32_t>(
      std::max<double>(std::min(kept * kReachToSpare, in_window), kLeastWindowRows));
  const bool is_long = window_.reach > std::min(kept, in_window * kStepOfRate) && window_.reach > reach;
  const bool is_short =
      window_.reach * (in_window < kept * kReachToSpare ? kStepOfRate : kStepOfMemory) < reach;
  if (!is_long && !is_short && std::abs(plan.loss - loss_) < kLeastChangeOfLoss) return;
  loss_ = plan.loss;
  window_.reach = reach;
  for (window_.class_bits = 0;; ++window_.class_bits) {
    window_.spacing = sum_spacing(plan.loss, reach >> window_.class_bits);
    if (reach / window_.spacing >> window_.class_bits <= kMostSumsInClass ||
        window_.class_bits == wire::kMostClassBits)
      return;
  }
}

void StreamSource::begin_run(const StreamPlan& plan, Instant now) {
  // A stream with few rows would otherwise wait long for the sum that mends one.
  if (!runs_.empty() && runs_.back().rows < next_row_ && runs_.back().sums == sums_made_)
    sums_due_ = std::max(sums_due_, 1U);
  began_ = began_.value_or(now);
  runs_.push_back({now, next_row_, sums_made_});
  while (now - runs_.front().at > plan.window) runs_.pop_front();
  reshape(plan, now);
  // In a short window, every sum has the whole reach.
  short_sums_ = window_.reach > repair::Sum::kShortReach << window_.class_bits ? plan.short_sums : 1;
  aired_.keep_newest(window_.reach);
  const double made = static_cast<double>(sums_made_ - runs_.front().sums) /
                      static_cast<double>(std::max(next_row_ - runs_.front().rows, kLeastWindowRows));
  window_.sums = static_cast<std::uint32_t>(std::min<double>(
      std::max(made, sums_per_row()) * (window_.reach >> window_.class_bits) + kSumsAfterLastRows,
      wire::kMostSumsInClass));
}

wire::BulkWindow StreamSource::window() const {
  wire::BulkWindow window = window_;
  window.next_row = next_row_;
  window.rows = static_cast<std::uint32_t>(std::min<std::size_t>(aired_.size(), window.reach));
  return window;
}

double StreamSource::sums_per_row() const {
  return (1 - (1 - short_sums_) / repair::Sum::kSumsForEachShort) / window_.spacing;
}

bool StreamSource::airs_regular_sum() const {
  if (!repair::Sum(window(), next_row_, 1).is_short()) return true;
  // Each class has one short sum in a round.
  const std::uint64_t round =
      next_row_ / window_.spacing / window_.classes() / repair::Sum::kSumsForEachShort;
  const auto aired_in = [this](std::uint64_t rounds) {
    return std::floor(static_cast<double>(rounds) * short_sums_);
  };
  return aired_in(round + 1) > aired_in(round);
}

BulkPacket StreamSource::make_sum() {
  --sums_due_;
  ++sums_made_;
  BulkPacket packet{Bytes(row_bytes_ + repair::kCheckBytes), ++sums_since_row_};
  packet.factors.reserve(kUsualTerms);
  packet.rows.reserve(kUsualTerms);
  repair::Sum(window(), next_row_, packet.sum).each_term(0, [&](std::uint64_t row, std::uint8_t factor) {
    packet.factors.push_back(factor);
    packet.rows.push_back(aired_.row_of_age(next_row_ - row).data());
  });
  return packet;
}

BulkPacket StreamSource::next() {
  if (sums_due_ > 0) return make_sum();
  BulkPacket packet{std::move(whole_rows_.front())};
  whole_rows_.pop_front();
  const std::span<std::uint8_t> whole = aired_.add(wire::kPadding);
  std::copy(packet.bytes.begin(), packet.bytes.end(), whole.begin());
  repair::write_check(next_row_++, whole);
  sums_since_row_ = 0;
  if (next_row_ % window_.spacing == 0 && airs_regular_sum()) sums_due_ = 1;
  return packet;
}

}  // namespace kestrel::broadcast
