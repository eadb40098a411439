// Signs that a column's numbers are not the prices that they seem to be.
#pragma once

#include "base/record/schema.h"

namespace kestrel::drafting {

/// London quotes shares in pence, and many files write GBP beside them.
class PoundPrices {
 public:
  explicit PoundPrices(const Field& price);

  /// The price is in units of its field's last digit.
  void add(std::string_view currency, std::int64_t price);
  /// Most are too high for pounds or one is far too high, and the file has no other code for pence.
  [[nodiscard]] bool may_be_pence() const;

 private:
  double pound_;
  std::size_t in_pounds_ = 0;
  std::size_t high_ = 0;
  bool has_very_high_ = false;
  bool names_pence_ = false;
};

/// One of a few prices that are negative or far above all the others, if it looks made up.
std::optional<std::int64_t> suspected_mark(std::vector<std::int64_t> prices, const Field& field);

}  // namespace kestrel::drafting
