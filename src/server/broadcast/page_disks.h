// The disks of current values: which pages are on which, how fast each turns, and what airs next.
#pragma once

#include "server/broadcast/air_settings.h"
#include "server/broadcast/cycle_gauge.h"
#include "server/broadcast/disk_layout.h"
#include "server/broadcast/frame_work.h"
#include "server/broadcast/page_frames.h"
#include "server/broadcast/row_disks.h"

namespace kestrel::broadcast {

/// What the rest of the air leaves for the disks.
struct DiskBudget {
  double air = 1;                   ///< Bytes a second.
  double room = 0;                  ///< In a terminal's cache.
  BySection<double> change_rate{};  ///< Bytes a second of reports.
  BySection<double> ring{};         ///< The seconds of them that terminals hold.
};

class PageDisks {
 public:
  /// Both must outlive it.
  PageDisks(const store::Store& store, const Models& models)
      : store_(store), models_(models), ledger_(store, models), rows_(store) {}

  void committed(const Layout& layout, const Changes& changes, Instant now);
  void overheard(const wire::Frame& frame, std::size_t frame_bytes, Instant now);
  void replan(Instant now, const AirSettings& settings, const DiskBudget& budget, bool sending);
  /// Has what was sent from this time on aired again, since its blocks may not have been finished.
  void retract_since(Instant time);
  [[nodiscard]] Bookmark bookmark(Instant now, Instant unsure_from) const {
    return ledger_.bookmark(now, unsure_from);
  }
  void resume_from(Bookmark bookmark) { ledger_.resume_from(std::move(bookmark)); }

  /// About `target_bytes` of what is most overdue, if anything is. No slice is to be larger.
  std::optional<FrameWork> next(Instant now, std::size_t target_bytes);
  /// Call with each frame that such work gave.
  void coded(ByteView frame);

  [[nodiscard]] const std::vector<GroupIndex>& cache_order() const { return demand_.order; }
  [[nodiscard]] const std::vector<wire::DiskPlan>& disks() const { return announced_; }
  /// By group.
  [[nodiscard]] std::vector<double> bytes() const;
  [[nodiscard]] Duration uncached_period() const { return from_seconds(periods_.uncached); }
  [[nodiscard]] double window_share() const { return periods_.window_share; }
  [[nodiscard]] Duration cycle() const { return gauge_.cycle(); }
  void on_air(Instant now, Duration longest_step) { gauge_.on_air(now, longest_step); }

 private:
  /// A page's coded bytes, kept while it seems not to change.
  struct Remembered {
    Version version = 0;
    wire::ModelId model = 0;
    Bytes coded;
  };

  void measure_demand(Instant now, const AirSettings& settings, const DiskBudget& budget);
  void announce(Instant now);
  void choose_slices(Instant now, std::size_t target_bytes);
  [[nodiscard]] FrameWork next_slices(Instant now, std::size_t target_bytes);
  [[nodiscard]] FrameWork next_rows(Instant now, std::size_t target_bytes);
  Remembered& remembered(PagePlace place);

  const store::Store& store_;
  const Models& models_;
  PageLedger ledger_;
  RowDisks rows_;
  std::vector<Meter> edits_;  ///< By group: their weight, which stands for their bytes.
  Instant planned_;
  Instant chosen_;

  Demand demand_;
  Periods periods_;
  DiskLayout layout_;
  std::vector<wire::DiskPlan> announced_;
  double stretch_ = 1;  ///< The real periods over the planned ones.
  CycleGauge gauge_;

  std::deque<std::pair<GroupIndex, Slice>> slices_;  ///< To be coded next.
  std::vector<std::vector<Remembered>> remembered_;  ///< By group, then page.
};

}  // namespace kestrel::broadcast
