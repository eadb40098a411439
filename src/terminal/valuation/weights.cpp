#include "terminal/valuation/weights.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// In percent. A fund's list often leaves out a little cash, or what it is owed.
constexpr double kMostUnlisted = 2;

class WeightSum {
 public:
  void add(const std::optional<valuation::Amount>& weight, const Entry& entry, const Figures& figures) {
    ++lines_;
    const bool is_cash = entry.holding.kind == valuation::Holding::Kind::kCash;
    const std::optional<valuation::Amount> worth =
        is_cash && !entry.value ? entry.quantity : worth_of(entry, figures);
    has_worths_ = has_worths_ && worth;
    if (worth) (weight ? weighted_worth_ : other_worth_) += std::abs(worth->approximate());
    if (!weight) {
      has_gaps_ = true;
      return;
    }
    const double size = std::abs(weight->approximate());
    net_ += entry.quantity && entry.quantity->sign() < 0 ? -size : weight->approximate();
    gross_ += size;
    const std::string text = weight->text();
    const std::size_t point = text.find('.');
    places_ = std::max(places_, point == std::string::npos ? 0 : text.size() - point - 1);
  }

  /// As percentages or as fractions. A line with no weight may be what is missing.
  [[nodiscard]] bool is_whole() const {
    const double rounding = 0.5 * std::pow(0.1, places_) * static_cast<double>(lines_);
    const auto is_near = [&](double whole) {
      const double slack = whole * kMostUnlisted / 100 + std::min(rounding, whole / 10);
      return std::abs(net_ - whole) <= slack || std::abs(gross_ - whole) <= slack;
    };
    return gross_ == 0 || is_near(100) || is_near(1) || (has_gaps_ && net_ < 100 && gaps_may_fill());
  }

  [[nodiscard]] double net() const { return net_; }
  [[nodiscard]] std::size_t lines() const { return lines_; }

 private:
  /// Only roughly, since the lines may be in several currencies.
  [[nodiscard]] bool gaps_may_fill() const {
    constexpr double kLeastShare = 0.8;
    if (!has_worths_ || weighted_worth_ == 0) return true;
    const double whole = gross_ * (1 + other_worth_ / weighted_worth_);
    return whole > 100 * kLeastShare || (gross_ <= 1 && whole > kLeastShare);
  }

  double weighted_worth_ = 0;
  double other_worth_ = 0;
  bool has_worths_ = true;
  double net_ = 0;
  double gross_ = 0;
  std::size_t lines_ = 0;
  std::size_t places_ = 0;
  bool has_gaps_ = false;
};

Column weight_column(const ColumnMap& layout) {
  const auto found = std::ranges::find_if(layout.header.cells, names_weight);
  return found == layout.header.cells.end() ? Column() : Column(found - layout.header.cells.begin());
}

}  // namespace

void check_weights(std::span<Entry> entries, const Figures& figures, RowDoubts& doubts) {
  WeightSum all;
  std::map<std::pair<const ColumnMap*, std::string_view>, WeightSum> accounts;
  std::vector<std::pair<Entry*, double>> weights;
  const ColumnMap* layout = nullptr;
  Column column;
  const Entry* first = nullptr;
  for (Entry& entry : entries) {
    if (std::exchange(layout, entry.layout) != entry.layout) column = weight_column(*layout);
    // The user has chosen a part of the file.
    if (layout->filter) return;
    if (entry.role != Entry::Role::kHolding) continue;
    std::string_view cell = entry.cell(column);
    if (cell.ends_with('%')) cell.remove_suffix(1);
    const std::optional<valuation::Amount> weight = figures.money(csv::trimmed(cell));
    all.add(weight, entry, figures);
    accounts[{layout, entry.cell(layout->account)}].add(weight, entry, figures);
    if (!weight) continue;
    weights.emplace_back(&entry, std::abs(weight->approximate()));
    if (first == nullptr) first = &entry;
  }
  if (first == nullptr) return;
  if (all.is_whole()) {
    if (accounts.size() > 1) return;
    for (const auto& [entry, weight] : weights) entry->holding.stated.weight = weight;
    return;
  }
  // A file may give one position across its accounts, with its share of each.
  const auto lacking = std::ranges::find_if(accounts, [&](const auto& account) {
    return !account.second.is_whole() && (accounts.size() == 1 || account.second.lines() > 1);
  });
  if (lacking == accounts.end()) return;
  doubts[&first->layout->header] = fmt::format(
      "the weights add up to {:.4g}, so rows may be missing or misread. If none is, give --ignore-columns "
      "'{}'",
      lacking->second.net(), first->layout->to_ignore({*weight_column(*first->layout)}));
}

}  // namespace kestrel::holdings_file
