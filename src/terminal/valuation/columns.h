// Which column of a table of holdings says what.
#pragma once

#include "terminal/valuation/portfolio.h"
#include "terminal/valuation/sheet.h"

namespace kestrel::holdings_file {

using Column = std::optional<std::size_t>;
using Rows = std::span<const csv::StoredRow>;

struct ColumnMap {
  std::size_t width = SIZE_MAX;       ///< The header's cells.
  std::vector<std::string> headings;  ///< As heading_of() gives them.
  std::size_t key = 0;
  std::size_t quantity = 1;
  Column name, account, date, exchange, side;
  Column possible_side;  ///< Its header does not say so, but it has only letters such as L and S.
  Column asset_class;
  Column type;             ///< Of the asset in some files, and of the account in others.
  Column currency;         ///< Perhaps only the one that the file reports in.
  Column market_currency;  ///< The one that the instrument trades in.
  Column price, multiplier, value;
  Column value_currency_column;       ///< Where each value has its currency beside it.
  std::string value_currency;         ///< If the value's heading names one.
  std::vector<std::size_t> contract;  ///< Expiry, strike and the like.

  [[nodiscard]] std::string_view heading(std::size_t column) const {
    return column < headings.size() ? std::string_view(headings[column]) : std::string_view();
  }
};

/// A column's name in small letters, without spaces, decoration or a currency.
std::string heading_of(std::string_view cell);

/// Whether the row names a column of symbols and a column of quantities.
bool heads_holdings(const csv::StoredRow& row, const valuation::HoldingsOptions& options);
/// Whether the header names a column of quantities or of amounts of money.
bool heads_amounts(const csv::StoredRow& header);
/// Whether the header is that of trades, orders or payments, which are not holdings.
bool heads_activity(const csv::StoredRow& header);

/// `header` is null for a table without one. Throws InputError if neither it nor the options tell.
ColumnMap layout_of(const csv::StoredRow* header, Rows rows, const valuation::HoldingsOptions& options);

}  // namespace kestrel::holdings_file
