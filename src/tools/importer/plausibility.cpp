#include "tools/importer/plausibility.h"

#include <fmt/format.h>

#include <array>
#include <regex>

#include "base/record/text.h"

namespace kestrel::importer {
namespace {

/// How the years from about 1990 to 2040 look in other units. As nanoseconds, all fall in January 1970.
struct OtherUnit {
  std::int64_t least;
  std::int64_t most;
  std::string_view advice;
};
constexpr std::array<OtherUnit, 5> kOtherUnits = {{
    {32'000, 52'000, "a spreadsheet's day numbers: save them as dates"},
    {19'900'101, 20'401'231, "dates: give --date-format %Y%m%d"},
    {630'000'000, 2'240'000'000, "seconds: give --date-format seconds"},
    {630'000'000'000, 2'240'000'000'000, "milliseconds: give --date-format milliseconds"},
    {630'000'000'000'000, 2'240'000'000'000'000, "microseconds: give --date-format microseconds"},
}};

}  // namespace

std::string_view other_time_unit(std::int64_t least, std::int64_t most) {
  for (const OtherUnit& unit : kOtherUnits) {
    if (least <= most && least >= unit.least && most <= unit.most) return unit.advice;
  }
  return {};
}

Plausibility::Plausibility(const Schema& schema, std::vector<FieldIndex> counted_times)
    : schema_(schema), counted_times_(std::move(counted_times)), tallies_(schema.fields.size()) {}

void Plausibility::add(const Row& row) {
  for (std::size_t field = 0; field < row.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&row[field]);
    if (number == nullptr) continue;
    Tally& tally = tallies_[field];
    tally = {wrapping_add(tally.sum, *number), std::min(tally.least, *number), std::max(tally.most, *number)};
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
    if (number != nullptr && *number != 0 && tallies_[field].sum == wrapping_add(*number, *number))
      return true;
  }
  return false;
}

void Plausibility::check(const Row& last_row, std::uint64_t last_line) const {
  if (is_total(last_row)) {
    throw InputError(
        fmt::format("line {} is the total of the rows above it: give --footer-rows 1", last_line));
  }
  for (const FieldIndex field : counted_times_) {
    const Tally& tally = tallies_[field];
    const std::string_view unit = other_time_unit(tally.least, tally.most);
    if (unit.empty()) continue;
    throw InputError(
        fmt::format("field {} holds values such as {}, which look like {}. If they are nanoseconds, "
                    "give --date-format nanoseconds",
                    in_quotes(schema_.fields[field].name), tally.least, unit));
  }
}

}  // namespace kestrel::importer
