// Tracks the kept records that no page from the live code has: those that are too long for its table, and
// those that were listed after it was laid out.
#pragma once

#include "terminal/cache/heard_disks.h"
#include "terminal/cache/own_market.h"
#include "terminal/cache/tracked_items.h"

namespace kestrel::core {

class SpilledRecords {
 public:
  /// The references must outlive it. The records are to take at most about `most_bytes`.
  SpilledRecords(const PageCache& pages, const HeardDisks& disks, const OwnMarket& market,
                 TrackedItems& items, std::size_t most_bytes)
      : pages_(pages), disks_(disks), market_(market), items_(items), most_bytes_(most_bytes) {}

  /// Call for a record that may be one, before the tracked items are given its listing or its row.
  void consider(RecordId id);
  /// Now and then, lets go of those that pages have again, that are no longer kept, or that have no room.
  /// `known` are the schema's groups.
  void maintain(GroupSet known, Instant now);
  /// Lets go of so many bytes of them.
  void give_up(std::size_t bytes);

  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  struct Held {
    const TrackedItem* item = nullptr;
    std::size_t bytes = 0;  ///< When it was last weighed.
  };
  using HeldItems = std::map<RecordId, Held>;

  [[nodiscard]] bool is_wanted(RecordId id) const;
  void weigh(Held& held);
  HeldItems::iterator let_go(HeldItems::iterator held);

  const PageCache& pages_;
  const HeardDisks& disks_;
  const OwnMarket& market_;
  TrackedItems& items_;
  std::size_t most_bytes_;
  GroupSet groups_ = 0;  ///< Those of the live code.
  HeldItems held_;
  std::size_t bytes_ = 0;
  Instant maintained_;
};

}  // namespace kestrel::core
