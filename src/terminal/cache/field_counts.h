// How many fields the feed had under each version of its schema, as far as a terminal has heard.
#pragma once

#include <algorithm>
#include <map>

#include "base/record/schema.h"
#include "format/wire/frames.h"

namespace kestrel::core {

class FieldCounts {
 public:
  explicit FieldCounts(const Schema& first) { note(first); }

  void note(const Schema& schema) { note(schema.version, schema.fields.size()); }

  void note(const wire::BeaconFrame& beacon) {
    const std::vector<wire::FieldCount>& counts = beacon.field_counts;
    for (std::size_t at = 0; at < counts.size(); ++at) {
      const bool is_last = at + 1 == counts.size();
      note(counts[at].schema_version, counts[at].fields);
      note(is_last ? beacon.schema.version : counts[at + 1].schema_version - 1, counts[at].fields);
    }
  }

  /// Nothing for a version that was never heard of, unless those on both sides of it have the same fields.
  [[nodiscard]] std::optional<std::size_t> at(std::uint32_t schema_version) const {
    for (const auto& [count, run] : runs_) {
      if (run.first <= schema_version && schema_version <= run.last) return count;
    }
    return std::nullopt;
  }

 private:
  struct Run {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
  };

  void note(std::uint32_t schema_version, std::size_t count) {
    Run& run = runs_.try_emplace(count, Run{schema_version, schema_version}).first->second;
    run = {std::min(run.first, schema_version), std::max(run.last, schema_version)};
  }

  std::map<std::size_t, Run> runs_;  ///< By count. Fields are only added, so each count has one run.
};

}  // namespace kestrel::core
