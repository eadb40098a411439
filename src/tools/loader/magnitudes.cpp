#include "tools/loader/magnitudes.h"

#include <fmt/format.h>

#include <cmath>

#include "base/record/text.h"

namespace kestrel::loader {
namespace {

/// A value is about a power of ten times another if it is within this factor of that.
constexpr double kDaysMove = 2;
/// Fewer different values may be placeholders, or splits.
constexpr std::size_t kLeastValues = 3;
/// The share of a column that must have moved, and that must have moved or stayed.
constexpr double kLeastMoved = 0.05;
constexpr double kLeastExplained = 0.85;
/// A smaller share is enough if it is this many times the values that moved otherwise.
constexpr std::size_t kLeastApart = 10;
/// Markets do move some values tenfold. So that counts only within this factor, and in nearly a whole column
/// of at least this many.
constexpr double kTenfoldMove = 1.25;
constexpr std::size_t kLeastTenfold = 10;
/// Fewer values may all have moved to the nearest round number by chance.
constexpr std::size_t kLeastRounded = 20;

bool is_rounding(std::int64_t before, std::int64_t after) {
  double step = 1;
  for (std::int64_t rest = after; rest != 0 && rest % 10 == 0; rest /= 10) step *= 10;
  return step > 1 && 2 * std::abs(static_cast<double>(after) - static_cast<double>(before)) <= step;
}

}  // namespace

void Magnitudes::add(std::size_t index, FieldIndex field, const Value& live, const Value& given) {
  const auto* before = std::get_if<std::int64_t>(&live);
  const auto* after = std::get_if<std::int64_t>(&given);
  if (schema_.fields[field].type == FieldType::kTimestamp || before == nullptr || after == nullptr ||
      *before == 0 || *after == 0)
    return;
  Column& column = columns_[field];
  ++column.compared;
  if (const auto most = file_.too_few_decimals.find(field); most != file_.too_few_decimals.end()) {
    std::int64_t step = 1;
    for (std::size_t decimals = most->second; decimals < schema_.fields[field].scale; ++decimals) step *= 10;
    if (*before % step != 0) ++column.finer;
  }
  if (*before != *after) {
    ++column.changed;
    if (is_rounding(*before, *after)) ++(*after > *before ? column.rounded_up : column.rounded_down);
  }
  const double ratio = static_cast<double>(*after) / static_cast<double>(*before);
  if (ratio >= 1 / kDaysMove && ratio <= kDaysMove) ++column.steady;
  if (ratio < 0 || (ratio >= 1 / kDaysMove && ratio <= kDaysMove)) return;
  const double digits = std::log10(ratio);
  const auto power = static_cast<int>(std::lround(digits));
  if (std::abs(digits - power) > std::log10(std::abs(power) < 2 ? kTenfoldMove : kDaysMove)) return;
  Move& move = column.moves[power];
  if (move.count++ == 0) std::tie(move.example, move.example_was) = std::pair(index, *before);
  if (move.live.size() < kLeastValues) move.live.insert(*before);
  if (move.given.size() < kLeastValues) move.given.insert(*after);
}

bool Magnitudes::is_change_of_unit(const Column& column, int power) const {
  const Move& move = column.moves.at(power);
  const auto share = [&](std::size_t count) {
    return static_cast<double>(count) / static_cast<double>(column.compared);
  };
  // Numbers that were split at their thousands may all begin alike.
  if (file_.is_wider_than_header && power <= -3 && share(move.count) >= kLeastExplained) return true;
  const bool differ = move.live.size() == kLeastValues && move.given.size() == kLeastValues;
  if (std::abs(power) == 1)
    return differ && move.count >= kLeastTenfold && share(move.count) >= kLeastExplained;
  const std::size_t others = column.compared - column.steady - move.count;
  const bool stands_out = share(move.count) >= kLeastMoved || move.count > kLeastApart * (others + 1);
  return differ && stands_out && share(move.count + column.steady) >= kLeastExplained;
}

void Magnitudes::check(const Checks& overruled) const {
  for (const FieldIndex index : file_.fields) {
    const Field& field = schema_.fields[index];
    const Column& column = columns_[index];
    if (column.changed >= kLeastRounded && column.rounded_up + column.rounded_down == column.changed &&
        std::min(column.rounded_up, column.rounded_down) >= kLeastValues) {
      object_unless(overruled, Check::kRounded, Objection::kRounded,
                    fmt::format("all {} new values of {} are the feed's own, rounded as a spreadsheet "
                                "would. If they are right",
                                column.changed, in_quotes(field.name)));
    }
    if (4 * column.finer > column.compared) {
      object_unless(overruled, Check::kRounded, Objection::kRounded,
                    fmt::format("no number of {} has over {} decimals, unlike its source's and the "
                                "feed's, so they may have been "
                                "rounded. If they are right",
                                in_quotes(field.name), file_.too_few_decimals.at(index)));
    }
    for (const auto& [power, move] : column.moves) {
      if (!is_change_of_unit(column, power)) continue;
      object_unless(
          overruled, Check::kUnit, Objection::kOtherUnit,
          fmt::format("{} values of {} are about {:.0f} times {} than the feed's, so they may be in "
                      "another unit or split at a separator. Line {} has {} for {}, and the feed {}. If they "
                      "are right",
                      move.count, in_quotes(field.name), std::pow(10, std::abs(power)),
                      power > 0 ? "larger" : "smaller", file_.records.line(move.example),
                      format_value(field, file_.records.row(move.example)[index]),
                      in_quotes(file_.records.key(move.example)), format_value(field, move.example_was)));
    }
  }
}

}  // namespace kestrel::loader
