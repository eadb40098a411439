#include "terminal/proposer/proposer.h"

#include <fmt/format.h>

#include <algorithm>

#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

/// Keeps what tomorrow's file will be held against.
void remember(Draft& draft) {
  std::set<std::string> later_cash;
  draft.layout.required.clear();
  for (const RowReading& use : draft.reading->rows) {
    const auto rule = draft.layout.lines.find(use.line_key);
    const bool is_unchecked =
        use.effect == Effect::kSkip && use.value && !use.identity && kTotalWords.in(use.line_key);
    const bool is_total = (use.effect == Effect::kTotal || is_unchecked) && rule != draft.layout.lines.end();
    // The last total shows that the file is whole. Files of another kind may have shared this layout without
    // it.
    if (is_total && (draft.base.lines.empty() || draft.base.required.contains(use.line_key)))
      draft.layout.required = {use.line_key};
    if (use.effect == Effect::kCash && use.line_key.starts_with(kAnotherDay)) later_cash.insert(use.line_key);
    if (!use.holding || !use.identity) continue;
    const Holding& holding = draft.reading->holdings[*use.holding];
    if (holding.kind != Holding::Kind::kInstrument) continue;
    draft.layout.required.clear();
    // A symbol that is known raises no more doubts, so one that has a rule by its wording must not be.
    if (use.is_exempt || (!use.is_ruled && !draft.table_of(use).has_header()))
      draft.layout.known.try_emplace(holding.symbol);
    if (!is_blank(holding.name) && (use.is_exempt || !use.is_ruled) && holding.doubt.empty() &&
        draft.market.lists(holding.key))
      draft.layout.known[holding.symbol].insert(folded(holding.name));
  }
  draft.layout.required.merge(later_cash);
  for (const auto& [wording, kinds] : draft.reading->sums) draft.layout.sums[wording] = kinds;
  for (const auto& [mismatch, text] : draft.reading->mismatches) draft.layout.known.try_emplace(mismatch);
}

}  // namespace

const std::string* Draft::answer(const std::string& id) {
  const auto found = choices.answers.find(id);
  if (found == choices.answers.end()) return nullptr;
  used.insert(id);
  return &found->second;
}

const Table& Draft::table_of(const RowReading& use) const {
  static const Table kNone;
  return use.place.table ? layout.tables[*use.place.table] : kNone;
}

std::string Draft::column_id(std::size_t table, std::size_t column) const {
  const std::string& header = layout.tables[table].columns[column].header;
  std::size_t namesakes = 0;
  for (const Table& other : std::span(layout.tables).first(table + 1))
    namesakes += std::ranges::count(other.columns, header, &Column::header);
  const bool is_taken = header == "repeats" || header == kSpellingId || header == kRepeatedTablesId ||
                        header == "decimal mark" || header.starts_with("line ") ||
                        header.starts_with("alias ");
  if (!header.empty() && namesakes == 1 && !is_taken && header.find_first_of(":\n") == std::string::npos)
    return header;
  return table == 0 ? fmt::format("column {}", column + 1)
                    : fmt::format("column {} of table {}", column + 1, table + 1);
}

Proposal propose(FileReader& reader, const Layout& base, const Choices& choices) {
  Draft draft{reader, base, choices};
  draft_tables(draft);
  draft_aliases(draft);
  draft_lines(draft);
  if (!draft.market.wanted().empty()) return {std::move(draft.layout)};
  draft_values(draft);
  draft_repeats(draft);
  doubt_signs(draft);
  doubt_unread_columns(draft);
  reconcile_rows(draft);
  draft.reread();
  doubt_figures(draft);
  doubt_untried_columns(draft);
  remember(draft);
  join_choices_on_rows_alike(draft);
  return describe(draft);
}

}  // namespace kestrel::proposer
