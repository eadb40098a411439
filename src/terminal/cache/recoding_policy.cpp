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
/// It takes a burst for the reports that cuts leave to fill this share of the cache.
constexpr double kBurstShare = 1.0 / 16;
/// Prices are recoded from when only this share of the cache is left for their reports to grow into.
constexpr double kPricesMarginShare = 1.0 / 8;
/// Each is then recoded this often while as many reports arrive as the ring has. Half would hold it steady.
constexpr double kPassesForEachRing = 1.5;
/// No more is owed at any time.
constexpr double kMostPassesAtOnce = 1.0 / 5;

}  // namespace

double RecodingPolicy::report_rate(const ReportRing& ring, Duration span) const {
  const Version versions = std::min<Version>(disks_.versions_in(span), ring.head() - ring.start());
  if (versions == 0) return 0;
  const repair::StreamRecord& last = ring.at(ring.head()).record;
  return static_cast<double>(last.position + last.size -
                             ring.at(ring.head() - versions + 1).record.position) /
         seconds(disks_.report_interval() * versions);
}

double RecodingPolicy::surge_bytes(const ReportRing& ring) const {
  const double rise = report_rate(ring, 1s) - kUsualSwing * report_rate(ring, disks_.cycle());
  return std::max(rise, 0.0) * seconds(kLead);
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
  for (const ReportRing& ring : rings_) bytes += report_rate(ring, 1s) * seconds(kDelay) + surge_bytes(ring);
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
  found.bytes = static_cast<double>(ring.bytes_through(found.before));

  const auto lowest = static_cast<GroupIndex>(std::countr_zero(found.groups));
  const Version turn = disks_.versions_in(disks_.longest_turn(lowest) + kUsualPageLag);
  found.missed_before = std::min(found.before, ring.head() - std::min(ring.head(), turn));
  const double in_turn = report_rate(ring, disks_.cycle()) * seconds(disks_.plan(lowest).period);
  // Where other channels would take what is freed, the pages that are evicted early would stay so.
  const double held = lacking_elsewhere_ > static_cast<double>(cache_bytes_)
                          ? static_cast<double>(pages_.table(lowest).pages()) / disks_.open_pages()
                          : 1;
  const double older =
      std::max(in_turn * held - static_cast<double>(ring.bytes_between(found.before, ring.head())), 0.0);
  found.gain = std::max(found.bytes, older * older / (2 * in_turn + 1));
  return found;
}

void RecodingPolicy::start(Recoder& recoder, const RecodingRoom& room) {
  const auto start = [&](const Recodable& pages, Version before) {
    while (before > rings_[pages.section].start() && recoder.has_room() &&
           recoder.start(pages.groups, before, room.target[pages.section]) > 0)
      continue;
  };
  std::array sections{recodable(kFirstSection, room), recodable(kOtherSection, room)};
  if (sections[0].bytes < sections[1].bytes) std::swap(sections[0], sections[1]);
  // Pages that have missed their airing would hold the ring back for another turn, and every read scans it.
  const bool is_short = shortfall(room, layout_.all_groups()) > 0;
  for (const Recodable& pages : sections) {
    const ReportRing& ring = rings_[pages.section];
    if (is_short || ring.head() - ring.start() > disks_.versions_in(2 * disks_.cycle()))
      start(pages, pages.missed_before);
  }
  const double lacking = shortfall(room, room.groups);
  const double lacking_after = lacking + lacking_elsewhere_ - sections[0].bytes - sections[1].bytes;
  if (lacking <= 0 || sections[0].gain + sections[1].gain < lacking_after * kLeastGain) return;
  const Version head = rings_[kFirstSection].head();
  double coming = sections[0].bytes + sections[1].bytes;
  for (const ReportRing& ring : rings_) coming += surge_bytes(ring);
  if (coming > kBurstShare * static_cast<double>(cache_bytes_))
    burst_felt_until_ = head + disks_.versions_in(disks_.cycle());
  if (head > burst_felt_until_ && !room.uncuttable[sections[0].section]) return;
  start(sections[0], sections[0].before);
  if (lacking > sections[0].bytes) start(sections[1], sections[1].before);
}

void RecodingPolicy::keep_prices(Recoder& recoder, const RecodingRoom& room) {
  const ReportRing& ring = rings_[kFirstSection];
  const std::uint64_t arrived =
      ring.received_bytes() - std::exchange(prices_paid_for_, ring.received_bytes());
  const Recodable prices = recodable(kFirstSection, room);
  const PageTable& table = pages_.table(kFirstGroup);
  // Prices that nearly fill the cache by themselves would have to be recoded again and again.
  if (prices.groups != groups_of(kFirstSection) ||
      4 * prices.bytes <= static_cast<double>(table.page_bytes()) ||
      shortfall(room, prices.groups) < -kPricesMarginShare * static_cast<double>(cache_bytes_))
    return;
  const auto pages = static_cast<double>(table.pages() + pages_.table(kKeyGroup).pages());
  price_pages_owed_ =
      std::min(price_pages_owed_ + pages * kPassesForEachRing * static_cast<double>(arrived) / prices.bytes,
               std::min(price_pages_owed_, 0.0) + pages * kMostPassesAtOnce);
  for (std::size_t done = 1; done > 0 && price_pages_owed_ > 0 && recoder.has_room(); recoder.collect()) {
    done = recoder.start(prices.groups, prices.before, room.target[kFirstSection]);
    price_pages_owed_ -= static_cast<double>(done);
  }
}

}  // namespace kestrel::core
