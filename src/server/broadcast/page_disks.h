// The disks of current values: how far each has turned, and what airs next.
#pragma once

#include "base/record/valued_fields.h"
#include "server/broadcast/air_plan.h"
#include "server/broadcast/bookmark.h"
#include "server/broadcast/disk_cursor.h"
#include "server/broadcast/frame_work.h"
#include "server/broadcast/known_codings.h"
#include "server/broadcast/on_air_clock.h"
#include "server/broadcast/page_frames.h"
#include "server/broadcast/page_sizes.h"
#include "server/broadcast/row_disks.h"
#include "server/broadcast/sweep.h"

namespace kestrel::broadcast {

/// A disk of pages airs them in the order of their numbers, each in all of the disk's groups. So a terminal
/// can tell from the last page that it heard which ones will air soonest.
class PageDisks {
 public:
  /// All must outlive it.
  PageDisks(const store::Store& store, const Models& models, const OnAirClock& clock)
      : store_(store), models_(models), clock_(clock), sizes_(store, models), rows_(store, clock) {}

  void committed(const Layout& layout, const FlatChanges& changes);
  void overheard(const wire::Frame& frame, std::size_t frame_bytes);

  /// Adds up the groups, decides which disk each airs on, and gives what one turn of each disk carries.
  ByDisk<double> take_stock(Duration elapsed, const AirSettings& settings);
  /// As of the last such call.
  [[nodiscard]] const std::vector<double>& group_bytes() const { return group_bytes_; }
  [[nodiscard]] GroupSet quick_groups() const { return quick_groups_; }
  /// As in AirLoad.
  [[nodiscard]] double valued_flat_bytes(std::size_t cache_bytes) const;
  void follow(const AirPlan& plan);

  void start(const Bookmark& bookmark, Instant now);
  /// Has what was given out from this time on aired again, since its blocks may not have been finished.
  void retract_since(Instant time);
  /// Terminals may be mending the flat disk's pages for this long. A successor's sums are of no use for that,
  /// and a page that stays lost costs a turn. Every bookmark leaves out `transit` besides.
  void set_mending(Duration span, Duration transit) {
    mending_ = span;
    transit_ = transit;
  }
  /// Leaves out what was given out from `unsure_from` on, and what terminals may still be mending.
  void mark(Bookmark& bookmark, Instant unsure_from) const;

  /// What is due next, if anything is. No frame is to be much larger than `frame_bytes`. To have enough pages
  /// side by side, it may take up to `most_scale` times the usual air.
  std::optional<FrameWork> next(Instant now, std::size_t frame_bytes, double most_scale = 1);
  /// Call with each frame that such work gave.
  void coded(ByteView frame);
  /// Call when a page's last frame in a group has left. The cycle is measured by this.
  void sent(GroupIndex group, PageNumber page);

  /// Starts to note what airs.
  void begin_sweep();
  /// Whether every item has been given out since then, and before `unsure_from`. Call it until it has.
  bool swept(Instant unsure_from, Instant now);

  [[nodiscard]] std::vector<wire::DiskPlan> describe() const;
  /// The longest that any item has waited on air for its turn.
  [[nodiscard]] Duration cycle() const;
  /// How long the slowest disk of pages took over its last turn, or less.
  [[nodiscard]] Duration last_turn() const;
  /// As RowDisks'.
  [[nodiscard]] GroupSet wanted_whole() const { return rows_.wanted_whole(); }

 private:
  /// From one page's leaving until it, or an earlier one, leaves again.
  struct Lap {
    PageNumber page = 0;  ///< The last to leave.
    std::optional<Duration> began;
    Duration last_length{};
  };
  struct Turning {
    DiskCursor cursor;
    TurnMeter meter;
    Sweep sweep;
    std::deque<std::pair<GroupIndex, Slice>> slices;  ///< What is left of the cursor's page.
    PageNumber unsent = 0;  ///< The next page to leave, counting round. The cursor is further on.
    Lap lap;
  };

  /// Has what a valuation reads air with the prices, as far as that is cheap.
  void choose_quick_groups(double cache_bytes);
  [[nodiscard]] Disk disk_of(GroupIndex group) const;
  [[nodiscard]] std::vector<Disk> disks_by_group() const;
  [[nodiscard]] bool is_due(Disk disk, Instant now) const;
  /// Counts no wait for the pages that may leave between a bookmark and the loss of its sender.
  [[nodiscard]] TurnMeter meter_without_next_pages(Disk disk) const;
  void cut_page(Disk disk, std::size_t frame_bytes);
  [[nodiscard]] FrameWork next_slices(Disk disk, Instant now, std::size_t frame_bytes, double most_scale);
  [[nodiscard]] FrameWork next_rows(Instant now, std::size_t frame_bytes);

  const store::Store& store_;
  const Models& models_;
  const OnAirClock& clock_;
  PageSizes sizes_;
  KnownCodings known_;
  RowDisks rows_;
  std::array<Turning, kRowDisk> turning_;
  PageNumber page_count_ = store_.page_count();  ///< As of the last commit.

  std::vector<Disk> swept_disks_;  ///< By group. The sweep starts again if one moves.
  Duration sweep_began_{};         ///< In time on air, as is the next.
  Duration rows_swept_since_{};
  Instant rows_swept_by_ = Instant::max();

  std::vector<double> group_bytes_;
  ValuedGroups valued_;
  GroupSet quick_groups_ = groups_of(kFirstSection);
  ByDisk<double> disk_bytes_{};
  ByDisk<double> air_{};
  ByDisk<Duration> periods_{};
  Duration mending_{};
  Duration transit_{};
  Instant started_;
  ByDisk<double> served_{};  ///< In seconds of each one's own air. The one that has had least goes next.
};

}  // namespace kestrel::broadcast
