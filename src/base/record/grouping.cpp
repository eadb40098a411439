#include "base/record/grouping.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/record/limits.h"

namespace kestrel {
inline namespace record {
namespace {

/// Every one of them slows a read of prices, and must be resident in every terminal.
constexpr std::size_t kMaxDefaultPrices = 4;

const std::int64_t* nonzero_number(const Row& row, FieldIndex field) {
  const auto* number = field < row.size() ? std::get_if<std::int64_t>(&row[field]) : nullptr;
  return number != nullptr && *number != 0 ? number : nullptr;
}

/// Whether some text of the row, the key included, holds the number's leading digits.
bool spells(const Row& row, std::int64_t number) {
  while (number % 10 == 0) number /= 10;
  const std::string digits = std::to_string(number);
  return std::ranges::any_of(row, [&](const Value& value) {
    const auto* text = std::get_if<std::string>(&value);
    std::string plain = text != nullptr ? text->substr(0, kMaxKeyBytes) : "";
    std::erase(plain, '.');
    return plain.find(digits) != std::string::npos;
  });
}

/// Neighbours also share what ticks for a whole chain: its underlying's price, or the time of its last
/// requote. Such prices are many, and such times are not whole seconds.
bool could_be_fixed(FieldType type, const std::set<std::int64_t>& numbers) {
  constexpr std::size_t kMaxFixedDecimals = 16;
  constexpr std::int64_t kSecond = 1'000'000'000;
  if (type == FieldType::kDecimal) return numbers.size() <= kMaxFixedDecimals;
  return type != FieldType::kTimestamp ||
         std::ranges::all_of(numbers, [](std::int64_t time) { return time % kSecond == 0; });
}

/// A snapshot cannot show what changes. But a number that neighbours share (an expiry, a lot size) or that
/// the record's own name spells out (a strike) describes the instrument, and not its trading.
bool is_descriptive(FieldIndex field, FieldType type, std::span<const Row> sample) {
  std::set<std::int64_t> distinct;
  std::size_t numbers = 0;
  std::size_t shared = 0;
  std::size_t spelled = 0;
  std::size_t spelled_by_chance = 0;
  const std::int64_t* above = nullptr;
  for (std::size_t at = 0; at < sample.size(); ++at) {
    const std::int64_t* number = nonzero_number(sample[at], field);
    if (number == nullptr) continue;
    ++numbers;
    distinct.insert(*number);
    shared += above != nullptr && *above == *number ? 1 : 0;
    spelled += spells(sample[at], *number) ? 1 : 0;
    spelled_by_chance += spells(sample[(at + sample.size() / 2) % sample.size()], *number) ? 1 : 0;
    above = number;
  }
  if (2 * shared > numbers && could_be_fixed(type, distinct)) return true;
  return 10 * spelled > 7 * numbers && spelled > spelled_by_chance + numbers / 4;
}

/// How far a field usually strays from a fixed multiple of another, which is taken from `rows_above` higher
/// up.
double straying(FieldIndex field, FieldIndex other, std::size_t rows_above, std::span<const Row> sample) {
  std::vector<double> ratios;
  for (std::size_t at = rows_above; at < sample.size(); ++at) {
    const std::int64_t* number = nonzero_number(sample[at], field);
    const std::int64_t* base = nonzero_number(sample[at - rows_above], other);
    if (number != nullptr && base != nullptr)
      ratios.push_back(std::log(std::abs(static_cast<double>(*number) / static_cast<double>(*base))));
  }
  if (ratios.size() <= sample.size() / 8) return INFINITY;
  std::ranges::sort(ratios);
  return ratios[ratios.size() * 3 / 4] - ratios[ratios.size() / 4];
}

/// Whether one of the leaders says much more about the field than the record above does.
bool follows(FieldIndex field, const std::vector<FieldIndex>& leaders, std::span<const Row> sample) {
  const double alone = straying(field, field, 1, sample);
  return std::ranges::any_of(
      leaders, [&](FieldIndex leader) { return 3 * straying(field, leader, 0, sample) < alone; });
}

/// Removes up to `most` of the fields that `chosen` accepts, and returns them.
template <typename Chosen>
std::vector<FieldIndex> take(std::vector<FieldIndex>& fields, const Chosen& chosen,
                             std::size_t most = kMaxFields) {
  std::vector<FieldIndex> taken;
  std::erase_if(fields, [&](FieldIndex field) {
    if (taken.size() == most || !chosen(field)) return false;
    taken.push_back(field);
    return true;
  });
  return taken;
}

std::vector<FieldIndex> left_out(std::size_t field_count, const Groups& wanted) {
  std::vector<FieldIndex> fields;
  for (std::size_t field = kKeyField + 1; field < field_count; ++field) {
    const auto holds_it = [&](const auto& group) { return std::ranges::binary_search(group, field); };
    if (std::ranges::none_of(wanted, holds_it)) fields.push_back(static_cast<FieldIndex>(field));
  }
  return fields;
}

}  // namespace

Groups group_fields(const std::vector<Field>& fields, const Groups& wanted,
                    const std::vector<FieldIndex>& valued, std::span<const Row> sample,
                    const Crowding& crowding) {
  Groups groups = {{kKeyField}};
  groups.insert(groups.end(), wanted.begin(), wanted.end());
  const auto add = [&groups](std::vector<FieldIndex> group) {
    if (!group.empty()) groups.push_back(std::move(group));
  };

  std::vector<FieldIndex> ticking = left_out(fields.size(), wanted);
  if (groups.size() == kFirstGroup) {
    add(take(ticking, [&](FieldIndex field) { return std::ranges::count(valued, field) != 0; }));
  }
  // Without room for two more groups, everything left shares one.
  std::vector<FieldIndex> descriptive = take(ticking, [&](FieldIndex field) {
    return groups.size() + 2 <= kMaxGroups &&
           (is_textual(fields[field].type) || is_descriptive(field, fields[field].type, sample));
  });
  if (groups.size() == kFirstGroup) {
    const auto is_price = [&](FieldIndex field) { return fields[field].type == FieldType::kDecimal; };
    add(take(ticking, is_price, kMaxDefaultPrices));
  }
  if (crowding.followers && groups.size() > kFirstGroup) {
    std::vector<FieldIndex>& first = groups[kFirstGroup];
    std::ranges::copy(take(ticking, [&](FieldIndex field) { return follows(field, first, sample); }),
                      std::back_inserter(first));
    std::ranges::sort(first);
  }
  if (groups.size() == kFirstGroup)
    add(take(descriptive, [&](FieldIndex field) { return std::ranges::count(crowding.links, field) != 0; }));
  add(ticking);
  add(descriptive);
  return groups;
}

}  // namespace record
}  // namespace kestrel
