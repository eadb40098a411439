#include "base/csv/separator.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <map>

#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"

namespace kestrel::csv {
namespace {

constexpr std::string_view kCandidates = ",;\t|";

/// How many rows have the commonest number of cells above one, and that number.
using Evenness = std::pair<std::size_t, std::size_t>;

Evenness evenness(std::string_view sample, char separator,
                  const std::function<bool(const TableRow&)>& counts = {}) {
  std::map<std::size_t, std::size_t> rows_by_width;
  Evenness best;
  if (sample.find(separator) == std::string::npos) return best;
  RowReader reader(whole_text(std::string(sample)), separator);
  while (const TableRow* row = reader.next()) {
    const std::size_t width = row->cells.size();
    if (width > 1 && !row->misquoted && (!counts || counts(*row)))
      best = std::max(best, {++rows_by_width[width], width});
  }
  return best;
}

bool has_comma(std::string_view cell) { return cell.find(',') != std::string::npos; }

/// Such as 164,65, $1,164 or EUR 164,65.
bool ends_in_number(std::string_view cell) {
  cell = trimmed(cell);
  std::string_view word = cell.substr(cell.rfind(' ') + 1);
  while (!word.empty() && std::isalnum(static_cast<unsigned char>(word.front())) == 0) word.remove_prefix(1);
  return plain_number(word, ',') || plain_number(word, '.');
}

bool has_commas_only_in_numbers(const TableRow& row) {
  return std::ranges::any_of(row.cells, has_comma) &&
         std::ranges::all_of(row.cells, [](std::string_view cell) {
           const std::string_view before_last_word = cell.substr(0, trimmed(cell).rfind(' ') + 1);
           return !has_comma(cell) || (ends_in_number(cell) && !has_comma(before_last_word));
         });
}

/// For a row that was split at `tried`: it was mere padding, or stood between quotes or within a key such as
/// NSE_EQ|INFY.
bool is_split_wrongly(const TableRow& row, char tried, char likeliest) {
  const auto shows_it = [&](std::string_view cell) {
    const std::size_t last = cell.rfind(likeliest);
    if (last == std::string::npos) return false;
    return cell.starts_with(likeliest) || cell.ends_with(likeliest) || cell.find('"') != std::string::npos ||
           (tried == '|' && ends_in_number(cell.substr(last + 1)) && !ends_in_number(cell));
  };
  return std::ranges::count_if(row.cells, is_filled) < 2 || std::ranges::any_of(row.cells, shows_it);
}

bool is_rival(std::string_view sample, char other, char likeliest, Evenness best) {
  const auto stands = [&](const TableRow& row) { return !is_split_wrongly(row, other, likeliest); };
  if (evenness(sample, other, stands) == best) return true;
  if (likeliest != ',') return false;
  // The commas of numbers and of titles may outdo the true separator. Keys often have a bar, so a header
  // without one counts against it.
  const std::size_t rows = evenness(sample, other, has_commas_only_in_numbers).first;
  return other == '|' ? rows >= best.first : 2 * rows > best.first;
}

}  // namespace

SeparatorChoice choose_separator(std::string_view sample) {
  std::array<Evenness, kCandidates.size()> all;
  std::ranges::transform(kCandidates, all.begin(), [&](char one) { return evenness(sample, one); });
  const Evenness& best = *std::ranges::max_element(all);
  const char likeliest = kCandidates[&best - all.data()];
  for (const char other : kCandidates) {
    if (best.first > 0 && other != likeliest && is_rival(sample, other, likeliest, best))
      return {likeliest, other};
  }
  return {.likeliest = likeliest};
}

}  // namespace kestrel::csv
