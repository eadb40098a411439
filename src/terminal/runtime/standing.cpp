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

bool LastCheck::passes(const Stamp& stamp) {
  const std::optional<Progress> lapse = lapse_of(stamp);
  if (lapse && std::exchange(was_late_, Wait::Clock::now() >= wait_.deadline)) throw Unavailable(*lapse);
  return !lapse;
}

}  // namespace kestrel::runtime
