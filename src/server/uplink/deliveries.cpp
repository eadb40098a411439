#include "server/uplink/deliveries.h"

#include <algorithm>
#include <utility>

#include "base/record/assert.h"
#include "server/sequencer/entry.h"

namespace kestrel::uplink {

void HeardVersions::note(const ByChannel<Version>& heard, Instant now) {
  if (notes_.empty() || notes_.back().second != heard) notes_.emplace_back(now, heard);
  while (notes_.size() > 1 && now - notes_[1].first > kOnAirDeadline) notes_.pop_front();
}

const ByChannel<Version>& HeardVersions::by(Instant time) const {
  static constexpr ByChannel<Version> kNone{};
  const auto later = std::ranges::upper_bound(notes_, time, {}, [](const auto& note) { return note.first; });
  return later == notes_.begin() ? kNone : std::prev(later)->second;
}

void Deliveries::join(const Start& start) {
  const std::scoped_lock lock(mutex_);
  if (lineage_ != start.lineage && lineage_ != start.inherited) {
    last_with_receipts_ = 0;
    heard_ = {};
    rows_.clear();
    running_times_.clear();
    skipped_ = delivered_ = {};
    history_ = {};
  }
  lineage_ = start.lineage;
  if (running_times_.empty()) newest_ = start.base;
  for (Version& delivered : delivered_) delivered = std::max(delivered, start.is_new ? start.base : 0);
}

void Deliveries::applied(const sequencer::Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (!entry.outcomes.empty()) last_with_receipts_ = entry.commit.version;
  if (std::exchange(newest_, entry.commit.version) + 1 != entry.commit.version) running_times_.clear();
  const Duration step = entry.commit.time - std::exchange(newest_time_, entry.commit.time);
  running_times_.push_back((running_times_.empty() ? Duration() : running_times_.back()) +
                           std::clamp(step, Duration::zero(), kTakeoverTimeout));
  if (running_times_.size() > kReplayableVersions) running_times_.pop_front();
  channels_ = ChannelSet::first(entry.channels.size());
  for (const ChannelIndex channel : channels_) {
    const sequencer::ChannelPart& part = entry.channels[channel];
    delivered_[channel] = std::max(delivered_[channel], part.watermark.heard - part.undelivered);
  }
}

Version Deliveries::had(const Row& row, ChannelIndex channel) const {
  return std::max({row.vouched, delivered_[channel], heard_[channel].given_up});
}

bool Deliveries::may_replay(const Row& row, ChannelIndex channel) const {
  const Version first = had(row, channel) + 1;
  const Version heard = std::min(heard_[channel].heard, newest_);
  if (first > heard) return true;
  if (first < oldest_[channel] || newest_ - first >= running_times_.size()) return false;
  if (row.gap && row.gap->is_replayed) return true;
  const auto time_of = [&](Version version) {
    return running_times_[running_times_.size() - 1 - (newest_ - version)];
  };
  return time_of(heard) - time_of(first) <= kLongestPromise;
}

Version Deliveries::send_after(ChannelIndex channel, Version wanted) {
  const std::scoped_lock lock(mutex_);
  wanting_replay_.remove(channel);
  for (ByChannel<Row>& rows : rows_) {
    Row& row = rows[channel];
    // Whatever this sender or the last had yet to send is dropped, so every destination begins with a gap.
    const bool is_replayed = row.takes_replays && may_replay(row, channel);
    row.gap = {reviewed_, last_sent(), is_replayed};
    if (is_replayed) wanted = std::min(wanted, had(row, channel));
  }
  return wanted;
}

void Deliveries::heard(Lineage lineage, const sequencer::Watermarks& watermarks) {
  const std::scoped_lock lock(mutex_);
  if (lineage != lineage_) return;
  for (const ChannelIndex channel : ChannelSet::every()) heard_[channel].merge(watermarks[channel]);
}

std::optional<std::pair<Lineage, sequencer::Watermarks>> Deliveries::review(const Vouch& vouch,
                                                                            const ByChannel<Version>& oldest,
                                                                            Instant now) {
  const std::scoped_lock lock(mutex_);
  ByChannel<Version> versions;
  std::ranges::transform(heard_, versions.begin(), &sequencer::DeliveryWatermark::heard);
  history_.note(versions, now);
  reviewed_ = now;
  oldest_ = oldest;
  owed_after_ = {};
  wanting_replay_ = {};
  const std::vector<Evidence> evidence = vouch(lineage_, history_);
  rows_.resize(evidence.size());
  versions = {};
  for (const ChannelIndex channel : channels_) {
    Version by_one = 0;
    Version by_all = UINT64_MAX;
    for (std::size_t index = 0; index < evidence.size(); ++index) {
      const Evidence::Stretch& stretch = evidence[index].channels[channel];
      Row& row = rows_[index][channel];
      by_one = std::max(by_one, stretch.through);
      if (!evidence[index].needed.has(channel)) {
        row = {.takes_replays = false};
        continue;
      }
      advance(row, stretch, channel);
      by_all = std::min(by_all, row.vouched);
    }
    versions[channel] = awaits_pages(channel) ? 0 : std::min(by_all, by_one);
  }
  return raise(versions) ? std::optional(std::pair(lineage_, heard_)) : std::nullopt;
}

void Deliveries::advance(Row& row, const Evidence::Stretch& stretch, ChannelIndex channel) {
  row.takes_replays = !stretch.is_witnessed;
  if (stretch.is_witnessed) {
    row.vouched = std::max(row.vouched, stretch.through);
    row.lost_until.reset();
    return;
  }
  // They would ignore a replay as well.
  if (stretch.came_too_late > std::exchange(row.came_too_late, stretch.came_too_late))
    skipped_[channel] = std::max(skipped_[channel], heard_[channel].heard);
  const bool has_lost_more = !row.lost_until || stretch.lost_until > *row.lost_until;
  row.lost_until = std::max(row.lost_until.value_or(Instant()), stretch.lost_until);
  if (has_lost_more && (!row.gap || stretch.lost_until >= row.gap->until))
    row.gap = {stretch.lost_until, last_sent()};

  const bool awaits_replay = row.gap && !row.gap->is_replayed && may_replay(row, channel);
  if (awaits_replay && stretch.flows) wanting_replay_.add(channel);
  // Reports leave in order, so a version that had never been sent shows that the replay has ended.
  if (row.gap && !awaits_replay && stretch.through > row.gap->last) {
    if (!row.gap->is_replayed) skipped_[channel] = std::max(skipped_[channel], stretch.through);
    row.gap.reset();
  }
  if (!row.gap) row.vouched = std::max(row.vouched, stretch.through);

  // Pages count as having aired again only as far as the reports among them have come.
  if ((row.gap || stretch.is_behind || heard_[channel].awaits_pages()) && may_replay(row, channel))
    owed_after_[channel] = std::min(owed_after_[channel].value_or(UINT64_MAX), had(row, channel));
  KESTREL_ASSERT(!wanting_replay_.has(channel) || owed_after_[channel]);
}

void Deliveries::merge(Lineage lineage, const ByChannel<Version>& delivered) {
  const std::scoped_lock lock(mutex_);
  if (lineage == lineage_) raise(delivered);
}

bool Deliveries::raise(const ByChannel<Version>& delivered) {
  bool was_awaited = false;
  for (const ChannelIndex channel : ChannelSet::every()) {
    if (delivered[channel] <= delivered_[channel]) continue;
    was_awaited = was_awaited || delivered_[channel] < last_with_receipts_;
    delivered_[channel] = delivered[channel];
  }
  return was_awaited;
}

ByChannel<Version> Deliveries::delivered(Lineage lineage) const {
  const std::scoped_lock lock(mutex_);
  return lineage == lineage_ ? delivered_ : ByChannel<Version>();
}

ByChannel<std::optional<Version>> Deliveries::owed_after() const {
  const std::scoped_lock lock(mutex_);
  return owed_after_;
}

ChannelSet Deliveries::wanting_replay() const {
  const std::scoped_lock lock(mutex_);
  return wanting_replay_;
}

std::optional<sequencer::Watermarks> Deliveries::beyond_replay(Lineage lineage) const {
  const std::scoped_lock lock(mutex_);
  sequencer::Watermarks lost;
  for (const ChannelIndex channel : lineage == lineage_ ? ChannelSet::every() : ChannelSet()) {
    if (awaits_pages(channel) && skipped_[channel] > heard_[channel].given_up)
      lost[channel] = {skipped_[channel], skipped_[channel]};
  }
  return sequencer::furthest_heard(lost) > 0 ? std::optional(lost) : std::nullopt;
}

Version Deliveries::last_with_receipts() const {
  const std::scoped_lock lock(mutex_);
  return last_with_receipts_;
}

}  // namespace kestrel::uplink
