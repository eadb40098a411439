#include "terminal/valuation/marks.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

bool is_minus(std::string_view cell) { return is_one_of(cell, {"-", "–", "−", "(-)", "'-"}); }
bool is_plus(std::string_view cell) { return is_one_of(cell, {"+", "(+)", "'+"}); }

/// A dash also stands for no value. It is a sign beside a plus, beside blanks under a header that is not
/// understood, or under a header that says so.
bool holds_signs(std::span<const Entry> entries, std::size_t column) {
  const ColumnMap& layout = *entries[0].layout;
  const std::string_view header = layout.header.cell(column);
  if (mentions(header, {"tick", "trend"}) || names_attribute(header)) return false;
  bool is_sign = names_sign(header) || (!layout.price && !header.empty() &&
                                        header.find_first_not_of("+-/ ±") == std::string_view::npos);
  for (const Entry& entry : entries) {
    if (!entry.is_counted()) continue;
    const std::string_view cell = entry.row->cell(column);
    if (!cell.empty() && !is_minus(cell) && !is_plus(cell)) return false;
    is_sign = is_sign || is_plus(cell) ||
              (cell.empty() && entry.holding.kind == valuation::Holding::Kind::kInstrument &&
               !layout.uses(column) && !layout.understands(column));
  }
  return is_sign;
}

bool is_flag(std::string_view cell) {
  return is_one_of(squeezed(cell), {"y",    "n",    "yes", "no",   "true", "false", "t",      "f",   "x",
                                    "0",    "1",    "ja",  "nein", "j",    "wahr",  "falsch", "oui", "non",
                                    "vrai", "faux", "si",  "sí",   "nee",  "✓",     "✔",      "✗"});
}

}  // namespace

void doubt_signs(std::span<Entry> entries, std::size_t width) {
  const ColumnMap& layout = *entries[0].layout;
  for (std::size_t column = 0; column < width; ++column) {
    if (layout.meaning(column) == Meaning::kIgnored || !holds_signs(entries, column)) continue;
    const std::string reason = fmt::format(
        "a minus stands in a column of its own. Write it before the quantity, or give --ignore-columns '{}'",
        layout.to_ignore({column}));
    for (Entry& entry : entries) {
      if (entry.is_counted() && entry.takes_alias && entry.quantity->positive() && !entry.shows_side &&
          is_minus(entry.row->cell(column)))
        entry.doubt(reason);
    }
  }
}

bool holds_flags(const Lines& lines, std::size_t column) {
  std::set<std::string_view> flags;
  for (const Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    if (cell.empty() || is_flag(cell)) {
      flags.insert(cell);
    } else if (!has_digit(cell) || is_money(cell) || moment_in(cell).empty() ||
               is_plain_header(entry->layout->header.cell(column))) {
      return false;
    } else if (!entry->holding.stated.is_contract) {
      flags.insert("a date");
    }
  }
  // Counts of 0 and nothing are both none.
  if (flags.contains("")) flags.erase("0");
  return flags.size() > 1;
}

}  // namespace kestrel::holdings_file
