// The checks that a true file can fail, each of which an operator can overrule by its name.
#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace kestrel::importer {

enum class Check : std::uint8_t {
  kQuotes,
  kWidth,
  kCount,
  kNoValue,
  kSteady,
  kSpoilt,
  kUnit,
  kFactor,
  kRounded,
  kShifted,
  kSwapped,
  kRemark,
  kHeading,
  kTrailer,
  kRespelled,
  kOldMarks,
  kStale,
  kTerms,
  kMultiplier,
  kStreams,
};

inline constexpr auto kCheckNames = std::to_array<std::string_view>(
    {"quotes",    "width",     "count",   "no-value", "steady",     "spoilt",  "unit",
     "factor",    "rounded",   "shifted", "swapped",  "remark",     "heading", "trailer",
     "respelled", "old-marks", "stale",   "terms",    "multiplier", "streams"});
static_assert(kCheckNames.size() == static_cast<std::size_t>(Check::kStreams) + 1);

using Checks = std::set<Check>;

/// What to give on the command line.
inline std::string option_against(Check check) {
  return "--overrule " + std::string(kCheckNames.at(static_cast<std::size_t>(check)));
}

}  // namespace kestrel::importer
