#include "terminal/valuation/surroundings.h"

#include <algorithm>
#include <cmath>
#include <regex>
#include <set>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// Labels of figures that are neither held nor owed.
bool labels_statistic(std::string_view label) {
  const Meaning meaning = meaning_of(label);
  return meaning == Meaning::kHolder || meaning == Meaning::kCost ||
         (names_detail(label) && !names_price_or_value(label) && !labels_total(label)) ||
         label.find('%') != std::string_view::npos ||
         (mentions(label, {"outstanding", "gain",       "loss", "profit",  "pnl",    "p",     "change",
                           "return",      "yield",      "rate", "ratio",   "per",    "price", "power",
                           "available",   "withdrawal", "page", "version", "report", "gewinn"}) &&
          !mentions(label, {"value", "loan", "balance", "debit"}));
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

}  // namespace

KnownFigures::KnownFigures(std::span<const Entry> entries, const Figures& figures) : figures_(figures) {
  std::map<std::pair<int, std::string_view>, double> sums;
  for (const Entry& entry : entries) {
    if (entry.role != Entry::Role::kHolding) continue;
    ++lines_;
    const bool is_cash =
        entry.holding.kind == valuation::Holding::Kind::kCash || labels_cash(text_of(*entry.row));
    const std::optional<valuation::Amount>& amount = entry.value || !is_cash ? entry.value : entry.quantity;
    if (!amount) continue;
    const double value = amount->approximate();
    rounding_ += 0.005;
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
  if (!is_money(cell) || squeezed(label) == "asof") return true;
  const std::optional<valuation::Amount> amount = figures_.money(cell);
  // An account's number is never a negative amount.
  const bool is_owed = amount && amount->sign() < 0 && meaning_of(label) == Meaning::kHolder &&
                       cell.find_first_of(".,") != std::string_view::npos;
  if (labels_statistic(label) && !is_owed) return true;
  if (!amount) return false;
  const double figure = amount->approximate();
  const bool is_bare = cell.find_first_not_of("0123456789") == std::string_view::npos;
  if (figure == 0 || (is_bare && (label.empty() || figure == lines_))) return true;
  const double slack = rounding_ + (figure == std::round(figure) ? 0.5 : 0);
  const auto near = std::ranges::lower_bound(amounts_, figure - slack);
  return near != amounts_.end() && *near <= figure + slack;
}

bool KnownFigures::leave_unexplained(const csv::StoredRow& row, const csv::StoredRow* header) const {
  std::string_view label;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    std::string_view cell = row.cells[column];
    if (header != nullptr) label = header->cell(column);
    if (const std::size_t start = start_of_amount(cell); start > 0) {
      label = cell.substr(0, start);
      cell = csv::trimmed(cell.substr(start));
    }
    if (!explains(label, cell)) return true;
    if (!cell.empty() && !is_money(cell)) label = cell;
  }
  return false;
}

std::map<const csv::StoredRow*, std::string_view> qualifying_rows(const Sheet& sheet) {
  constexpr std::size_t kLongestTitle = 120;
  static const std::regex scale(R"(\bin (\S+ )?(thousands|millions|tausend|tsd|mio|lakhs|crores)\b|)"
                                R"(\ben (milliers|millions|miles)\b|[('$]000'?s?\)|\b000'?s\b)",
                                std::regex::icase);
  static const std::regex page(
      R"(\b(?:page|seite|pagina|página) (\d{1,6}) ?(?:of|von|sur|de|di|van|/) ?(\d{1,6})\b)",
      std::regex::icase);
  static const std::regex excerpt(
      R"(\btop (\d+|ten|five) (holdings|positions)|\b(\d+) of (?!\3\b)\d+ (rows|results|positions|holdings)|)"
      R"(\b(showing|displaying) (?:\d+ ?(?:-|to) ?)?(\d+) of (?!\6\b)\d+)",
      std::regex::icase);
  std::map<const csv::StoredRow*, std::string_view> rows;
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
    if (row.cells.size() > 3) continue;
    if (std::regex_search(text, scale))
      rows[&row] = "the figures may not be in single units. If the quantities are, delete this row";
    if (has_digit(text) && !currency_in(text).empty() && is_remark(text) &&
        mentions(text, {"loan", "debit", "owed", "borrowed"}))
      rows[&row] = "a debt that no line lists";
    if (std::regex_search(text, excerpt)) rows[&row] = "the file has only some of the holdings";
  }
  if (pages.size() < last_page.first) rows[last_page.second] = "the file lacks some of its pages";
  return rows;
}

}  // namespace kestrel::holdings_file
