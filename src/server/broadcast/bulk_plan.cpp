#include "server/broadcast/bulk_plan.h"

#include <cmath>

namespace kestrel::broadcast {
namespace {

// A burst is mended if it is shorter than about a sixth of the window. But after power-on or a long fade,
// steady loss takes time and memory to catch up with, in proportion to the window. A lost page costs a whole
// turn, so the longest turns get the most sums. Where the market fits, more would slow prices from power-on.
// Sums can then be shorter too, which suits a cache that has little memory to spare.

/// For a market that is far beyond the cache, and for one that fits.
constexpr std::pair kWindowSeconds{16.0, 8.0};
/// Likewise: the code bears this much more loss than is usual.
constexpr std::pair kLossMargin{0.168, 0.135};
/// The flat disk of a market beyond the cache gets only what the declared link needs. That is this share of
/// sums, and this much for each part of steady loss, which the first begins to cover.
constexpr double kLeastSumsShare = 0.05;
constexpr double kSumsForLoss = 0.9;
/// Bursts come at random and differ in length, so the sums of a window add up to at least the first number of
/// mean bursts. They add up to the second as far as steady loss leaves them spare to catch up with.
constexpr double kLeastBurstsInWindow = 13.5;
constexpr double kMostBurstsInWindow = 36;
constexpr double kShortestWindowSeconds = 4;
/// Bursts queue for the sums that steady loss leaves. One terminal in a hundred is still mending one after so
/// many times what the mean burst takes. See journal/lost-turns.md.
constexpr double kBurstsInBacklog = 5;
/// The share of sums gives that first number in this time. Terminals keep less than the longest window, and
/// with a fifth of sums, two reads in a hundred lost a turn in bursts of 200 ms.
constexpr double kSecondsForLeastBursts = 12;
/// A feed that has declared no bursts has this spacing, and bears steady loss by it. At any less, the long
/// sums alone are as many.
constexpr double kLeastSpacingOfAllSums = 4;
/// The sums thin out between one cache and so many, so that they do not flap at the edge.
constexpr double kCachesForDeclaredSums = 1.1;
/// Just beyond the cache no memory is spare for a backlog, so a terminal must catch up so many times faster.
constexpr double kMostCachesNear = 1.5;
constexpr double kNearMarginFactor = 1.37;
/// Keys and prices bear any weather in which the reports get through, whatever is declared. With a
/// quarter, some terminals that started in 20% loss needed a second turn.
constexpr double kLeastPriceSums = 0.33;
/// Rows take so long to turn that their reads cannot spare the air, and terminals must add up all their sums.
constexpr double kRowsLossMargin = 0.078;
/// In a gust of updates, a terminal with room for the market recodes each busy page a few seconds after it
/// aired.
constexpr Duration kWindowInGust = std::chrono::seconds(1);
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

double window_seconds_for(const AirSettings& settings, double share, double longest) {
  const double bursts =
      std::lerp(kLeastBurstsInWindow, kMostBurstsInWindow, 1 - settings.design_loss / share);
  return std::max(std::min(bursts * seconds(settings.design_burst) / share, longest), kShortestWindowSeconds);
}

double sums_share_for(double loss, Duration burst) {
  return std::max(kLeastSumsShare + kSumsForLoss * loss,
                  loss + kLeastBurstsInWindow * seconds(burst) / kSecondsForLeastBursts);
}

/// A short sum mends no long burst. So where those call for the sums, only as many short ones air as the same
/// link would get with the usual bursts. See journal/shares-of-the-air.md.
double short_sums_to_air(const AirSettings& settings) {
  const auto spacing_for = [&](Duration burst) -> double {
    return sum_spacing(sums_share_for(settings.design_loss, burst), wire::kMostStreamWindowRows);
  };
  const double spacing = spacing_for(settings.design_burst);
  return spacing < kLeastSpacingOfAllSums ? std::min(spacing / spacing_for(kUsualBurst), 1.0) : 1;
}

// In both of these, `strong` is the plan that goes by the market's size alone.

/// Its window has no more sums than that plan's, since they take a terminal's memory. Where this disk alone
/// takes more than one cache, every read waits for it, and a snapshot holds a turn's reports. So it then gets
/// no more sums than that plan's either.
StreamPlan plan_quick_stream(const AirSettings& settings, const StreamPlan& strong, double caches) {
  const double beyond = std::clamp((caches - 1) / (kCachesForDeclaredSums - 1), 0.0, 1.0);
  const double share =
      std::max(declared_sums_share(settings), std::lerp(kLeastPriceSums, strong.loss, beyond));
  const double longest = seconds(strong.window) * std::min(strong.loss / share, 1.0);
  return {.window = from_seconds(window_seconds_for(settings, share, longest)), .loss = share};
}

StreamPlan plan_flat_stream(const AirSettings& settings, const StreamPlan& strong, double caches) {
  if (caches <= 1) return strong;
  const double share = std::lerp(settings.design_loss, declared_sums_share(settings),
                                 caches < kMostCachesNear ? kNearMarginFactor : 1);
  const double window = window_seconds_for(settings, share, kWindowSeconds.first);
  const double beyond = std::min((caches - 1) / (kCachesForDeclaredSums - 1), 1.0);
  return {.window = from_seconds(std::lerp(seconds(strong.window), window, beyond)),
          .loss = std::lerp(strong.loss, share, beyond),
          .short_sums = caches < kMostCachesNear ? 1 : short_sums_to_air(settings)};
}

}  // namespace

double declared_sums_share(const AirSettings& settings) {
  return sums_share_for(settings.design_loss, settings.design_burst);
}

BulkPlan plan_streams(const AirSettings& settings, std::span<const wire::DiskPlan> disks,
                      double room_for_pages, bool gusts, GroupSet quick_groups) {
  // A terminal has the runs that are on their way besides the window.
  const std::size_t copied = copied_window_bytes(settings.terminal_cache_bytes) * 2 / 3;
  double market = 1;
  for (const wire::DiskPlan& disk : disks) market += static_cast<double>(disk.bytes);
  const double fit = std::pow(std::min(room_for_pages / market, 1.0), 2);
  const double loss = settings.design_loss + std::lerp(kLossMargin.first, kLossMargin.second, fit);
  BulkPlan plan{.terminal_cache_bytes = settings.terminal_cache_bytes, .quick_groups = quick_groups};
  wire::ByBulkStream<StreamPlan>& plans = plan.streams;
  const double caches = market / static_cast<double>(settings.terminal_cache_bytes);
  plans.fill({from_seconds(std::lerp(kWindowSeconds.first, kWindowSeconds.second, fit)), copied, 1, loss});
  std::size_t loose = copied;
  wire::ByBulkStream<double> bytes{};
  for (const wire::DiskPlan& disk : disks) {
    if (disk.kind == wire::DiskPlan::Kind::kPages)
      bytes[plan.stream_of(disk.groups)] += static_cast<double>(disk.bytes);
    // A terminal caches no rows, so it has room for many sums of them.
    if (disk.kind != wire::DiskPlan::Kind::kRows) continue;
    loose = most_running_bytes(settings.terminal_cache_bytes) * 2 / 3;
    plans[wire::kLooseStream].loss = settings.design_loss + kRowsLossMargin;
  }
  // Terminals keep the loose stream's sums running, in place of its rows.
  const std::uint8_t spacing =
      sum_spacing(plans[wire::kLooseStream].loss, loose / settings.max_packet_bytes * 8 + 1);
  plans[wire::kLooseStream].window_bytes = std::min(loose * spacing, wire::kMostStreamWindowBytes);
  plans[wire::kLooseStream].terminal_share = 1.0 / spacing;
  plans[wire::kFlatStream] = plan_flat_stream(settings, plans[wire::kFlatStream], caches);
  plans[wire::kQuickStream] =
      plan_quick_stream(settings, plans[wire::kQuickStream],
                        bytes[wire::kQuickStream] / static_cast<double>(settings.terminal_cache_bytes));
  for (const wire::BulkStream stream : {wire::kQuickStream, wire::kFlatStream}) {
    const double kept = std::min(bytes[stream], room_for_pages);
    room_for_pages -= kept;
    if (gusts && caches < 1) plans[stream].window = kWindowInGust;
    const double part = stream == wire::kQuickStream ? std::min(loss / plans[stream].loss, 1.0) : 1;
    plans[stream].window_bytes = std::clamp(static_cast<std::size_t>(kept * kShareOfKeptPages * part), copied,
                                            wire::kMostStreamWindowBytes);
    if (plans[stream].window_bytes > copied) plans[stream].terminal_share = kShareForLentRows;
    plans[stream].mending = from_seconds(std::min(
        kBurstsInBacklog * seconds(settings.design_burst) / (plans[stream].loss - settings.design_loss),
        seconds(plans[stream].window)));
  }
  return plan;
}

std::uint8_t sum_spacing(double loss, std::size_t rows_in_class) {
  const double sure = loss * kSurePartOfLoss;
  const double share =
      std::min(std::max(loss, sure + kDeviations * std::sqrt(sure / static_cast<double>(rows_in_class))),
               kMostSumsShare);
  return static_cast<std::uint8_t>((1 - share) / share);
}

}  // namespace kestrel::broadcast
