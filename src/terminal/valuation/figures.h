// The numbers in a holdings file, and the decimal mark that they are written with.
#pragma once

#include "terminal/valuation/tables.h"

namespace kestrel::holdings_file {

/// Under either decimal mark. A word for pieces may follow it.
bool is_number(std::string_view text);
/// The same, with or without a currency.
bool is_money(std::string_view text);

class Figures {
 public:
  /// Takes the mark from `option`, else from the quantities, else from the prices and values, else from the
  /// costs and weights. Throws InputError if the quantities contradict each other.
  Figures(const std::vector<Table>& tables, const std::string& option);

  /// For what enters a total. Throws InputError, rather than guess, if the number could be read two ways.
  [[nodiscard]] valuation::Amount exact(const csv::StoredRow& row, std::size_t column,
                                        std::string_view role) const;
  /// For checks. Gives nothing unless the cell can be read just one way.
  [[nodiscard]] std::optional<valuation::Amount> money(std::string_view cell) const;

 private:
  std::optional<char> mark_;
};

}  // namespace kestrel::holdings_file
