#include "server/uplink/deliveries.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"

namespace kestrel::uplink {

void HeardVersions::note(const ByChannel<Version>& heard, Instant now) {
  if (notes_.empty() || notes_.back().second != heard) notes_.emplace_back(now, heard);
  while (notes_.size() > 1 && now - notes_[1].first > kOnAirDeadline) notes_.pop_front();
}

ByChannel<Version> HeardVersions::by(Instant time) const {
  const auto later = std::ranges::upper_bound(notes_, time, {}, [](const auto& note) { return note.first; });
  return later == notes_.begin() ? ByChannel<Version>() : std::prev(later)->second;
}

void Deliveries::applied(Lineage lineage, Version version, bool has_receipts) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(lineage_, lineage) != lineage) {
    last_with_receipts_ = 0;
    heard_ = {};
    delivered_ = {};
    history_ = {};
  }
  if (has_receipts) last_with_receipts_ = version;
}

void Deliveries::heard(Lineage lineage, const sequencer::Watermarks& watermarks) {
  const std::scoped_lock lock(mutex_);
  if (lineage != lineage_) return;
  for (const ChannelIndex channel : ChannelSet::every()) heard_[channel].merge(watermarks[channel]);
}

std::optional<std::pair<Lineage, sequencer::Watermarks>> Deliveries::review(const Vouch& vouch, Instant now) {
  const std::scoped_lock lock(mutex_);
  ByChannel<Version> versions;
  std::ranges::transform(heard_, versions.begin(), &sequencer::DeliveryWatermark::heard);
  history_.note(versions, now);
  if (!raise(vouch(lineage_, history_))) return std::nullopt;
  return std::pair(lineage_, heard_);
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

Version Deliveries::last_with_receipts() const {
  const std::scoped_lock lock(mutex_);
  return last_with_receipts_;
}

}  // namespace kestrel::uplink
