#include "terminal/valuation/titles.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

struct Question {
  std::string text;
  bool is_about_side = false;
};

/// In "Acme Positions", a capitalised word that is not known is more likely a name than a side.
bool may_name_firm(std::string_view title) {
  return title.find("Position") != std::string_view::npos && is_plain_title(fmt::format("{} account", title));
}

/// Rows with amounts are checked by those, and sentences are taken for disclaimers.
void judge(const csv::StoredRow& row, bool sets_apart, bool may_be_name, Question& question) {
  constexpr std::size_t kLongestTitle = 120;
  const std::string text = text_of(row);
  if (text.size() > kLongestTitle || question.is_about_side) return;
  const bool says_short = (labels_shorts(text) || squeezed(text).ends_with("notyetpurchased")) &&
                          !is_sentence(text) && std::ranges::none_of(row.cells, is_zero_amount);
  if (!says_short &&
      (is_remark(text) || std::ranges::any_of(row.cells, is_money) ||
       is_plain_title(may_be_name ? text : csv::folded_name(text)) ||
       (row.cells.size() > 1 && std::ranges::all_of(row.cells | std::views::drop(1), is_blank))))
    return;
  question = {
      fmt::format("the title {} on line {} is not understood. If its rows are held as they are written, "
                  "delete it",
                  in_quotes(text), row.line),
      says_short || sets_apart ||
          (mentions(text, {"only"}) && !mentions(text, {"use", "long", "purposes"})) ||
          (mentions_positions(text) && !may_name_firm(text))};
}

}  // namespace

void question_titles(const std::vector<Table>& tables, std::span<Entry> entries) {
  const bool has_signs = std::ranges::any_of(entries, [](const Entry& entry) {
    return entry.is_counted() && entry.holding.kind == valuation::Holding::Kind::kInstrument &&
           (entry.quantity->sign() < 0 || !entry.cell(entry.layout->side).empty());
  });
  const bool are_several = std::ranges::count(tables, Table::Kind::kHoldings, &Table::kind) > 1;
  // Beside "Current Holdings", another title is no name of an owner.
  const bool one_says_held =
      are_several && std::ranges::any_of(tables, [](const Table& table) {
        return table.title != nullptr &&
               is_one_of(squeezed(table.title->cell(0)), {"holdings", "positions", "currentholdings",
                                                          "currentpositions", "openpositions", "myholdings"});
      });
  Question whole_file;
  std::map<const ColumnMap*, Question> questions;
  for (const Table& table : tables) {
    if (table.kind == Table::Kind::kTitles && table.header == nullptr) {
      for (const csv::StoredRow& row : table.rows) judge(row, false, true, whole_file);
    }
    if (table.kind != Table::Kind::kHoldings) continue;
    Question& question = questions[&table.layout] = whole_file;
    if (table.title == nullptr) continue;
    const std::string_view title = table.title->cell(0);
    judge(*table.title, are_several,
          !one_says_held || has_digit(title) || mentions(title, {"account", "ira"}), question);
  }
  for (Entry& entry : entries) {
    const Question& question = questions[entry.layout];
    if (question.text.empty() || !entry.is_counted() ||
        entry.holding.kind != valuation::Holding::Kind::kInstrument || entry.quantity->sign() < 0)
      continue;
    if (question.is_about_side && !has_signs && !entry.shows_side) {
      entry.doubt(question.text);
    } else {
      entry.holding.stated.question = question.text;
    }
  }
}

}  // namespace kestrel::holdings_file
