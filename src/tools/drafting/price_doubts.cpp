#include "tools/drafting/price_doubts.h"

#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "base/record/text.h"

namespace kestrel::drafting {
namespace {

/// Few shares cost this many pounds, and most cost this many pence.
constexpr double kHighInPounds = 50;
constexpr std::int64_t kFarAbove = 10;
constexpr double kLeastHighMark = 999;

}  // namespace

PoundPrices::PoundPrices(const Field& price) : least_high_(kHighInPounds * std::pow(10, price.scale)) {}

void PoundPrices::add(const csv::TableRow& row, std::string_view currency, std::int64_t price) {
  static const RE2 kLondon(R"(.+\.L|.+ LN( Equity)?|(LSE|XLON|LON|LN)(:.+)?|(?i:London.*)|GB\w{9}\d)");
  if (currency == "gbp") currency = "GBP";
  names_pence_ = names_pence_ || currency == "GBX" || currency == "GBp";
  has_other_currency_ = has_other_currency_ || currency != "GBP";
  if (currency != "GBP") return;
  ++in_pounds_;
  if (static_cast<double>(price) < least_high_) return;
  ++high_;
  names_london_ = names_london_ || std::ranges::any_of(row.cells, [](std::string_view cell) {
                    return RE2::FullMatch(std::string(cell), kLondon);
                  });
}

bool PoundPrices::may_be_pence() const {
  return high_ > 0 && 2 * high_ >= in_pounds_ && !names_pence_ && (names_london_ || !has_other_currency_);
}

std::optional<std::int64_t> suspected_mark(std::vector<std::int64_t> prices, const Field& field) {
  std::erase(prices, 0);
  std::ranges::sort(prices);
  if (prices.empty() || prices.front() == prices.back()) return std::nullopt;
  const auto is_odd = [&](std::int64_t price) {
    return std::ranges::count(prices, price) > 1 ||
           RE2::FullMatch(format_value(field, price), R"((-9|999)9+(\.9*0*)?)");
  };
  const std::int64_t second = *std::ranges::upper_bound(prices, prices.front());
  if (prices.front() < 0 && second > 0 && is_odd(prices.front())) return prices.front();
  const std::int64_t last_but_one = *std::prev(std::ranges::lower_bound(prices, prices.back()));
  const bool is_far = last_but_one > 0 && prices.back() / kFarAbove > last_but_one &&
                      static_cast<double>(prices.back()) >= kLeastHighMark * std::pow(10, field.scale);
  return is_far && is_odd(prices.back()) ? std::optional(prices.back()) : std::nullopt;
}

}  // namespace kestrel::drafting
