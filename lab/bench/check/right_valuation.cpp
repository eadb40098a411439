#include "lab/bench/check/right_valuation.h"

#include <fmt/format.h>

#include <map>

namespace kestrel::lab::check {
namespace {

/// Amounts are whole numbers of 10^-kPlaces, which is finer than any workload's price times its multiplier.
using Worth = __int128;
constexpr unsigned kPlaces = 12;

std::string decimal_text(Worth worth) {
  std::string digits = fmt::format("{:0{}}", worth < 0 ? -worth : worth, kPlaces + 1);
  return (worth < 0 ? "-" : "") + digits.insert(digits.size() - kPlaces, ".");
}

std::optional<Worth> worth_of(const Model& model, const workload::ValuationRules& rules,
                              workload::Digest key) {
  const auto has = [&](std::size_t field) { return model.cell(key, field) != workload::kNoValue; };
  const auto price = std::ranges::find_if(rules.prices, has);
  if (price == rules.prices.end() || (rules.multiplier && !has(*rules.multiplier))) return std::nullopt;
  Worth worth = Worth{workload::quantity_of(key)} * model.digits(key, *price);
  unsigned places = model.layout().scale_of(*price);
  if (rules.multiplier) {
    worth *= model.digits(key, *rules.multiplier);
    places += model.layout().scale_of(*rules.multiplier);
  }
  if (places > kPlaces)
    throw InputError("the workload's prices and multipliers have too many decimals to check");
  for (; places < kPlaces; ++places) worth *= 10;
  return worth;
}

}  // namespace

recording::Answered right_valuation(const Model& model, const workload::ValuationRules& rules,
                                    std::span<const workload::Digest> keys,
                                    std::span<const std::uint32_t> unvalued) {
  recording::Answered right;
  std::map<workload::Digest, Worth> by_currency;
  for (const workload::Digest key : keys) {
    const std::optional<Worth> worth = worth_of(model, rules, key);
    right.partial = right.partial || !worth;
    if (!worth || std::ranges::binary_search(unvalued, right.hints.size())) {
      right.add(workload::kNoValue);
      continue;
    }
    workload::Digest currency = rules.currency ? model.cell(key, *rules.currency) : workload::kNoValue;
    if (currency == workload::kNoValue) currency = workload::digest_text(rules.default_currency);
    right.add(workload::digest_worth(currency, decimal_text(*worth)));
    by_currency[currency] += *worth;
  }
  workload::Digest totals = 0;
  for (const auto& [currency, total] : by_currency)
    totals += workload::digest_worth(currency, decimal_text(total));
  right.add(totals);
  return right;
}

}  // namespace kestrel::lab::check
