#include "terminal/runtime/final_check.h"

#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

std::optional<Progress> final_check(SharedState& state, Stamp& stamp, const Taken& taken, bool aside) {
  // Under the core's lock, so that no gap can open between the check and the stamp.
  return state.core.use([&](const core::TerminalCore& core, Instant now) -> std::optional<Progress> {
    const core::Standing standing = core.standing(taken.touched, now);
    if (standing.hindrance) return to_progress({standing.hindrance->condition, standing.hindrance->reason});
    if (standing.last_gap > taken.gaps || standing.lineage != stamp.lineage) {
      return Progress{Readiness::kStale, Cause::kGap, "a gap came while the answer was being made"};
    }
    stamp.age += now - taken.at;
    if (stamp.age > standing.oldest_allowed) {
      return Progress{Readiness::kStale, Cause::kTooOld, "the answer grew too old while it was being made"};
    }
    if (!aside && !state.order.admit(stamp)) return contended();
    stamp.max_age = standing.oldest_allowed;
    stamp.given = to_boot_time(now);
    return std::nullopt;
  });
}

}  // namespace kestrel::runtime
