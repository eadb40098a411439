#include "terminal/runtime/final_check.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

Standing standing_at(const core::TerminalCore& core, const Stamp& stamp, Instant now) {
  const Basis& basis = stamp.basis;
  const core::Standing found = core.standing(
      {{ChannelSet::from_bits(basis.channels), ChannelSet::from_bits(basis.whole_channels)}, basis.pinned},
      now);
  Standing standing{
      {}, found.last_gap > basis.gaps || found.lineage != stamp.lineage, found.oldest_allowed, now};
  if (found.hindrance)
    standing.hindrance = to_progress({found.hindrance->condition, found.hindrance->reason});
  return standing;
}

}  // namespace

Standing OwnIssuer::standing(const Stamp& stamp) const try {
  return core_.use(
      [&](const core::TerminalCore& core, Instant now) { return standing_at(core, stamp, now); });
} catch (const Cancelled& closed) {
  return {Progress{Readiness::kStale, Cause::kNoTerminal, closed.what()}};
}

std::optional<Progress> final_check(SharedState& state, Stamp& stamp, const Taken& taken, bool aside) {
  stamp.basis = {std::shared_ptr<const Basis::Issuer>(state.shared_from_this(), &state.issuer),
                 taken.touched.sections[kFirstSection].bits(),
                 taken.touched.sections[kOtherSection].bits(),
                 taken.touched.pinned,
                 taken.gaps,
                 to_boot_time(taken.at - stamp.age)};
  // Under the core's lock, so that no gap can open between the check and the stamp.
  return state.core.use([&](const core::TerminalCore& core, Instant now) -> std::optional<Progress> {
    const Standing standing = standing_at(core, stamp, now);
    if (std::optional<Progress> lapse = lapse_of(stamp, standing)) return lapse;
    if (!aside && !state.order.admit(stamp)) return contended();
    stamp.age += now - taken.at;
    stamp.max_age = standing.oldest_allowed;
    stamp.given = to_boot_time(now);
    return std::nullopt;
  });
}

}  // namespace kestrel::runtime
