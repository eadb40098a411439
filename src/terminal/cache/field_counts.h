// How many fields the feed had under each version of its schema, as far as a terminal has heard.
#pragma once

#include <algorithm>

#include "base/record/schema.h"

namespace kestrel::core {

class FieldCounts {
 public:
  explicit FieldCounts(const Schema& first) { note(first); }

  /// Each must be later than the last.
  void note(const Schema& schema) {
    if (runs_.empty() || runs_.back().count != schema.fields.size())
      runs_.push_back({.first = schema.version, .count = schema.fields.size()});
    runs_.back().last = schema.version;
  }

  /// Nothing for a version that never came by, unless those on both sides of it have the same fields.
  [[nodiscard]] std::optional<std::size_t> at(std::uint32_t schema_version) const {
    const auto run = std::ranges::lower_bound(runs_, schema_version, {}, &Run::last);
    if (run == runs_.end() || run->first > schema_version) return std::nullopt;
    return run->count;
  }

 private:
  struct Run {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    std::size_t count = 0;
  };
  std::vector<Run> runs_;
};

}  // namespace kestrel::core
