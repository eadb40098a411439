// The disks of current values: which pages are on which, how fast each turns, and what airs next on it.
#pragma once

#include <map>

#include "server/broadcast/airing_order.h"
#include "server/broadcast/cache_forecast.h"
#include "server/broadcast/page_writer.h"
#include "server/broadcast/turn.h"

namespace kestrel::broadcast {

class PageDisks {
 public:
  PageDisks(const store::Store& store, const Models& models, Models::Executor executor)
      : store_(store),
        models_(models),
        forecast_(store, models),
        coder_(store, models, std::move(executor)) {}

  /// Call both with each version. They may run together.
  void forecast_changes(const Changes& changes) { forecast_.committed(changes); }
  void count_rewrites(const Layout& layout, const Changes& changes, Instant now);

  /// Follows another server's disks.
  void overheard(const wire::PageFrame& frame);
  void overheard(const wire::RowsFrame& frame, Instant now);
  void overheard(const wire::BeaconFrame& frame) { senders_plan_ = frame.disks; }

  /// Goes back over what may still have been on its way when sending stopped.
  void go_back();

  /// Moves pages between disks. `room` is what terminals have for pages, out of `cache_bytes`.
  void assign(Instant now, double room, double cache_bytes);
  /// `air` is in bytes a second.
  void set_air(double air);

  /// Each takes one step of a turn, which may air nothing, and returns the time until the next is due.
  Duration step_kept(FrameQueue& out);
  Duration step_unkept(FrameQueue& out);
  /// Airs the records that have gone longest without a rewrite, if their groups are owed air.
  bool write_unpaged(Instant now, std::size_t target_bytes, FrameQueue& out);

  [[nodiscard]] const CacheForecast& forecast() const { return forecast_; }

  [[nodiscard]] Duration unkept_period() const { return from_seconds(periods_.unkept); }
  [[nodiscard]] Duration cycle(Instant now) const;
  [[nodiscard]] std::vector<wire::DiskPlan> plan(Instant now) const;

 private:
  struct KeptTurn {
    Turn turn;
    Duration due{};  ///< From the next step of any kept disk.
  };

  /// Takes one step of a disk of these groups, and returns the time that it stands for.
  Duration step(Turn& turn, GroupSet groups, bool kept, double period, FrameQueue& out);
  /// Lists the groups of a page that are on such a disk.
  void add_places(PageNumber page, GroupSet groups, bool kept, std::vector<PagePlace>& places) const;
  /// A group's pages below this air on its kept disk's turn.
  [[nodiscard]] PageNumber kept_turn_end(GroupIndex group) const;
  [[nodiscard]] bool hurried(GroupIndex group) const { return (hurried_ & only(group)) != 0; }
  [[nodiscard]] GroupSet unpaged() const;
  void choose_unpaged(Instant now, double cache_bytes);

  const store::Store& store_;
  const Models& models_;
  CacheForecast forecast_;
  PageCoder coder_;
  PageWriter writer_{store_, models_};
  DiskLoads loads_;
  Periods periods_;
  /// Groups whose unkept pages air with their kept ones, since the unkept disk is too slow for them.
  GroupSet hurried_ = 0;
  std::vector<KeptTurn> kept_turns_;  ///< By group.
  Turn unkept_turn_;
  std::vector<wire::DiskPlan> senders_plan_;

  /// Groups that are rewritten whole so fast that they air as rows rather than pages.
  std::map<GroupIndex, AiringOrder> unpaged_;
  struct AiredRows {
    Instant at;
    GroupIndex group = 0;
    std::vector<RecordId> ids;
  };
  std::deque<AiredRows> rows_in_flight_;
  std::vector<Meter> rewrites_;
  double unpaged_credit_ = 0;  ///< Bytes that they are owed, against the unkept pages.
  Instant assigned_;
};

}  // namespace kestrel::broadcast
