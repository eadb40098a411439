// The frames of air format 1, read as far as a survey needs.
#pragma once

#include "tools/inspect/air_reader.h"

namespace kestrel::inspect::format1 {

/// Appends a use for each frame. Gives false if it had to stop at one that is malformed.
bool read_frames(ByteView payload, std::vector<AirUse>& uses);

}  // namespace kestrel::inspect::format1
