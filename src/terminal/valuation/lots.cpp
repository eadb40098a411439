#include <algorithm>
#include <map>

#include "terminal/valuation/reconcile.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Role = Entry::Role;
using Group = std::vector<Entry*>;

bool is_labelled_lot(const Entry& entry) {
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    if (cell.empty() || cell.size() > 12 || (column == entry.layout->key && looks_like_ticker(cell)))
      continue;
    const std::string word = squeezed(cell.substr(0, cell.find_last_not_of("0123456789") + 1));
    if (is_one_of(word, {"lot", "taxlot", "openlot", "detail"})) return true;
  }
  return false;
}

/// Lots under a position may leave its symbol out, or have their date in its place.
bool continues_position(const Entry& entry) {
  const std::string& symbol = entry.holding.symbol;
  if (symbol.empty()) return entry.holding.name.empty() || is_labelled_lot(entry);
  return squeezed(symbol) == "lot" ? !looks_like_ticker(symbol)
                                   : symbol.find_first_not_of("0123456789/-.") == std::string::npos &&
                                         symbol.size() >= 8 && !is_number(symbol);
}

/// The rows of each instrument in each account.
std::vector<Group> positions_of(std::span<Entry> entries) {
  std::map<std::tuple<const ColumnMap*, std::string_view, std::string_view, std::string_view>, std::size_t>
      places;
  std::vector<Group> groups;
  std::optional<std::size_t> last;
  for (Entry& entry : entries) {
    if (!entry.is_counted() || entry.holding.kind == valuation::Holding::Kind::kCash) {
      last.reset();
      continue;
    }
    if (!last || !continues_position(entry)) {
      const auto [place, added] = places.try_emplace({entry.layout, entry.cell(entry.layout->account),
                                                      entry.holding.symbol, entry.holding.stated.currency},
                                                     groups.size());
      if (added) groups.emplace_back();
      last = place->second;
    }
    groups[*last].push_back(&entry);
  }
  return groups;
}

bool is_labelled_summary(const Entry& entry) {
  return std::ranges::any_of(entry.row->cells, [](const std::string& cell) {
    return is_one_of(squeezed(cell), {"summary", "aggregate", "various", "multiple"});
  });
}

/// "Various" is also the date of an ordinary lot, so it takes several lots, and costs that agree, to show
/// that the row stands for them.
bool is_shown_to_sum(const Entry& whole, std::span<Entry* const> parts) {
  if (!mentions(text_of(*whole.row), {"various", "multiple"})) return true;
  if (parts.size() < 2) return false;
  return !whole.cost || costs_add_up(whole, parts) == true;
}

/// A first or last row that calls itself a summary, and is the sum of the others, stands for them.
void settle_summary(const Group& group) {
  const std::span all(group);
  for (const auto& [whole, parts] :
       {std::pair(all.front(), all.subspan(1)), {all.back(), all.first(all.size() - 1)}}) {
    const auto is_summary = [](const Entry* entry) { return is_labelled_summary(*entry); };
    if (!is_summary(whole) || std::ranges::any_of(parts, is_summary) || whole->quantity != sum_of(parts) ||
        !is_shown_to_sum(*whole, parts))
      continue;
    for (Entry* part : parts) part->role = Role::kLot;
    return;
  }
}

void settle_position(const Group& group) {
  Group lots;
  Group wholes;
  for (Entry* entry : group)
    (is_labelled_lot(*entry) || continues_position(*entry) ? lots : wholes).push_back(entry);
  if (lots.empty()) settle_summary(group);
  if (lots.empty() || wholes.empty()) return;
  const valuation::Amount sum = sum_of(lots);
  const bool labelled = is_labelled_lot(*lots.front());
  // One bare number under a position is as likely to be a holding that lost its symbol.
  const bool adds_up = (sum == sum_of(wholes) || (labelled && -sum == sum_of(wholes))) &&
                       (labelled || lots.size() > 1 || !lots.front()->holding.symbol.empty());
  for (Entry* lot : lots) {
    if (adds_up) {
      lot->role = Role::kLot;
    } else if (labelled) {
      lot->doubt("the lots do not add up to the position on line " + std::to_string(wholes[0]->holding.line));
    }
  }
}

}  // namespace

void settle_lots(std::span<Entry> entries) {
  for (const Group& group : positions_of(entries)) {
    if (group.size() > 1) settle_position(group);
  }
}

}  // namespace kestrel::holdings_file
