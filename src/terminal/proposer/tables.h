// Guesses where a file's tables are, and what their columns hold.
#pragma once

#include <span>

#include "terminal/valuation/layout.h"
#include "terminal/valuation/market.h"

namespace kestrel::proposer {

/// Guesses look at no more rows than this.
inline constexpr std::size_t kSampleRows = 200;

inline bool is_whole(std::string_view cell) {
  return cell.find_first_not_of("0123456789") == std::string::npos;
}

using Rows = std::vector<const valuation::Row*>;

/// Whether it has a number, which may have a unit after it.
bool has_figure(const valuation::Row& row);

/// Looks a file's cells up in the feed.
class Lookup {
 public:
  /// Asks the market about the cells of the first rows that have figures.
  Lookup(const valuation::Sheet& sheet, const valuation::Aliases& aliases, valuation::Market& market);

  /// Of the cell, its alias or its likeliest other spelling. Null if none of them is known to be listed.
  [[nodiscard]] const valuation::Quote* quote(std::string_view cell) const;
  [[nodiscard]] bool is_key(std::string_view cell) const { return market_.lists(std::string(cell)); }
  /// Whether it has a figure and a listed cell.
  [[nodiscard]] bool is_holding(const valuation::Row& row) const;

 private:
  [[nodiscard]] std::vector<std::string> keys_for(std::string_view cell) const;

  const valuation::Aliases& aliases_;
  valuation::Market& market_;
};

/// The indexes of the rows that look like headers.
std::vector<std::size_t> guess_headers(const valuation::Sheet& sheet, const Lookup& lookup);

/// Gives roles to the listed columns of a new table, around those that its owner has chosen, which are
/// `fixed`.
void guess_roles(valuation::Table& table, const std::set<std::size_t>& fixed, const Rows& body,
                 const Lookup& lookup);

}  // namespace kestrel::proposer
