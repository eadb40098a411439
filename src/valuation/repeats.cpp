#include <algorithm>
#include <map>

#include "valuation/reconcile.h"
#include "valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Role = Entry::Role;
using Group = std::vector<Entry*>;

bool is_counted(const Entry& entry) {
  return (entry.role == Role::kHolding || entry.role == Role::kPerhapsTotal) && entry.quantity;
}

bool is_labelled_lot(const Entry& entry) {
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    if (cell.size() > 10 || is_number(cell) || (column == entry.layout->key && looks_like_ticker(cell)))
      continue;
    if (is_one_of(squeezed(cell), {"lot", "taxlot", "openlot", "detail"})) return true;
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
    if (!is_counted(entry) || entry.holding.kind == Holding::Kind::kCash) {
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

Amount sum_of(std::span<Entry* const> entries) {
  Amount sum;
  for (const Entry* entry : entries) sum += *entry->quantity;
  return sum;
}

/// Whether some column sets `whole` apart from all of `parts`, as a level of detail would.
bool stands_apart(const Entry& whole, std::span<Entry* const> parts) {
  for (std::size_t column = 0; column < std::max(whole.row->cells.size(), parts[0]->row->cells.size());
       ++column) {
    const std::string_view own = whole.cell(column);
    if (has_digit(own)) continue;
    const auto differs = [&](const Entry* part) { return part->cell(column) != own; };
    if (std::ranges::all_of(parts, differs)) return true;
  }
  return false;
}

bool is_labelled_summary(const Entry& entry) {
  return std::ranges::any_of(entry.row->cells, [](const std::string& cell) {
    return is_one_of(squeezed(cell), {"summary", "aggregate", "various", "multiple"});
  });
}

void settle_unlabelled(const Group& group) {
  const std::span all(group);
  for (const auto& [whole, parts] :
       {std::pair(all.front(), all.subspan(1)), {all.back(), all.first(all.size() - 1)}}) {
    const bool summary = is_labelled_summary(*whole);
    if ((parts.size() < 2 && !summary) || whole->quantity != sum_of(parts) || !stands_apart(*whole, parts))
      continue;
    for (Entry* part : parts) {
      if (summary) {
        part->role = Role::kLot;
      } else {
        part->doubt("it may be a lot of the position on line " + std::to_string(whole->holding.line));
      }
    }
    return;
  }
}

void settle_position(const Group& group) {
  Group lots;
  Group wholes;
  for (Entry* entry : group)
    (is_labelled_lot(*entry) || continues_position(*entry) ? lots : wholes).push_back(entry);
  if (lots.empty()) settle_unlabelled(group);
  if (lots.empty() || wholes.empty()) return;
  const Amount sum = sum_of(lots);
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

void settle_repeats(std::span<Entry> entries) {
  for (const Group& group : positions_of(entries)) {
    if (group.size() < 2) continue;
    settle_position(group);
    const auto date_of = [](const Entry* entry) { return entry->cell(entry->layout->date); };
    if (std::ranges::count(group, date_of(group.front()), date_of) == std::ssize(group)) continue;
    for (Entry* entry : group) entry->doubt("the file has this position as of several dates");
  }
}

}  // namespace kestrel::holdings_file
