#include "server/cluster/new_lineage.h"

#include <random>

namespace kestrel::cluster {
namespace {

/// In microseconds, less than a start takes, so that restarts never outrun the clock.
constexpr Lineage kLongestRandomStep = 500'000;
/// A restore takes the clock as it is. A generation takes this small a share of the time since its log began,
/// so that an abandoned site's number stays below its successor's too, for terminals that never heard the
/// successor or know no sites. The number then rises once in 100 ms, which is still less than a start takes.
constexpr Lineage kGenerationSlowdown = 100'000;

Lineage microseconds_of(FeedTime time) {
  return std::max<std::int64_t>(
      std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count(), 0);
}

std::uint64_t draw_between(std::uint64_t lowest, std::uint64_t highest) {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(lowest, highest)(source);
}

Lineage above(Lineage known, Lineage by_clock) {
  if (by_clock > known) return by_clock;
  // The clock is behind, so only chance gives two starts from copies of one disk different numbers.
  if (known > UINT64_MAX - kLongestRandomStep) throw InputError("no lineage is left: create a new feed");
  return draw_between(known + 1, known + kLongestRandomStep);
}

}  // namespace

Lineage lineage_after(Lineage known, FeedTime now) { return above(known, microseconds_of(now)); }

Lineage lineage_of_next_generation(const etcd_log::LogState& log, const HeardLineages& heard, FeedTime now) {
  const etcd_log::LogHead& head = log.head;
  const Lineage age = std::max(microseconds_of(now), head.origin) - head.origin;
  const bool abandoned = heard.latest.origin > head.origin;
  return above(abandoned ? head.lineage : std::max(head.lineage, heard.highest),
               head.origin + age / kGenerationSlowdown);
}

void branch(etcd_log::LogState& log, Lineage lineage) {
  std::erase_if(log.head.ancestors, [&](const Ancestor& each) { return each.last < log.trimmed; });
  log.head.branch(lineage, draw_between(1, UINT64_MAX));
}

}  // namespace kestrel::cluster
