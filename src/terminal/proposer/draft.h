// A proposal in the making, and its steps in order.
#pragma once

#include "terminal/proposer/rules.h"
#include "terminal/valuation/settlement.h"

namespace kestrel::proposer {

inline constexpr const char* kSpellingId = "spelling";
inline constexpr const char* kRepeatedTablesId = "repeated tables";
inline constexpr const char* kNearMatches = "near matches";
inline constexpr const char* kAsWritten = "as written";
inline constexpr const char* kChosenElsewhere = "the choice on it was made for another file";

struct Draft {
  valuation::FileReader& reader;
  const valuation::Layout& base;
  const valuation::Choices& choices;
  const valuation::Sheet& sheet = reader.sheet();
  valuation::Market& market = reader.market();
  valuation::Layout layout = base;
  std::shared_ptr<const valuation::Reading> reading;  ///< By `layout`, as it stood at the last reread().
  std::map<std::string, std::string> reasons;         ///< Why a question is open, by its id.
  std::set<std::string> used;                         ///< The ids of the answers that were taken.
  std::set<std::string> currencies;                   ///< Of the file's instruments.
  bool mark_is_open = false;
  std::size_t respelled = 0;  ///< Symbols whose near matches were taken as their aliases.

  void reread() { reading = reader.read_rows(layout); }
  /// The owner's, or null.
  const std::string* answer(const std::string& id);
  [[nodiscard]] const valuation::Table& table_of(const valuation::RowReading& use) const;

  /// Its header, unless that is blank or another column has it too.
  [[nodiscard]] std::string column_id(std::size_t table, std::size_t column) const;
  [[nodiscard]] std::string line_id(std::size_t row) const {
    return "line " + std::to_string(sheet.rows[row].line);
  }
};

/// Whether the feed has the symbol of the row with this index.
bool is_listed(Draft& draft, std::size_t index);
/// For the row's wording if it would mean the same in any portfolio, and otherwise for the row alone.
void set_rule(Draft& draft, std::size_t index, const Guess& guess);
void set_own_rule(Draft& draft, std::size_t index, const Guess& guess);
void forget_own_rule(Draft& draft, std::size_t index);
/// A choice that all the rows of one wording have holds as their amounts change.
void join_choices_on_rows_alike(Draft& draft);
/// An empty key removes the row's alias.
void set_alias(Draft& draft, std::size_t index, const std::string& key);
/// Asks whether a holding is to stay as it is read, unless its owner has chosen so or a check has left it
/// out.
void reopen_row(Draft& draft, std::size_t index, const char* why);
void forget_changed_rows(Draft& draft);
/// Asks again wherever a saved choice may have been meant for another row.
void reopen_choices(Draft& draft);
/// An answer changes no line but its own.
void take_line_answers(Draft& draft);
/// Once values have their rules, fits the guesses on rows to them, and exposes an answer that they would
/// undo.
void reconcile_rows(Draft& draft);

void draft_tables(Draft& draft);
void draft_aliases(Draft& draft);
void draft_lines(Draft& draft);
void draft_values(Draft& draft);
void draft_repeats(Draft& draft);
/// An amount is negated whatever its sign. So this asks about one whose sign is unlike that of the others, or
/// of those that were confirmed, since it may be a reversal.
void doubt_signs(Draft& draft);
/// Asks where the figures of a column that is not read no longer mean what they seem to elsewhere.
void doubt_unread_columns(Draft& draft);
/// Asks about each role that was chosen while it could change no row, once it does.
void doubt_untried_columns(Draft& draft);
/// Asks about a decimal mark or a rate that the checks found in doubt.
void doubt_figures(Draft& draft);
valuation::Proposal describe(Draft& draft);

}  // namespace kestrel::proposer
