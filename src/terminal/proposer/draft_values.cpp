// Lists the values of a file's columns, each with a guess or its owner's choice.
#include <algorithm>

#include "base/record/basics.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr std::size_t kMostWordsAsked = 6;
constexpr std::size_t kMostSnapshots = 40;

/// Each date has the same number of rows, and the symbols repeat.
bool are_snapshots(const std::vector<std::string_view>& cells, std::size_t symbols) {
  const std::set<std::string_view> dates(cells.begin(), cells.end());
  return symbols > 1 && dates.size() > 1 && dates.size() <= kMostSnapshots &&
         dates.size() * symbols == cells.size() &&
         std::ranges::all_of(dates, [](auto cell) { return shape_of(cell) == kDate; });
}

/// No list of words knows every way to say short or sold. So the owner is asked what each new word means, or
/// first whether a new column of several words matters.
void ask_about_words(Draft& draft, std::size_t table, std::size_t number,
                     std::map<std::string, Guess>& guesses) {
  const auto is_word = [](const auto& guess) {
    return !guess.first.starts_with('<') && !is_blank(guess.first) && !any_number_in(guess.first);
  };
  const auto is_known = [](const auto& guess) { return guess.second.rule.effect != Effect::kCount; };
  if (std::ranges::none_of(guesses, is_word) || std::ranges::any_of(guesses, is_known)) return;
  const std::string id = draft.column_id(table, number);
  Column& column = draft.layout.tables[table].columns[number];
  const bool is_chosen = std::ranges::any_of(draft.choices.answers, [&](const auto& answer) {
    return answer.first == id || (answer.first.starts_with(id + ":") && answer.second != "count");
  });
  const bool are_few = guesses.size() <= kMostWordsAsked;
  if (!is_chosen && guesses.size() > 1 && (column.values.empty() || !are_few)) column.open = true;
  draft.reasons[id] = "can a word here mean that its row is short, sold or not held?";
  for (auto& guess : guesses) {
    const bool is_plain = kBuyWords.are(guess.first) || is_currency(currency_code(guess.first)) ||
                          guess.first.size() > kLongestLabel;
    if (!column.open && are_few && is_word(guess) && !is_plain)
      guess.second = {{.open = true}, "it may change what is held"};
  }
}

void guess_column(Draft& draft, std::size_t table, std::size_t number) {
  Column& column = draft.layout.tables[table].columns[number];
  std::vector<std::string_view> cells;
  std::vector<Amount> quantities;
  std::set<std::string_view> symbols;
  std::set<std::string_view> dates;
  std::map<std::string, Guess> guesses;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.place.table != table || !use.identity ||
        (use.effect != Effect::kCount && use.effect != Effect::kMinus))
      continue;
    const std::string_view cell = draft.sheet.rows[index].cell(number);
    const auto [key, rule] = listing_of(column, cell, use.quantity, draft.reading->decimal_mark);
    if (key == kOneDate) dates.insert(cell);
    if (key.empty() || rule != nullptr) continue;
    if (column.counts()) guesses[key] = {{.open = true}, "is the quantity in units of the security?"};
    // One order that was filled in part says nothing of the next.
    if (column.values.contains(kSameQuantity) && any_number_in(cell)) {
      guesses[folded(cell)] = {{.open = true},
                               "it used to be the quantity. If it never matters, free the column"};
      continue;
    }
    if (!column.counts() && !key.starts_with('<') && any_number_in(cell)) {
      guesses[key] = {{.open = true}, "another number here has a choice of its own"};
      continue;
    }
    cells.push_back(cell);
    quantities.push_back(use.quantity.value());
    symbols.insert(use.identity->symbol);
  }
  if (dates.size() > 1)
    guesses[std::string(kDate)] = {{.open = true}, "the rows had one date, and now have several"};
  if (!column.counts() && are_snapshots(cells, symbols.size())) {
    for (const std::string_view cell : cells)
      guesses[folded(cell)] = {{.open = true}, "is this the list of another day?"};
  } else if (!column.counts() && !cells.empty()) {
    guesses.merge(guess_values(column, cells, quantities));
    ask_about_words(draft, table, number, guesses);
  }
  for (auto& [key, guess] : guesses) {
    if (!guess.rule.open && draft.base.asks.contains(value_subject(column, key)))
      guess = {{guess.rule.effect, guess.rule.argument, true}, kChosenElsewhere};
    if (column.values.try_emplace(key, guess.rule).second && guess.rule.open)
      draft.reasons[draft.column_id(table, number) + ":" + key] = std::move(guess.why);
  }
}

/// Cash follows the side and the account of its row too, so one that only cash has needs a choice.
void guess_values_of_cash(Draft& draft, std::size_t table, std::size_t number) {
  Column& column = draft.layout.tables[table].columns[number];
  const auto has = [&](Effect effect) {
    return std::ranges::any_of(column.values,
                               [&](const auto& value) { return value.second.effect == effect; });
  };
  const bool has_sides = has(Effect::kMinus);
  const bool has_skips = has(Effect::kSkip);
  for (std::size_t index = 0; index < draft.reading->rows.size() && !column.counts(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.place.table != table || use.effect != Effect::kCash) continue;
    const auto [key, rule] =
        listing_of(column, draft.sheet.rows[index].cell(number), use.quantity, draft.reading->decimal_mark);
    const bool sells = kSellWords.are(key) || key == "s";
    const bool matters = sells || has_skips || (has_sides && !is_blank(key) && !key.starts_with('<'));
    if (rule != nullptr || key == kBlank || !matters) continue;
    column.values[key] = {.effect = sells ? Effect::kMinus : Effect::kCount, .open = true};
    draft.reasons[draft.column_id(table, number) + ":" + key] = "is this cash held, owed or left out?";
  }
}

void take_only(Draft& draft, std::size_t table, std::size_t number) {
  const std::string& only = draft.choices.only;
  if (only.empty()) return;
  const std::size_t equals = only.find('=');
  if (equals == std::string::npos) throw InputError("--only takes COLUMN=VALUE");
  Column& column = draft.layout.tables[table].columns[number];
  if (folded(column.header) != folded(only.substr(0, equals)) &&
      std::to_string(number + 1) != only.substr(0, equals))
    return;
  column.open = false;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.place.table != table || !(use.identity || is_line_of_cash(draft.layout, use))) continue;
    const std::string_view cell = draft.sheet.rows[index].cell(number);
    if (shape_of(cell) == kBlank) {
      column.values[std::string(kBlank)] = {.effect = Effect::kSkip, .open = true};
      draft.reasons[draft.column_id(table, number).append(":").append(kBlank)] =
          "is a row with nothing here left out too?";
    } else {
      column.values[folded(cell)] = {Effect::kSkip};
    }
  }
  // Another account's number must not count as any number.
  std::erase_if(column.values, [](const auto& value) {
    return value.first.starts_with('<') && value.second.effect == Effect::kCount;
  });
  const std::string wanted = only.substr(equals + 1);
  column.values[shape_of(wanted) == kBlank ? std::string(kBlank) : folded(wanted)] = {};
}

/// Once one account's number has a choice, another must not count as any number. Those of this file do.
void list_numbers(Draft& draft, std::size_t table, std::size_t number) {
  Column& column = draft.layout.tables[table].columns[number];
  const auto rest = column.values.find(kNumber);
  if (rest == column.values.end() || rest->second.effect != Effect::kCount) return;
  const Rule rule = column.values.extract(rest).mapped();
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    const std::string_view cell = draft.sheet.rows[index].cell(number);
    if (use.place.table == table && (use.identity || is_line_of_cash(draft.layout, use)) &&
        shape_of(cell) == kNumber)
      column.values.try_emplace(folded(cell), rule);
  }
}

/// An answer may name a cell, such as one account's number, that the column lists only by its shape.
void take_values(Draft& draft, std::size_t table, std::size_t number) {
  Column& column = draft.layout.tables[table].columns[number];
  const std::string prefix = draft.column_id(table, number) + ":";
  bool names_one = false;
  bool names_rest = false;
  for (const auto& [id, answer] : draft.choices.answers) {
    if (!id.starts_with(prefix)) continue;
    const std::string key = folded(id.substr(prefix.size()));
    const auto has_it = [&](const Row& row) { return !key.empty() && folded(row.cell(number)) == key; };
    if (key != kNumber && !column.values.contains(key) && std::ranges::none_of(draft.sheet.rows, has_it))
      continue;
    const Rule rule = column.values[key] = parse_rule(*draft.answer(id));
    names_rest = names_rest || key == kNumber;
    names_one =
        names_one || (rule.effect != Effect::kCount && any_number_in(key) && shape_of(key) == kNumber);
  }
  if (names_rest) {
    std::erase_if(column.values,
                  [](const auto& value) { return value.second.open && any_number_in(value.first); });
  } else if (names_one) {
    list_numbers(draft, table, number);
  }
}

}  // namespace

void draft_values(Draft& draft) {
  draft.reread();
  // A second pass lists the values of rows that the owner's choices have brought back.
  for (int pass = 0; pass < (draft.choices == Choices() ? 1 : 2); ++pass) {
    const std::vector<Table> before = draft.layout.tables;
    for (std::size_t table = 0; table < before.size(); ++table) {
      for (std::size_t number = 0; number < before[table].columns.size(); ++number) {
        if (before[table].columns[number].role != Role::kListed && !before[table].columns[number].counts())
          continue;
        guess_column(draft, table, number);
        take_only(draft, table, number);
        take_values(draft, table, number);
        guess_values_of_cash(draft, table, number);
      }
    }
    if (before == draft.layout.tables) return;
    draft.reread();
  }
}

}  // namespace kestrel::proposer
