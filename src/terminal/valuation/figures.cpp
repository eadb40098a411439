#include "terminal/valuation/figures.h"

#include <fmt/format.h>

#include "base/csv/plain_number.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// The first cells that only one mark can explain.
struct Witnesses {
  struct Cell {
    std::uint64_t line = 0;
    std::string text;
  };
  std::optional<Cell> point;
  std::optional<Cell> comma;

  void hear(const csv::StoredRow& row, const std::string& text) {
    if (text.find_first_of(".,") == std::string::npos) return;
    const bool with_point = csv::plain_number(text, '.').has_value();
    if (with_point == csv::plain_number(text, ',').has_value()) return;
    if (std::optional<Cell>& witness = with_point ? point : comma; !witness) witness = {row.line, text};
  }

  [[nodiscard]] std::optional<char> mark() const {
    if (point.has_value() == comma.has_value()) return {};
    return point ? '.' : ',';
  }
};

}  // namespace

bool is_number(std::string_view text) {
  text = without_unit(text);
  return csv::plain_number(text, '.') || csv::plain_number(text, ',');
}

bool is_money(std::string_view text) { return has_digit(text) && is_number(without_currency(text)); }

Figures::Figures(const std::vector<Table>& tables, const std::string& option) {
  if (!option.empty()) {
    if (!is_one_of(option, {".", ","}))
      throw InputError("the decimal mark is '.' or ',', not " + in_quotes(option));
    mark_ = option.front();
    return;
  }
  Witnesses quantities;
  Witnesses amounts;
  Witnesses rest;
  for (const Table& table : tables) {
    if (table.kind != Table::Kind::kHoldings) continue;
    std::vector<std::size_t> others;
    for (std::size_t column = 0; column < table.layout.header.cells.size(); ++column) {
      const std::string_view header = table.layout.header.cell(column);
      if (column == table.layout.cost || names_weight(header) || names_price_or_value(header))
        others.push_back(column);
    }
    for (const csv::StoredRow& row : table.rows) {
      for (std::size_t column = 0; column < row.cells.size(); ++column) {
        if (table.layout.counts(column)) quantities.hear(row, std::string(without_unit(row.cell(column))));
      }
      for (const Column column : {table.layout.price, table.layout.value})
        amounts.hear(row, without_currency(row.cell(column)));
      for (const std::size_t column : others) rest.hear(row, without_currency(row.cell(column)));
    }
  }
  if (quantities.point && quantities.comma) {
    throw InputError(fmt::format("line {} has a decimal point in {}, but line {} has a decimal comma in {}",
                                 quantities.point->line, in_quotes(quantities.point->text),
                                 quantities.comma->line, in_quotes(quantities.comma->text)));
  }
  mark_ = quantities.mark() ? quantities.mark() : amounts.mark();
  if (!amounts.point && !amounts.comma && !mark_) mark_ = rest.mark();
}

valuation::Amount Figures::exact(const csv::StoredRow& row, std::size_t column, std::string_view role) const {
  const std::string text = without_currency(without_unit(row.cell(column)));
  const auto with_point = csv::plain_number(text, '.');
  const auto with_comma = csv::plain_number(text, ',');
  if (!mark_ && with_point && with_comma && with_point != with_comma) {
    throw InputError(fmt::format(
        "line {}: the {} {} could be {} or {}. Say which with --decimal-mark . or --decimal-mark ,", row.line,
        role, in_quotes(text), *with_point, *with_comma));
  }
  const char mark = mark_.value_or(with_point ? '.' : ',');
  if (auto amount = valuation::Amount::parse((mark == '.' ? with_point : with_comma).value_or("")))
    return std::move(*amount);
  throw InputError(fmt::format("line {}: the {} {} is too long, or no number with '{}' as the decimal mark",
                               row.line, role, in_quotes(text), mark));
}

std::optional<valuation::Amount> Figures::money(std::string_view cell) const {
  if (!has_digit(cell)) return {};
  const std::string text = without_currency(cell);
  auto with_point = csv::plain_number(text, '.');
  auto with_comma = csv::plain_number(text, ',');
  if (with_point && with_comma && with_point != with_comma) {
    if (!mark_) return {};
    (mark_ == '.' ? with_comma : with_point).reset();
  }
  return valuation::Amount::parse(with_point.value_or(with_comma.value_or("")));
}

}  // namespace kestrel::holdings_file
