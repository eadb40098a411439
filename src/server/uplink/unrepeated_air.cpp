#include "server/uplink/unrepeated_air.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace kestrel::uplink {
namespace {

constexpr Duration kLongestWaitForAnswer = std::chrono::seconds(2);
/// Less than the monitors' silence that causes a handover.
constexpr Duration kUsualWaitForAnswer = std::chrono::milliseconds(150);
constexpr Duration kShortestOutage = std::chrono::milliseconds(300);
/// The recent share is of about this long, and of no fewer datagrams than this.
constexpr Duration kRecentSpan = std::chrono::milliseconds(500);
constexpr double kFewestRecent = 64;
constexpr double kSpansOfLastingLoss = 3;
constexpr Duration kFadeMemory = std::chrono::seconds(10);
/// Repair or pages fill a packet more often than this, so the settings have then made packets smaller.
constexpr Duration kFullSizeMemory = std::chrono::seconds(5);

}  // namespace

void UnrepeatedAir::sent(Sent datagram) {
  for (; !sent_.empty() && datagram.time - sent_.front().time > kLongestWaitForAnswer; sent_.pop_front())
    lost_until_ = sent_.front().time;
  if (datagram.size >= full_size_ || datagram.time - last_full_ > kFullSizeMemory) {
    full_size_ = datagram.size;
    last_full_ = datagram.time;
  }
  if (datagram.time - std::exchange(last_sent_, datagram.time) > kLongestWaitForAnswer) keys_.start_afresh();
  if (datagram.key) keys_.sent_under(*datagram.key, datagram.time);
  unvouched_since_ = unvouched_since_.value_or(datagram.time);
  sent_.push_back(std::move(datagram));
}

std::vector<Bytes> UnrepeatedAir::answered(const wire::RelayAnswer& answer) {
  if (answer.repeated < answer_.repeated) answer_ = {};  // It has restarted.
  if (sent_.empty()) answer_ = answer;
  const auto last = std::ranges::find(sent_, answer.last, &Sent::name);
  if (last == sent_.end() || answer.repeated == answer_.repeated) return {};

  std::list<Sent> stretch;
  stretch.splice(stretch.end(), sent_, sent_.begin(), std::next(last));
  const wire::RelayAnswer before = std::exchange(answer_, answer);
  const std::uint64_t repeated = answer.repeated - before.repeated;
  if (lost_until_ > judged_until_) {
    std::ranges::for_each(channels_, &DoubtedAir::lose_all);
    keys_.lose_all();
  }
  DoubtedAir::Answered link{std::max(judged_until_, lost_until_), stretch.back().time, most_loss_};
  link.is_lost = is_lost(stretch, repeated);
  if (link.is_lost) {
    lost_until_ = judged_until_;
  } else if (recent_.share() <= most_loss_) {
    vouched_until_ = judged_until_;
    unvouched_since_.reset();
  }
  weigh_sizes(stretch, repeated, link);
  return sort_out(stretch, before, link);
}

/// If the largest datagrams are more than what is missing, one of them has come. Others' probes count among
/// the repeated bytes, so half of one is the margin.
void UnrepeatedAir::weigh_sizes(const std::list<Sent>& stretch, std::uint64_t repeated,
                                DoubtedAir::Answered& link) const {
  std::vector<std::size_t> sizes;
  std::ranges::transform(stretch, std::back_inserter(sizes), &Sent::size);
  const std::size_t sent = std::reduce(sizes.begin(), sizes.end());
  link.lost_bytes = sent - std::min<std::size_t>(sent, repeated);
  std::ranges::sort(sizes, std::greater());
  for (std::size_t larger = 0; const std::size_t size : sizes) {
    if (std::exchange(larger, larger + size) + size / 2 <= link.lost_bytes) continue;
    link.passed_size = size < full_size_ ? size : SIZE_MAX;
    return;
  }
}

std::vector<Bytes> UnrepeatedAir::sort_out(const std::list<Sent>& stretch, const wire::RelayAnswer& before,
                                           const DoubtedAir::Answered& link) {
  ByChannel<DoubtedAir::Stretch> reports;
  RelayedKeys::Stretches keys;
  for (const Sent& each : stretch) {
    const bool is_of_keys = each.kind == wire::kVitalKeys;
    // A datagram of no channel is nothing to wait for.
    if (!is_of_keys && each.channel == kKeysChannel) continue;
    (is_of_keys ? keys[each.channel] : reports[each.channel]).add(each.kind, each.size, each.datagram);
  }
  const auto count = [&](DoubtedAir::Count& datagrams, ChannelIndex channel, wire::Vital kind) {
    const auto came = static_cast<std::uint16_t>(answer_.vital[channel][kind] - before.vital[channel][kind]);
    datagrams.missed = datagrams.sent - came;
  };
  std::vector<Bytes> repeated;
  for (ChannelIndex channel = 0; channel <= kKeysChannel; ++channel) {
    if (keys.contains(channel) ||
        answer_.vital[channel][wire::kVitalKeys] != before.vital[channel][wire::kVitalKeys])
      count(keys[channel].seals, channel, wire::kVitalKeys);
  }
  keys_.add(std::move(keys), link, repeated);
  for (const ChannelIndex channel : ChannelSet::every()) {
    DoubtedAir::Stretch& part = reports[channel];
    count(part.seals, channel, wire::kVitalSeals);
    count(part.rows, channel, wire::kVitalRows);
    count(part.sums, channel, wire::kVitalSums);
    channels_[channel].add(std::move(part), link, repeated);
  }
  return repeated;
}

/// The monitors would blame this server's uplink for any ordinary loss or reordering that they were shown.
bool UnrepeatedAir::is_lost(const std::list<Sent>& stretch, std::uint64_t repeated) {
  Loss own;
  for (const Sent& each : stretch) own.sent += static_cast<double>(each.size);
  own.lost = own.sent - static_cast<double>(repeated);
  const Duration since = stretch.back().time - std::exchange(judged_until_, stretch.back().time);
  const double aging =
      std::min(seconds(since) / seconds(kRecentSpan), static_cast<double>(stretch.size()) / kFewestRecent);
  const Duration length = stretch.back().time - stretch.front().time;
  note_fade(own.share() > 0.5 ? length : Duration(), since);
  recent_.add(own, aging);
  const bool loses_most = recent_.share() > 0.5;
  // Neither an outage nor another sender's air may weigh for long.
  recent_.lost = std::clamp(recent_.lost, -most_loss_ * recent_.sent, 2 * most_loss_ * recent_.sent);
  const bool is_losing = recent_.share() > most_loss_;
  losing_for_ = is_losing ? losing_for_ + std::min(aging, 0.5) : 0;
  // Bearable loss passes the limit by chance, but not for long.
  if (own.share() > most_loss_ && (loses_most || losing_for_ >= 1)) return true;
  if (own.share() > 0.5 && length >= kShortestOutage) return true;
  vouched_.add(own, aging);
  return false;
}

void UnrepeatedAir::note_fade(Duration length, Duration since) {
  const double own = std::min(seconds(length) / seconds(kFadeMemory), 0.75 * most_loss_);
  faded_ = std::min(faded_ * std::exp(-seconds(since) / seconds(kFadeMemory)) + own, 1.5 * most_loss_);
}

void UnrepeatedAir::Loss::add(const Loss& more, double aging) {
  sent = sent * std::exp(-aging) + more.sent;
  lost = lost * std::exp(-aging) + more.lost;
}

bool UnrepeatedAir::keeps_losing() const { return losing_for_ >= kSpansOfLastingLoss; }

bool UnrepeatedAir::awaits_answer(Instant now) const {
  return !sent_.empty() && now - sent_.back().time <= kLongestWaitForAnswer;
}

Instant UnrepeatedAir::unanswered_since() const {
  const auto oldest = std::ranges::find_if(sent_, [](const Sent& each) { return each.size > 0; });
  Instant since = oldest != sent_.end() ? oldest->time : Instant::max();
  for (const ChannelIndex channel : ChannelSet::every()) {
    const Instant sure = channels_[channel].sure_until();
    if (!drops(channel) && sure >= lost_until_) since = std::min(since, sure);
  }
  return since;
}

bool UnrepeatedAir::is_held_up(Instant now) const {
  return now - unvouched_since_.value_or(now) > kUsualWaitForAnswer && now - last_sent_ <= kShortestOutage;
}

}  // namespace kestrel::uplink
