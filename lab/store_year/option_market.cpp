#include "lab/store_year/option_market.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace kestrel::lab::store_year {
namespace {

constexpr std::size_t kOpenSeries = 8;
constexpr std::int64_t kUsualStrikes = 30;
constexpr std::int64_t kCompanyLifeDays = 1500;

std::string option_key(const std::string& ticker, int expiry, char right, std::int64_t strike) {
  return fmt::format("{}.{:05}{}{:05}", ticker, expiry, right, strike);
}

}  // namespace

Schema option_schema() {
  using enum FieldType;
  return {.fields = {{"symbol", kText},
                     {"bid", kInt},
                     {"ask", kInt},
                     {"name", kText},
                     {"underlying", kText},
                     {"expiry", kInt},
                     {"strike", kInt}},
          .groups = {{0}, {1, 2}, {3, 4, 5, 6}}};
}

OptionMarket::OptionMarket(std::size_t records, std::uint64_t seed) : random_(seed) {
  const std::size_t count = std::max<std::size_t>(1, records / (2 * kOpenSeries * kUsualStrikes));
  while (companies_.size() < count) companies_.push_back(found_company(companies_.size()));
}

std::string OptionMarket::letters(std::int64_t count) {
  std::string text(count, ' ');
  for (char& letter : text) letter = static_cast<char>('A' + below(26));
  return text;
}

OptionMarket::Company OptionMarket::found_company(std::size_t number) {
  std::string ticker = letters(3) + std::to_string(number);
  std::string name = letters(6 + below(10)) + " Corp";
  return {std::move(ticker), std::move(name), 100 + below(400), below(4) == 0 ? 7 : 28};
}

std::vector<Command> OptionMarket::next_day() {
  for (std::size_t number = 0; number < companies_.size(); ++number) {
    Company& company = companies_[number];
    if (below(kCompanyLifeDays) == 0) {
      while (!company.series.empty()) expire(company);
      company = found_company(number);
    }
    trade(company);
  }
  ++day_;
  return std::exchange(commands_, {});
}

void OptionMarket::trade(Company& company) {
  company.price = std::max<std::int64_t>(2 * kUsualStrikes, company.price + below(7) - 3);
  if (!company.series.empty() && company.series.front().expiry <= day_) expire(company);
  while (company.series.size() < kOpenSeries) {
    const int period = company.days_between_expiries;
    const int expiry = company.series.empty() ? day_ / period * period : company.series.back().expiry;
    Series& series = company.series.emplace_back(Series{expiry + period});
    const std::int64_t count = kUsualStrikes / 3 + below(kUsualStrikes);
    for (std::int64_t step = 0; step < count; ++step) list(company, series, company.price - count / 2 + step);
  }
  // A strike is added at the money, somewhere among the open series.
  Series& series = company.series[below(kOpenSeries)];
  if (std::ranges::count(series.strikes, company.price) == 0) list(company, series, company.price);
}

void OptionMarket::list(const Company& company, Series& series, std::int64_t strike) {
  series.strikes.push_back(strike);
  for (const char right : {'C', 'P'}) {
    const std::int64_t intrinsic =
        std::max<std::int64_t>(0, (company.price - strike) * (right == 'C' ? 100 : -100));
    const std::int64_t bid = intrinsic + series.expiry - day_ + below(20);
    commands_.push_back({Command::Kind::kSet,
                         option_key(company.ticker, series.expiry, right, strike),
                         {{1, bid},
                          {2, bid + 1 + below(4)},
                          {3, company.name},
                          {4, company.ticker},
                          {5, series.expiry},
                          {6, strike}}});
  }
}

void OptionMarket::expire(Company& company) {
  const Series& series = company.series.front();
  for (const std::int64_t strike : series.strikes) {
    for (const char right : {'C', 'P'}) {
      commands_.push_back({Command::Kind::kDelete, option_key(company.ticker, series.expiry, right, strike)});
    }
  }
  company.series.erase(company.series.begin());
}

}  // namespace kestrel::lab::store_year
