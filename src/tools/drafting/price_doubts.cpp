#include "tools/drafting/price_doubts.h"

#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "base/record/text.h"

namespace kestrel::drafting {
namespace {

/// Few shares cost this many pounds, and most cost this many pence.
constexpr double kHighInPounds = 50;
constexpr double kVeryHighInPounds = 1000;
constexpr std::ptrdiff_t kMostMarks = 3;
constexpr std::int64_t kFarAbove = 10;
constexpr double kLeastHighMark = 999;

}  // namespace

PoundPrices::PoundPrices(const Field& price) : pound_(std::pow(10, price.scale)) {}

void PoundPrices::add(std::string_view currency, std::int64_t price) {
  names_pence_ = names_pence_ || currency == "GBX" || currency == "GBp";
  if (currency != "GBP" && currency != "gbp") return;
  ++in_pounds_;
  high_ += static_cast<double>(price) >= kHighInPounds * pound_ ? 1 : 0;
  has_very_high_ = has_very_high_ || static_cast<double>(price) >= kVeryHighInPounds * pound_;
}

bool PoundPrices::may_be_pence() const {
  return high_ > 0 && (2 * high_ >= in_pounds_ || has_very_high_) && !names_pence_;
}

std::optional<std::int64_t> suspected_mark(std::vector<std::int64_t> prices, const Field& field) {
  static const RE2 kMadeUp(R"((1+|5+|7+|8+|9+\d?|10+)(\.(1*|5*|7*|8*|9*)0*)?)");
  std::erase(prices, 0);
  std::ranges::sort(prices);
  std::vector<std::int64_t> different;
  std::ranges::unique_copy(prices, std::back_inserter(different));
  const auto is_round = [&](std::int64_t price) {
    return RE2::FullMatch(format_value(field, price), R"(-?\d+(\.9*0*)?)");
  };
  const auto repeats = [&](std::int64_t price) { return std::ranges::equal_range(prices, price).size() > 1; };
  const auto positive = std::ranges::upper_bound(different, 0);
  if (positive == different.end()) return std::nullopt;
  const std::span negative(different.begin(), positive);
  if (!negative.empty() && std::ssize(negative) <= kMostMarks &&
      (std::ranges::all_of(negative, is_round) || (negative.size() == 1 && repeats(negative.front()))))
    return negative.front();
  for (auto high = different.end() - 1; high > positive && different.end() - high <= kMostMarks; --high) {
    if (*high / kFarAbove <= *(high - 1) ||
        static_cast<double>(*high) < kLeastHighMark * std::pow(10, field.scale))
      continue;
    const auto odd = std::find_if(high, different.end(), [&](std::int64_t price) {
      return (repeats(price) && is_round(price)) || std::ranges::count(prices, price) > 2 ||
             RE2::FullMatch(format_value(field, price), kMadeUp);
    });
    if (odd != different.end()) return *odd;
  }
  return std::nullopt;
}

}  // namespace kestrel::drafting
