// Divides a holdings file into its tables, and says what each one lists.
#pragma once

#include "terminal/valuation/columns.h"

namespace kestrel::holdings_file {

struct Table {
  enum class Kind : std::uint8_t {
    kHoldings,
    kTitles,     ///< What stands above the first table of holdings, and lists no quantities.
    kUnrelated,  ///< Trades, payments or reference data.
    kUnknown,    ///< Its amounts may be holdings, or may repeat them.
  };
  Kind kind = Kind::kTitles;
  const csv::StoredRow* title =
      nullptr;  ///< A lone cell just above the header. It is not among any table's rows.
  const csv::StoredRow* header = nullptr;
  Rows rows;
  ColumnMap layout;  ///< Of holdings only.
};

/// They cover the sheet, in order, and at least one lists holdings. Otherwise it throws InputError.
std::vector<Table> find_tables(const Sheet& sheet, const valuation::HoldingsOptions& options);

}  // namespace kestrel::holdings_file
