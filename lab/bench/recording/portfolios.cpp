#include "lab/bench/recording/portfolios.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "lab/workload/csv_rows.h"

namespace kestrel::lab::recording {
namespace {

constexpr std::size_t kWatchlistKeys = 100;
constexpr std::size_t kHottestRecords = 10'000;
constexpr double kFullRate = 40e6;

Portfolio whole_records(const workload::Layout& layout) {
  Portfolio portfolio{.fields = std::vector<std::uint32_t>(layout.field_count()), .whole = true};
  std::iota(portfolio.fields.begin(), portfolio.fields.end(), 0);
  return portfolio;
}

/// A first valuation would propose to count it as cash, and ask.
bool may_be_currency(std::string_view key) {
  return key.size() == 3 &&
         std::ranges::all_of(key, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

bool is_of_prices(const Portfolio& portfolio, const workload::Layout& layout) {
  return std::ranges::all_of(portfolio.fields,
                             [&](std::size_t field) { return layout.in_first_group(field); });
}

}  // namespace

Portfolio read_portfolio(workload::Json line, const workload::Layout& layout) {
  Portfolio portfolio = workload::member(line, "fields") ? Portfolio{} : whole_records(layout);
  const auto include = [&](std::string_view name) {
    const auto field = static_cast<std::uint32_t>(layout.index_of(name));
    if (std::ranges::count(portfolio.fields, field) == 0) portfolio.fields.push_back(field);
    return field;
  };
  for (const workload::Json name : workload::list_at(line, "fields")) include(name);
  if (const auto followed = workload::member(line, "then_follow")) {
    portfolio.follows = true;
    portfolio.followed_field = include(*followed);
  }
  for (const workload::Json key : workload::list_at(line, "symbols")) portfolio.keys.emplace_back(key);
  const auto watch = workload::member(line, "watch");
  portfolio.standing = watch && static_cast<bool>(*watch);
  portfolio.prices = is_of_prices(portfolio, layout);
  return portfolio;
}

std::vector<std::string> hottest_keys(const std::filesystem::path& workload,
                                      const workload::LinkProfile& link) {
  const double scale = std::min(1.0, static_cast<double>(link.rate_bits_per_second) / kFullRate);
  return workload::popular_keys(workload, static_cast<std::size_t>(kHottestRecords * scale));
}

Portfolio watchlist_among(const std::vector<std::string>& keys, const workload::Layout& layout,
                          std::mt19937_64& random) {
  Portfolio watchlist = whole_records(layout);
  std::ranges::sample(keys, std::back_inserter(watchlist.keys), kWatchlistKeys, random);
  return watchlist;
}

Portfolio valuation_of(std::vector<std::string> keys, const workload::ValuationRules& rules,
                       const workload::Layout& layout) {
  std::set<std::string> seen;
  std::erase_if(keys,
                [&](const std::string& key) { return may_be_currency(key) || !seen.insert(key).second; });
  Portfolio portfolio{.keys = std::move(keys), .valued = true};
  std::ranges::copy(rules.numbers(), std::back_inserter(portfolio.fields));
  if (rules.currency) portfolio.fields.push_back(*rules.currency);
  portfolio.prices = is_of_prices(portfolio, layout);
  return portfolio;
}

}  // namespace kestrel::lab::recording
