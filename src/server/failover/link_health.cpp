#include "server/failover/link_health.h"

#include <algorithm>
#include <vector>

#include "format/repair/replay_wait.h"
#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelaysKeptFor = 2s;
constexpr std::size_t kDelaysNeeded = 8;
/// A geostationary hop takes 240 ms or more.
constexpr Duration kDistantDelay = 200ms;
/// Unless the settings say more, anything over this is a backlog and not distance.
constexpr Duration kMostDelay = 500ms;
/// Parity and the monitors' heartbeats get this long, and two report intervals, to close a hole.
constexpr Duration kReplayWait = 150ms;
/// Reports share the air with their parity, their repair and the disks.
constexpr int kAirForEachByte = 3;
/// Replays may bring no further report for this long before the sender is blamed. Twice as long still leaves
/// a successor time before the report's deadline.
constexpr Duration kMendingPatience = 2s;
/// The replays of a report that takes longer than this outlast that patience by too much.
constexpr Duration kLargeAirTime = 300ms;
/// From a verdict until the successor sends, if its probes are still to be heard.
constexpr Duration kTimeToHandOver = 1s;

}  // namespace

void LinkHealth::committed(const Report& report, bool fresh, Instant now) {
  reports_.push_back({report, now, fresh, epochs_});
  if (reports_.size() > kMostReports) reports_.pop_front();
}

void LinkHealth::heard(const sequencer::DeliveryWatermark& watermark, Version newest, Instant now) {
  // A terminal may have met the hole earlier than the monitors, and gets the replay later.
  if (now - stuck_since_.value_or(now) > repair::kLongestWaitInLoss - kOnAirDeadline)
    maybe_skipped_ = newest_;
  if (watermark.heard > heard_) stuck_since_.reset();
  if (watermark.heard > heard_ && watermark.heard > watermark.given_up) {
    progress_ = news_ = now;
    fruitless_epochs_ = 0;
    const auto report = std::ranges::lower_bound(reports_, watermark.heard, {}, &Report::version);
    // A report that waited for a replay says nothing about distance.
    if (report != reports_.end() && report->fresh && !mending_since_)
      measure_delay(now - report->committed, now);
  }
  if (newest > newest_) news_ = now;
  heard_ = std::max(heard_, watermark.heard);
  newest_ = std::max(newest_, newest);
  if (newest_ <= heard_ + 1) mending_since_.reset();
  if (newest_ > heard_ + 1 && !stuck_since_) stuck_since_ = now;
  while (!reports_.empty() && reports_.front().version + sequencer::kReplayMargin <= heard_)
    reports_.pop_front();
}

void LinkHealth::measure_delay(Duration delay, Instant now) {
  delays_.emplace_back(now, delay);
  if (delays_.size() < kDelaysNeeded) return;
  while (delays_.size() > kDelaysNeeded && now - delays_.front().first > kDelaysKeptFor) delays_.pop_front();
  std::vector<Duration> delays;
  for (const auto& [when, measured] : delays_) delays.push_back(measured);
  const auto lower_quartile = delays.begin() + std::ssize(delays) / 4;
  std::ranges::nth_element(delays, lower_quartile);
  delay_ = std::min(*lower_quartile, std::max(link_delay_, kMostDelay));
}

void LinkHealth::epoch_began() {
  ++epochs_;
  ++fruitless_epochs_;
}

void LinkHealth::slowed(double factor) {
  for (Kept& report : reports_) report.air_time = from_seconds(seconds(report.air_time) * factor);
}

void LinkHealth::sending_from(Instant now) {
  sending_from_ = now;
  mending_since_.reset();
}

LinkHealth::Verdict LinkHealth::judge(Duration report_interval, Instant now, Duration unwatched) {
  const Duration patience = distant() ? sequencer::kFadePatience : sequencer::least_patience(report_interval);
  if (overdue(newest_, sending_from_, news_, now - unwatched) > backed_off(patience))
    return Verdict::kUnheard;

  if (newest_ <= heard_ + 1) return Verdict::kCarryOn;
  const Instant sent = std::max(sending_from_, replayed_at_);
  const bool missed = overdue(heard_ + 1, sent, progress_, now) > kReplayWait + 2 * report_interval;
  if (!missed) return is_last_try(now) ? Verdict::kLastTry : Verdict::kCarryOn;
  // Distant monitors lose more to their own weather than to any sender.
  const Duration stuck_for = std::min(now - mending_since_.value_or(now), unheard_for(now));
  if (stuck_for > backed_off(kMendingPatience * (distant() ? 2 : 1))) return Verdict::kStuck;
  // A replay into a fade would be lost, so it waits for a sign that the monitors hear again.
  if (news_ <= sent + delay_) return Verdict::kCarryOn;
  if (!mending_since_) mending_since_ = now;
  replayed_at_ = now;
  return Verdict::kReplay;
}

bool LinkHealth::is_last_try(Instant now) const {
  const auto oldest = std::ranges::upper_bound(reports_, heard_, {}, &Report::version);
  if (oldest == reports_.end() || oldest->air_time <= kLargeAirTime || oldest->epochs != epochs_)
    return false;
  const Duration left = oldest->committed + kOnAirDeadline - now;
  return left > oldest->air_time && left <= kTimeToHandOver + 2 * oldest->air_time;
}

Duration LinkHealth::unheard_for(Instant now) const { return overdue(heard_ + 1, {}, progress_, now); }

Duration LinkHealth::behind_by(Instant now) const { return overdue(heard_ + 1, {}, {}, now); }

Duration LinkHealth::overdue(Version last, Instant sent, Instant news, Instant now) const {
  const auto oldest = std::ranges::upper_bound(reports_, heard_, {}, &Report::version);
  if (oldest == reports_.end()) return {};
  Instant due = std::max(std::max(sent, oldest->committed) + delay_, news);
  for (auto report = reports_.begin(); report != reports_.end(); ++report) {
    if (report > oldest && report->version > last) break;
    // Of those that were heard, only the last may still be on air, unless this sender had to replay them.
    if (report->version < heard_ && report->committed >= sending_from_) continue;
    due += kAirForEachByte * report->air_time;
  }
  return std::max(now - due, Duration::zero());
}

bool LinkHealth::distant() const { return delays_.size() < kDelaysNeeded || delay_ >= kDistantDelay; }

Duration LinkHealth::backed_off(Duration patience) const {
  for (unsigned epoch = 1; epoch < fruitless_epochs_ && patience < sequencer::kMostPatience; ++epoch)
    patience *= 2;
  return std::min(patience, sequencer::kMostPatience);
}

Version LinkHealth::replay_after(Version heard) const {
  Duration air{};
  for (Version back = 0; back < std::min(heard, sequencer::kReplayMargin); ++back) {
    const auto report = std::ranges::lower_bound(reports_, heard - back, {}, &Report::version);
    if (report != reports_.end() && report->version == heard - back) air += report->air_time;
    // The last one is always sent again, since its sender may not have finished its parity.
    if (back > 0 && air > sequencer::kMostReplayMarginAir) return heard - back;
  }
  return heard - std::min(heard, sequencer::kReplayMargin);
}

Version LinkHealth::too_old(FeedTime time) const {
  std::size_t bytes = 0;
  for (auto report = reports_.rbegin(); report != reports_.rend(); ++report) {
    bytes += report->bytes;
    const bool crowded = bytes > kReplayableBytes / 8 * 7 ||
                         reports_.back().version - report->version > kReplayableVersions / 8 * 7;
    if (crowded && time - report->time >= sequencer::kGiveUpAge) return report->version;
  }
  return 0;
}

}  // namespace kestrel::failover
