// What coding one report has taught about coding the next. It only guides the search for codes: every piece
// still carries codes that are made for its own numbers, so no reader needs an earlier report.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace kestrel::report_codec {

struct CodeLesson {
  std::int64_t fine = 0;  ///< The step of the fine grid. Zero until something is learned.
  std::size_t coarse_index = 0;
  /// By grid: where each bin began, and each gap between bins. The first is the lowest number.
  std::array<std::vector<std::int64_t>, 2> cuts;
  double bits_each = 0;
};

/// A field and a kind of cell, or one of the masks that say which columns a record has.
using ColumnName = std::uint32_t;

struct ColumnLesson {
  std::size_t cells = 0;
  unsigned uses_left = 0;
  bool sends_differences = false;
  bool split = false;
  /// These are for far records, and for close ones.
  std::array<std::optional<ColumnName>, 2> references;
  std::array<CodeLesson, 2> codes;
};

using PieceLessons = std::map<ColumnName, ColumnLesson>;
/// By section, and then by piece.
using ReportLessons = std::array<std::vector<PieceLessons>, 2>;

}  // namespace kestrel::report_codec
