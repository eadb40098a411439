// The disks of current values: which pages are on which, how fast each turns, and what airs next on it.
#pragma once

#include <array>
#include <map>

#include "broadcast/airing_order.h"
#include "broadcast/cache_forecast.h"
#include "broadcast/page_writer.h"
#include "broadcast/turn.h"

namespace kestrel {

enum class Disk : std::uint8_t { kPrime, kKept, kUnkept };

class PageDisks {
 public:
  PageDisks(const Store& store, const Models& models)
      : store_(store), models_(models), forecast_(store, models) {}

  void committed(const Layout& layout, const Changes& changes, Instant now);
  /// Follows another server's disks.
  void overheard(const PageFrame& frame);
  void overheard(const RowsFrame& frame, Instant now);
  void overheard(const BeaconFrame& frame) { senders_plan_ = frame.disks; }

  /// Moves pages between disks. `room` is what terminals have for pages, out of `cache_bytes`.
  void assign(Instant now, double room, double cache_bytes);
  /// `air` is in bytes a second.
  void set_air(double air) { periods_ = choose_periods(forecast_.disk_bytes(), air); }

  /// Airs the next pages of a disk, if any fall on this step, and returns the share of the turn used.
  double step(Disk disk, FrameQueue& out);
  /// Airs the records that have gone longest without a rewrite, if their groups are owed air.
  bool write_unpaged(Instant now, std::size_t target_bytes, FrameQueue& out);

  [[nodiscard]] const CacheForecast& forecast() const { return forecast_; }
  [[nodiscard]] Duration period(Disk disk) const;
  [[nodiscard]] Duration cycle(Instant now) const;
  [[nodiscard]] std::vector<DiskPlan> plan(Instant now) const;

 private:
  [[nodiscard]] Disk disk_of(GroupIndex group, PageNumber page) const;
  [[nodiscard]] GroupSet unpaged() const;
  void choose_unpaged(Instant now, double cache_bytes);

  const Store& store_;
  const Models& models_;
  CacheForecast forecast_;
  PageWriter writer_{store_, models_};
  PerDisk periods_{1, 1, 1};
  std::array<Turn, 3> turns_;
  std::vector<DiskPlan> senders_plan_;

  /// Groups that are rewritten whole so fast that they air as rows rather than pages.
  std::map<GroupIndex, AiringOrder> unpaged_;
  std::vector<Meter> rewrites_;
  double unpaged_credit_ = 0;  ///< Bytes that they are owed, against the unkept pages.
  Instant assigned_;
};

}  // namespace kestrel
