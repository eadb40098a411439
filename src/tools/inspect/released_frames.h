// The frames of air formats 1 to 3, read as far as a survey needs.
#pragma once

#include "tools/inspect/air_reader.h"

namespace kestrel::inspect::released {

inline constexpr std::uint8_t kManifestKind = 9;

/// Appends a use for each frame. Gives false if it had to stop at one that is malformed.
bool read_frames(std::uint8_t format, ByteView payload, std::vector<AirUse>& uses);

}  // namespace kestrel::inspect::released
