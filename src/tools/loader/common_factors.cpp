#include "tools/loader/common_factors.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "base/record/text.h"
#include "tools/importer/record_maker.h"
#include "tools/loader/strayed_prices.h"

namespace kestrel::loader {
namespace {

/// No whole market moves by more than this factor, with its prices within kScatter of each other's move.
constexpr double kMarketsMove = 2;
constexpr double kScatter = 1.25;
constexpr std::size_t kLeastFarMoves = 10;
/// Nor does it move by more than this one, if only rounding tells its prices' moves apart.
constexpr double kEvenMove = 1.03;
constexpr std::size_t kLeastEvenMoves = 20;
/// In units of the last digit. Rounding would hide a market's scatter in a smaller price.
constexpr double kLeastExactPrice = 500;
constexpr std::size_t kCommonPercent = 85;

}  // namespace

CommonFactors::CommonFactors(const Schema& schema, const importer::FileRecords& file)
    : schema_(schema), file_(file) {
  static const RE2 kPriceName("(?i)(px.?)?(last|close|bid|ask|mid|settle(ment)?|nav)|.*(price?|px|kurs)");
  const std::vector<bool> is_price = importer::rule_flags(schema, "price");
  for (const FieldIndex field : file.fields) {
    if (schema.fields[field].type != FieldType::kTimestamp &&
        (is_price[field] || RE2::FullMatch(schema.fields[field].name, kPriceName)))
      columns_.try_emplace(field);
  }
}

void CommonFactors::add(std::size_t index, FieldIndex field, const Value& live, const Value& given) {
  const auto* before = std::get_if<std::int64_t>(&live);
  const auto* after = std::get_if<std::int64_t>(&given);
  if (before == nullptr || after == nullptr || *before == 0 || *after == 0) return;
  // An even sample of a large file bounds the memory. It keeps neighbours together.
  constexpr std::size_t kSample = 65'536;
  if (file_.records.line(index) / 64 % (file_.records.size() / kSample + 1) != 0) return;
  if (const auto found = columns_.find(field); found != columns_.end())
    found->second.push_back({index, *before, *after});
}

bool CommonFactors::is_common(std::span<const PriceChange> changes, const PriceChange& median) {
  const auto is_beyond = [factor = median.factor()](double move) {
    return factor > move || factor < 1 / move;
  };
  if (!is_beyond(kEvenMove)) return false;
  const bool is_far = is_beyond(kMarketsMove);
  const auto rounding = [](const PriceChange& change) {
    return 1 / std::abs(static_cast<double>(change.given));
  };
  std::size_t judged = 0;
  std::size_t alike = 0;
  std::set<std::int64_t> prices;
  for (const PriceChange& change : changes) {
    if (!is_far && rounding(change) > 1 / kLeastExactPrice) continue;
    ++judged;
    const double apart = change.factor() / median.factor();
    const double most =
        is_far ? kScatter : 1 + rounding(change) + std::min(rounding(median), 1 / kLeastExactPrice);
    if (apart > most || apart < 1 / most) continue;
    ++alike;
    prices.insert(change.given);
  }
  return prices.size() >= (is_far ? kLeastFarMoves : kLeastEvenMoves) &&
         100 * alike >= kCommonPercent * judged;
}

void CommonFactors::check(const Checks& overruled) {
  const std::vector<bool> is_price = importer::rule_flags(schema_, "price");
  for (auto& [index, changes] : columns_) {
    if (changes.empty()) continue;
    const Field& field = schema_.fields[index];
    std::ranges::sort(changes, {},
                      [&](const PriceChange& change) { return file_.records.line(change.index); });
    if (have_strayed(changes)) {
      object_unless(
          overruled, Check::kShifted, Objection::kUnsteady,
          fmt::format(
              "many values of {} are far from the feed's, and like those of other keys, so that column may "
              "have been shifted or sorted alone. If they are right",
              in_quotes(field.name)));
    }
    // Other prices, such as limits and strikes, may well be set by one factor.
    if (!schema_.valuation.empty() && !is_price[index]) continue;
    const auto median = changes.begin() + std::ssize(changes) / 2;
    std::ranges::nth_element(changes, median, {}, &PriceChange::factor);
    if (!is_common(changes, *median)) continue;
    object_unless(
        overruled, Check::kFactor, Objection::kOtherUnit,
        fmt::format(
            "nearly all values of {} are {:.3g} times the feed's, so they may be in another currency or "
            "unit. Line {} has {} for {}, and the feed {}. If they are right",
            in_quotes(field.name), median->factor(), file_.records.line(median->index),
            format_value(field, median->given), in_quotes(file_.records.key(median->index)),
            format_value(field, median->live)));
  }
}

}  // namespace kestrel::loader
