// A proposal in the making, and its steps in order.
#pragma once

#include "terminal/proposer/rules.h"
#include "terminal/valuation/settlement.h"

namespace kestrel::proposer {

struct Draft {
  const valuation::Sheet& sheet;
  const valuation::Layout& base;
  const valuation::Aliases& aliases;
  const valuation::Choices& choices;
  valuation::Market& market;
  valuation::Layout layout;
  valuation::Reading reading;                  ///< By `layout`, as it stood at the last reread().
  std::map<std::string, std::string> reasons;  ///< Why a question is open, by its id.
  std::set<std::string> used;                  ///< The ids of the answers that were taken.
  bool mark_is_open = false;

  void reread() { reading = read_by_layout(sheet, layout, aliases, market); }
  /// The owner's, or null.
  const std::string* answer(const std::string& id);
  [[nodiscard]] const valuation::Table& table_of(const valuation::RowReading& use) const;

  /// Its header, unless that is blank or another column has it too.
  [[nodiscard]] std::string column_id(std::size_t table, std::size_t column) const;
  [[nodiscard]] std::string line_id(std::size_t row) const {
    return "line " + std::to_string(sheet.rows[row].line);
  }
};

void draft_tables(Draft& draft);
void draft_lines(Draft& draft);
void draft_values(Draft& draft);
valuation::Proposal describe(Draft& draft);

}  // namespace kestrel::proposer
