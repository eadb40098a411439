#include "terminal/valuation/deductions.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "base/record/time_spelling.h"
#include "terminal/valuation/quantity.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// How far a rounded part may be from the true one, as 33% is from a third.
constexpr double kRounding = 0.004;

std::optional<double> size_in(std::string_view cell, const Figures& figures) {
  const std::optional<valuation::Amount> amount = figures.money(cell);
  return amount ? std::optional(std::abs(amount->approximate())) : std::nullopt;
}

/// Whether the quantity is what one count leaves of another, or of all the others.
bool is_balance(const Entry& entry, const Figures& figures) {
  const ColumnMap& layout = *entry.layout;
  std::vector<double> counts;
  for (std::size_t column = 0; column < layout.meanings.size(); ++column) {
    const bool is_count = layout.meaning(column) == Meaning::kCount || layout.is_unknown(column) ||
                          is_one_of(layout.heading(column), {"bought", "purchased"});
    if (is_count && !layout.counts(column))
      counts.push_back(size_in(entry.cell(column), figures).value_or(0));
  }
  const double sum = std::accumulate(counts.begin(), counts.end(), 0.0);
  const auto is_quantity = [held = std::abs(entry.quantity->approximate())](double rest) {
    return std::abs(rest - held) <= 1e-9 * held;
  };
  return std::ranges::any_of(counts, [&](double taken) {
    return taken > 0 && (is_quantity(sum - 2 * taken) ||
                         std::ranges::any_of(counts, [&](double from) { return is_quantity(from - taken); }));
  });
}

bool names_rest(std::string_view header) {
  return mentions(header, {"open", "remaining", "current", "closing", "ending", "balance", "vested"});
}

/// Whether the header of the quantities says that they are what is left.
bool is_net(const ColumnMap& layout) {
  const std::string_view header = layout.header.cell(layout.quantity);
  return names_rest(header) || mentions(header, {"net", "held", "owned", "position"});
}

/// Whether each count is what these trades of its symbol have come to so far.
bool is_running_balance(const auto& trades, std::size_t column, const Figures& figures) {
  std::map<std::string_view, double> held;
  return std::ranges::all_of(trades, [&](const Entry* entry) {
    const double so_far = std::abs(held[entry->holding.symbol] += entry->quantity->approximate());
    const std::optional<double> count = size_in(entry->cell(column), figures);
    return count && std::abs(*count - so_far) <= 1e-9 * std::max(so_far, 1.0);
  });
}

bool follows_trades(const Lines& lines, std::size_t column, const Figures& figures) {
  // Beside purchases alone, the same figures could be what has been sold or cancelled of each.
  const bool has_sales =
      std::ranges::any_of(lines, [](const Entry* entry) { return entry->quantity->sign() < 0; });
  return lines[0]->layout->lists_trades && has_sales &&
         (is_running_balance(lines, column, figures) ||
          is_running_balance(std::views::reverse(lines), column, figures));
}

void doubt_counts(const Lines& lines, std::size_t column, const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(column);
  const bool is_count = layout.meaning(column) == Meaning::kCount ||
                        (layout.is_unknown(column) && layout.heading(column).ends_with("qty"));
  if (is_net(layout) || counts_fills(layout, column)) return;
  // Nothing is left open of an order that is filled.
  const bool has_fills = std::ranges::any_of(layout.rival_quantities,
                                             [&](std::size_t other) { return counts_fills(layout, other); });
  const bool is_rest = (is_count && words_of(header).size() <= 2 && names_rest(header) && !has_fills) ||
                       is_one_of(layout.heading(column), {"filledqty", "executedqty", "cumqty"});
  if (!is_rest && (is_count ? is_plain_count(header) : !is_unknown_event(header))) return;
  if (follows_trades(lines, column, figures)) return;
  for (Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    const std::optional<double> count = size_in(cell, figures);
    if (!count || !entry->takes_alias) continue;
    // With no word for a count in the header, a 1 is a flag, and a fraction is money.
    if (!is_count && (*count == 1 || cell.find_first_not_of("-0123456789") != std::string_view::npos))
      continue;
    const double held = std::abs(entry->quantity->approximate());
    // Beside whole units, a figure with decimals is more likely money.
    if (std::fmod(*count, 1) != 0 && std::fmod(held, 1) == 0 && !is_rest && !mentions(header, {"sold"}))
      continue;
    if ((is_rest ? *count == held : *count == 0 || *count > held) || is_balance(*entry, figures)) continue;
    entry->doubt(
        fmt::format("by a second count, not all of it may be held. Write the quantity that is, or give "
                    "--ignore-columns '{}'",
                    layout.to_ignore({column})));
  }
}

/// Whether the column gives what lines were sold for. A quote is given for every line, and a sale for some.
bool holds_exits(const Lines& lines, std::size_t column) {
  const ColumnMap& layout = *lines[0]->layout;
  std::vector<std::string> words = words_of(without_currency(layout.header.cell(column)));
  const bool is_price = std::erase_if(words, [](const std::string& word) {
                          return is_one_of(word, {"price", "avg", "average"});
                        }) > 0;
  std::erase_if(words, [](const std::string& word) {
    return is_one_of(word, {"per", "share", "unit", "value", "amount"});
  });
  if (words.empty()) return false;
  if (is_sold_word(words[0])) return words.size() == 1 ? is_price : is_one_of(words[1], {"at", "for"});
  if (words.size() > 1) return false;
  const bool is_sparse =
      std::ranges::any_of(lines, [&](const Entry* entry) { return entry->cell(column).empty(); });
  // Other sales are the company's.
  if (words[0] == "sales" && !layout.heading(column).starts_with("salesprice")) return false;
  if (words[0] == "close")
    return is_sparse && !layout.value && std::ranges::count(layout.headings, "entryprice") > 0;
  return is_one_of(words[0], {"sell", "selling", "sale", "sales", "exit"}) &&
         (is_sparse || (!layout.value && (is_price || (!layout.price && layout.cost))));
}

void doubt_exits(const Lines& lines, std::size_t column, const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  if (is_net(layout) || layout.lists_trades || !holds_exits(lines, column)) return;
  for (Entry* entry : lines) {
    if (!entry->takes_alias || !entry->quantity->positive() || !is_money(entry->cell(column)) ||
        is_zero_amount(entry->cell(column)) || is_balance(*entry, figures))
      continue;
    entry->doubt(fmt::format("it may have been sold. Delete the row, or give --ignore-columns '{}'",
                             layout.to_ignore({column})));
  }
}

/// As a fraction of the whole: 50%, 1/2, 0.5 and 50 are all a half.
std::optional<double> part_in(std::string_view cell, const Figures& figures) {
  if (const std::size_t bar = cell.find('/'); bar != std::string_view::npos) {
    const double below = size_in(cell.substr(bar + 1), figures).value_or(0);
    const double above = size_in(cell.substr(0, bar), figures).value_or(0);
    return below > 0 ? std::optional(above / below) : std::nullopt;
  }
  const bool is_percent = cell.ends_with('%');
  const auto amount = figures.money(csv::trimmed(cell.substr(0, cell.size() - (is_percent ? 1 : 0))));
  if (!amount) return {};
  return amount->approximate() / (is_percent || amount->approximate() > 1 ? 100 : 1);
}

bool is_multiple(double part, double parts) {
  return std::abs(part - std::round(part * parts) / parts) < kRounding;
}

/// Owners divide a holding into round parts, and what is measured seldom comes out round in every line.
bool holds_round_parts(const Lines& lines, std::size_t column, const Figures& figures, double finest) {
  return std::ranges::all_of(lines, [&](const Entry* entry) {
    const double part = part_in(entry->cell(column), figures).value_or(0);
    return entry->cell(column).empty() ||
           (part > kRounding && part <= 1 && (is_multiple(part, finest) || is_multiple(part, 3)));
  });
}

/// Weights follow the values. Targets need not, but they add up to the whole, in the file or in each account.
bool holds_weights(std::span<const Entry> entries, std::size_t column, const Figures& figures,
                   bool may_be_targets) {
  constexpr double kSlack = 0.02;
  struct Sum {
    double parts = 0;
    double worth = 0;
    std::vector<std::pair<double, double>> rows;
  };
  const auto fit = [&](Column account) {
    std::map<std::string_view, Sum> sums;
    for (const Entry& entry : entries) {
      const std::optional<double> part = part_in(entry.cell(column), figures);
      if (!entry.is_counted() || !part) continue;
      const double worth = worth_of(entry, figures).value_or(valuation::Amount()).approximate();
      Sum& sum = sums[entry.cell(account)];
      sum.parts += *part;
      sum.worth += worth;
      sum.rows.emplace_back(*part, worth);
    }
    return std::ranges::all_of(sums, [&](const auto& named) {
      const Sum& sum = named.second;
      if (sum.parts > 1 + kSlack) return false;
      if (sum.parts > 1 - kSlack && (may_be_targets || sum.worth == 0 || sum.rows.size() == 1)) return true;
      return sum.rows.size() > 1 && std::ranges::all_of(sum.rows, [&](const std::pair<double, double>& row) {
               return std::abs(row.first - sum.parts * row.second / sum.worth) < kSlack;
             });
    });
  };
  return fit({}) || fit(entries[0].layout->account);
}

/// The less that a header says, the more the cells must look like an owner's parts.
bool holds_stakes(std::span<const Entry> entries, const Lines& lines, std::size_t column,
                  const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(column);
  const auto any_cell = [&](const auto& test) {
    return std::ranges::any_of(lines, [&](const Entry* entry) { return test(entry->cell(column)); });
  };
  const auto is_percent = [&](std::string_view cell) { return cell.ends_with('%'); };
  if (names_part(header)) {
    // A share's price or count may be any round number.
    const auto is_no_part = [&](std::string_view cell) {
      return header.find('%') == std::string_view::npos && size_in(cell, figures) > 1;
    };
    return !any_cell(is_no_part) && holds_round_parts(lines, column, figures, 20) &&
           !holds_weights(entries, column, figures, false);
  }
  const auto is_half = [&](std::string_view cell) {
    return is_percent(cell) && part_in(cell, figures) == 0.5;
  };
  return !header.empty() && !has_known_word(header) && any_cell(is_half) &&
         holds_round_parts(lines, column, figures, 4) && !holds_weights(entries, column, figures, true);
}

void doubt_stakes(std::span<const Entry> entries, const Lines& lines, std::size_t column,
                  const Figures& figures) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(column);
  const bool is_named = names_stake(header);
  if (!is_named && !holds_stakes(entries, lines, column, figures)) return;
  // Under "Ownership %", 0.35 is an investor's stake in the company, but 1 and 0.5 may be fractions.
  const bool has_fractions =
      header.find('%') == std::string_view::npos || holds_round_parts(lines, column, figures, 4);
  for (Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    const double part = part_in(cell, figures).value_or(0);
    const bool is_fraction = size_in(cell, figures).value_or(1) < 1;
    const double least = cell.find('/') == std::string_view::npos ? 0.1 : kRounding;
    if (part < least || part >= 1 || (is_fraction && !has_fractions)) continue;
    entry->doubt(
        fmt::format("it may be owned only in part. Write the part's quantity, or give --ignore-columns '{}'",
                    layout.to_ignore({column})));
  }
}

/// Leaves out a time that follows a space.
std::string_view day_in(std::string_view cell) {
  const std::size_t colon = cell.find(':');
  return colon == std::string_view::npos ? cell : cell.substr(0, cell.rfind(' ', colon));
}

/// The spellings that read the most cells count. If they differ on a day, the latest does.
void note_vesting(const Lines& lines, std::size_t column) {
  const ColumnMap& layout = *lines[0]->layout;
  if (!is_one_of(layout.heading(column), {"vestdate", "vestingdate", "vesting", "vests", "vestson"})) return;
  std::map<std::ptrdiff_t, std::vector<TimeSpelling>> by_fit;
  for (const char* format :
       {"%m/%d/%Y", "%d/%m/%Y", "%m/%d/%y", "%d/%m/%y", "%d.%m.%Y", "%Y/%m/%d", "%m-%d-%Y", "%d-%m-%Y",
        "%d-%b-%Y", "%d-%b-%y", "%d %b %Y", "%b %d, %Y", "%b-%d-%Y"}) {
    const TimeSpelling spelling({format}, "+00:00");
    const auto is_read = [&](const Entry* entry) {
      return spelling.read(day_in(entry->cell(column))).has_value();
    };
    by_fit[std::ranges::count_if(lines, is_read)].push_back(spelling);
  }
  for (Entry* entry : lines) {
    valuation::Stated& stated = entry->holding.stated;
    for (const TimeSpelling& spelling : by_fit.rbegin()->second)
      stated.vests_at = std::max(stated.vests_at, spelling.read(day_in(entry->cell(column))).value_or(0));
    stated.vesting_column = layout.to_ignore({column});
  }
}

}  // namespace

void question_deductions(std::span<const Entry> entries, const Lines& lines, std::size_t column,
                         const Figures& figures) {
  doubt_counts(lines, column, figures);
  doubt_exits(lines, column, figures);
  doubt_stakes(entries, lines, column, figures);
  note_vesting(lines, column);
}

}  // namespace kestrel::holdings_file
