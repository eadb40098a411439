#include "server/cluster/new_lineage.h"

#include <random>

#include "base/record/limits.h"
#include "base/record/version_pace.h"

namespace kestrel::cluster {
namespace {

/// In microseconds, less than a restore takes, so that restores never outrun the clock.
constexpr Lineage kLongestRandomStep = 500'000;
/// A restore takes the clock as it is. A generation takes this small a share of the time since its log began,
/// so that an abandoned site's number stays below its successor's too, for terminals that never heard the
/// successor or know no sites. The number then rises once in 100 ms, which is still less than a start takes.
constexpr Lineage kGenerationSlowdown = 100'000;
/// A feed that was never restored begins at 1, and so has far more room below any restore.
constexpr Lineage kFirstSiteSlowdown = 10;
/// A longer stop may be no more than the difference between two slow clocks.
constexpr Duration kLongestCountedStop = std::chrono::days(30);

Lineage microseconds_of(FeedTime time) {
  return std::max<std::int64_t>(
      std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count(), 0);
}

std::uint64_t draw_between(std::uint64_t lowest, std::uint64_t highest) {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(lowest, highest)(source);
}

Lineage above(Lineage known, Lineage by_clock, Lineage longest_step) {
  if (by_clock > known) return by_clock;
  // The clock is behind, so only chance gives two starts from copies of one disk different numbers.
  if (known > UINT64_MAX - longest_step) throw InputError("no lineage is left: create a new feed");
  return draw_between(known + 1, known + longest_step);
}

Lineage slowdown_of(Lineage site) { return site == kFirstLineage ? kFirstSiteSlowdown : kGenerationSlowdown; }

/// Half of what a right clock gives in that time. A longer step could pass it, and it would then no longer
/// order the generations.
Lineage step_earned(Lineage site, Duration span) {
  return std::max<Lineage>(microseconds_of(FeedTime(span)) / slowdown_of(site) / 2, 1);
}

Duration least_span_of(const etcd_log::LogHead& head) {
  return head.ancestors.empty()
             ? Duration()
             : kLeastVersionGap * static_cast<std::int64_t>(head.version - head.ancestors.back().last);
}

}  // namespace

Lineage lineage_after(Lineage known, FeedTime now) {
  return above(known, microseconds_of(now), kLongestRandomStep);
}

Lineage lineage_of_next_generation(const etcd_log::LogState& log, const HeardLineages& heard, FeedTime now,
                                   std::optional<FeedTime> last_reading) {
  const etcd_log::LogHead& head = log.head;
  const Lineage age = std::max(microseconds_of(now), head.origin) - head.origin;
  const bool abandoned = heard.latest.origin > head.origin;
  const Lineage known = abandoned ? head.lineage : std::max(head.lineage, heard.highest);
  const Lineage by_clock = head.origin + age / slowdown_of(head.origin);
  // The number is ahead of a clock that has not gone back. The time since then still orders starts from
  // copies of this log, and at half the usual pace the clock catches up.
  if (by_clock <= known && last_reading && now >= *last_reading &&
      now - *last_reading <= kLongestCountedStop) {
    const Lineage step = step_earned(head.origin, least_span_of(head) + (now - *last_reading));
    if (known <= UINT64_MAX - step) return known + step;
  }
  // No clock orders the generations of a site that begins in the future, and its first has earned no step.
  const bool unordered = head.ancestors.empty() && microseconds_of(now + kMostClockSkew) < head.origin;
  return above(known, by_clock,
               unordered ? kLongestRandomStep : step_earned(head.origin, least_span_of(head)));
}

FeedTime middle_clock(const MemberStatuses& statuses) {
  std::vector<FeedTime> clocks;
  for (const std::optional<MemberStatus>& each : statuses) {
    if (each && !each->excused) clocks.push_back(each->clock);
  }
  std::ranges::sort(clocks);
  return clocks.at((clocks.size() - 1) / 2);
}

void branch(etcd_log::LogState& log, Lineage lineage) {
  std::erase_if(log.head.ancestors, [&](const Ancestor& each) { return each.last < log.trimmed; });
  log.head.branch(lineage, draw_between(1, UINT64_MAX));
}

}  // namespace kestrel::cluster
