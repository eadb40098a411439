// Airs as rows the groups that publishers rewrite whole, faster than a disk could turn.
#pragma once

#include <deque>
#include <map>

#include "format/wire/frames.h"
#include "server/broadcast/airing_order.h"
#include "server/broadcast/meter.h"
#include "server/broadcast/on_air_clock.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

/// Each rewrite is an airing, so these disks carry only the records that have gone longest without one.
class RowDisks {
 public:
  /// Both must outlive it.
  RowDisks(const store::Store& store, const OnAirClock& clock) : store_(store), clock_(clock) {}

  void committed(const Layout& layout, const FlatChanges& changes);
  void overheard(const wire::RowsFrame& frame);
  void settle(Duration elapsed);

  /// Decides whether a group of `bytes` airs as rows, and returns how much of it one turn must then carry.
  std::optional<double> share_to_air(GroupIndex group, double bytes, double turn_seconds, double cache_bytes);
  /// The groups that would air as rows if reports gave their values outright.
  [[nodiscard]] GroupSet wanted_whole() const { return wanted_whole_; }
  [[nodiscard]] bool empty() const { return orders_.empty(); }
  [[nodiscard]] bool carries(GroupIndex group) const { return orders_.contains(group); }
  /// Call when it begins to send. The last sender knew that no record had waited longer than this, whereas a
  /// standby misses airings, and may have taken a group for rows that was airing as pages.
  void start(Duration longest_wait) { waiting_since_ = clock_.at_most() - longest_wait; }
  /// Some record has waited on air for at least this long.
  [[nodiscard]] Duration longest_wait() const;
  /// As AiringOrder::latest_airing.
  [[nodiscard]] Duration latest_airing() const;
  /// Whether every record has aired since this time on air.
  [[nodiscard]] bool aired_since(Duration time) const;
  /// The group whose oldest record has waited longest. Not while empty().
  [[nodiscard]] GroupIndex most_overdue() const;

  /// Up to `count` of its oldest records, which now count as aired.
  std::vector<RecordId> take(GroupIndex group, std::size_t count, Instant now);
  /// Takes back the airings from this time on, whose blocks may not have been finished.
  void retract_since(Instant time);

 private:
  struct Rates {
    Meter rewritten{std::chrono::seconds(2)};
    Meter restated{std::chrono::seconds(2)};  ///< A difference or a mask is no airing.
  };
  struct Sent {
    Instant at;
    GroupIndex group = 0;
    std::vector<RecordId> ids;
  };

  const store::Store& store_;
  const OnAirClock& clock_;
  std::map<GroupIndex, AiringOrder> orders_;
  std::vector<Rates> rates_;  ///< By group.
  GroupSet wanted_whole_ = 0;
  std::deque<Sent> sent_;
  Duration waiting_since_{};
};

}  // namespace kestrel::broadcast
