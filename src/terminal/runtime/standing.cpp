#include "terminal/runtime/standing.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

[[gnu::hot]] std::optional<Progress> lapse_of(const Stamp& stamp, const Standing& standing) {
  if (standing.hindrance) return standing.hindrance;
  if (standing.had_gap)
    return Progress{Readiness::kStale, Cause::kGap, "a gap came while the answer was being made"};
  if (standing.now - to_instant(stamp.basis.born) > standing.oldest_allowed)
    return Progress{Readiness::kStale, Cause::kTooOld, "the answer grew too old while it was being made"};
  return std::nullopt;
}

std::optional<Progress> lapse_of(const Stamp& stamp) {
  if (const auto issuer = stamp.basis.issuer.lock()) return lapse_of(stamp, issuer->standing(stamp));
  return Progress{Readiness::kStale, Cause::kNoTerminal, "the terminal that gave the answer has ended"};
}

bool is_any_stale(const TerminalStatus& status, std::uint16_t channels) {
  if (channels == 0) return status.progress.readiness == Readiness::kStale;
  bool is_stale = false;
  for (const ChannelIndex index : ChannelSet::from_bits(channels)) {
    const std::optional<Progress> own =
        index < status.channels.size() ? status.channels[index].progress : std::nullopt;
    is_stale = is_stale || own.value_or(status.progress).readiness == Readiness::kStale;
  }
  return is_stale;
}

bool LastCheck::passes(const std::optional<Progress>& lapse) {
  if (lapse && std::exchange(was_late_, Wait::Clock::now() >= wait_.deadline)) throw Unavailable(*lapse);
  return !lapse;
}

}  // namespace kestrel::runtime
