// A column set is some of a report's records, coded by column. This is what its writer and its reader share.
#pragma once

#include "base/record/basics.h"
#include "format/report_codec/series.h"

namespace kestrel::report_codec {

/// What a record holds for a field. Each field and kind that occurs in a column set is one of the column
/// set's columns.
enum class CellKind : std::uint8_t {
  kCleared,
  kAbsolute,    ///< A text, or a number that replaces none that is known.
  kEither,      ///< A number that replaces a known one, so its column may carry values or differences.
  kDifference,  ///< An edit that was handed in as a difference.
};
inline constexpr std::size_t kCellKinds = 4;

/// Which columns a record has is a bit for each, and this many bits make one number of a series.
inline constexpr std::size_t kColumnsPerMask = 24;

}  // namespace kestrel::report_codec
