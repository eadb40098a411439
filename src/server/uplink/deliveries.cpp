#include "server/uplink/deliveries.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "server/sequencer/entry.h"

namespace kestrel::uplink {
namespace {

/// Over the round trip to a distant relay. New reports wait behind these, so a longer outage is left to the
/// pages.
constexpr Version kMostSentAgain = 32;

}  // namespace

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
  if (start_.lineage != start.lineage && start_.lineage != start.inherited) {
    last_with_receipts_ = 0;
    heard_ = {};
    rows_.clear();
    skipped_ = delivered_ = heard_at_start_ = streams_after_ = {};
    history_ = {};
  }
  start_ = start;
  for (const ChannelIndex channel : ChannelSet::every()) {
    streams_after_[channel] = std::max(streams_after_[channel], start.base);
    if (start.is_new) delivered_[channel] = std::max(delivered_[channel], start.base);
  }
}

void Deliveries::applied(const sequencer::Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (!entry.outcomes.empty()) last_with_receipts_ = entry.commit.version;
  for (const ChannelIndex channel : ChannelSet::first(entry.channels.size())) {
    const sequencer::ChannelPart& part = entry.channels[channel];
    const Version heard = part.watermark.heard;
    delivered_[channel] = std::max(delivered_[channel], heard - part.undelivered);
    if (entry.commit.version != start_.begun_after + 1) continue;
    heard_at_start_[channel] = heard;
    streams_after_[channel] =
        std::max(start_.base, part.undelivered <= kMostSentAgain ? heard - part.undelivered : heard);
  }
}

Version Deliveries::send_after(ChannelIndex channel, Version wanted) const {
  const std::scoped_lock lock(mutex_);
  return wanted <= heard_at_start_[channel] ? std::min(wanted, streams_after_[channel]) : wanted;
}

void Deliveries::heard(Lineage lineage, const sequencer::Watermarks& watermarks) {
  const std::scoped_lock lock(mutex_);
  if (lineage != start_.lineage) return;
  for (const ChannelIndex channel : ChannelSet::every()) heard_[channel].merge(watermarks[channel]);
}

std::optional<std::pair<Lineage, sequencer::Watermarks>> Deliveries::review(
    const Vouch& vouch, const ByChannel<RepairReach>& repair, Instant now) {
  const std::scoped_lock lock(mutex_);
  ByChannel<Version> versions;
  std::ranges::transform(heard_, versions.begin(), &sequencer::DeliveryWatermark::heard);
  history_.note(versions, now);
  const std::vector<Evidence> evidence = vouch(start_.lineage, history_);
  rows_.resize(evidence.size());
  for (const ChannelIndex channel : ChannelSet::every()) {
    Version by_one = 0;
    Version by_all = UINT64_MAX;
    for (std::size_t index = 0; index < evidence.size(); ++index) {
      const Evidence::Stretch stretch = evidence[index].channels[channel];
      by_one = std::max(by_one, stretch.through);
      if (!evidence[index].needed.has(channel)) continue;
      advance(rows_[index][channel], stretch, repair[channel], channel);
      by_all = std::min(by_all, rows_[index][channel].vouched);
    }
    versions[channel] = awaits_pages(channel) ? 0 : std::min(by_all, by_one);
  }
  return raise(versions) ? std::optional(std::pair(start_.lineage, heard_)) : std::nullopt;
}

/// No replay brings what the monitors have heard, so only repair or the pages make up for missing that.
void Deliveries::advance(Row& row, Evidence::Stretch stretch, RepairReach repair, ChannelIndex channel) {
  row.last_missed = std::max(row.last_missed, stretch.after);
  if (stretch.through <= row.last_missed) return;
  const Version had = std::max(row.vouched, delivered_[channel]);
  const Version missed = row.last_missed - std::min(row.last_missed, had);
  const double mended = static_cast<double>(stretch.through - row.last_missed) * repair.speed;
  if (missed > (had < streams_after_[channel] ? 0 : repair.most_missed)) {
    skipped_[channel] = std::max(skipped_[channel], stretch.through);
  } else if (mended < static_cast<double>(missed)) {
    return;
  }
  row.vouched = std::max(row.vouched, stretch.through);
}

void Deliveries::merge(Lineage lineage, const ByChannel<Version>& delivered) {
  const std::scoped_lock lock(mutex_);
  if (lineage == start_.lineage) raise(delivered);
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
  return lineage == start_.lineage ? delivered_ : ByChannel<Version>();
}

std::optional<sequencer::Watermarks> Deliveries::beyond_repair(Lineage lineage) const {
  const std::scoped_lock lock(mutex_);
  sequencer::Watermarks lost;
  for (const ChannelIndex channel : lineage == start_.lineage ? ChannelSet::every() : ChannelSet()) {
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
