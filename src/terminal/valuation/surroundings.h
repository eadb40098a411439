// What the rows around a file's holdings say about them: titles, figures and footers.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// The figures of the holdings that a row outside their table may repeat.
class KnownFigures {
 public:
  KnownFigures(std::span<const Entry> entries, const Figures& figures);

  /// Whether the row has an amount that could be part of the portfolio, or its total, and that the holdings
  /// do not account for. `header` may be null. A total that only the feed can check is added to `totals`.
  [[nodiscard]] bool leave_unexplained(const csv::StoredRow& row, const csv::StoredRow* header,
                                       std::vector<valuation::StatedTotal>& totals) const;

 private:
  [[nodiscard]] bool explains(std::string_view label, std::string_view cell) const;

  const Figures& figures_;
  std::vector<double> amounts_;
  bool has_values_ = false;
  double lines_ = 0;
  double instruments_ = 0;
  double rounding_ = 0.005;
};

/// As in "40 positions" and "Holdings (40)".
std::optional<double> count_in(std::string_view cell);

/// Doubts the first row if the rows are numbered, and the first numbers are missing.
void doubt_later_page(std::span<const Entry> entries, RowDoubts& doubts);

/// The titles and notes which say that the holdings are scaled, or only a part of the whole, each with the
/// reason to doubt it.
RowDoubts qualifying_rows(const Sheet& sheet);

}  // namespace kestrel::holdings_file
