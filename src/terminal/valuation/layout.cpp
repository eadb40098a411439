#include "terminal/valuation/layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

constexpr auto kEffectNames = std::to_array<std::string_view>(
    {"count", "minus", "skip", "cash", "total", "times", "owed", "minus below", "skip below", "count below"});

}  // namespace

std::string Rule::text() const {
  if (effect == Effect::kUnclear) return {};
  return std::string(kEffectNames.at(static_cast<std::size_t>(effect))) + (argument.empty() ? "" : " ") +
         argument;
}

bool Rule::holds_something() const {
  using enum Effect;
  return effect == kCount || effect == kMinus || effect == kTimes || effect == kCash || effect == kOwed;
}

bool Rule::makes_short() const {
  return effect == Effect::kMinus ||
         (effect == Effect::kTimes && Amount::parse(argument).value_or(Amount()).sign() < 0);
}

std::optional<Effect> Rule::effect_below() const {
  using enum Effect;
  if (effect == kMinusBelow) return kMinus;
  if (effect == kSkipBelow) return kSkip;
  return effect == kCountBelow ? std::optional(kCount) : std::nullopt;
}

Rule parse_rule(std::string_view text) {
  const std::string_view argument = text.substr(std::min(text.find(' '), text.size() - 1) + 1);
  const bool is_owed = text.starts_with("owed ");
  if ((is_owed || text.starts_with("cash ")) && is_currency_code(argument))
    return {is_owed ? Effect::kOwed : Effect::kCash, currency_code(argument)};
  if (text.starts_with("times ") && Amount::parse(argument)) return {Effect::kTimes, std::string(argument)};
  const auto* name = std::ranges::find(kEffectNames, text);
  if (name != kEffectNames.end() && text != "times")
    return {static_cast<Effect>(name - kEffectNames.begin())};
  throw InputError(in_quotes(text) +
                   " is not one of: count, minus, skip, cash USD, owed USD, total, times 100, minus below, "
                   "skip below, count below");
}

const CostKind* cost_kind(std::string_view means) {
  const auto* kind = std::ranges::find(kCostKinds, means, &CostKind::name);
  return kind == kCostKinds.end() ? nullptr : kind;
}

Column parse_role(std::string_view text) {
  if (text == kMeansKey || text.starts_with(kMeansIdentifier))
    return {.role = Role::kSymbol, .means = std::string(text)};
  if (cost_kind(text) != nullptr) return {.means = std::string(text)};
  const auto* name = std::ranges::find(kRoleNames, text);
  if (name != kRoleNames.end()) return {.role = static_cast<Role>(name - kRoleNames.begin())};
  std::vector<std::string_view> names(kRoleNames.begin(), kRoleNames.end());
  std::ranges::transform(kCostKinds, std::back_inserter(names), &CostKind::name);
  throw InputError(fmt::format("{} is not one of: {}, {}, {}FIELD", in_quotes(text), fmt::join(names, ", "),
                               kMeansKey, kMeansIdentifier));
}

bool Table::has_header() const {
  return std::ranges::any_of(columns, [](const Column& column) { return !column.header.empty(); });
}

bool Table::is_headed_by(const Row& row) const {
  if (row.cells.size() > columns.size()) return false;
  for (std::size_t column = 0; column < columns.size(); ++column) {
    const std::string& header = columns[column].header;
    if (header.empty() != row.cell(column).empty() || !csv::same_header(header, row.cell(column)))
      return false;
  }
  return true;
}

const std::set<std::string>& Layout::names_of(std::string_view symbol) const {
  static const std::set<std::string> kNone;
  const auto found = known.find(symbol);
  return found == known.end() ? kNone : found->second;
}

std::string fingerprint(std::string_view text) {
  return fmt::format("{:08x}", XXH32(text.data(), text.size(), 0));
}

}  // namespace kestrel::valuation
