#include "terminal/core/heard_channel.h"

#include "base/record/tape.h"

namespace kestrel::core {
namespace {

/// A portfolio can be read with any cache.
constexpr std::size_t kLeastRoomForReads = 400'000;

}  // namespace

HeardChannel::HeardChannel(ChannelIndex index, FollowedFeed& feed, SharedByReads& shared,
                           std::uint32_t least_key_serial)
    : feed_(feed),
      pins_(shared.pins),
      tuner_(index, feed, least_key_serial, *this),
      reads_(std::max<std::size_t>(feed.settings().cache_bytes / 4 * 3, kLeastRoomForReads), shared) {}

void HeardChannel::reset() {
  reads_.forget_cache();
  tuner_.reset();
  last_stamp_ = {};
  repairs_ = {};
  reloads_ = {};
}

void HeardChannel::on_commit(const Commit& commit) {
  last_stamp_ = commit.reading();
  pins_.committed(commit, index());
}

void HeardChannel::advance(Instant now) {
  tuner_.advance(now, read_load());
  if (LocalCache* cache = tuner_.cache()) cache->policy().set_mending(tuner_.receiver().mending_times());
  const wire::ReceiverCounters counters = tuner_.receiver().counters();
  signal_.observe(counters, tuner_.old_lineage_blocks(), now);
  losses_.observe(counters, tuner_.beacon(), now);
  reloads_.observe(last_skipped(), counters, tuner_.beacon(), now);
  for (const Section section : kSections)
    repairs_[section].observe(tuner_.reports().stream(section), tuner_.due(), counters.blocks_lost, now);
}

void HeardChannel::maintain(Instant now) {
  tuner_.take_early_pages(now);
  if (LocalCache* cache = heard_cache()) reads_.maintain(*cache, tuner_.beacon(), now);
}

void HeardChannel::hold_for_pins() {
  if (LocalCache* cache = tuner_.cache())
    cache->policy().hold_for(pins_.versions(tuner_.version(), tuner_.beacon().latest),
                             reads_.waiting_snapshots());
}

bool HeardChannel::has_lost_history(GroupSet groups, Version since) const {
  const LocalCache* cache = heard_cache();
  while (cache != nullptr && groups != 0) {
    const Version reach = cache->old_values().coverage(take_lowest(groups)).reach(since);
    if (reach + cache->disks().versions_in(kOutlivedGrace) < tuner_.beacon().history_after) return true;
  }
  return false;
}

MemoryNeed HeardChannel::memory_need() const {
  MemoryNeed need{memory_bytes()};
  const LocalCache* cache = tuner_.cache();
  if (cache == nullptr) return need;
  const std::size_t logs = cache->policy().memory_bytes() - cache->pages().memory_bytes();
  need.log_bytes = logs - std::min(logs, kLeastRoom + tuner_.held_bytes());
  std::size_t unapplied = tuner_.reports().waiting_bytes() - tuner_.held_bytes();
  for (const Section section : kSections) unapplied += tuner_.reports().stream(section).newest_bytes();
  need.unapplied_bytes = std::min(need.log_bytes, unapplied);
  need.fixed_bytes -= cache->pages().page_bytes() + need.log_bytes;
  for (const Section section : kSections) {
    std::size_t held = 0;
    MemoryNeed::Pages& pages = need.pages[section];
    for (GroupSet groups = groups_of(section) & cache->layout().all_groups(); groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      held += cache->pages().table(group).page_bytes();
      const wire::DiskPlan& plan = cache->disks().plan(group);
      if (plan.kind == wire::DiskPlan::Kind::kRows) continue;
      pages = {pages.bytes + plan.bytes, std::max(pages.turn, plan.period)};
    }
    pages.bytes = std::max(pages.bytes, held);
  }
  need.is_tape = tape_channels(cache->schema()->channels).has(index());
  if (need.is_tape) need.ahead_bytes = cache->policy().ahead_bytes();
  need.valued_bytes = cache->policy().valued_bytes();
  need.kept_bytes = cache->policy().claimed_bytes(OwnMarket::Claim::kKept);
  need.favoured_bytes = cache->policy().claimed_bytes(OwnMarket::Claim::kRead);
  return need;
}

void HeardChannel::fit(Instant now) {
  for (bool freed = true; freed;) {
    tuner_.fit(now, read_load());
    const std::size_t bytes = memory_bytes();
    LocalCache* cache = heard_cache();
    if (bytes <= tuner_.share() || cache == nullptr) return;
    if (reads_.make_room(*cache, bytes - tuner_.share())) continue;
    const std::size_t overflow = tuner_.overflow(read_load());
    freed = overflow > 0 && (tuner_.drop_deferred() || tuner_.skip_until_it_fits(now, read_load()) ||
                             reads_.give_way(*cache, overflow));
  }
}

bool HeardChannel::sections_level() const {
  return tuner_.at_report(kOtherSection) && tuner_.cache()->ring(kOtherSection).head() == tuner_.version();
}

Version HeardChannel::last_skipped() const {
  const LocalCache* cache = tuner_.cache();
  if (cache == nullptr) return 0;
  return std::max(cache->ring(kFirstSection).resumed(), cache->ring(kOtherSection).resumed());
}

Version HeardChannel::whole_version() const {
  if (!tuner_.at_report(kOtherSection) || !reloads_.has_made_up_for(last_skipped())) return 0;
  return tuner_.cache()->ring(kOtherSection).head();
}

bool HeardChannel::is_at(Version version, bool all_groups, Instant now) const {
  if (tuner_.gap(now) > (all_groups ? Gap::kNone : Gap::kOtherSection)) return false;
  return tuner_.at_report(kFirstSection) && tuner_.version() == version && (!all_groups || sections_level());
}

}  // namespace kestrel::core
