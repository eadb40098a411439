#include <algorithm>
#include <map>

#include "terminal/valuation/reconcile.h"
#include "terminal/valuation/wording.h"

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
    if (!is_counted(entry) || entry.holding.kind == valuation::Holding::Kind::kCash) {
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

valuation::Amount sum_of(std::span<Entry* const> entries) {
  valuation::Amount sum;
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

/// Two rows of one size are usually two purchases, unless one is the position or lacks what the other has.
bool heads_one_lot(const Entry& whole, const Entry& part) {
  for (std::size_t column = 0; column < part.row->cells.size(); ++column) {
    const std::string own = squeezed(whole.cell(column));
    const bool identifies = has_digit(part.cell(column)) && own.empty();
    if (identifies || (own == "position" && part.cell(column) != whole.cell(column))) return true;
  }
  return false;
}

void settle_unlabelled(const Group& group) {
  const std::span all(group);
  for (const auto& [whole, parts] :
       {std::pair(all.front(), all.subspan(1)), {all.back(), all.first(all.size() - 1)}}) {
    const bool summary = is_labelled_summary(*whole);
    if ((parts.size() < 2 && !summary && !heads_one_lot(*whole, *parts[0])) ||
        whole->quantity != sum_of(parts) || !stands_apart(*whole, parts))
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

/// A row with no account may add up the same symbol's rows in the named accounts.
void doubt_sums_over_accounts(std::span<Entry> entries) {
  std::map<std::string_view, Group> named;
  for (Entry& entry : entries) {
    if (is_counted(entry) && !entry.cell(entry.layout->account).empty())
      named[entry.holding.symbol].push_back(&entry);
  }
  std::map<std::string_view, valuation::Amount> sums;
  for (const auto& [symbol, group] : named) {
    if (group.size() > 1) sums[symbol] = sum_of(group);
  }
  for (Entry& entry : entries) {
    const auto sum = sums.find(entry.holding.symbol);
    if (sum != sums.end() && is_counted(entry) && entry.cell(entry.layout->account).empty() &&
        entry.quantity == sum->second)
      entry.doubt("it may be the sum of the accounts' positions");
  }
}

bool differ(const Group& group, Column column) {
  return std::ranges::any_of(group, [&](const Entry* entry) {
    return !entry->cell(column).empty() && !group[0]->cell(column).empty() &&
           entry->cell(column) != group[0]->cell(column);
  });
}

}  // namespace

void settle_repeats(std::span<Entry> entries) {
  doubt_sums_over_accounts(entries);
  for (const Group& group : positions_of(entries)) {
    if (group.size() < 2) continue;
    settle_position(group);
    const ColumnMap& layout = *group[0]->layout;
    const bool two_dates = differ(group, layout.date);
    const bool two_listings =
        !layout.name && group[0]->holding.stated.currency.empty() && differ(group, layout.exchange);
    for (Entry* entry : group) {
      if (two_dates) entry->doubt("the file has this position as of several dates");
      if (two_listings) entry->doubt("one symbol on two exchanges: add a column of currencies or names");
    }
  }
}

}  // namespace kestrel::holdings_file
