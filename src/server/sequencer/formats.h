// The numbers of the formats that this release writes. It reads every earlier one: see docs/formats/log.md.
#pragma once

#include <cstdint>

namespace kestrel::sequencer {

inline constexpr std::uint8_t kEntryFormat = 8;
inline constexpr std::uint8_t kServerStateFormat = 6;

}  // namespace kestrel::sequencer
