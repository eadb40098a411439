#include "server/broadcast/bulk_plan.h"

#include <cmath>

namespace kestrel::broadcast {
namespace {

// A burst is mended if it is shorter than the sums' share of the window. But after power-on or a long fade,
// steady loss takes time and memory to catch up with, in proportion to the window. Reads never end in more
// loss than the sums' share, and in less they wait longer by that share. That is a fraction of a second for
// a market that fits the cache or nearly does, so such a market gets the most sums.

/// In a larger market: where terminals keep hardly any of the pages, and where they keep all.
constexpr std::pair kWindowSeconds{16.0, 8.0};
/// Likewise: the code bears this much more loss than is usual.
constexpr std::pair kLossMargin{0.168, 0.135};
/// A market of up to so many caches has one sum in four packets, which bears a loss of a fifth. With a longer
/// window, a terminal that starts in such loss has no memory to catch up in.
constexpr double kMostCachesNear = 1.5;
/// A smaller cache keeps too short a window to bear that loss.
constexpr std::size_t kLeastNearCache = 250'000;
constexpr double kNearLoss = 0.235;
constexpr Duration kNearWindow = std::chrono::seconds(5);
/// Rows take so long to turn that their reads cannot spare the air, and terminals must add up all their sums.
constexpr double kRowsLossMargin = 0.078;
/// The live code needs no sums, so it bears whatever the manifests do.
constexpr double kSymbolLossMargin = 0.29;
/// In a gust of updates, a terminal with room for the market recodes each busy page a few seconds after it
/// aired. It also evicts those that air next, so a fade must be mended within that time.
constexpr Duration kWindowInGust = std::chrono::milliseconds(1400);
constexpr double kLossInGust = 0.32;
/// Old values that air only once must be mended while their snapshots live. Their sums take this part of the
/// cache, which does for a short fade in a gust. A window that grew with the gust would spoil those that are
/// running.
constexpr std::size_t kOldSumsDivisor = 80;
constexpr std::size_t kLeastOldSumsBytes = 96'000;
constexpr std::size_t kLeastCacheForOldSums = 16 * kLeastOldSumsBytes;
constexpr Duration kOldWindow = std::chrono::seconds(16);
constexpr double kOldLoss = 0.32;
/// However short their window, the sums exceed this part of that loss by so many standard deviations.
constexpr double kSurePartOfLoss = 0.45;
constexpr double kDeviations = 1.2;
/// A sum is of use while its pages have neither aired again nor been evicted. A terminal that is solving for
/// rows, or has reads open, keeps fewer than the plan says.
constexpr double kShareOfKeptPages = 0.65;
constexpr double kMostSumsShare = 0.5;
/// Of a window that its cache keeps, a terminal needs this share more for the rows' checks and the pages'
/// places.
constexpr double kShareForLentRows = 0.008;

/// For a stream whose sums terminals keep running within `bytes`, in place of its rows.
void size_for_running_sums(StreamPlan& plan, std::size_t bytes, const AirSettings& settings) {
  const std::uint8_t spacing = sum_spacing(plan.loss, bytes / settings.max_packet_bytes * 8 + 1);
  plan.window_bytes = std::min(bytes * spacing, wire::kMostStreamWindowBytes);
  plan.terminal_share = 1.0 / spacing;
}

}  // namespace

BulkPlan plan_streams(const AirSettings& settings, std::span<const wire::DiskPlan> disks,
                      double room_for_pages, bool gusts, bool old_values_air_once) {
  // A terminal has the runs that are on their way besides the window.
  const std::size_t copied = copied_window_bytes(settings.terminal_cache_bytes) * 2 / 3;
  double market = 1;
  for (const wire::DiskPlan& disk : disks) market += static_cast<double>(disk.bytes);
  // Beside the live code, terminals keep every page.
  const bool has_live_code =
      std::ranges::count(disks, wire::DiskPlan::Kind::kLive, &wire::DiskPlan::kind) > 0;
  const double fit = has_live_code ? 1 : std::pow(std::min(room_for_pages / market, 1.0), 2);
  const double caches = market / static_cast<double>(settings.terminal_cache_bytes);
  const bool is_near = caches < kMostCachesNear && settings.terminal_cache_bytes >= kLeastNearCache;
  const double loss = std::max(settings.design_loss + std::lerp(kLossMargin.first, kLossMargin.second, fit),
                               is_near ? kNearLoss : 0);
  wire::ByBulkStream<StreamPlan> plans;
  plans.fill({from_seconds(std::lerp(kWindowSeconds.first, kWindowSeconds.second, fit)), copied, 1, loss});
  // Where the market fits, a snapshot keeps its own pages and seldom needs old values.
  const bool old_values_apart =
      old_values_air_once && caches > 1 && settings.terminal_cache_bytes >= kLeastCacheForOldSums;
  // Near the cache no memory is spare. With still less, terminals would copy the window, which takes more.
  std::size_t loose = is_near ? copied * 3 / 5 : copied;
  wire::ByBulkStream<double> bytes{};
  for (const wire::DiskPlan& disk : disks) {
    if (disk.kind == wire::DiskPlan::Kind::kPages)
      bytes[wire::stream_of(static_cast<GroupIndex>(std::countr_zero(disk.groups)))] +=
          static_cast<double>(disk.bytes);
    // A terminal caches no rows, so it has room for many sums of them.
    if (disk.kind != wire::DiskPlan::Kind::kRows) continue;
    loose = most_running_bytes(settings.terminal_cache_bytes) * 2 / 3;
    plans[wire::kLooseStream].loss = settings.design_loss + kRowsLossMargin;
  }
  size_for_running_sums(plans[wire::kLooseStream], loose, settings);
  plans[wire::kOldStream] = {.window = kOldWindow, .loss = std::max(loss, kOldLoss)};
  size_for_running_sums(plans[wire::kOldStream],
                        std::max(settings.terminal_cache_bytes / kOldSumsDivisor, kLeastOldSumsBytes),
                        settings);
  for (const wire::BulkStream stream : {wire::kQuickStream, wire::kFlatStream}) {
    const double kept = std::min(bytes[stream], room_for_pages);
    room_for_pages -= kept;
    if (is_near) plans[stream].window = kNearWindow;
    if (gusts && caches < 1) {
      plans[stream].window = kWindowInGust;
      plans[stream].loss = std::max(loss, kLossInGust);
    }
    plans[stream].window_bytes =
        std::clamp(static_cast<std::size_t>(kept * kShareOfKeptPages), copied, wire::kMostStreamWindowBytes);
    if (plans[stream].window_bytes > copied) plans[stream].terminal_share = kShareForLentRows;
  }
  return {plans, settings.design_loss + kSymbolLossMargin, settings.terminal_cache_bytes, old_values_apart};
}

std::uint8_t sum_spacing(double loss, std::size_t rows_in_class) {
  const double sure = loss * kSurePartOfLoss;
  const double share =
      std::min(std::max(loss, sure + kDeviations * std::sqrt(sure / static_cast<double>(rows_in_class))),
               kMostSumsShare);
  return static_cast<std::uint8_t>((1 - share) / share);
}

}  // namespace kestrel::broadcast
