// A line's quantity, in a table that may have several columns of them.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Whether the column counts what was filled of an order.
bool counts_fills(const ColumnMap& layout, std::size_t column);

/// The other columns that may hold more of each position. `named` are those that could have been chosen as
/// the quantities by their headers alone.
std::vector<std::size_t> rival_quantities(const ColumnMap& layout, const std::vector<std::size_t>& named);

/// The sum of the row's chosen columns. Nothing if none of them has a number.
std::optional<valuation::Amount> quantity_of(const csv::StoredRow& row, const ColumnMap& layout,
                                             const Figures& figures);

/// Doubts a line that has a number in a rival column, unless its own value shows that nothing is left out.
void doubt_rival_quantities(Entry& entry, const Figures& figures);

}  // namespace kestrel::holdings_file
