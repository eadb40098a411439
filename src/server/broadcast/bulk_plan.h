// How the bulk streams' erasure code is sized, for the link and for what terminals keep.
#pragma once

#include "format/wire/frames.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// However small the cache.
inline constexpr std::size_t kLeastWindowRows = 32;

struct StreamPlan {
  Duration window{};
  std::size_t window_bytes = 0;
  double terminal_share = 1;  ///< Of the window's bytes, what a terminal needs besides its pages.
  double loss = 0;            ///< The steady loss that its sums are to bear.
  double short_sums = 1;      ///< The share of its regular short sums that air.
  Duration mending{};         ///< Few terminals are still mending a loss that is older than this.
};

struct BulkPlan {
  wire::ByBulkStream<StreamPlan> streams;
  std::size_t terminal_cache_bytes = 0;
  GroupSet quick_groups = groups_of(kFirstSection);

  /// All of the quick disk has the sums of prices.
  [[nodiscard]] wire::BulkStream stream_of(GroupSet groups) const {
    return (groups & quick_groups) != 0 ? wire::kQuickStream : wire::kFlatStream;
  }
};

/// The share of the pages' air that sums need on the declared link, with some to spare. Beyond the cache,
/// where every first read waits for that air, all the protection of whole records follows from it.
double declared_sums_share(const AirSettings& settings);

/// `room_for_pages` is what a terminal with the cache of the settings has. `gusts` says that updates come far
/// faster than usual.
BulkPlan plan_streams(const AirSettings& settings, std::span<const wire::DiskPlan> disks,
                      double room_for_pages, bool gusts = false,
                      GroupSet quick_groups = groups_of(kFirstSection));

/// How many rows go with each sum. A short window needs more sums, since its losses vary more.
std::uint8_t sum_spacing(double loss, std::size_t rows_in_class);

}  // namespace kestrel::broadcast
