// Decides which fields air together.
#pragma once

#include "base/record/schema.h"

namespace kestrel {
inline namespace record {

using Groups = std::vector<std::vector<FieldIndex>>;

/// The groups of a schema with these fields, the key first. `wanted` holds the groups that its JSON names,
/// most wanted first: each is ascending and not empty, and none holds the key or a field of another.
/// `valued` are the fields that a valuation reads. `sample` comes from grouping_sample, or is empty.
Groups group_fields(const std::vector<Field>& fields, const Groups& wanted,
                    const std::vector<FieldIndex>& valued, std::span<const Row> sample,
                    const Crowding& crowding = {});

/// Short runs of neighbours from all over `records`, which are in key order and offer size() and row(index).
template <typename Records>
std::vector<Row> grouping_sample(const Records& records) {
  constexpr std::size_t kRuns = 128;
  constexpr std::size_t kRunLength = 16;
  const std::size_t stride = std::max(kRunLength, records.size() / kRuns);
  std::vector<Row> sample;
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (index % stride < kRunLength) sample.push_back(records.row(index));
  }
  return sample;
}

}  // namespace record
}  // namespace kestrel
