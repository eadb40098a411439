#include "terminal/valuation/table_cells.h"

#include <algorithm>
#include <cmath>

#include "base/csv/placeholder.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

/// A line with no quantity may be cash, whose amount is its value or follows its label.
bool may_be_amount(const Row& row, const Table& table, std::size_t column) {
  const Role role = table.columns[column].role;
  const bool is_value =
      role == Role::kValue || role == Role::kConvertedValue || (row.width == 2 && column == 1);
  return table.columns[column].counts() ||
         (is_value && row.cell(table.find(Role::kQuantity)).find_first_of("123456789") == std::string::npos);
}

/// Whether the row's quantity and price give its value under this mark.
bool multiplies_out(const Row& row, const Table& table, char mark) {
  const auto size_of = [&](Role role) {
    const std::optional<Figure> figure = figure_in(row.cell(table.find(role)), mark);
    return figure ? std::abs(figure->amount.approximate()) : 0;
  };
  return std::abs(size_of(Role::kQuantity) * size_of(Role::kPrice) - size_of(Role::kValue)) <
         size_of(Role::kValue) / 100;
}

/// Amounts have many lengths, and the numbers of accounts have one.
bool differs_in_length(const Sheet& sheet, std::size_t index, std::size_t column) {
  return std::ranges::any_of(std::array{index - 1, index + 1}, [&](std::size_t other) {
    const std::string_view cell = other < sheet.rows.size() ? sheet.rows[other].cell(column) : "";
    return cell.size() != sheet.rows[index].cell(column).size() && any_number_in(cell);
  });
}

void apply_unit(const Column& column, Figure& figure) {
  if (figure.unit.empty()) return;
  const auto unit = column.values.find(folded(figure.unit));
  if (unit != column.values.end() && unit->second.effect == Effect::kTimes)
    figure.amount *= Amount::parse(unit->second.argument).value_or(Amount());
}

/// Whether a number needs a choice of its own, since another is singled out. If the rest have a choice
/// together, only one that may be that number respelled does, as 1002.0 for 001002.
bool needs_own_choice(const Column& column, std::string_view cell, const std::string& shape) {
  const auto rest = column.values.find(shape);
  const Rule usual = rest == column.values.end() ? Rule() : rest->second;
  return std::ranges::any_of(column.values, [&](const auto& value) {
    if (value.first.starts_with('<') ||
        (value.second.effect == usual.effect && value.second.argument == usual.argument))
      return false;
    const std::optional<Amount> singled = any_number_in(value.first);
    const std::optional<Amount> number = singled ? any_number_in(cell) : std::nullopt;
    if (!number) return false;
    if (rest == column.values.end()) return singled->sign() != 0 || number->sign() == 0;
    const bool is_rounded = cell.find_first_of("Ee") != std::string::npos;
    return number == singled || (is_rounded && std::abs(number->approximate() - singled->approximate()) <
                                                   std::abs(singled->approximate()) / 100);
  });
}

}  // namespace

std::vector<Place> places_in(const Sheet& sheet, const Layout& layout) {
  const auto bare = std::ranges::find_if_not(layout.tables, &Table::has_header);
  std::optional<std::size_t> table;
  if (bare != layout.tables.end()) table = bare - layout.tables.begin();
  std::vector<Place> places(sheet.rows.size());
  // Each saved layout is tried on every row, and most are ruled out by their width.
  for (std::size_t number = layout.tables.size(); number-- > 0;) {
    const Table& one = layout.tables[number];
    std::size_t width = one.columns.size();
    while (width > 0 && one.columns[width - 1].header.empty()) --width;
    for (std::size_t index = 0; index < places.size(); ++index) {
      const Row& row = sheet.rows[index];
      if (row.cells.size() >= width && one.is_headed_by(row)) places[index] = {number, true};
    }
  }
  for (Place& place : places) place.table = table = place.is_header ? place.table : table;
  return places;
}

DecimalMark decimal_mark_in(const Sheet& sheet, const Layout& layout, const std::vector<Place>& places) {
  std::size_t points = 0;
  std::size_t commas = 0;
  std::optional<std::size_t> unclear;
  std::optional<std::size_t> plain;
  bool has_point_in_money = false;
  bool may_have_point = false;
  bool may_have_comma = false;
  bool likely_has_comma = false;
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (!places[index].table || places[index].is_header) continue;
    const Table& table = layout.tables[*places[index].table];
    const std::vector<Column>& columns = table.columns;
    for (std::size_t column = 0; column < columns.size(); ++column) {
      const Role role = columns[column].role;
      const std::string_view cell = sheet.rows[index].cell(column);
      const bool has_figures =
          columns[column].counts() || (role >= Role::kPrice && role <= Role::kConvertedValue);
      if (std::ranges::none_of(cell, [](char byte) { return byte == '.' || byte == ','; })) continue;
      const bool is_amount = may_be_amount(sheet.rows[index], table, column);
      // Once one unread cell has shown a point, the others can tell only against it.
      if (may_have_point && !has_figures && !is_amount && cell.find(',') == std::string::npos &&
          std::ranges::count(cell, '.') < 2)
        continue;
      const std::optional<Figure> by_point = figure_in(cell, '.');
      const std::optional<Figure> by_comma = figure_in(cell, ',');
      may_have_point = may_have_point || (by_point && !by_comma && any_number_in(cell));
      if (by_comma && !by_point && any_number_in(cell)) {
        may_have_comma = true;
        likely_has_comma = likely_has_comma || cell.find(',') != std::string::npos ||
                           differs_in_length(sheet, index, column);
      }
      if (has_figures && by_point.has_value() != by_comma.has_value()) ++(by_point ? points : commas);
      std::optional<std::size_t>& first =
          sheet.separator == ',' && cell.find(',') == std::string::npos ? plain : unclear;
      if (!is_amount || !reads_two_ways(cell)) continue;
      if (const bool fits_point = multiplies_out(sheet.rows[index], table, '.');
          fits_point != multiplies_out(sheet.rows[index], table, ','))
        ++(fits_point ? points : commas);
      if (!first) first = index;
      has_point_in_money =
          has_point_in_money || (!columns[column].counts() && cell.find('.') != std::string::npos);
    }
  }
  if ((points > 0) != (commas > 0)) return {points > 0 ? '.' : ',', true};
  const bool has_only_points = may_have_point && !may_have_comma;
  const bool has_only_commas = likely_has_comma && !may_have_point && points == 0;
  if (layout.decimal_mark != 0 && layout.separator == sheet.separator) {
    if (layout.mark_is_firm || !(layout.decimal_mark == '.' ? has_only_commas : has_only_points))
      return {layout.decimal_mark};
    return {has_only_points ? '.' : ',', false, unclear ? unclear : plain};
  }
  // Money seldom has three decimals.
  if (has_point_in_money && !may_have_point) return {',', false, unclear ? unclear : plain};
  // Where commas part the cells, unread figures with a point explain a bare one.
  if (!unclear && plain && (may_have_comma || !may_have_point))
    return {likely_has_comma ? ',' : '.', false, plain};
  return {commas > points || (commas == points && sheet.separator == ';' && !has_only_points) ? ',' : '.',
          false, unclear};
}

std::optional<Amount> quantity_in(const Row& row, const Table& table, char decimal_mark, Units units) {
  std::optional<Amount> net;
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    // Any other word for no value may mean that it is unknown.
    if (!table.columns[column].counts() || is_blank(row.cell(column))) continue;
    std::optional<Figure> figure = figure_in(row.cell(column), decimal_mark);
    if (!figure) return {};
    if (units == Units::kApplied) apply_unit(table.columns[column], *figure);
    if (!net) net.emplace();
    // Sales may be written with their minus.
    *net += table.columns[column].role == Role::kSubtract && figure->amount.positive() ? -figure->amount
                                                                                       : figure->amount;
  }
  return net;
}

std::string stated_currency(const Row& row, const Table& table, char decimal_mark) {
  if (!table.find(Role::kCurrency) && !table.find(Role::kPrice) && !table.find(Role::kValue)) return {};
  std::string stated = currency_code(row.cell(table.find(Role::kCurrency)));
  if (is_blank(stated) || csv::is_placeholder(stated)) stated.clear();
  for (const Role role : {Role::kPrice, Role::kValue}) {
    const std::string_view cell = row.cell(table.find(role));
    if (!stated.empty() || cell.find_first_not_of("0123456789.,-") == std::string::npos) continue;
    if (const auto figure = figure_in(cell, decimal_mark)) stated = currency_of_mark(figure->unit);
  }
  if (const std::string code = currency_of_mark(stated); !code.empty()) stated = code;
  return stated == "GBX" && table.find(Role::kPriceInHundredths) ? "GBP" : stated;
}

std::pair<std::string, const Rule*> listing_of(const Column& column, std::string_view cell,
                                               const std::optional<Amount>& quantity, char decimal_mark) {
  const auto listing = [&](std::string_view key) {
    const auto found = column.values.find(key);
    return std::pair(std::string(key), found == column.values.end() ? nullptr : &found->second);
  };
  if (column.counts() && !cell.empty() && cell.front() >= '0' && cell.front() <= '9' && cell.back() >= '0' &&
      cell.back() <= '9')
    return listing("");  // It has no unit.
  if (column.counts() || column.values.contains(kSameQuantity)) {
    const std::optional<Figure> figure = figure_in(cell, decimal_mark);
    if (column.counts()) return listing(figure ? folded(figure->unit) : "");
    if (figure && figure->amount == quantity) return listing(kSameQuantity);
  }
  const std::string shape = shape_of(cell);
  if (!shape.starts_with('<') || shape == kBlank) return listing(shape);
  if (const std::string literal = folded(cell);
      column.values.contains(literal) || needs_own_choice(column, cell, shape))
    return listing(literal);
  // A short's cost may share its minus. Beside a long, one may say that the row is short.
  if (shape == kNegative && quantity && quantity->sign() < 0 && cost_kind(column.means) != nullptr &&
      !column.values.contains(kNegative))
    return listing(kNumber);
  const bool may_be_date = shape == kDate || (shape == kNumber && cell.size() == 8 && cell.starts_with("20"));
  return listing(may_be_date && !column.values.contains(shape) && column.values.contains(kOneDate) ? kOneDate
                                                                                                   : shape);
}

}  // namespace kestrel::valuation
