#include "server/uplink/prober.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// Of the link, for the probes of five servers together.
constexpr double kMostQuickProbeShare = 0.1;
constexpr double kMostIdleProbeShare = 0.001;
/// Loss may last for hours. So after a first round, quick probes fill only a quarter of each.
constexpr std::int64_t kSlotsInRound = 512;

Duration interval_for(double share, std::uint64_t rate_bits_per_second) {
  constexpr double kBitsOfAll = 8.0 * 5 * (wire::kProbeBytes + wire::kIpAndUdpHeaderBytes);
  return from_seconds(kBitsOfAll / share / static_cast<double>(rate_bits_per_second));
}

}  // namespace

ProbePace::ProbePace(std::uint64_t rate_bits_per_second)
    : quick(std::max<Duration>(7ms, interval_for(kMostQuickProbeShare, rate_bits_per_second))),
      idle(std::max<Duration>(500ms, interval_for(kMostIdleProbeShare, rate_bits_per_second))) {}

std::optional<wire::Probe> Prober::take(ProbePace pace, bool asked, Instant now) {
  asked_since_ = asked ? std::optional(asked_since_.value_or(now)) : std::nullopt;
  const std::int64_t asked_for = (now - asked_since_.value_or(now)) / pace.quick;
  const bool quick =
      asked && (!rests_ || asked_for < kSlotsInRound || asked_for % kSlotsInRound < kSlotsInRound / 4);
  const auto slot_of = [&](Instant time) { return time.time_since_epoch() / pace.quick; };
  const auto after = [&](Instant time) {
    return quick ? Instant((slot_of(time) + 1) * pace.quick) : time + pace.idle;
  };
  const bool due = !last_ || now >= after(*last_);
  if (due) last_ = now;
  next_ = after(last_.value_or(now));
  if (!due) return std::nullopt;
  return wire::Probe{uplink_, static_cast<std::uint32_t>(slot_of(now)), ++number_};
}

}  // namespace kestrel::uplink
