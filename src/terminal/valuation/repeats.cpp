#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/csv/column_name.h"
#include "terminal/valuation/reconcile.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Group = std::vector<Entry*>;
using Cells = std::vector<std::string_view>;
using Groups = std::map<Cells, Group>;

constexpr std::string_view kSumOfAccounts = "it may be the sum of the accounts' positions";

Cells cells_that_mean(const Entry& entry, Meaning meaning) {
  Cells cells;
  for (std::size_t column = 0; column < entry.layout->meanings.size(); ++column) {
    if (entry.layout->meaning(column) == meaning) cells.push_back(entry.cell(column));
  }
  return cells;
}

Cells instrument_of(const Entry& entry) {
  Cells cells = {entry.holding.symbol, entry.holding.stated.currency, entry.holding.key};
  for (const std::size_t column : entry.layout->contract) cells.push_back(entry.cell(column));
  return cells;
}

/// One instrument of one holder.
Cells position_of(const Entry& entry) {
  Cells cells = instrument_of(entry);
  std::ranges::copy(cells_that_mean(entry, Meaning::kHolder), std::back_inserter(cells));
  return cells;
}

template <typename Key>
Groups grouped(const Group& entries, const Key& key) {
  Groups groups;
  for (Entry* entry : entries) groups[key(*entry)].push_back(entry);
  return groups;
}

/// Companies may share a ticker, and kinds of cash a currency. Their names tell them apart, if each has one.
Groups by_name(const Group& group) {
  const bool named =
      std::ranges::none_of(group, [](const Entry* entry) { return entry->holding.name.empty(); });
  return grouped(group, [&](const Entry& entry) { return named ? Cells{entry.holding.name} : Cells(); });
}

/// Whether this column singles out rows that are the sum of the others, as a position is of its lots.
bool separates_position_from_lots(const Group& group, std::size_t column) {
  const auto parts = [&](const auto& test) {
    Group with;
    Group without;
    for (Entry* entry : group) (test(entry->cell(column)) ? with : without).push_back(entry);
    return !with.empty() && !without.empty() && sum_of(with) == sum_of(without);
  };
  const bool is_remark = group[0]->layout->meaning(column) == Meaning::kRemark;
  return parts(labels_whole) || ((group.size() > 2 || !is_remark) && (parts(has_digit) || parts(is_blank)));
}

/// A column called just "Date" holds dates of purchase if each row has its own cost, and the table has no
/// market prices or values.
bool dates_purchases(const Group& group, std::size_t column) {
  const ColumnMap& layout = *group[0]->layout;
  const auto cost = [](const Entry& entry) { return cells_that_mean(entry, Meaning::kCost); };
  return is_one_of(layout.heading(column), {"date", "datum", "fecha", "data"}) &&
         !layout.has(Meaning::kMarket) && !layout.value && grouped(group, cost).size() == group.size();
}

/// A kind of account, a side, a lot or a kind of order, under whatever header.
bool names_part(std::string_view cell) {
  const std::vector<std::string> words = words_of(cell);
  return std::ranges::all_of(words, [&](const std::string& word) {
    return words[0] == "lot" || is_account_word(word) || is_one_of(word, {"market", "limit", "stop"});
  });
}

bool is_amount(std::string_view cell) {
  if (cell.ends_with('%')) cell.remove_suffix(1);
  return cell.empty() || is_money(cell);
}

/// Whether accounts, lots or trades account for the differences in this column.
bool is_explained(const Group& group, std::size_t column) {
  const ColumnMap& layout = *group[0]->layout;
  const auto each = [&](const auto& test) {
    return std::ranges::all_of(group, [&](const Entry* entry) { return test(entry->cell(column)); });
  };
  const std::string_view first = group[0]->cell(column);
  if (each([&](std::string_view cell) {
        return cell == first || csv::folded_name(cell) == csv::folded_name(first);
      }))
    return true;
  if (layout.counts(column) || column == layout.side) return true;
  if (column == layout.date || separates_position_from_lots(group, column)) return false;
  if (column == layout.name) return true;
  if (column == layout.exchange)
    return layout.lists_trades || layout.name || !group[0]->holding.stated.currency.empty();
  if (layout.lists_trades && each([](std::string_view cell) { return cell.empty() || has_digit(cell); }))
    return true;
  const Meaning meaning = layout.meaning(column);
  if (meaning == Meaning::kPurchase || meaning == Meaning::kRemark || each(names_part)) return true;
  // The market has one price at a time.
  if (meaning == Meaning::kMarket && column == layout.price) return false;
  if (meaning != Meaning::kUnknown) return each(is_amount);
  // A whole number under an unknown header could be a day, a version or a sign.
  const auto is_whole = [](std::string_view cell) {
    return cell.find_first_not_of("-0123456789") == std::string_view::npos;
  };
  return (each(is_amount) && !each(is_whole)) || dates_purchases(group, column);
}

/// Empty if nothing that differs between the rows is unexplained.
std::string column_doubt(const Group& group) {
  const ColumnMap& layout = *group[0]->layout;
  std::size_t width = 0;
  for (const Entry* entry : group) width = std::max(width, entry->row->cells.size());
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < width; ++column) {
    if (!is_explained(group, column)) columns.push_back(column);
  }
  if (columns.empty()) return {};
  const auto unknown =
      std::ranges::find(columns, Meaning::kUnknown, [&](std::size_t one) { return layout.meaning(one); });
  const std::size_t telling = unknown == columns.end() ? columns[0] : *unknown;
  return fmt::format(
      "the rows of this symbol differ in {0}, so they may not add up. Choose some, as with --only '{0}={1}', "
      "or add "
      "them with --ignore-columns '{2}'",
      layout.spell({telling}, ""), group.back()->cell(telling), layout.to_ignore(columns));
}

/// The titles, headers and notes that each row with a quantity stands under.
class Titles {
 public:
  Titles(const Sheet& sheet, const Group& counted) {
    auto next = counted.begin();
    Above above;
    bool after_row = false;
    for (const csv::StoredRow& row : sheet) {
      if (next == counted.end()) break;
      if (&row == (*next)->row) {
        if (!std::exchange(after_row, true)) above_.emplace(&row, above);
        ++next;
        continue;
      }
      if (std::exchange(after_row, false)) above.title = {};
      if (row.cells.size() > 3) continue;
      if (row.cells.size() == 1) above.title = row.cells[0];
      if (std::string moment = moment_in(text_of(row)); !moment.empty()) above.moment = std::move(moment);
    }
  }

  /// Empty unless the titles date the rows differently, or a table repeats another's row under no new title.
  [[nodiscard]] std::string doubt(const Group& group) const {
    const Entry& first = *group[0];
    for (const Entry* entry : group) {
      if (above(*entry).moment != above(first).moment)
        return "this symbol stands under titles of different dates. Keep one date's rows";
      if (entry->layout != first.layout && entry->row->cells == first.row->cells &&
          (above(*entry).title.empty() || above(*entry).title == above(first).title))
        return "two tables have this same row. Keep one, or give each its account as a title";
    }
    return {};
  }

 private:
  struct Above {
    std::string_view title;
    std::string moment;
  };

  [[nodiscard]] const Above& above(const Entry& entry) const {
    return std::prev(above_.upper_bound(entry.row))->second;
  }

  std::map<const csv::StoredRow*, Above> above_;  ///< By the first row of each run.
};

/// One account may be the sum of the others. A single row that equals such a sum is taken as coincidence,
/// unless it names no account.
void doubt_sums_over_accounts(const Group& counted) {
  const Groups instruments = grouped(counted, instrument_of);
  std::map<const Entry*, std::size_t> summed;
  for (const auto& [instrument, group] : instruments) {
    const valuation::Amount sum = sum_of(group);
    for (Entry* entry : group) {
      valuation::Amount twice = *entry->quantity;
      if (sum == (twice += *entry->quantity)) summed[entry] = group.size() - 1;
      if (group.size() > 1 && std::ranges::any_of(cells_that_mean(*entry, Meaning::kHolder), labels_whole))
        entry->doubt(kSumOfAccounts);
    }
  }
  const Groups accounts =
      grouped(counted, [](const Entry& entry) { return cells_that_mean(entry, Meaning::kHolder); });
  for (const auto& [account, group] : accounts) {
    const bool named = !std::ranges::all_of(account, &std::string_view::empty);
    const auto is_sum = [&](const Entry* entry) { return summed.contains(entry); };
    if (accounts.size() < 3 || (named && (group.size() < 2 || !std::ranges::all_of(group, is_sum)))) continue;
    for (Entry* entry : group) {
      if (is_sum(entry) && summed[entry] > 1) entry->doubt(kSumOfAccounts);
    }
  }
}

/// A dated history that sells more than it buys probably starts after the first purchase.
bool lacks_purchases(const Group& group) {
  const ColumnMap& layout = *group[0]->layout;
  const auto is_time = [](std::string_view cell) {
    return mentions(cell, {"date", "time", "datum", "fecha", "data"});
  };
  return layout.lists_trades && !layout.has_every_trade && sum_of(group).sign() < 0 &&
         std::ranges::any_of(layout.header.cells, is_time);
}

/// A trade that closes a position cannot leave one on its own side.
bool closes_too_much(const Group& group) {
  const int sign = sum_of(group).sign();
  return sign != 0 && std::ranges::none_of(group, [&](const Entry* entry) {
           return !entry->closes && entry->quantity->sign() == sign;
         });
}

/// Of rows that no lot, date, cost or side tells apart. A sum comes first, or directly below its parts.
bool has_own_sum(const Group& group) {
  const auto lot = [](const Entry& entry) { return cells_that_mean(entry, Meaning::kPurchase); };
  if (group.size() < 3 || group[0]->layout->lists_trades || grouped(group, lot).size() > 1) return false;
  const std::span all(group);
  const bool adjoin = std::cmp_equal(all.back()->row - all.front()->row + 1, all.size());
  const auto sums = [](const Entry& whole, std::span<Entry* const> parts) {
    return whole.quantity == sum_of(parts) && costs_add_up(whole, parts) != false;
  };
  return sums(*all.front(), all.subspan(1)) || (adjoin && sums(*all.back(), all.first(all.size() - 1)));
}

/// An exchange's tiers add a letter or two to its name, as NasdaqGS does.
bool are_one_exchange(const std::set<std::string>& names) {
  const std::string first = squeezed(*names.begin());
  return first.size() > 3 && std::ranges::all_of(names, [&](const std::string& name) {
           const std::string letters = squeezed(name);
           return letters.starts_with(first) && letters.size() <= first.size() + 2;
         });
}

/// Whichever accounts hold them, the rows of one symbol must be of one security.
void doubt_two_securities(const Group& group) {
  const ColumnMap& layout = *group[0]->layout;
  for (std::size_t column = 0; column < layout.headings.size(); ++column) {
    const bool identifies =
        is_one_of(layout.heading(column), {"isin", "cusip", "sedol", "wkn", "figi", "conid"}) ||
        (column == layout.exchange && !layout.lists_trades && !layout.name &&
         group[0]->holding.stated.currency.empty());
    if (!identifies) continue;
    std::set<std::string> cells;
    for (const Entry* entry : group) {
      if (entry->layout->heading(column) == layout.heading(column))
        cells.insert(csv::folded_name(entry->cell(column)));
    }
    cells.erase("");
    if (cells.size() < 2 || (column == layout.exchange && are_one_exchange(cells))) continue;
    for (Entry* entry : group) {
      if (!entry->takes_alias) continue;
      entry->doubt(fmt::format(
          "the rows of this symbol differ in {}. If they are one security, give --ignore-columns '{}'",
          layout.spell({column}, ""), layout.to_ignore({column})));
    }
  }
}

/// Two equal rows are two lots, but a list of several symbols does not repeat as a whole by chance.
void doubt_second_copy(const Group& counted) {
  const auto first = std::span(counted).first(counted.size() / 2);
  const auto second = std::span(counted).subspan(first.size());
  const auto cells = [](const Entry* entry) -> const std::vector<std::string>& { return entry->row->cells; };
  const auto differs = [&](const Entry* entry) { return entry->holding.symbol != first[0]->holding.symbol; };
  if (first.empty() || first[0]->layout != counted.back()->layout ||
      !std::ranges::equal(first, second, {}, cells, cells) || std::ranges::none_of(first, differs) ||
      first[0]->row + counted.size() - 1 != counted.back()->row)
    return;
  for (Entry* entry : second)
    entry->doubt("the list repeats from here. Delete one copy, or give each its account");
}

void doubt_position(const Group& group, const Titles& titles) {
  std::string doubt = titles.doubt(group);
  if (doubt.empty() && group.size() > 1) doubt = column_doubt(group);
  if (doubt.empty() && lacks_purchases(group))
    doubt = "more is sold than bought. If these are all the trades, name their column with --quantity-column";
  if (doubt.empty() && closes_too_much(group))
    doubt = "more is closed than was opened, so trades are missing";
  if (doubt.empty() && has_own_sum(group))
    doubt = "one row of this symbol is the sum of the others. Delete it, or give each lot its purchase date";
  if (doubt.empty()) return;
  for (Entry* entry : group) entry->doubt(doubt);
}

}  // namespace

void doubt_repeats(std::span<Entry> entries, const Sheet& sheet) {
  Group counted;
  for (Entry& entry : entries) {
    if (entry.quantity) counted.push_back(&entry);
  }
  const Titles titles(sheet, counted);
  std::erase_if(counted, [](const Entry* entry) {
    return !entry->is_counted() || !entry->takes_alias ||
           (entry->holding.symbol.empty() && entry->holding.key.empty());
  });
  doubt_second_copy(counted);
  for (const auto& [position, group] : grouped(counted, position_of)) {
    for (const auto& [name, rows] : by_name(group)) doubt_position(rows, titles);
  }
  for (const auto& [instrument, group] : grouped(counted, instrument_of)) {
    if (group.size() < 2) continue;
    for (const auto& [name, rows] : by_name(group)) doubt_two_securities(rows);
  }
  if (!counted.empty() && counted[0]->layout->has(Meaning::kHolder)) doubt_sums_over_accounts(counted);
}

}  // namespace kestrel::holdings_file
