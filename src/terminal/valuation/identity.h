// Whether a line is cash, an instrument or unclear, by the file alone.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

class Identifier {
 public:
  Identifier(const Table& table, const Figures& figures);

  /// Sets the holding's kind and key. `section` is the title that the row stands under.
  void identify(Entry& entry, std::string_view section) const;

 private:
  void identify_without_quantity(Entry& entry) const;
  /// Whether the row's quantity is an amount of money.
  [[nodiscard]] bool counts_money(const Entry& entry) const;

  const Figures& figures_;
  Column asset_class_;
};

}  // namespace kestrel::holdings_file
