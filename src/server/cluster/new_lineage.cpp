#include "server/cluster/new_lineage.h"

#include <random>
#include <utility>

namespace kestrel::cluster {
namespace {

/// In microseconds, less than a start takes, so that restarts never outrun the clock.
constexpr Lineage kLongestRandomStep = 500'000;
/// A restore takes the clock as it is. A generation takes this small a share of the time since its log began,
/// so that an abandoned site which is switched on again does not outrank its successor. The number then
/// rises once in 100 ms, which is still less than a start takes.
constexpr Lineage kGenerationSlowdown = 100'000;

Lineage microseconds_of(FeedTime time) {
  return std::max<std::int64_t>(
      std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count(), 0);
}

Lineage draw_between(Lineage lowest, Lineage highest) {
  std::random_device source;
  return std::uniform_int_distribution<Lineage>(lowest, highest)(source);
}

Lineage above(Lineage known, Lineage by_clock) {
  if (by_clock > known) return by_clock;
  // The clock is behind, so chance must keep two starts from copies of one disk apart.
  if (known > UINT64_MAX - kLongestRandomStep) throw InputError("no lineage is left: create a new feed");
  return draw_between(known + 1, known + kLongestRandomStep);
}

}  // namespace

Lineage lineage_after(Lineage known, FeedTime now) { return above(known, microseconds_of(now)); }

Lineage lineage_of_next_generation(const etcd_log::LogState& log, Lineage heard, FeedTime now) {
  const Lineage age = std::max(microseconds_of(now), log.origin) - log.origin;
  const Lineage present = log.head.lineage;
  const Lineage next = above(present, log.origin + age / kGenerationSlowdown);
  if (heard <= present || next < heard) return next;
  // Its servers will not send, so it does no harm if there is no room for a new one.
  return draw_between(std::min(present + 1, heard - 1), std::min(present + kLongestRandomStep, heard - 1));
}

void branch(etcd_log::LogState& log, Lineage lineage) {
  if (lineage == log.head.lineage) return;
  std::erase_if(log.head.ancestors, [&](const etcd_log::Ancestor& each) { return each.last < log.trimmed; });
  log.head.ancestors.push_back({std::exchange(log.head.lineage, lineage), log.head.version});
}

}  // namespace kestrel::cluster
