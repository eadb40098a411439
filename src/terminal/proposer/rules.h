// Guesses what a value or a line does to its row. A guess that would change the total is left open.
#pragma once

#include "terminal/proposer/tables.h"
#include "terminal/valuation/reader.h"

namespace kestrel::proposer {

/// A longer text is a note, and no title or status.
inline constexpr std::size_t kLongestLabel = 80;

struct Guess {
  valuation::Rule rule;
  std::string why;
};

/// The keys under which a column is to list these cells, which it has not had. `quantities` are their rows'.
std::map<std::string, Guess> guess_values(const valuation::Column& column,
                                          const std::vector<std::string_view>& cells,
                                          const std::vector<valuation::Amount>& quantities);

/// A row that the layout has no rule for, as it was read without one.
struct UnruledRow {
  const valuation::Row& row;
  const valuation::Table& table;  ///< Empty above the first.
  const valuation::RowReading& use;
  bool is_listed = false;  ///< The feed has its symbol.
  bool is_sum = false;     ///< Its quantity is that of some rows just above it.
  std::string currency;    ///< Of all the file's instruments, if they share one.
  bool is_last = false;
  bool is_in_known_table = false;  ///< Its layout says what its columns mean.
  bool is_above_holdings = false;
};

/// Whether a spreadsheet's error stands for its quantity or its value.
bool has_lost_figure(const valuation::Row& row, const valuation::Table& table);

/// Whether a title says in its own words that the rows below are short.
bool heads_shorts(std::string_view title);

/// Nothing for a holding.
std::optional<Guess> guess_line(const UnruledRow& line);

/// Why a holding may not be the feed's security. Empty if there is no sign.
std::string doubt_of_identity(const valuation::Holding& holding, const valuation::RowReading& use,
                              valuation::Market& market);

/// The feed's, or else the file's.
std::optional<valuation::Amount> multiplier_of(const valuation::Holding& holding, valuation::Market& market);

/// Why its quantity times its price may not be its worth. Empty if there is no sign.
std::string doubt_of_multiplier(const valuation::Holding& holding, const valuation::Row& row,
                                const valuation::RowReading& use, valuation::Market& market);

/// The one that a line of cash or its header names. It may be "$", or empty.
std::string currency_of_cash(const valuation::Row& row, const valuation::Table& table,
                             const valuation::RowReading& use);

}  // namespace kestrel::proposer
