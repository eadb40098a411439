#include "server/uplink/surveyor.h"

#include <algorithm>
#include <cmath>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenSurveys = 25ms;
constexpr std::size_t kProbesKept = 256;
constexpr std::size_t kProbesForLoss = 32;
/// A run of probes outlasts the loss of this many in a row.
constexpr int kMostLostInRun = 3;
/// An uplink counts as dead once this many idle probes are overdue.
constexpr int kOverdueProbes = 6;
/// The air's loss is taken over this long, and over this many packets at least.
constexpr Duration kAirLossSpan = 250ms;
constexpr double kPacketsForAirLoss = 100;

/// Another uplink is better once it would have delivered this much more air, beyond a margin.
constexpr double kWorthwhileSeconds = 0.08;
constexpr double kShareMargin = 0.05;
/// The logarithm of how much likelier the counts must be with two rates of loss than with one.
constexpr double kLeastEvidence = 13;

double log_likelihood(PacketCount count) {
  const auto term = [](double share) { return share > 0 ? share * std::log(share) : 0; };
  return count.sent * (term(count.share()) + term(1 - count.share()));
}

bool outdoes(PacketCount probes, PacketCount air, Duration span) {
  if (air.sent == 0 || (probes.share() - air.share() - kShareMargin) * seconds(span) < kWorthwhileSeconds)
    return false;
  const PacketCount both{probes.heard + air.heard, probes.sent + air.sent};
  return log_likelihood(probes) + log_likelihood(air) - log_likelihood(both) >= kLeastEvidence;
}

failover::Permille loss_in(PacketCount count) {
  return static_cast<failover::Permille>(std::lround(failover::kAllLost * (1 - count.share())));
}

}  // namespace

void Surveyor::receive(ByteView datagram, Instant arrival) {
  if (const std::optional<wire::Probe> probe = wire::read_probe(datagram)) return take(*probe, arrival);
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  if (!packet) return;
  last_air_ = std::max(last_air_, arrival);
  const auto [flow, sender, number] = packet->id;
  const std::uint32_t whole_flow = (std::uint32_t{packet->channel} << 16U) | (std::uint32_t{sender} << 8U) |
                                   static_cast<std::uint32_t>(flow);
  if (std::exchange(sender_, sender) != sender) sender_since_ = arrival;
  if (!air_.count(whole_flow, number, arrival)) comparable_from_ = std::max(comparable_from_, arrival);
}

void Surveyor::take(const wire::Probe& probe, Instant arrival) {
  if (!uplinks_.contains(probe.uplink) && uplinks_.size() == failover::kMostSurveyedUplinks)
    uplinks_.erase(std::ranges::min_element(
        uplinks_, {}, [](const auto& each) { return each.second.probes.back().arrival; }));
  Uplink& uplink = uplinks_[probe.uplink];
  const int step = uplink.probes.empty()
                       ? -1
                       : static_cast<std::int16_t>(probe.number - uplink.probes.back().probe.number);
  // Two lines bring two copies, and one may be overtaken. Otherwise a lower number is a new process's.
  if (!uplink.probes.empty() && step <= 0 && uplink.probes.back().probe.slot - probe.slot < kProbesKept)
    return;
  if (step <= 0) uplink.probes.clear();
  if (step <= 0 || step > kMostLostInRun + 1) uplink.run_start = arrival;
  if (uplink.first_after_air <= last_air_) uplink.first_after_air = arrival;
  uplink.probes.push_back({probe, arrival});
  if (uplink.probes.size() > kProbesKept) uplink.probes.pop_front();
}

// A slot in which no probe was sent counts as a loss, so the comparison errs only towards staying.
bool Surveyor::is_better(const Uplink& uplink) const {
  const HeardProbe& last = uplink.probes.back();
  for (std::size_t count = 4; count < uplink.probes.size(); count += count / 4) {
    const HeardProbe& first = uplink.probes[uplink.probes.size() - 1 - count];
    if (first.arrival < comparable_from_) break;
    const std::size_t slots = std::max<std::size_t>(last.probe.slot - first.probe.slot, count);
    const PacketCount probes{static_cast<double>(count), static_cast<double>(slots)};
    if (outdoes(probes, air_.since(first.arrival), last.arrival - first.arrival)) return true;
  }
  return false;
}

failover::HeardUplink Surveyor::judge(const Uplink& uplink, ProbePace pace, Instant now) const {
  const auto& [last, arrival] = uplink.probes.back();
  if (now - arrival > kOverdueProbes * pace.idle) return {last.uplink, failover::kAllLost};
  const std::size_t count = std::min(uplink.probes.size(), kProbesForLoss);
  const auto sent =
      static_cast<std::uint16_t>(last.number - uplink.probes[uplink.probes.size() - count].probe.number);
  failover::HeardUplink heard{last.uplink, loss_in({static_cast<double>(count), sent + 1.0})};
  if (now - arrival > std::max<Duration>(kAirLossSpan, 2 * pace.quick)) return heard;
  heard.run = arrival - uplink.run_start;
  heard.silence = now - arrival;
  if (uplink.first_after_air > last_air_) heard.alone = std::min(heard.run, arrival - uplink.first_after_air);
  // Air that was lost after the last probe may have been lost to a fade here.
  heard.better = last_air_ - arrival <= (kMostLostInRun + 1) * pace.quick && is_better(uplink);
  return heard;
}

void Surveyor::advance(ProbePace pace, std::uint64_t dropped_here, Instant now) {
  if (!started_) started_ = now;
  // A slow round over the sockets may end long after `now`, and so may the drops that it finds.
  if (std::exchange(dropped_here_, dropped_here) != dropped_here) comparable_from_ = std::max(now, last_air_);
  if (now < next_survey_) return;
  next_survey_ = now + kBetweenSurveys;
  failover::Survey survey{.silence = now - std::max(last_air_, *started_),
                          .complete = now - *started_ > kOverdueProbes * pace.idle};
  // On a slow link so many packets take seconds. A new sender is not blamed for those before it.
  const PacketCount air = air_.lately(now - kAirLossSpan, kPacketsForAirLoss, sender_since_);
  const double unsent = std::max(kPacketsForAirLoss - air.sent, 0.0);
  if (sender_ && survey.silence < 1s) survey.air_loss = loss_in({air.heard + unsent, air.sent + unsent});
  for (const auto& [id, uplink] : uplinks_) survey.uplinks.push_back(judge(uplink, pace, now));
  const std::scoped_lock lock(mutex_);
  survey_ = std::move(survey);
}

failover::Survey Surveyor::survey() const {
  const std::scoped_lock lock(mutex_);
  return survey_;
}

}  // namespace kestrel::uplink
