#include "terminal/reception/repair_watch.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 1s;
/// One fade may cost several skips.
constexpr Duration kOneSetback = 5s;
/// Fewer may be chance.
constexpr std::size_t kSkipsInPattern = 3;
constexpr std::size_t kStepsWithoutGain = 10;

}  // namespace

void RepairWatch::note_skip(Instant at) {
  last_skip_ = at;
  if (!skips_.empty() && at - skips_.back() <= kOneSetback) return;
  skips_.push_back(at);
  if (skips_.size() > kSkipsInPattern) skips_.pop_front();
}

void RepairWatch::observe(const repair::ReportStream& stream, Version latest_sent, std::uint64_t blocks_lost,
                          Instant now) {
  if (stream.given_up_at() > last_skip_) note_skip(stream.given_up_at());
  const bool is_behind = stream.taken() < latest_sent;
  const bool has_news = latest_sent != judged_version_;
  // A skip brings a stream up to date too, but not for long.
  if (has_news && !is_behind && now - last_skip_ > kOneSetback) losing_.reset();
  if (!is_behind) lacks_.clear();
  // Heavy loss may let no report through for seconds, and then shows only in the blocks that it spoils.
  const bool goes_on_losing = losing_[0] && blocks_lost != judged_blocks_lost_;
  if (now - judged_ < kStep || !(has_news || goes_on_losing)) return;
  const std::optional<std::size_t> lacking = is_behind ? stream.packets_lacking() : 0;
  losing_ <<= 1;
  losing_[0] = !has_news || last_skip_ + kStep >= judged_ || !lacking || *lacking > lacked_;
  lacked_ = lacking.value_or(0);
  if (now - judged_ > 2 * kStep) lacks_.clear();  // A fade adds to the lack at once.
  if (is_behind) lacks_.push_back(lacked_);
  if (lacks_.size() > kStepsWithoutGain) lacks_.pop_front();
  judged_ = now;
  judged_version_ = latest_sent;
  judged_blocks_lost_ = blocks_lost;
}

bool RepairWatch::is_stuck() const {
  return lacks_.size() == kStepsWithoutGain && lacks_.back() > 0 && lacks_.back() >= lacks_.front();
}

std::optional<Duration> RepairWatch::time_between_skips(Instant now) const {
  if (skips_.size() < kSkipsInPattern) return std::nullopt;
  const Duration between = (skips_.back() - skips_.front()) / (kSkipsInPattern - 1);
  return now - last_skip_ <= 2 * between ? std::optional(between) : std::nullopt;
}

}  // namespace kestrel::core
