#include <algorithm>
#include <cmath>

#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/plausible.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

/// Stands among the values of a column whose percentages were the rows' weights when it was confirmed.
constexpr const char* kWeight = "<weight>";

struct UnreadFigure {
  std::size_t row = 0;
  double amount = 0;
  bool is_percent = false;
};

std::vector<UnreadFigure> unread_figures(const Draft& draft, std::size_t table, std::size_t column) {
  std::vector<UnreadFigure> figures;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (use.place.table != table || !use.identity || !use.holding) continue;
    if (const auto figure = figure_in(draft.sheet.rows[index].cell(column), draft.reading->decimal_mark))
      figures.push_back({index, figure->amount.approximate(), figure->unit == "%"});
  }
  return figures;
}

/// A column of prices or values may have been freed for the sake of one odd row. That settles no other.
void doubt_odd_rows(Draft& draft, const std::vector<UnreadFigure>& figures, bool are_values) {
  std::vector<std::size_t> odd;
  std::size_t fitting = 0;
  for (const UnreadFigure& figure : figures) {
    const RowReading& use = draft.reading->rows[figure.row];
    const double price = use.price.value_or(use.effect == Effect::kCash ? 1 : 0);
    const double expected = use.quantity.value().approximate() * price;
    if (are_values && (expected == 0 || use.effect == Effect::kMinus)) continue;
    const auto fits = [&](double worth) { return is_within(figure.amount / worth, 1.02); };
    if (are_values ? fits(expected) || (use.worth != 0 && fits(use.worth)) : figure.amount >= 0) {
      ++fitting;
    } else {
      odd.push_back(figure.row);
    }
  }
  if (odd.size() > fitting) return;
  for (const std::size_t index : odd) {
    if (draft.reading->rows[index].has_own_rule) continue;
    reopen_row(draft, index, "its figure in a free column does not fit, as those of the other rows do");
  }
}

/// Whether the percentages are in proportion to the file's own values. Nothing if it cannot be told.
std::optional<bool> are_weights(const Draft& draft, std::vector<UnreadFigure> figures) {
  const auto value = [&](const UnreadFigure& figure) {
    return std::abs(draft.reading->rows[figure.row].value.value_or(0));
  };
  std::erase_if(figures,
                [&](const UnreadFigure& figure) { return !figure.is_percent || value(figure) == 0; });
  if (figures.size() < 2) return {};
  double values = 0;
  double percent = 0;
  for (const UnreadFigure& figure : figures) {
    values += value(figure);
    percent += std::abs(figure.amount);
  }
  return std::ranges::all_of(figures, [&](const UnreadFigure& figure) {
    return std::abs(std::abs(figure.amount) - percent * value(figure) / values) < 1.5;
  });
}

void doubt_weights(Draft& draft, std::size_t table, std::size_t number) {
  const std::optional<bool> weights = are_weights(draft, unread_figures(draft, table, number));
  if (!weights) return;
  Column& column = draft.layout.tables[table].columns[number];
  if (*weights) column.values.try_emplace(kWeight);
  if (*weights || column.values.erase(kWeight) == 0) return;
  const std::string id = draft.column_id(table, number);
  column.open = !draft.used.contains(id);
  draft.reasons[id] = "its percentages are no longer the rows' weights. Are they the parts that are owned?";
}

}  // namespace

void doubt_unread_columns(Draft& draft) {
  for (std::size_t table = 0; table < draft.layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < draft.layout.tables[table].columns.size(); ++number) {
      const Column& column = draft.layout.tables[table].columns[number];
      const std::string& header = column.header;
      if (kCostWords.in(header) || kGainWords.in(header)) continue;
      if (column.role == Role::kListed) doubt_weights(draft, table, number);
      const Table& whole = draft.layout.tables[table];
      const bool is_only_one = kValueWords.in(header)
                                   ? !whole.find(Role::kValue) && !whole.find(Role::kConvertedValue)
                                   : kPriceWords.in(header) && !whole.find(Role::kPrice);
      if (column.role == Role::kFree && is_only_one)
        doubt_odd_rows(draft, unread_figures(draft, table, number), kValueWords.in(header));
    }
  }
}

}  // namespace kestrel::proposer
