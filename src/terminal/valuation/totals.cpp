#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/csv/plain_number.h"
#include "terminal/valuation/reconcile.h"
#include "terminal/valuation/rough_rates.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Role = Entry::Role;

/// The share by which a file's own rate of exchange, and a rough one, may be off.
constexpr double kRateRounding = 0.005;
constexpr double kRateDrift = 0.25;

/// Adds up one column. A total may cover the rows since any earlier break in the file (a header, a title or
/// another total), those up to any later one, or those that share an account, a currency, a class or a
/// symbol.
class Sums {
 public:
  using Measure = std::function<std::optional<double>(const Entry&)>;

  Sums(std::span<const Entry> entries, const Measure& measure) {
    double sum = 0;
    const ColumnMap* layout = nullptr;
    for (const Entry& entry : entries) {
      before_.push_back(sum);
      const bool interrupts = entry.role != Role::kHolding && entry.role != Role::kLot;
      if (entry.layout != std::exchange(layout, entry.layout) || interrupts || entry.row->after_blank) {
        breaks_.insert(sum);
      }
      const std::optional<double> amount = entry.role == Role::kHolding ? measure(entry) : std::nullopt;
      if (!amount) continue;
      sum += *amount;
      for (const Column column :
           {layout->account, layout->currency, layout->asset_class, Column(layout->key)})
        groups_[entry.cell(column)] += *amount;
    }
    breaks_.insert(sum);
  }

  [[nodiscard]] bool explains(std::size_t index, const Entry& total, double amount, double slack) const {
    const auto is_break = [&](double sum) {
      const auto near = breaks_.lower_bound(sum - slack);
      return near != breaks_.end() && *near <= sum + slack;
    };
    const auto is_group = [&](std::string_view label) {
      const auto group = groups_.find(label);
      return !label.empty() && group != groups_.end() && std::abs(group->second - amount) <= slack;
    };
    return is_break(before_[index] - amount) ||
           (total.role == Role::kTotal && is_break(before_[index] + amount)) ||
           std::ranges::any_of(total.row->cells, [&](std::string_view cell) {
             return is_group(cell) || is_group(cell.substr(0, cell.rfind(' '))) ||
                    is_group(cell.substr(cell.find(' ') + 1));
           });
  }

 private:
  std::vector<double> before_;  ///< Each entry.
  std::set<double> breaks_;
  std::map<std::string_view, double> groups_;
};

std::optional<double> size_of(const std::optional<valuation::Amount>& amount) {
  return amount ? std::optional(amount->approximate()) : std::nullopt;
}

/// The ways in which files add up their values and their quantities.
class Ledger {
 public:
  Ledger(std::span<const Entry> entries, const Figures& figures) : entries_(entries), figures_(figures) {
    const auto unless_cash = [](const Entry& entry, const std::optional<valuation::Amount>& amount) {
      return labels_cash(entry.holding.symbol + " " + entry.holding.name) ||
                     entry.holding.kind == valuation::Holding::Kind::kCash
                 ? std::nullopt
                 : size_of(amount);
    };
    values_.emplace_back(entries, [&](const Entry& entry) { return size_of(worth_of(entry, figures)); });
    values_.emplace_back(entries, [](const Entry& entry) { return size_of(entry.value); });
    values_.emplace_back(entries, [&](const Entry& entry) { return unless_cash(entry, entry.value); });
    values_.emplace_back(entries, [](const Entry& entry) {
      const bool is_short = entry.quantity && entry.quantity->sign() < 0;
      return entry.value && is_short ? -std::abs(entry.value->approximate()) : size_of(entry.value);
    });
    quantities_.emplace_back(entries, [](const Entry& entry) { return size_of(entry.quantity); });
    quantities_.emplace_back(entries, [&](const Entry& entry) { return unless_cash(entry, entry.quantity); });
    quantities_.emplace_back(
        entries, [](const Entry& entry) { return std::abs(size_of(entry.quantity).value_or(0)); });
    for (const Entry& entry : entries) {
      if (entry.role != Role::kHolding) continue;
      ++holdings_;
      if (!entry.value && is_money(entry.cell(entry.layout->value))) values_legible_ = false;
      has_values_ = has_values_ || worth_of(entry, figures);
      if (!entry.value) continue;
      has_rates_ = has_rates_ || figures.money(entry.cell(entry.layout->rate));
      sizes_[entry.value_currency] += std::abs(entry.value->approximate());
      if (!is_one_of(entry.value_currency, {"", "$"})) currencies_.insert(entry.value_currency);
      in_whole_units_ = in_whole_units_ && entry.value->text().find('.') == std::string::npos;
    }
  }

  [[nodiscard]] std::size_t holdings() const { return holdings_; }

  /// Nothing if the row has no figure that can be checked.
  [[nodiscard]] std::optional<bool> confirms(std::size_t index, const Entry& total) const {
    const auto explained = [&](const std::vector<Sums>& ways, const valuation::Amount& figure, double slack) {
      const double amount = figure.approximate();
      return std::ranges::any_of(ways, [&](const Sums& sums) {
        return sums.explains(index, total, amount, slack + 1e-9 * std::abs(amount));
      });
    };
    if (total.value && has_values_ && values_legible_) {
      if (explained(values_, *total.value, rounding())) return true;
      if (!is_converted(total) || !is_sum_at_some_rates(index, total)) return false;
    }
    if (total.quantity) return explained(quantities_, *total.quantity, 1e-6);
    return {};
  }

  /// The first amount in the row that is the sum neither of its column nor of the lines' values. A value that
  /// adds up settles the row.
  [[nodiscard]] Column unexplained(std::size_t index, const Entry& total) const {
    const ColumnMap& layout = *total.layout;
    if (total.value && has_values_ && values_legible_) return {};
    for (std::size_t column = 0; column < total.row->cells.size(); ++column) {
      const std::string_view cell = total.cell(column);
      const std::string_view header = layout.header.cell(column);
      const bool is_ratio =
          header.find('%') != std::string_view::npos || names_weight(header) ||
          mentions(header, {"average", "avg", "per", "yield", "rate", "beta", "ratio", "duration"});
      const bool counts_rows = column == 0 && layout.key != 0 && layout.value != 0;
      if (layout.counts(column) || is_ratio || counts_rows) continue;
      const std::string_view text = cell.substr(cell.find(':') + 1);
      if (is_money(csv::trimmed(text)) && !is_sum(index, total, column, csv::trimmed(text))) return column;
    }
    return {};
  }

 private:
  [[nodiscard]] bool is_converted(const Entry& total) const {
    return currencies_.size() > 1 || (!currencies_.empty() && !is_one_of(total.value_currency, {"", "$"}) &&
                                      !currencies_.contains(total.value_currency));
  }

  [[nodiscard]] double rounding() const {
    return (in_whole_units_ ? 0.5 : 0.005) * static_cast<double>(holdings_ + 1);
  }

  /// Where a number can be read in two ways, the same way must do for the lines and for their total.
  [[nodiscard]] bool is_sum(std::size_t index, const Entry& total, std::size_t column,
                            std::string_view text) const {
    return std::ranges::any_of(std::string_view(".,"), [&](char mark) {
      const auto read = [&](std::string_view cell) {
        if (const auto settled = figures_.money(cell)) return size_of(settled);
        return size_of(
            valuation::Amount::parse(csv::plain_number(without_currency(cell), mark).value_or("")));
      };
      const std::optional<double> amount = read(text);
      if (!amount) return false;
      const Sums& own = sums_of(fmt::format("{}{}", column, mark),
                                [&](const Entry& entry) { return read(entry.cell(column)); });
      const double slack =
          (*amount == std::round(*amount) ? 0.5 : 0) + 0.005 * static_cast<double>(holdings_);
      const bool is_count = text == std::to_string(holdings_);
      return is_count || own.explains(index, total, *amount, slack) ||
             values_[0].explains(index, total, *amount, slack);
    });
  }

  /// By the file's own rates if it has them, and otherwise by rough ones.
  [[nodiscard]] bool is_sum_at_some_rates(std::size_t index, const Entry& total) const {
    const double amount = total.value->approximate();
    const auto rate_of = [&](const Entry& entry) {
      return size_of(figures_.money(entry.cell(entry.layout->rate)));
    };
    if (total.layout->rate && has_rates_) {
      return std::ranges::any_of(std::array{1, -1}, [&](int power) {
        const Sums& sums = sums_of(fmt::format("rate {}", power), [&](const Entry& entry) {
          return size_of(entry.value).value_or(0) * std::pow(rate_of(entry).value_or(1), power);
        });
        return sums.explains(index, total, amount, rounding() + kRateRounding * std::abs(amount));
      });
    }
    const auto fits_in = [&](const std::string& currency) {
      const auto rate = [&](const std::string& from) {
        return valuation::rough_rate(from, currency).value_or(1);
      };
      double foreign = 0;
      for (const auto& [from, size] : sizes_) foreign += from == currency ? 0 : size * rate(from);
      const Sums& sums = sums_of(currency, [&](const Entry& entry) {
        return size_of(entry.value).value_or(0) * rate(entry.value_currency);
      });
      const double slack = rounding() + kRateDrift * std::min(foreign, std::abs(amount));
      return sums.explains(index, total, amount, slack);
    };
    return is_one_of(total.value_currency, {"", "$"})
               ? std::ranges::any_of(currencies_, fits_in) || fits_in("USD")
               : fits_in(total.value_currency);
  }

  /// Adds up once for each `name`.
  const Sums& sums_of(const std::string& name, const Sums::Measure& measure) const {
    return other_sums_.try_emplace(name, entries_, measure).first->second;
  }

  std::span<const Entry> entries_;
  const Figures& figures_;
  mutable std::map<std::string, Sums> other_sums_;
  bool has_rates_ = false;
  std::map<std::string, double> sizes_;  ///< Of the values in each currency.
  std::vector<Sums> values_;
  std::vector<Sums> quantities_;
  std::set<std::string> currencies_;
  std::size_t holdings_ = 0;
  bool has_values_ = false;
  bool values_legible_ = true;
  bool in_whole_units_ = true;
};

/// A fund may be called Total Return, so a label alone makes a total only if it says little else.
bool is_plainly_total(const Entry& entry) {
  return std::ranges::any_of(entry.row->cells, [](const std::string& cell) {
    return labels_total(cell) &&
           (words_of(cell).size() <= 2 || mentions(cell, {"in", "for", "value", "account"}));
  });
}

/// A row with a symbol and a quantity may be a holding of an account called Total Return. "Joint Total" is a
/// total if another row is in the account Joint. `known` are the words of the holdings' accounts and symbols.
bool may_name_account(const Entry& entry, const std::set<std::string>& known) {
  if (!entry.quantity || entry.holding.symbol.empty() || labels_total(entry.holding.symbol)) return false;
  const std::string_view account = entry.cell(entry.layout->account);
  return !labels_whole(account) && std::ranges::any_of(words_of(account), [&](const std::string& word) {
    return !labels_total(word) && !known.contains(word) &&
           !is_one_of(word, {"grand", "sub", "all", "for", "of", "account", "accounts", "portfolio"});
  });
}

void settle_possible_totals(std::span<Entry> entries, const Figures& figures) {
  const Ledger ledger(entries, figures);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    if (entry.role != Role::kPerhapsTotal) continue;
    const bool sums_several = ledger.holdings() > 1 || !entry.holding.symbol.empty() || entry.value;
    const bool adds_up = sums_several && ledger.confirms(index, entry) == true;
    entry.role = adds_up && entry.holding.name.empty() ? Role::kNote : Role::kHolding;
    if (adds_up) entry.doubt("a total or a holding");
  }
}

/// A file's only total, with no name of a group, is what its owner takes it to be worth. Cash may follow it.
bool leaves_out_rows_below(std::span<const Entry> entries, std::size_t index) {
  const Entry& total = entries[index];
  const auto is_line = [&](const Entry& entry) {
    return entry.layout == total.layout && entry.is_counted() && entry.quantity->sign() != 0 &&
           entry.holding.kind == valuation::Holding::Kind::kInstrument;
  };
  const auto names_group = [](const std::string& cell) {
    return !is_blank(cell) && !is_money(cell) && !cell.ends_with('%') &&
           !is_one_of(squeezed(cell), {"total", "totals", "grandtotal", "portfoliototal", "totalportfolio",
                                       "totalvalue", "summe", "gesamt", "totaal", "totale"});
  };
  const auto below = entries.subspan(index + 1);
  const auto heading = std::ranges::find_if(below, [](const Entry& entry) {
    return entry.role == Role::kNote && labels_section(text_of(*entry.row));
  });
  return std::ranges::none_of(total.row->cells, names_group) &&
         std::ranges::any_of(entries.first(index), is_line) && std::any_of(below.begin(), heading, is_line);
}

void check_labelled_totals(std::span<Entry> entries, const Figures& figures) {
  const Ledger ledger(entries, figures);
  const bool lists_cash = std::ranges::any_of(entries, [](const Entry& entry) {
    return entry.role == Role::kHolding && labels_cash(text_of(*entry.row));
  });
  const bool is_sole = std::ranges::count(entries, Role::kTotal, &Entry::role) == 1;
  std::set<std::string> known;
  for (const Entry& entry : entries) {
    if (entry.role != Role::kHolding || !entry.layout->account) continue;
    for (const std::string_view cell : {entry.cell(entry.layout->account), entry.cell(entry.layout->key)})
      std::ranges::move(words_of(cell), std::inserter(known, known.end()));
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    if (entry.role != Role::kTotal) continue;
    const std::optional<bool> confirmed = ledger.confirms(index, entry);
    if (!lists_cash && entry.value && states_cash(text_of(*entry.row))) {
      entry.doubt("a total of cash that no line lists");
    } else if (may_name_account(entry, known)) {
      entry.doubt("a total or an account's holding. If it is held, give --ignore-columns '" +
                  entry.layout->to_ignore({*entry.layout->account}) + "'");
    } else if (confirmed == false) {
      entry.doubt("the file's lines do not add up to this total");
    } else if (const Column column = ledger.unexplained(index, entry)) {
      entry.doubt(fmt::format(
          "the file's lines do not add up to this total in column {}. If it does not matter, delete the row",
          entry.layout->spell({*column}, "")));
    } else if (is_sole && leaves_out_rows_below(entries, index)) {
      entry.doubt("the rows below are not in this total. If they are held, delete it");
    } else if (!confirmed && !is_plainly_total(entry)) {
      entry.doubt("a total or a holding");
    }
    if (!entry.holding.doubt.empty()) entry.role = Role::kHolding;
  }
}

}  // namespace

void settle_totals(std::span<Entry> entries, const Figures& figures) {
  if (std::ranges::count(entries, Role::kPerhapsTotal, &Entry::role) > 0)
    settle_possible_totals(entries, figures);
  if (std::ranges::count(entries, Role::kTotal, &Entry::role) > 0) check_labelled_totals(entries, figures);
}

}  // namespace kestrel::holdings_file
