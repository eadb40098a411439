#include "server/uplink/owed_air.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <unordered_set>
#include <utility>

#include "base/record/assert.h"
#include "base/record/keys_channel.h"
#include "base/record/limits.h"
#include "format/repair/replay_wait.h"
#include "format/wire/packet.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// A distant relay's name for one try would come too late for another.
constexpr Duration kMostBetweenTries = 100ms;
constexpr Duration kRoundTripMemory = 2s;
/// Less than the monitors' silence that causes a handover.
constexpr Duration kUsualWaitForAnswer = 150ms;
/// Loss is counted over spans of at least this long, and this many packets. It can only make a relay fail.
constexpr Duration kLeastSpan = 500ms;
constexpr std::size_t kFewestInSpan = 64;
constexpr int kSpansOfLastingLoss = 3;

}  // namespace

OwedAir::Kind OwedAir::kind_of(ByteView datagram) {
  if (wire::is_seal_of_keys(datagram)) return Kind::kKeys;
  if (!wire::is_report_packet(datagram) || wire::channel_of(datagram) >= kMaxChannels) return Kind::kBulk;
  const auto flow = static_cast<wire::Flow>(datagram[wire::kFlowOffset] % wire::kEncipheredFlag);
  return flow == wire::Flow::kSeals ? Kind::kSeal : flow == wire::Flow::kReportRows ? Kind::kRow : Kind::kSum;
}

void OwedAir::sent(std::shared_ptr<Parcel> parcel, bool is_awaited, Instant now) {
  KESTREL_ASSERT(now >= last_sent_);
  expire(now);
  if (now - std::exchange(last_sent_, now) > kLongestWaitForName) keys_ = {};
  unnamed_since_ = unnamed_since_.value_or(now);
  const ByteView datagram = parcel->datagram;
  if (wire::is_enciphered(datagram))
    keys_.sent_under(Reader(datagram.last(sizeof(std::uint16_t))).fixed<std::uint16_t>(), now);
  note_owed(sent_.emplace_back(Sent{.parcel = std::move(parcel),
                                    .place = ++places_,
                                    .time = now,
                                    .kind = kind_of(datagram),
                                    .channel = wire::channel_of(datagram).value_or(kKeysChannel),
                                    .is_awaited = is_awaited}));
}

void OwedAir::note_owed(const Sent& packet) {
  if (packet.is_of_reports()) channels_[packet.channel].owed.push_back(packet.time);
  if (packet.kind == Kind::kKeys) owed_keys_.push_back(packet.time);
}

void OwedAir::expire(Instant now) {
  for (; !sent_.empty() && now - sent_.front().time > kLongestWaitForName; sent_.pop_front()) {
    Sent& lost = sent_.front();
    // A relay that has said nothing since is silent, which is judged apart from loss.
    if (now - last_answer_ <= kLeastSpan) count(lost, false);
    if (lost.kind == Kind::kKeys) {
      owed_keys_.pop_front();
      keys_.lost(lost.channel, lost.time, lost.sent_again.has_value());
    }
    if (!lost.is_of_reports()) continue;
    Channel& channel = channels_[lost.channel];
    KESTREL_ASSERT(!channel.owed.empty() && channel.owed.front() == lost.time);
    channel.owed.pop_front();
    channel.lost = lost.time;
    if (lost.kind == Kind::kSeal) channel.seal_lost = lost.time;
  }
}

bool OwedAir::is_news(const wire::RelayAnswer& answer) {
  if (answer.start == start_ && answer.serial <= serial_) return false;
  start_ = answer.start;
  serial_ = answer.serial;
  return true;
}

Parcels OwedAir::answered(const wire::RelayAnswer& answer, Instant now) {
  expire(now);
  const Duration since = now - std::exchange(last_answer_, now);
  round_trip_ = from_seconds(seconds(round_trip_) * std::exp(-seconds(since) / seconds(kRoundTripMemory)));
  // The monitors could read what its terminals may not. Later answers name those packets again.
  const auto is_named = [&, must_wait = keys_.are_unproven()](const Sent& each) {
    return !(must_wait && each.is_of_reports()) && answer.names(each.parcel->name);
  };
  // A row of pages that the monitors lacked has been sent twice, and its name does not time the first try.
  std::unordered_set<wire::PacketName> later_pages;
  for (Sent& each : std::views::reverse(sent_)) {
    if (each.kind != Kind::kBulk || !is_named(each)) continue;
    if (!later_pages.insert(each.parcel->name).second) each.sent_again = now;
  }
  for (Sent& each : sent_) {
    if (is_named(each)) note_named(each, now);
  }

  Parcels released;
  for (Channel& channel : channels_) channel.owed.clear();
  owed_keys_.clear();
  for (Sent& each : sent_) {
    const bool came = is_named(each);
    const bool is_passed = each.place < named_place_;
    const bool is_excused = settings_.releases_lost_pages && each.kind == Kind::kBulk && is_passed &&
                            named_time_ - each.time <= kUsualWaitForAnswer;
    Parcel& parcel = *each.parcel;
    if ((came || is_excused) && std::exchange(each.is_awaited, false) && parcel.awaited > 0 &&
        --parcel.awaited == 0)
      released.push_back(each.parcel);
    if (came) continue;
    note_owed(each);
    if (each.is_of_reports() && each.time < channels_[each.channel].seal_named) {
      each.overtaken = each.overtaken.value_or(now);
      each.overtaken_for = now - *each.overtaken;
    }
    if (is_passed && is_overdue(each.time, now)) count(each, false);
  }
  std::erase_if(sent_, is_named);
  find_holes();

  const Instant keys_sure = owed_keys_.empty() ? named_time_ : std::min(named_time_, owed_keys_.front());
  keys_.review(keys_sure, settings_.turn_of_keys);
  end_span(now);
  return released;
}

void OwedAir::find_holes() {
  const Sent* before = nullptr;
  for (Sent& each : sent_) {
    if (each.place >= named_place_) return;
    const Duration length = named_time_ - each.time;
    if (!each.is_in_short_hole) {
      each.is_in_short_hole = before != nullptr && before->place + 1 == each.place
                                  ? before->is_in_short_hole
                                  : length > kUsualWaitForAnswer && length <= kWorthSendingAgain;
    }
    before = &each;
  }
}

void OwedAir::note_named(Sent& packet, Instant now) {
  count(packet, true);
  named_bytes_ += packet.parcel->datagram.size();
  unnamed_since_.reset();
  if (!packet.sent_again) round_trip_ = std::max(round_trip_, now - packet.time);
  // Terminals wait for repair at a hole, but not on a way that reorders its windows this much.
  if (!packet.sent_again && packet.overtaken_for > repair::kWaitForLateReport)
    channels_[packet.channel].came_too_late = now;
  named_place_ = std::max(named_place_, packet.place);
  named_time_ = std::max(named_time_, packet.time);
  if (packet.kind == Kind::kKeys) keys_.named(packet.channel, packet.time);
  if (packet.kind != Kind::kSeal) return;
  Instant& latest = channels_[packet.channel].seal_named;
  latest = std::max(latest, packet.time);
}

void OwedAir::count(Sent& packet, bool came) {
  if (std::exchange(packet.is_counted, true)) return;
  const auto bytes = static_cast<double>(packet.parcel->datagram.size());
  ++tally_.packets;
  tally_.bytes += bytes;
  if (!came) tally_.missed_bytes += bytes;
}

void OwedAir::end_span(Instant now) {
  if (now - tally_.began < kLeastSpan || tally_.packets < kFewestInSpan) return;
  const bool is_lossy = tally_.missed_bytes > settings_.most_loss * tally_.bytes;
  lossy_spans_ = is_lossy ? std::min(lossy_spans_ + 1, kSpansOfLastingLoss) : 0;
  tally_ = {now};
}

bool OwedAir::is_overdue(Instant sent, Instant now) const {
  return now - sent > round_trip_ + wire::kRelayAnswerInterval;
}

std::vector<Bytes> OwedAir::take_due(std::size_t bytes, Instant now) {
  std::vector<Bytes> due;
  // Only a later packet's name shows that one is missing, so a relay that is down is sent nothing twice.
  auto each = std::ranges::lower_bound(sent_, now - kWorthSendingAgain, {}, &Sent::time);
  std::size_t taken = 0;
  for (; taken < bytes && each != sent_.end() && each->place < named_place_; ++each) {
    const Instant last = each->sent_again.value_or(each->time);
    const bool is_due = is_overdue(last, now) || (each->sent_again && now - last >= kMostBetweenTries);
    if (each->kind > Kind::kKeys || !is_due) continue;
    count(*each, false);
    each->sent_again = now;
    // A seal's spares have its name, and must not seem to have come late by themselves.
    for (auto other = sent_.begin(); each->kind == Kind::kSeal && other != sent_.end(); ++other) {
      if (other->parcel->name == each->parcel->name) other->sent_again = now;
    }
    taken += wire::air_bytes(due.emplace_back(each->parcel->datagram));
  }
  for (each = sent_.begin(); taken < bytes && each != sent_.end() && each->place < named_place_; ++each) {
    // What the monitors lack too is sent again to everybody, as LostRows.
    if (each->kind != Kind::kBulk || each->is_in_short_hole != true || each->parcel->awaited > 0 ||
        !is_overdue(each->sent_again.value_or(each->time), now))
      continue;
    each->sent_again = now;
    taken += wire::air_bytes(due.emplace_back(each->parcel->datagram));
  }
  return due;
}

Instant OwedAir::vouched_until(ChannelIndex channel) const {
  const std::deque<Instant>& owed = channels_[channel].owed;
  return std::min(owed.empty() ? last_sent_ : owed.front() - Duration(1), keys_.readable_until());
}

bool OwedAir::is_behind(ChannelIndex channel, Instant now) const {
  const std::deque<Instant>& owed = channels_[channel].owed;
  return !owed.empty() && is_overdue(owed.front(), now);
}

Evidence::Stretch OwedAir::vouch(ChannelIndex channel, const HeardVersions& heard, Instant now) const {
  return {.lost_until = lost_until(channel),
          .through = heard.by(vouched_until(channel))[channel],
          .flows = channels_[channel].seal_named > lost_until(channel),
          .is_behind = is_behind(channel, now),
          .came_too_late = channels_[channel].came_too_late};
}

bool OwedAir::is_held_up(Instant now) const {
  const bool lags = lossy_spans_ > 0 || now - unnamed_since_.value_or(now) > kUsualWaitForAnswer;
  return lags && now - last_sent_ <= kTakeoverTimeout;
}

bool OwedAir::keeps_losing() const { return lossy_spans_ == kSpansOfLastingLoss; }

}  // namespace kestrel::uplink
