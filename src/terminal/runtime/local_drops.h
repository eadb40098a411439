// What a terminal says while its own machine is dropping packets. The core cannot tell that from the link's
// loss.
#pragma once

#include "kestrel/status.h"

namespace kestrel::runtime {

inline constexpr const char* kLocalDropsWarning =
    "this machine has lately dropped packets that the link delivered: give the terminal more processor time, "
    "or "
    "raise net.core.rmem_max";

inline void blame_this_machine(Progress& progress) {
  if (progress.cause == Cause::kGap) (progress.reason += "; ") += kLocalDropsWarning;
  if (progress.cause != Cause::kWeakSignal) return;
  progress.cause = Cause::kGap;
  progress.reason = kLocalDropsWarning;
}

}  // namespace kestrel::runtime
