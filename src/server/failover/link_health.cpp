#include "server/failover/link_health.h"

#include <algorithm>

#include "server/sequencer/timing.h"

namespace kestrel::failover {

void LinkHealth::committed(const Commit& commit, Duration air_time, Instant now) {
  constexpr std::size_t kHeadingBytes = 64;
  std::size_t bytes = kHeadingBytes + commit.changes.size();
  if (!commit.silent_scopes.empty()) bytes += commit.silent_publishers.size() * kMaxWriteScopeBytes;
  for (const std::string& name : commit.silent_publishers) bytes += name.size() + 1;
  reports_.push_back({commit.version, commit.time, air_time, now, bytes});
  if (reports_.size() > kMostReports) reports_.pop_front();
}

void LinkHealth::heard(const sequencer::DeliveryWatermark& watermark, Instant now) {
  if (watermark.heard > heard_ && watermark.heard > watermark.given_up) {
    stalls_.note(unheard_for(now), now);
    progress_ = now;
    fruitless_epochs_ = 0;
    const auto report = std::ranges::find(reports_, watermark.heard, &Report::version);
    if (report != reports_.end()) delay_ = std::min(link_delay_, now - report->committed);
  }
  heard_ = std::max(heard_, watermark.heard);
  while (!reports_.empty() && reports_.front().version + sequencer::kReplayMargin <= heard_)
    reports_.pop_front();
}

void LinkHealth::epoch_began() { ++fruitless_epochs_; }

Duration LinkHealth::unheard_for(Instant now) const { return overdue(progress_, now); }

Duration LinkHealth::sent_unheard_for(Instant now) const {
  return overdue(std::max(progress_, sending_from_), now);
}

Duration LinkHealth::overdue(Instant since, Instant now) const {
  // Reports share the air with their parity, their second chances and the disks.
  constexpr int kAirForEachByte = 3;
  Duration allowance = delay_;
  for (const Report& report : reports_) {
    allowance += kAirForEachByte * report.air_time;
    if (report.version > heard_) {
      return std::max(now - std::max(since, report.committed) - allowance, Duration::zero());
    }
  }
  return {};
}

Duration LinkHealth::patience(Duration least, bool backing_off) const {
  Duration patience = stalls_.timeout(least);
  if (!backing_off) return patience;
  for (unsigned epoch = 1; epoch < fruitless_epochs_ && patience < sequencer::kMostPatience; ++epoch)
    patience *= 2;
  return std::min(patience, sequencer::kMostPatience);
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
