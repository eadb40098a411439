// Decides what a holdings file is read by. Only here does a reading become complete, and only from the
// standard format or a confirmed layout. A proposer can give a preview or raise a doubt, and nothing else.
#pragma once

#include <functional>

#include "terminal/valuation/layout_store.h"
#include "terminal/valuation/own_choices.h"

namespace kestrel::valuation {

/// What the file's owner has chosen. Each may be left empty. A column is given by its header or its number
/// from 1.
struct Choices {
  std::map<std::string, std::string> answers;  ///< By the question's id.
  std::string key_column;
  std::string quantity_column;  ///< Several that are joined by "+" are added up.
  std::string decimal_mark;
  std::string ignore_columns;  ///< Separated by commas.
  std::string only;            ///< COLUMN=VALUE. Rows with another value in that column are skipped.

  bool operator==(const Choices&) const = default;
};

struct Proposal {
  Layout layout;
  std::vector<Question> questions;
  std::vector<std::string> assumed;
  std::vector<std::string> line_choices;
  std::vector<std::string> unused;
};

/// Amends `base`, which may be empty, until it accounts for the file. Throws InputError for a bad choice.
using Proposer = std::function<Proposal(FileReader&, const Layout& base, const Choices&)>;

struct HoldingsFile {
  Sheet sheet;
  std::string portfolio;  ///< Its owner's name for it, under which its choices hold for its later files.
  Aliases aliases;
  Choices choices;
  SavedLayouts layouts;
  bool wants_review = false;  ///< Even if nothing is amiss.
  bool is_strict = false;     ///< A choice that answers no question is an error.
  std::string sought;         ///< If given, the review has only the rows with this text or this line number.

  [[nodiscard]] std::string portfolio_id() const { return valuation::portfolio_id(portfolio, sheet); }
};

/// While the market has keys that are wanted, the result is good only for the keys that it holds. `first`
/// spares the second call for one file some of the first one's work.
Portfolio settle(const HoldingsFile& file, const Proposer& propose, Market& market,
                 UncheckedReading* first = nullptr);

/// For each row that can have an alias, the id of that question. It names the line unless the symbol has no
/// other.
std::vector<std::string> alias_ids_of(const Sheet& sheet, const Reading& reading);

/// Why this code cannot confirm the portfolio's layout. Empty if it can.
std::string obstacle_to_confirming(const Portfolio& portfolio, std::string_view code);

/// The portfolio's own, as it will be read back, and without any guess that no question showed.
Layout layout_to_confirm(const Portfolio& portfolio);

}  // namespace kestrel::valuation
