// One terminal's repair and gap logic, as shipped. Only reports and their repair have contents.
#pragma once

#include "lab/crowd/hearing.h"

namespace kestrel::lab::crowd {

/// Starts with a stretch without loss before `from`, and plays to the end of the air.
Hearing listen(const AirMap& air, const LostPackets& lost, Duration from);

}  // namespace kestrel::lab::crowd
