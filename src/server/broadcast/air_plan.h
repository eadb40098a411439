// Shares out the air that reports leave, and works out the waits that follow from that.
#pragma once

#include <vector>

#include "base/record/section.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

// Amounts are in bytes of payload, and rates in bytes a second.

/// The disks that carry every current value. The hot disk repeats a few of them more often.
enum Disk : std::uint8_t {
  kQuickDisk,  ///< Keys and the first group.
  kFlatDisk,   ///< The other groups.
  kRowDisk,    ///< Groups that publishers rewrite whole, which air as rows. It turns with the flat disk.
  kDiskCount
};
template <typename Each>
using ByDisk = std::array<Each, kDiskCount>;

/// The link, the market and its traffic.
struct AirLoad {
  double link = 1;
  double free = 1;  ///< What reports and their repair leave of the link.
  ByDisk<double> disk_bytes{};
  double valued_flat_bytes = 0;   ///< Of the flat disk, what terminals keep whole for valuations.
  bool links_come_first = false;  ///< The first group holds other records' keys, and no prices.
  std::size_t pages = 0;          ///< Counted once for each group.
  BySection<double> reports{};
  BySection<double> old_values{};      ///< What airing all that a section's reports cannot undo would take.
  BySection<double> old_values_now{};  ///< The same in the last moments, which shows that a burst has ended.
  /// Those two are scaled from a sample, which one large removal can inflate for long. This is measured.
  std::optional<double> old_values_made;
  double implied = 0;  ///< What airing the old values of differences and masks would take.
  BySection<Duration> repair_window{};
  double hot = 0;                 ///< What the hot disk takes, within its share.
  double models_and_windows = 0;  ///< What those take.
  double terminal_overhead = 0;   ///< The bytes that a terminal needs for models and packets on their way.
  double whole_link = 1;          ///< What the disks would get with no reports and no other channel.
  GroupSet history_groups = 0;    ///< Those whose old values have been airing, and have not been given up.
  double models_scale = 1;        ///< As in LinkShare.
  double history_scale = 1;
  /// `free` as a share of what a sender with time to spare would have. Every disk is slower by that much.
  double pace = 1;

  [[nodiscard]] Duration slowed(Duration period) const { return from_seconds(seconds(period) / pace); }
};

/// Which old values air, and how fast.
struct HistoryPlan {
  GroupSet groups = 0;
  double air = 0;         ///< The most that their first airing may take.
  double repeat_air = 0;  ///< For airing them again. It is zero unless there is room to repeat them all.
  /// The repeat has the old values of differences and masks too, for terminals that lack the reports.
  bool complete = false;
};

/// What a terminal with the cache of the settings can expect. The disks' periods depend on it only where the
/// market fits.
struct Outlook {
  double room_for_pages = 0;
  double headroom = 0;     ///< What the market could grow by and still fit. Negative if it does not fit.
  Duration price_wait{};   ///< For a first read of keys and the first group, once the cache is warm.
  Duration record_wait{};  ///< The same for whole records.
  Duration price_start{};  ///< For keys and the first group, from power-on.
  Duration record_start{};
};

struct AirPlan {
  // The most that each may take.
  double models = 1;
  double windows = 1;
  double hot = 1;
  std::size_t most_model_bytes = 0;

  HistoryPlan history;
  double upkeep = 0;  ///< What models, windows and old values are expected to take.
  ByDisk<double> disk_air{};
  ByDisk<Duration> periods{};
  Outlook outlook;
};

/// No disk turns faster, since that would cost terminals more processor time than it saved them in waiting.
inline constexpr Duration kShortestPeriod = std::chrono::seconds(1);

/// The cycle that the beacon announces when no page waits longer than this for its turn.
Duration announced_cycle(Duration longest_wait);

AirPlan plan_air(const AirSettings& settings, const AirLoad& load);

}  // namespace kestrel::broadcast
