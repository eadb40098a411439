// Reads a holdings file by a layout. It knows no words: whatever the layout does not account for is news.
#pragma once

#include <memory>

#include "terminal/valuation/market.h"
#include "terminal/valuation/portfolio.h"
#include "terminal/valuation/table_cells.h"

namespace kestrel::valuation {

/// What was made of a row.
struct RowReading {
  Place place;
  Effect effect = Effect::kSkip;
  std::string line_key;                       ///< Its key in the layout's lines, whether or not it has one.
  std::optional<RowIdentity> identity;        ///< If it has a symbol and a quantity.
  RowIdentity line_identity;                  ///< If it has not.
  std::int64_t others_alike = 0;              ///< Rows with its wording, below the same title.
  bool is_in_section = false;                 ///< Below a title that negates or skips holdings.
  Effect section_rule = Effect::kCountBelow;  ///< That title's.
  bool is_title = false;                      ///< It has no figure.
  bool may_be_subtitle = false;               ///< No holding parts it from the title of such a section.
  bool may_be_left_out = false;  ///< Cash beside a blank, a dash or a kind of figure that skips securities.
  bool has_own_rule = false;     ///< The layout's rows have it.
  bool is_ruled = false;         ///< The layout's lines or rows have it.
  std::optional<std::size_t> holding;  ///< Its index among the holdings.

  // For the checks.
  std::optional<Amount> quantity;  ///< As it is written.
  std::optional<double> price;
  std::optional<double> value;
  double factor = 1;             ///< That choices of `times` give.
  int minuses = 0;               ///< How many choices negate it.
  bool has_saved_alias = false;  ///< It is the layout's, and may have been given for an earlier file.
  bool is_exempt = false;        ///< Its owner has seen this very row, and chosen.
  bool is_aliased = false;       ///< So its name and its currency may differ from the feed's.
  bool is_borne_out = false;  ///< Its price or value is near the feed's, which speaks for its identity alone.
  bool shows_multiplier = false;  ///< Its value was checked, and leaves no room for another multiplier.
  double worth = 0;               ///< At the market's first prices.

  [[nodiscard]] const RowIdentity& own_key() const { return identity ? *identity : line_identity; }
  /// For a choice on it and on all those alike, which holds as their amounts change but not their number.
  [[nodiscard]] RowIdentity group_key() const {
    RowIdentity key = own_key().with_any_amount();
    key.earlier = others_alike;
    return key;
  }
};

/// The choice that was made on this very row, or the end of `choices`.
template <class Choice>
auto own_choice_in(const std::map<RowIdentity, Choice>& choices, const RowReading& use) {
  if (choices.empty()) return choices.end();
  const auto first = choices.lower_bound({use.own_key().symbol});
  if (first == choices.end() || first->first.symbol != use.own_key().symbol) return choices.end();
  const auto exact = choices.find(use.own_key());
  return exact != choices.end() ? exact : choices.find(use.group_key());
}

/// The row's own rule, or else its wording's, or null.
const Rule* rule_of(const Layout& layout, const RowReading& use);
/// Also if one of its values leaves it out.
bool is_line_of_cash(const Layout& layout, const RowReading& use);

struct News {
  enum class Kind : std::uint8_t {
    kLine,
    kColumn,
    kValue,
    kName,
    kChangedRow,
    kMissingLine,
    kRepeat,
    kRepeatedTable,
    kDecimalMark,
    kRate,
    kSum,
    kFile
  };
  Kind kind = Kind::kLine;
  std::size_t row = 0;
  std::string text;  ///< A sentence.
};

struct Reading {
  std::vector<RowReading> rows;  ///< One for each of the sheet's.
  std::vector<Holding> holdings;
  std::vector<News> news;  ///< With none, the layout fits the file.
  /// How rows differ from the feed, as a layout keeps that among the known, and a sentence if one is due.
  std::map<std::string, std::string> mismatches;
  TextSets sums;          ///< By the wording of a total, the kinds of sum that it is.
  std::string portfolio;  ///< Its id.
  std::map<std::size_t, double>
      per_dollar;  ///< By table, where nothing names the currency of its converted values.
  char decimal_mark = '.';
  bool shows_mark = false;  ///< So the layout's made no difference.
};

/// `aliases` take precedence over the layout's.
Reading read_by_layout(const Sheet& sheet, const Layout& layout, const Aliases& aliases, Market& market,
                       const std::string& portfolio = "");

/// A file is first read to learn its keys. The checks need their quotes, and go on from that reading.
struct UncheckedReading {
  Layout layout;
  std::shared_ptr<Reading> reading;
};

/// Reads one file by one layout after another. A large file is slow to read, so it keeps the last reading.
class FileReader {
 public:
  /// `first` is empty, or from an earlier reader of the same sheet, aliases and portfolio.
  FileReader(const Sheet& sheet, const Aliases& aliases, Market& market, std::string portfolio,
             UncheckedReading* first = nullptr)
      : sheet_(sheet), aliases_(aliases), market_(market), portfolio_(std::move(portfolio)), first_(first) {}

  std::shared_ptr<const Reading> read(const Layout& layout);
  /// The last reading, if the layout reads every row as that one's did. Its news may then be out of date.
  std::shared_ptr<const Reading> read_rows(const Layout& layout);

  [[nodiscard]] const Sheet& sheet() const { return sheet_; }
  [[nodiscard]] const Aliases& aliases() const { return aliases_; }
  [[nodiscard]] Market& market() const { return market_; }
  [[nodiscard]] const std::string& portfolio() const { return portfolio_; }

 private:
  const Sheet& sheet_;
  const Aliases& aliases_;
  Market& market_;
  std::string portfolio_;
  UncheckedReading* first_;
  Layout layout_;
  std::shared_ptr<const Reading> reading_;
};

/// The layout of a file in the standard format, which docs/holdings.md defines.
std::optional<Layout> standard_layout(const Sheet& sheet);
/// If the table has the standard headers, its columns of costs get their standard meaning: those with no
/// role, or with `overrules` also those that were given another.
void give_standard_costs(Table& table, bool overrules);

}  // namespace kestrel::valuation
