// Which column of a table of holdings says what.
#pragma once

#include "terminal/valuation/meaning.h"
#include "terminal/valuation/portfolio.h"
#include "terminal/valuation/sheet.h"

namespace kestrel::holdings_file {

using Column = std::optional<std::size_t>;
using Rows = std::span<const csv::StoredRow>;

struct ColumnMap {
  std::size_t width = SIZE_MAX;       ///< The header's cells.
  csv::StoredRow header;              ///< Without the names of the columns that are ignored.
  std::vector<std::string> headings;  ///< As heading_of() gives them.
  std::vector<Meaning> meanings;
  std::size_t key = 0;
  std::size_t quantity = 1;
  std::vector<std::size_t> added_quantities;  ///< The user has these added to `quantity`.
  std::vector<std::size_t> rival_quantities;  ///< These may hold more of a position.
  Column name, account, exchange, side;
  Column date;  ///< The day on which the position stood so.
  Column price_date;
  bool lists_trades = false;
  bool has_every_trade = false;  ///< The user says so, by naming the quantities.
  Column filter;                 ///< Rows are skipped if they have anything here but `wanted`.
  std::string wanted;
  Column possible_side;  ///< Its header does not say so, but it has only letters such as L and S.
  Column asset_class;
  Column type;             ///< Of the asset in some files, and of the account in others.
  Column currency;         ///< Perhaps only the one that the file reports in.
  Column market_currency;  ///< The one that the instrument trades in.
  Column price, multiplier, value, cost;
  Column rate;                        ///< Of exchange.
  Column value_currency_column;       ///< Where each value has its currency beside it.
  std::string value_currency;         ///< If the value's heading names one.
  std::vector<std::size_t> contract;  ///< Expiry, strike and the like.

  [[nodiscard]] std::string_view heading(std::size_t column) const {
    return column < headings.size() ? std::string_view(headings[column]) : std::string_view();
  }
  [[nodiscard]] Meaning meaning(std::size_t column) const {
    return column < meanings.size() ? meanings[column] : Meaning::kFigure;
  }
  [[nodiscard]] bool has(Meaning wanted_meaning) const;
  /// Whether the column is part of the quantity.
  [[nodiscard]] bool counts(std::size_t column) const;
  /// Whether the reader takes something from the column.
  [[nodiscard]] bool uses(std::size_t column) const;
  /// Whether the header, if there is one, gives no hint of what the column holds.
  [[nodiscard]] bool is_unknown(std::size_t column) const;
  /// Whether every word of the header is known, so that the column needs no figure to vouch for it.
  [[nodiscard]] bool understands(std::size_t column) const;
  /// The columns as an option takes them: by header where that is safe, and otherwise by number.
  [[nodiscard]] std::string spell(const std::vector<std::size_t>& columns, std::string_view between) const;
  /// The value of --ignore-columns that ignores these too.
  [[nodiscard]] std::string to_ignore(std::vector<std::size_t> columns) const;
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
