#include "terminal/runtime/final_check.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

std::optional<Progress> final_check(SharedState& state, Stamp& stamp, const Taken& taken, bool aside) {
  // Under the core's lock, so that no gap can open between the check and the stamp.
  return state.core.use([&](const core::TerminalCore& core, Instant now) -> std::optional<Progress> {
    const core::CoreStatus status = core.status(now);
    if (status.condition != core::Condition::kLive) return to_progress({status.condition, status.reason});
    if (status.gaps != taken.gaps || status.lineage != stamp.lineage) {
      return Progress{Readiness::kStale, Cause::kGap, "a gap came while the answer was being made"};
    }
    stamp.age += now - taken.at;
    if (stamp.age > status.oldest_allowed) {
      return Progress{Readiness::kStale, Cause::kTooOld, "the answer grew too old while it was being made"};
    }
    if (!aside && !state.order.admit(stamp)) return contended();
    stamp.given = to_boot_time(now);
    return std::nullopt;
  });
}

}  // namespace kestrel::runtime
