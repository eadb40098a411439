#include "tools/importer/row_damage.h"

#include <algorithm>

namespace kestrel::importer {
namespace {

bool holds_rows(std::string_view cell, char separator, std::ptrdiff_t between_cells) {
  if (cell.find(separator) == std::string::npos && between_cells > 0) return false;
  std::ptrdiff_t breaks = 0;
  bool has_whole_row = false;
  for (std::size_t start = cell.find_first_of("\r\n"); start != std::string::npos;) {
    const std::size_t end = cell.find_first_of("\r\n", start + 1);
    const std::string_view line = cell.substr(start + 1, end - start - 1);
    breaks += line.empty() ? 0 : 1;
    has_whole_row =
        has_whole_row || (between_cells > 1 && std::ranges::count(line, separator) == between_cells);
    start = end;
  }
  return breaks > 0 && (has_whole_row || std::ranges::count(cell, separator) == breaks * between_cells);
}

bool may_be_halves(std::string_view first, std::string_view second) {
  constexpr std::string_view kDigits = "0123456789";
  const std::size_t figures = first.size() - (first.find_last_not_of(kDigits) + 1);
  return figures > 0 && figures <= 3 && first.find('.') == std::string::npos &&
         std::min(second.find_first_not_of(kDigits), second.size()) == 3 &&
         (second.size() == 3 || second[3] == '.');
}

}  // namespace

bool hides_rows(const csv::TableRow& row, char separator, std::size_t columns) {
  // Lines that end with separators have more cells than there are columns.
  return std::ranges::any_of(row.cells, [&](std::string_view cell) {
    return holds_rows(cell, separator, static_cast<std::ptrdiff_t>(columns) - 1) ||
           (row.cells.size() > columns && holds_rows(cell, separator, std::ssize(row.cells) - 1));
  });
}

bool has_split_number(const csv::TableRow& row) {
  const auto are_sure = [](std::string_view first, std::string_view second) {
    return second.starts_with('0') && second.find('.') == 3 && may_be_halves(first, second);
  };
  return std::ranges::adjacent_find(row.cells, are_sure) != row.cells.end();
}

bool may_be_split(const csv::TableRow& row) {
  const auto are_halves = [](std::string_view first, std::string_view second) {
    return may_be_halves(first, second) || (second.starts_with(' ') && csv::is_filled(second));
  };
  return std::ranges::adjacent_find(row.cells, are_halves) != row.cells.end();
}

std::size_t usual_width(std::span<const csv::StoredRow> rows) {
  std::map<std::size_t, std::size_t> counts{{0, 0}};
  for (const csv::StoredRow& row : rows) ++counts[row.cells.size()];
  return std::ranges::max_element(counts, {}, &decltype(counts)::value_type::second)->first;
}

bool has_zero_byte(const csv::TableRow& row) {
  return std::ranges::any_of(row.cells,
                             [](std::string_view cell) { return cell.find('\0') != std::string::npos; });
}

void RowEnds::add(const csv::TableRow& row) {
  const std::string_view cell = csv::trimmed(row.cells.back());
  const std::size_t mark = cell.find_last_not_of("0123456789");
  const bool has_decimals = mark != std::string::npos && (cell[mark] == '.' || cell[mark] == ',');
  last_ = cell.empty() ? -1 : static_cast<int>(has_decimals ? cell.size() - mark - 1 : 0);
  last_line_ = row.line;
  ++counts_[last_];
}

std::optional<std::uint64_t> RowEnds::short_last() const {
  constexpr std::size_t kLeastAlike = 10;
  const bool is_short = counts_.size() == 2 && counts_.begin()->first == last_ &&
                        counts_.begin()->second == 1 && counts_.rbegin()->second >= kLeastAlike;
  return is_short ? std::optional(last_line_) : std::nullopt;
}

bool RowEnds::is_last_whole() const {
  if (last_ == 0) return false;
  const auto commonest = std::ranges::max_element(counts_, {}, &decltype(counts_)::value_type::second);
  return last_ == (last_ > 0 ? counts_.rbegin()->first : commonest->first);
}

}  // namespace kestrel::importer
