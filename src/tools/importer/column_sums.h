// The sums of a file's columns so far, which its totals should equal.
#pragma once

#include <string_view>
#include <vector>

namespace kestrel::importer {

/// The amount at the end of a cell, as it reads with each decimal mark.
std::vector<double> amounts_in(std::string_view cell);

class ColumnSums {
 public:
  /// `step` is the least by which the column's values differ.
  void add(std::size_t column, double amount, double step);
  void clear() { sums_.clear(); }

  /// Whether a column adds up to this, but for the rounding of its values and of the total.
  [[nodiscard]] bool has(double total) const;

 private:
  struct Sum {
    double amount = 0;
    double rounding = 0;  ///< The most by which it can be off.
    bool is_whole = true;
  };

  std::vector<Sum> sums_;
};

}  // namespace kestrel::importer
