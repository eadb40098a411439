// Signs that a column's numbers are not the prices that they seem to be.
#pragma once

#include "base/csv/row_reader.h"
#include "base/record/schema.h"

namespace kestrel::drafting {

/// London quotes shares in pence, and many files write GBP beside them.
class PoundPrices {
 public:
  explicit PoundPrices(const Field& price);

  /// The price is in units of its field's last digit.
  void add(const csv::TableRow& row, std::string_view currency, std::int64_t price);
  /// Most are too high for pounds, the file has no other code for pence, and it is all in GBP or names
  /// London.
  [[nodiscard]] bool may_be_pence() const;

 private:
  double least_high_;
  std::size_t in_pounds_ = 0;
  std::size_t high_ = 0;
  bool names_london_ = false;
  bool names_pence_ = false;
  bool has_other_currency_ = false;
};

/// The least or the greatest price, if it lies far from all the others, and repeats or is all nines.
std::optional<std::int64_t> suspected_mark(std::vector<std::int64_t> prices, const Field& field);

}  // namespace kestrel::drafting
