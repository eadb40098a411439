#include "tools/importer/plausibility.h"

#include <fmt/format.h>

#include <array>
#include <chrono>
#include <regex>

#include "base/record/text.h"

namespace kestrel::importer {
namespace {

constexpr std::int64_t kEndOf1970 = 365 * 86'400'000'000'000;
constexpr std::int64_t kLeastSeconds = 630'000'000;
constexpr std::int64_t kLeastDate = 19'900'101;

/// How the years from about 1990 to 2040 look in other units. As nanoseconds, all fall in January 1970.
struct OtherUnit {
  std::int64_t least;
  std::int64_t most;
  std::string_view advice;
};
constexpr std::array<OtherUnit, 6> kOtherUnits = {{
    {32'000, 52'000, "a spreadsheet's day numbers: save them as dates"},
    {kLeastDate, 21'001'231, "dates: give --date-format %Y%m%d"},
    {kLeastSeconds, 2'240'000'000, "seconds: give --date-format seconds"},
    {630'000'000'000, 2'240'000'000'000, "milliseconds: give --date-format milliseconds"},
    {19'900'101'000'000, 21'001'231'235'959, "times: give --date-format %Y%m%d%H%M%S"},
    {630'000'000'000'000, 2'240'000'000'000'000, "microseconds: give --date-format microseconds"},
}};

/// As 20250301 does.
bool spells_date(std::int64_t count) {
  const auto digits = static_cast<int>(count);
  return (std::chrono::year(digits / 10'000) / (digits / 100 % 100) / (digits % 100)).ok();
}

}  // namespace

std::string_view other_time_unit(std::int64_t count) {
  for (const OtherUnit& unit : kOtherUnits) {
    if (count >= unit.least && count <= unit.most) return unit.advice;
  }
  return {};
}

Plausibility::Plausibility(const Schema& schema, const std::vector<CountedTime>& counted_times)
    : schema_(schema), sums_(schema.fields.size()) {
  for (const CountedTime& counted : counted_times) times_.push_back({counted});
}

void Plausibility::TimeTally::add(std::int64_t time) {
  if (time == 0) return;
  ++times;
  has_later = has_later || time >= kEndOf1970;
  const std::int64_t count = time / counted.nanoseconds;
  // A remembered unit may be that of times of day, which are as large as dates and seldom spell one.
  const bool is_time_of_day =
      counted.nanoseconds > 1 && count >= kLeastDate && count < kLeastSeconds && !spells_date(count);
  if (time >= kEndOf1970 || is_time_of_day || other_time_unit(count).empty()) return;
  ++suspects;
  example = count;
}

void Plausibility::add(const Row& row) {
  for (std::size_t field = 0; field < row.size(); ++field) {
    if (const auto* number = std::get_if<std::int64_t>(&row[field]))
      sums_[field] = wrapping_add(sums_[field], *number);
  }
  for (TimeTally& tally : times_) {
    if (const auto* time = std::get_if<std::int64_t>(&row[tally.counted.field])) tally.add(*time);
  }
}

bool Plausibility::is_total(const Row& row) const {
  const auto* key = std::get_if<std::string>(&row[kKeyField]);
  if (key == nullptr ||
      !std::regex_search(*key, std::regex(R"(\b(totals?|sum|summe|gesamt)\b)", std::regex::icase))) {
    return false;
  }
  for (std::size_t field = 0; field < row.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&row[field]);
    if (number != nullptr && *number != 0 && sums_[field] == wrapping_add(*number, *number)) return true;
  }
  return false;
}

void Plausibility::check(const Row& last_row, std::uint64_t last_line) const {
  if (is_total(last_row)) {
    throw InputError(
        fmt::format("line {} is the total of the rows above it: give --footer-rows 1", last_line));
  }
  for (const TimeTally& tally : times_) {
    // A few times of day may look like anything.
    if (tally.suspects == 0 || (2 * tally.suspects < tally.times && !tally.has_later)) continue;
    throw InputError(fmt::format(
        "field {0} holds values such as {1}, which look like {2}. If they are {3}, give --date-format {3}",
        in_quotes(schema_.fields[tally.counted.field].name), tally.example, other_time_unit(tally.example),
        tally.counted.unit));
  }
}

}  // namespace kestrel::importer
