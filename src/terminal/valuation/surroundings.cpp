#include "terminal/valuation/surroundings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>
#include <set>
#include <utility>

#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// Labels of figures that are neither held nor owed.
bool labels_statistic(std::string_view label) {
  return meaning_of(label) == Meaning::kCost ||
         (names_detail(label) && is_plain_header(label) && !names_price_or_value(label) &&
          !labels_total(label) && !mentions(label, {"market", "equity", "assets", "holdings", "nav"})) ||
         label.find('%') != std::string_view::npos ||
         (mentions(label, {"outstanding", "gain",       "loss", "profit",  "pnl",    "p",     "change",
                           "return",      "yield",      "rate", "ratio",   "per",    "price", "power",
                           "available",   "withdrawal", "page", "version", "report", "gewinn"}) &&
          !mentions(label, {"value", "loan", "balance", "debit", "worth"}) &&
          !(labels_total(label) && mentions(label, {"per", "report", "page"})));
}

/// Where a cell such as "Loan -600.00 USD" goes from its label to its amount. Zero if it is no such cell.
std::size_t start_of_amount(std::string_view cell) {
  if (const std::size_t colon = cell.find(": "); colon != std::string_view::npos) return colon + 1;
  const std::size_t space = cell.rfind(' ', cell.find_first_of("0123456789"));
  if (space == std::string_view::npos || is_money(cell)) return 0;
  const std::string_view amount = cell.substr(space + 1);
  const bool has_cents = amount.size() > 3 && amount.find_last_of(".,") == amount.size() - 3;
  return is_money(amount) && (has_cents || !currency_in(cell).empty()) ? space : 0;
}

/// As in "$1.2M".
bool is_abridged(std::string_view cell) {
  const std::string text = without_currency(cell);
  const std::size_t end = text.find_last_of("0123456789") + 1;
  return is_number(text.substr(0, end)) &&
         is_one_of(squeezed(text.substr(end)),
                   {"k", "m", "mn", "mio", "million", "b", "bn", "billion", "cr", "dr"});
}

/// The settings below a row that says only "Filters": names above their values, or each beside its own. This
/// gives the first row that lets less than everything through.
const csv::StoredRow* narrowing_filter(std::span<const csv::StoredRow> below, std::uint64_t line) {
  const auto narrows = [](std::string_view name, std::string_view value) {
    return !is_blank(value) && !mentions(value, {"all", "any", "none", "no"}) &&
           !mentions(name, {"sort", "sorted", "order", "view", "date", "currency"});
  };
  const auto has_number = [](const csv::StoredRow& row) { return std::ranges::any_of(row.cells, is_number); };
  for (std::size_t at = 0; at + 1 < below.size() && below[at].line == line + 1 + at; ++at) {
    const csv::StoredRow& row = below[at];
    const csv::StoredRow& next = below[at + 1];
    const bool is_last = next.line != row.line + 1;
    if (!is_last && has_number(next)) break;  // The table's own header.
    if (is_last || row.cell(2).empty()) {
      if (narrows(row.cell(0), row.cell(1))) return &row;
      continue;
    }
    for (std::size_t column = 0; column < next.cells.size(); ++column) {
      if (narrows(row.cell(column), next.cell(column))) return &next;
    }
    break;
  }
  return nullptr;
}

}  // namespace

std::optional<double> count_in(std::string_view cell) {
  constexpr std::size_t kLongest = 120;
  static const std::regex count(
      R"((?:^|[ (])(\d{1,3}) (?:open )?(?:positions|holdings|securities|rows|records|items|positionen)\b|)"
      R"(\b(?:positions|holdings|securities|positionen) \((\d{1,3})\))",
      std::regex::icase);
  std::cmatch match;
  if (cell.size() > kLongest || !std::regex_search(cell.begin(), cell.end(), match, count)) return {};
  return std::stod(match[match[1].matched ? 1 : 2]);
}

KnownFigures::KnownFigures(std::span<const Entry> entries, const Figures& figures) : figures_(figures) {
  std::map<std::pair<int, std::string_view>, double> sums;
  for (const Entry& entry : entries) {
    if (entry.role != Entry::Role::kHolding) continue;
    ++lines_;
    const bool is_cash =
        entry.holding.kind == valuation::Holding::Kind::kCash || labels_cash(text_of(*entry.row));
    instruments_ += is_cash ? 0 : 1;
    const std::optional<valuation::Amount> amount =
        entry.value || !is_cash ? worth_of(entry, figures) : entry.quantity;
    if (!amount) continue;
    const double value = amount->approximate();
    rounding_ += 0.005;
    has_values_ = has_values_ || !is_cash;
    if (is_cash) amounts_.push_back(value);
    for (const auto& group : {std::pair<int, std::string_view>{0, ""},
                              {1, is_cash ? "cash" : ""},
                              {2, entry.cell(entry.layout->account)},
                              {3, entry.cell(entry.layout->asset_class)},
                              {4, entry.value_currency}})
      sums[group] += value;
  }
  for (const auto& [group, sum] : sums) amounts_.push_back(sum);
  std::ranges::sort(amounts_);
}

bool KnownFigures::explains(std::string_view label, std::string_view cell) const {
  if (!is_money(cell))
    return !is_abridged(cell) || labels_statistic(label) || !(labels_total(label) || names_value(label));
  if (squeezed(label) == "asof") return true;
  const std::optional<valuation::Amount> amount = figures_.money(cell);
  // An account's number has no cents and no currency.
  const bool is_identifier =
      cell.find_first_not_of("0123456789 -") == std::string_view::npos && cell[0] != '-';
  if (labels_statistic(label) || (is_identifier && (meaning_of(label) == Meaning::kHolder ||
                                                    (names_detail(label) && !names_value(label)))))
    return true;
  if (!amount) return false;
  const double figure = amount->approximate();
  const bool is_bare = cell.find_first_not_of("0123456789") == std::string_view::npos;
  const bool is_year =
      is_bare && cell.size() == 4 && !moment_in(label).empty() && has_digit(label.substr(label.size() - 1));
  if (figure == 0 || is_year || (is_bare && (label.empty() || figure == lines_ || figure == instruments_)))
    return true;
  const double slack = rounding_ + (figure == std::round(figure) ? 0.5 : 0);
  const auto near = std::ranges::lower_bound(amounts_, figure - slack);
  return near != amounts_.end() && *near <= figure + slack;
}

bool KnownFigures::leave_unexplained(const csv::StoredRow& row, const csv::StoredRow* header,
                                     std::vector<valuation::StatedTotal>& totals) const {
  std::string_view label;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    std::string_view cell = row.cells[column];
    if (header != nullptr) label = header->cell(column);
    if (const std::size_t start = start_of_amount(cell); start > 0) {
      label = cell.substr(0, start);
      cell = csv::trimmed(cell.substr(start));
    }
    if (const std::optional<double> count = count_in(cell); count && count != lines_ && count != instruments_)
      return true;
    if (!explains(label, cell)) {
      const std::optional<valuation::Amount> amount = figures_.money(cell);
      if (has_values_ || !amount || labels_cash(label) || !(labels_total(label) || names_value(label)))
        return true;
      totals.push_back({row.line, amount->approximate(), currency_in(cell)});
    }
    if (!cell.empty() && !is_money(cell)) label = cell;
  }
  return false;
}

void doubt_later_page(std::span<const Entry> entries, RowDoubts& doubts) {
  std::set<int> numbers;
  const Entry* first = nullptr;
  for (const Entry& entry : entries) {
    const ColumnMap& layout = *entry.layout;
    const std::string_view cell = entry.cell(0);
    if (layout.uses(0) || (layout.header.cell(0) != "#" &&
                           !is_one_of(layout.heading(0), {"no", "nr", "sno", "srno", "row", "rank"})))
      return;
    if (cell.empty() || cell.size() > 4 || cell.find_first_not_of("0123456789") != std::string_view::npos)
      continue;
    numbers.insert(std::stoi(std::string(cell)));
    if (first == nullptr) first = &entry;
  }
  // A spreadsheet's own numbers start at 2, below its header.
  if (numbers.size() < 2 || *numbers.begin() <= 2 ||
      std::cmp_not_equal(*numbers.rbegin() - *numbers.begin() + 1, numbers.size()))
    return;
  doubts[first->row] =
      fmt::format("the rows are numbered from {}. If none is missing, give --ignore-columns '{}'",
                  *numbers.begin(), first->layout->to_ignore({0}));
}

RowDoubts qualifying_rows(const Sheet& sheet) {
  constexpr std::size_t kLongestTitle = 120;
  static const std::regex scale(
      R"(\bin (\S+ )?(lots|hundreds|thousands|millions|tausend|tsd|mio|lakhs|crores)\b|)"
      R"(\ben (milliers|millions|miles)\b|[('$]000'?s?\)|\b000'?s\b)",
      std::regex::icase);
  static const std::regex page(
      R"(\b(?:page|seite|pagina|página) (\d{1,6}) ?(?:of|von|sur|de|di|van|/) ?(\d{1,6})\b)",
      std::regex::icase);
  static const std::regex excerpt(
      R"(\btop (\d+|ten|five) (holdings|positions)|\b(\d+) of (?!\3\b)\d+ (rows|results|positions|holdings)|)"
      R"(\b(top|largest|biggest|major|selected|partial|sample) (holdings|positions|list|extract)\b|\bexcerpt\b|)"
      R"(\b(sector|equities|stocks|shares|etfs|funds) only\b|\bonly the first\b|^changes in\b|^(\.\.\.|…)$|)"
      R"(\b(failed|timed out|error occurred|next page|rest of (this|the) list)\b|)"
      R"(^filters?( applied)?[:,]+ ?(?!all\b|none\b|no\b)\w|)"
      R"(\b(showing|displaying) (?:\d+ ?(?:-|to) ?)?(\d+) of (?!\6\b)\d+|)"
      R"(\b(truncated|filtered|continued on|more (rows|results|positions|holdings))\b|)"
      R"(\b(rows|positions|holdings) (are |were )?(not shown|not listed|omitted|hidden)\b)",
      std::regex::icase);
  RowDoubts rows;
  std::set<std::size_t> pages;
  std::pair<std::size_t, const csv::StoredRow*> last_page;
  for (const csv::StoredRow& row : sheet) {
    if (std::ranges::any_of(row.cells, is_number)) continue;
    const std::string text = text_of(row);
    if (text.size() > kLongestTitle) continue;
    if (std::smatch match; std::regex_search(text, match, page)) {
      pages.insert(std::stoul(match[1]));
      last_page = {std::stoul(match[2]), &row};
    }
    if (is_one_of(squeezed(text), {"filter", "filters", "filtersapplied", "appliedfilters", "activefilters",
                                   "filtercriteria"})) {
      if (const auto* filter = narrowing_filter({&row + 1, sheet.data() + sheet.size()}, row.line))
        rows[filter] = "this filter may leave holdings out. If it does not, delete this row";
    }
    if (row.cells.size() > 3) continue;
    if (std::regex_search(text, scale))
      rows[&row] = "the figures may not be in single units. If the quantities are, delete this row";
    if (has_digit(text) && !currency_in(text).empty() && is_remark(text) &&
        mentions(text, {"loan", "debit", "owed", "borrowed"}))
      rows[&row] = "a debt that no line lists";
    if (std::regex_search(text, excerpt) && !squeezed(text).starts_with("closedpositionsare"))
      rows[&row] = "the file has only some of the holdings";
  }
  if (pages.size() < last_page.first) rows[last_page.second] = "the file lacks some of its pages";
  return rows;
}

}  // namespace kestrel::holdings_file
