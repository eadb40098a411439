// What a valuation reads, by the feed's rules. Servers air it soonest, and terminals evict it last.
#pragma once

#include "base/record/layout.h"

namespace kestrel {
inline namespace record {

/// A rule that names no field is passed over. The valuation itself refuses it.
struct ValuedFields {
  explicit ValuedFields(const Schema& schema);
  [[nodiscard]] std::vector<FieldIndex> all() const;

  std::vector<FieldIndex> totalled;     ///< Prices, currency, multiplier, state, time, and the drop mark.
  std::vector<FieldIndex> identifiers;  ///< A total needs these for symbols that are no keys.
  std::vector<FieldIndex> shown;        ///< The name.
};

/// For a new feed. What is totalled joins the first group. Unless they are there, the name and the
/// identifiers get groups of their own, which can be kept without the rest and do not slow a read of prices.
Schema with_valued_groups(Schema schema);

/// The groups after the first that hold any valued field.
class ValuedGroups {
 public:
  /// Together with the keys and the first group, they are kept while they take no more of a cache than this.
  /// The rest is for the reports that bring them forward, and for watches.
  static constexpr double kMostOfCache = 2.0 / 3;

  ValuedGroups() = default;
  explicit ValuedGroups(const Schema& schema);

  [[nodiscard]] GroupSet all() const { return needed() | shown_; }
  /// Those that a total may wait for.
  [[nodiscard]] GroupSet needed() const { return totalled_ | identifiers_; }
  /// Those that `room` holds besides the keys and the first group, taken in the order of a total's need.
  /// `bytes` is by group.
  [[nodiscard]] GroupSet within(double room, std::span<const double> bytes) const;

 private:
  GroupSet totalled_ = 0;
  GroupSet identifiers_ = 0;
  GroupSet shown_ = 0;
};

}  // namespace record
}  // namespace kestrel
