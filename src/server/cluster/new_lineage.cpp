#include "server/cluster/new_lineage.h"

#include <random>

#include "base/record/limits.h"

namespace kestrel::cluster {
namespace {

/// In microseconds, less than a restore takes, so that restores never outrun the clock.
constexpr Lineage kLongestRandomStep = 500'000;
/// A restore takes the clock as it is. A generation takes this small a share of the time since its log began,
/// so that an abandoned site's number stays below its successor's too, for terminals that never heard the
/// successor or know no sites. The number then rises once in 100 ms, which is still less than a start takes.
constexpr Lineage kGenerationSlowdown = 100'000;
/// Versions commit at least 25 ms apart, so a right clock has given two more numbers in the time of this
/// many.
constexpr Version kVersionsPerStep = 8;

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

/// The step that the time for which the lineage ran has earned. A longer one could pass a right clock, which
/// would then no longer order the generations.
Lineage step_earned(const etcd_log::LogHead& head) {
  const Version ran = head.ancestors.empty() ? 0 : head.version - head.ancestors.back().last;
  return std::max<Lineage>(ran / kVersionsPerStep, 1);
}

}  // namespace

Lineage lineage_after(Lineage known, FeedTime now) {
  return above(known, microseconds_of(now), kLongestRandomStep);
}

FeedTime time_of(Lineage site) {
  return FeedTime(std::chrono::microseconds(std::min(site, microseconds_of(FeedTime::max()))));
}

Lineage lineage_of_next_generation(const etcd_log::LogState& log, const HeardLineages& heard, FeedTime now) {
  const etcd_log::LogHead& head = log.head;
  const Lineage age = std::max(microseconds_of(now), head.origin) - head.origin;
  const bool abandoned = heard.latest.origin > head.origin;
  const Lineage known = abandoned ? head.lineage : std::max(head.lineage, heard.highest);
  // No clock orders the generations of a site that begins in the future, and its first has earned no step.
  const bool unordered = head.ancestors.empty() && microseconds_of(now + kMostClockSkew) < head.origin;
  const Lineage earned = known == head.lineage ? step_earned(head) : 1;
  return above(known, head.origin + age / kGenerationSlowdown, unordered ? kLongestRandomStep : earned);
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
