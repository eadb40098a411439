// The whole numbers in a file's titles and trailers that no known word explains. Any may count its records.
#pragma once

#include <optional>

#include "base/record/schema.h"
#include "base/record/value.h"

namespace kestrel::importer {

class LooseFigures {
 public:
  struct Line {
    std::uint64_t line = 0;
    std::vector<std::uint64_t> numbers;
    /// Otherwise a number may be part of a name, as in "S&P 500", and counts only below the last record.
    bool is_labelled = false;
    bool is_total = false;  ///< It is a sum or a count, and nothing else.
  };

  /// These take the file's rows in order. A number that is a column's sum so far, or since the last such
  /// line, is explained.
  void add(Line line);
  void add_record();
  void add_values(const Schema& schema, const Row& values);

  /// A line with an unexplained number above `records`, and up to `most` unless it is a total.
  [[nodiscard]] std::optional<std::uint64_t> line_between(std::uint64_t records, std::uint64_t most) const;

 private:
  std::vector<Line> lines_;
  std::size_t above_last_record_ = 0;  ///< This many of them.
  std::vector<double> sums_;
  std::vector<double> section_sums_;
};

}  // namespace kestrel::importer
