#include "terminal/cache/recoding_policy.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// Recoding a page costs many times as much as taking it from the air, and every busy page is recoded once a
/// turn however little that frees. So it has to make up this share of what the cache would still lack.
constexpr double kLeastGain = 0.25;
/// Recoding takes time, so it starts while there is still room for a new watch, and for the reports that come
/// before the first pages are done.
constexpr Duration kDelay = 500ms;
/// When reports come faster than the oldest in the ring did, recoding frees less than arrives until it has
/// been through every page. It starts early enough to have this long for that.
constexpr Duration kLead = 4s;
/// An ordinary market's rate wanders by up to this factor, and soon comes back.
constexpr double kUsualSwing = 1.5;

}  // namespace

double RecodingPolicy::report_rate(const ReportRing& ring, Duration span) const {
  const Version versions = std::min<Version>(disks_.versions_in(span), ring.entries().size());
  if (versions == 0) return 0;
  return static_cast<double>(ring.bytes_between(ring.head() - versions, ring.head())) /
         seconds(disks_.report_interval() * versions);
}

double RecodingPolicy::shortfall(const RecodingRoom& room, GroupSet groups) const {
  double bytes = static_cast<double>(watch_allowance(cache_bytes_)) / 2 - room.free_bytes;
  for (GroupSet left = layout_.all_groups(); left != 0;) {
    const GroupIndex group = take_lowest(left);
    const bool wanted = (groups & only(group)) != 0;
    if (wanted && (room.lacking & groups) == 0) continue;
    bytes -= static_cast<double>(pages_.table(group).page_bytes());
    if (wanted) bytes += static_cast<double>(disks_.plan(group).bytes);
  }
  for (const ReportRing& ring : rings_) {
    const double rate = report_rate(ring, 1s);
    bytes += rate * seconds(kDelay) +
             std::max(rate - kUsualSwing * report_rate(ring, disks_.cycle()), 0.0) * seconds(kLead);
  }
  return bytes;
}

RecodingPolicy::Recodable RecodingPolicy::recodable(Section section, const RecodingRoom& room) const {
  const ReportRing& ring = rings_[section];
  Recodable found{section, room.groups & groups_of(section)};
  if (found.groups == 0) return found;
  found.before = room.before[section];
  // The other groups are evicted in their turn, and hold the ring back until then.
  for (GroupSet others = groups_of(section) & layout_.all_groups() & ~found.groups; others != 0;)
    found.before = std::min(found.before, pages_.table(take_lowest(others)).oldest());
  found.bytes = static_cast<double>(ring.bytes_between(ring.tail(), found.before));

  const auto lowest = static_cast<GroupIndex>(std::countr_zero(found.groups));
  const Version turn = disks_.versions_in(disks_.longest_turn(lowest) + kUsualPageLag);
  found.missed_before = std::min(found.before, ring.head() - std::min(ring.head(), turn));
  const double unrecoded = report_rate(ring, disks_.cycle()) * seconds(disks_.plan(lowest).period);
  found.gain =
      std::max(found.bytes, unrecoded - static_cast<double>(ring.bytes_between(found.before, ring.head())));
  return found;
}

void RecodingPolicy::start(Recoder& recoder, const RecodingRoom& room) const {
  const auto start = [&](const Recodable& pages, Version before) {
    while (before > rings_[pages.section].tail() && recoder.has_room() &&
           recoder.start(pages.groups, before, room.target[pages.section]))
      continue;
  };
  std::array sections{recodable(kFirstSection, room), recodable(kOtherSection, room)};
  if (sections[0].bytes < sections[1].bytes) std::swap(sections[0], sections[1]);
  // Pages that have missed their airing would hold the ring back for another turn, and every read scans it.
  const bool is_short = shortfall(room, layout_.all_groups()) > 0;
  for (const Recodable& pages : sections) {
    if (is_short || rings_[pages.section].entries().size() > disks_.versions_in(2 * disks_.cycle()))
      start(pages, pages.missed_before);
  }
  const double lacking = shortfall(room, room.groups);
  const double lacking_after = lacking - sections[0].bytes - sections[1].bytes;
  if (lacking <= 0 || sections[0].gain + sections[1].gain < lacking_after * kLeastGain) return;
  start(sections[0], sections[0].before);
  if (lacking > sections[0].bytes) start(sections[1], sections[1].before);
}

}  // namespace kestrel::core
