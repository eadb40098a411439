#include <fmt/format.h>

#include <algorithm>

#include "base/record/basics.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/near_matches.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr std::size_t kMostRespelled = 2000;
constexpr std::size_t kMostSummedRows = 1000;

std::set<std::string> currencies_of(Draft& draft) {
  std::set<std::string> currencies;
  for (const Holding& holding : draft.reading->holdings) {
    if (holding.kind == Holding::Kind::kInstrument && draft.market.lists(holding.key) &&
        !is_currency(holding.symbol))
      currencies.insert(draft.market.need(holding.key).currency);
  }
  return currencies;
}

/// Whether the rows from this one on, which have no symbol, add up to the holding above them.
bool starts_lots(const Draft& draft, std::size_t index) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  if (index == 0 || !rows[index - 1].identity) return false;
  Amount sum;
  for (std::size_t next = index; next < rows.size() && rows[next].quantity && !rows[next].identity; ++next)
    sum += *rows[next].quantity;
  return sum == rows[index - 1].quantity;
}

bool is_sum(const Draft& draft, std::size_t index) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  const bool is_labelled = kTotalWords.in(draft.sheet.rows[index].cells.front());
  if (!rows[index].quantity || (!is_labelled && index + 1 < rows.size())) return false;
  const bool may_be_ticker = !rows[index].value && draft.market.lists(draft.sheet.rows[index].cells.front());
  Amount sum;
  for (std::size_t count = 1; count <= std::min(index, kMostSummedRows) && rows[index - count].identity;
       ++count) {
    sum += rows[index - count].quantity.value();
    const bool has_all = count == index || !rows[index - count - 1].identity;
    if (sum == rows[index].quantity && (is_labelled ? count > 1 || !may_be_ticker : count > 1 && has_all))
      return true;
  }
  return false;
}

void guess_lines(Draft& draft) {
  const std::set<std::string>& currencies = draft.currencies;
  const std::string currency = currencies.size() == 1 ? *currencies.begin() : "";
  std::size_t end_of_holdings = draft.reading->rows.size();
  while (end_of_holdings > 0 && !draft.reading->rows[end_of_holdings - 1].identity) --end_of_holdings;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.is_ruled || !use.holding || use.effect == Effect::kCash || (use.is_aliased && use.identity))
      continue;
    if (use.identity ? draft.base.known.contains(use.identity->symbol)
                     : draft.layout.lines.contains(use.line_key))
      continue;
    std::optional<Guess> guess =
        guess_line({draft.sheet.rows[index], draft.table_of(use), use, is_listed(draft, index),
                    is_sum(draft, index), currency, index + 1 == draft.sheet.rows.size(),
                    use.place.table < draft.base.tables.size(), index < end_of_holdings});
    if (!use.identity && starts_lots(draft, index))
      guess = {{.effect = Effect::kSkip, .open = true}, "is it part of the row above?"};
    if (guess && guess->rule.is_cash() && !guess->rule.open && use.others_alike > 0)
      guess = {{Effect::kCash, guess->rule.argument, true},
               "another line has the same words. Are both held?"};
    if (guess && !guess->rule.open && draft.base.asks.contains(use.line_key))
      guess = {{guess->rule.effect, guess->rule.argument, true}, kChosenElsewhere};
    if (guess) set_rule(draft, index, *guess);
  }
}

/// A total of several currencies needs rates, which the file may not give.
void skip_totals_without_rates(Draft& draft) {
  if (draft.currencies.size() < 2) return;
  const std::shared_ptr<const Reading> checked = draft.reader.read_rows(draft.layout);
  for (const RowReading& use : checked->rows) {
    const bool has_failed = use.effect == Effect::kTotal && use.holding;
    if (has_failed && !use.has_own_rule && !draft.base.lines.contains(use.line_key) &&
        draft.table_of(use).find(Role::kValue))
      set_rule(draft, &use - checked->rows.data(),
               {{.effect = Effect::kSkip, .open = true},
                "it cannot be checked without its rates. Is the file whole?"});
  }
}

/// The numbers in a skipped line may vary, but "40 positions" or a last "Page 1 of 3" can show a part
/// missing.
void doubt_counts(Draft& draft) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  const auto held = static_cast<double>(
      std::ranges::count_if(rows, [](const RowReading& use) { return use.identity || use.holding; }));
  const Guess doubt{{.effect = Effect::kSkip, .open = true}, "does the file lack some rows?"};
  std::optional<std::size_t> early_page;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (!rows[index].is_ruled || rows[index].identity || rows[index].effect != Effect::kSkip) continue;
    const std::vector<std::string> words = words_of(draft.sheet.rows[index].cells.front());
    const auto number = [&](std::size_t at) {
      return at < words.size() ? any_number_in(words[at]).value_or(Amount()).approximate() : 0;
    };
    for (std::size_t at = 0; at < words.size(); ++at) {
      if (kPageWords.are(words[at]))
        early_page = number(at + 1) < number(at + 3) ? std::optional(index) : std::nullopt;
      if (at > 0 && kRowWords.are(words[at]) && number(at - 1) > held && !rows[index].has_own_rule &&
          rows[index].line_key.find(std::string(kNumber) + " " + words[at]) != std::string::npos)
        set_own_rule(draft, index, doubt);
    }
  }
  if (early_page && !rows[*early_page].has_own_rule) set_own_rule(draft, *early_page, doubt);
}

/// A bare quantity was skipped as a lot of the row above, and a total was the last word on the rows.
void doubt_sums(Draft& draft) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  for (const News& news : draft.reading->news) {
    if (news.kind == News::Kind::kSum)
      set_rule(draft, news.row,
               {{.effect = Effect::kTotal, .open = true},
                "it is another sum than usual. Does a row lack its minus?"});
  }
  std::optional<std::size_t> total;
  bool has_rows_below = false;
  for (std::size_t index = 1; index < rows.size(); ++index) {
    const RowReading& use = rows[index];
    has_rows_below =
        use.effect != Effect::kTotal && (has_rows_below || (use.identity && use.effect == Effect::kCount));
    if (use.effect == Effect::kTotal) total = rows[index - 1].holding ? std::optional(index) : std::nullopt;
    if (use.effect == Effect::kSkip && use.quantity && use.line_key == kNumber && !use.has_own_rule &&
        rows[index - 1].identity && !starts_lots(draft, index))
      set_own_rule(draft, index, {{.effect = Effect::kSkip, .open = true}, "is it part of the row above?"});
  }
  if (total && has_rows_below && !rows[*total].has_own_rule)
    set_own_rule(draft, *total, {{.effect = Effect::kTotal, .open = true}, "are the rows below it held?"});
}

void doubt_holdings(Draft& draft) {
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (!use.holding || !use.identity || use.is_ruled) continue;
    const Holding& holding = draft.reading->holdings[*use.holding];
    if (holding.kind != Holding::Kind::kInstrument || !holding.doubt.empty() ||
        !draft.market.lists(holding.key))
      continue;
    if (rule_of(draft.layout, use) != nullptr) continue;
    // A symbol alone does not show that a row is of the security that was confirmed.
    if (draft.base.names_of(holding.symbol).contains(folded(holding.name)) &&
        (use.shows_multiplier || multiplier_of(holding, draft.market)))
      continue;
    const Row& row = draft.sheet.rows[index];
    std::string why = use.is_aliased ? "" : doubt_of_identity(holding, use, draft.market);
    if (why.empty() && !use.shows_multiplier) why = doubt_of_multiplier(holding, row, use, draft.market);
    if (const std::vector<std::string> words = words_of(holding.name);
        !words.empty() && kSellWords.are(words.back()))
      why = "its name may say that it is short or sold";
    if (!why.empty()) set_rule(draft, index, {{.open = true}, std::move(why)});
  }
}

void doubt_other_names(Draft& draft, const std::vector<std::size_t>& rows) {
  std::string first;
  for (const std::size_t index : rows) {
    const RowReading& use = draft.reading->rows[index];
    const std::vector<std::string> words = words_of(draft.reading->holdings[use.holding.value()].name);
    if (words.empty() || use.is_aliased || use.is_borne_out) continue;
    if (first.empty()) first = words.front();
    if (words.front() != first && !use.is_ruled)
      set_rule(draft, index, {{.open = true}, "its symbol has another name above"});
  }
}

/// A symbol's rows that differ only in their dates may be one holding on several days.
void doubt_other_days(Draft& draft, const std::vector<std::size_t>& rows) {
  const auto is_alike = [](const std::string& one, const std::string& other) {
    return one == other || (shape_of(one) == kDate && shape_of(other) == kDate);
  };
  const std::vector<std::string>& first = draft.sheet.rows[rows.front()].cells;
  const auto is_like_first = [&](std::size_t index) {
    return std::ranges::equal(draft.sheet.rows[index].cells, first, is_alike);
  };
  if (!draft.reading->rows[rows.back()].is_ruled && draft.sheet.rows[rows.back()].cells != first &&
      std::ranges::all_of(rows, is_like_first))
    set_rule(draft, rows.back(), {{.open = true}, "is it a holding above, on another day?"});
}

/// So may those that have the same words and different current prices. A bare price may be that of a trade.
void doubt_other_prices(Draft& draft, const std::vector<std::size_t>& rows) {
  const RowReading& first = draft.reading->rows[rows.front()];
  const Table& table = draft.table_of(first);
  const std::optional<std::size_t> prices = table.find(Role::kPrice);
  const bool are_current = !prices || folded(table.columns[*prices].header) != "price";
  for (const std::size_t index : rows) {
    const RowReading& use = draft.reading->rows[index];
    if (!use.is_ruled && use.price && first.price && use.price != first.price &&
        use.own_key().wording == first.own_key().wording &&
        (use.quantity == first.quantity || (are_current && use.value)))
      reopen_row(draft, index, "is it a holding above, on another day?");
  }
}

/// Whether the column has the symbol's quantity on one of its rows, and so may run on as its balance, but
/// never has its net.
bool misses_balance(const Draft& draft, const std::vector<std::size_t>& rows, std::size_t column,
                    const Amount& net) {
  bool starts_at_quantity = false;
  bool runs_on = false;
  for (const std::size_t index : rows) {
    const std::optional<Figure> figure =
        figure_in(draft.sheet.rows[index].cell(column), draft.reading->decimal_mark);
    if (!figure || figure->amount == net) return false;
    (figure->amount == draft.reading->rows[index].quantity ? starts_at_quantity : runs_on) = true;
  }
  return starts_at_quantity && runs_on;
}

/// A list of trades gives the holdings only if it has them all.
void doubt_trades(Draft& draft) {
  std::map<std::string_view, std::vector<std::size_t>> trades;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.identity &&
        (use.effect == Effect::kMinus || (use.effect == Effect::kCount && draft.layout.repeats)))
      trades[use.identity->symbol].push_back(index);
  }
  for (const auto& [symbol, rows] : trades) {
    const RowReading& last = draft.reading->rows[rows.back()];
    if (rule_of(draft.layout, last) != nullptr ||
        !draft.reading->holdings[last.holding.value()].doubt.empty())
      continue;
    Amount net;
    for (const std::size_t index : rows)
      net += draft.reading->holdings[draft.reading->rows[index].holding.value()].quantity;
    bool is_amiss = last.effect == Effect::kMinus && net.sign() < 0 &&
                    std::ranges::any_of(draft.sheet.rows[rows.back()].cells,
                                        [](const std::string& cell) { return kClosingWords.in(cell); });
    const std::vector<Column>& columns = draft.table_of(last).columns;
    for (std::size_t column = 0; column < columns.size() && rows.size() > 1; ++column) {
      is_amiss =
          is_amiss || (columns[column].role == Role::kListed && misses_balance(draft, rows, column, net) &&
                       kQuantityWords.in(columns[column].header));
    }
    if (is_amiss)
      set_own_rule(
          draft, rows.back(),
          {{.effect = last.effect, .open = true}, "does the file lack some of this symbol's trades?"});
  }
}

/// A symbol's rows may be of two securities, and its first or last may be the sum of the others.
void doubt_repeats(Draft& draft) {
  std::map<std::string_view, std::vector<std::size_t>> lots;
  for (std::size_t index = 0; index < draft.reading->rows.size() && draft.layout.repeats; ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.identity && use.effect == Effect::kCount) lots[use.identity->symbol].push_back(index);
  }
  for (const auto& [symbol, rows] : lots) {
    if (rows.size() > 1) doubt_other_names(draft, rows);
    doubt_other_days(draft, rows);
    doubt_other_prices(draft, rows);
    if (rows.size() < 3) continue;
    Amount sum;
    for (const std::size_t index : rows) sum += draft.reading->rows[index].quantity.value();
    for (const std::size_t index : {rows.front(), rows.back()}) {
      Amount twice = draft.reading->rows[index].quantity.value();
      twice *= Amount(Decimal{2, 0});
      if (twice == sum && !draft.reading->rows[index].is_ruled)
        set_rule(draft, index, {{.open = true}, "it is the sum of the symbol's other rows"});
    }
  }
}

/// Lots are skipped because another row sums them up, so it must.
void doubt_lots(Draft& draft) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  const auto is_lot = [](const std::string& cell) { return kDetailWords.are(cell); };
  std::map<std::string_view, std::pair<std::size_t, Amount>> lots;  // The first row, and what no row sums up.
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const RowReading& use = rows[index];
    if (use.identity && use.effect == Effect::kSkip &&
        std::ranges::any_of(draft.sheet.rows[index].cells, is_lot))
      lots.try_emplace(use.identity->symbol, index, Amount()).first->second.second += use.quantity.value();
  }
  for (const RowReading& use : rows) {
    if (use.identity && use.holding && lots.contains(use.identity->symbol))
      lots.at(use.identity->symbol).second += -use.quantity.value();
  }
  for (const auto& [symbol, lot] : lots) {
    if (lot.second.sign() != 0 && !rows[lot.first].is_ruled)
      set_own_rule(draft, lot.first,
                   {{.effect = Effect::kSkip, .open = true},
                    "this symbol's lots do not add up to its rows that count"});
  }
}

/// An answer names a line, or else each row of this file that has that symbol or name.
void take_aliases(Draft& draft) {
  if (draft.choices.answers.empty()) return;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    const Row& row = draft.sheet.rows[index];
    if (use.place.is_header) continue;
    const std::string label(use.identity ? use.identity->symbol : row.cells.front());
    const std::string* key = nullptr;
    for (const std::string& subject :
         {label, std::string(row.cell(draft.table_of(use).find(Role::kSymbol))),
          std::string(row.cell(draft.table_of(use).find(Role::kName))), draft.line_id(index)}) {
      if (const std::string* answer = draft.answer(std::string(kAliasOf) + subject)) key = answer;
    }
    if (key == nullptr) continue;
    set_alias(draft, index, *key);
    // A symbol that is given an alias is a holding, whatever it was taken for.
    if (!use.identity || key->empty() || (use.holding && use.effect != Effect::kCash)) continue;
    if (!use.has_own_rule && !use.holding) draft.layout.lines.erase(use.line_key);
    if (use.holding || !draft.market.lists(use.identity->symbol)) forget_own_rule(draft, index);
  }
  // One for a symbol that this file lacks has no row to belong to.
  for (const auto& [id, key] : draft.choices.answers) {
    if (id.starts_with(kAliasOf) && !id.starts_with(std::string(kAliasOf) + "line ")) draft.used.insert(id);
  }
  draft.reread();
}

}  // namespace

bool is_listed(Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  if (use.identity && use.holding && use.effect != Effect::kCash)
    return draft.market.lists(draft.reading->holdings[*use.holding].key);
  const std::string symbol(draft.sheet.rows[index].cell(draft.table_of(use).find(Role::kSymbol)));
  return !symbol.empty() && draft.market.need(symbol).listed;
}

void draft_aliases(Draft& draft) {
  draft.reread();
  take_aliases(draft);
  const std::string* answer = draft.answer(kSpellingId);
  if (answer != nullptr && *answer != kNearMatches && *answer != kAsWritten)
    throw InputError(fmt::format("the spelling is either '{}' or '{}'", kNearMatches, kAsWritten));
  std::set<std::string> unknown;
  bool has_listed = false;
  for (const Holding& holding : draft.reading->holdings) {
    if (holding.kind != Holding::Kind::kInstrument) continue;
    const bool is_aliased = holding.key != holding.symbol;
    has_listed = has_listed || (draft.market.may_list(holding.key) && !is_aliased);
    if (!is_aliased && !draft.market.may_list(holding.key) && unknown.size() < kMostRespelled)
      unknown.insert(holding.symbol);
  }
  if (!draft.market.wanted().empty() || (answer != nullptr ? *answer == kAsWritten : has_listed)) return;
  Aliases matches;
  for (const std::string& symbol : unknown) {
    for (const std::string& key : other_spellings(symbol)) {
      if (draft.market.need(key).listed && !is_currency(key)) matches.emplace(symbol, key);
    }
  }
  if (answer == nullptr && matches.size() < unknown.size()) return;
  draft.respelled = matches.size();
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.identity && use.holding && !use.is_aliased && matches.contains(use.identity->symbol))
      set_alias(draft, index, matches.at(use.identity->symbol));
  }
}

void draft_lines(Draft& draft) {
  draft.reread();
  draft.currencies = currencies_of(draft);
  forget_changed_rows(draft);
  guess_lines(draft);
  skip_totals_without_rates(draft);
  reopen_choices(draft);
  doubt_holdings(draft);
  doubt_counts(draft);
  doubt_sums(draft);
  take_line_answers(draft);
}

void draft_repeats(Draft& draft) {
  const std::string* answer = draft.answer("repeats");
  if (answer != nullptr && *answer != "add")
    throw InputError("the only choice for repeats is add. Otherwise skip some of the rows");
  if (!draft.layout.repeats && std::ranges::count(draft.reading->news, News::Kind::kRepeat, &News::kind) > 0)
    draft.layout.repeats = Rule{.open = answer == nullptr};
  const std::string* tables = draft.answer(kRepeatedTablesId);
  if (tables != nullptr && *tables != "add")
    throw InputError("the only choice for repeated tables is add. Otherwise take one out of the file");
  if (!draft.layout.repeated_tables &&
      std::ranges::count(draft.reading->news, News::Kind::kRepeatedTable, &News::kind) > 0)
    draft.layout.repeated_tables = Rule{.open = tables == nullptr};
  doubt_repeats(draft);
  doubt_trades(draft);
  doubt_lots(draft);
}

}  // namespace kestrel::proposer
