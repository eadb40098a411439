#include "terminal/core/core_status.h"

namespace kestrel::core {
namespace {

Pending condition_of(ChannelSet channels, const AnswerGate& gate, Instant now) {
  return gate.hindrance({{channels}}, now).value_or(Pending{Condition::kLive, "live"});
}

/// Those that reads can touch. A channel that is still being filled, that is excused, or that the seat lacks,
/// says nothing of the terminal's health.
ChannelSet channels_in_use(const HeardChannels& channels) {
  if (channels.heard().size() == 1) return channels.heard();
  ChannelSet used = channels.heard() - channels.seat().unpaid() - channels.excused();
  if (channels.feed().schema()) used = used & channels.router_at(channels.head())->channels_of({});
  return used.empty() ? channels.heard() : used;
}

void add_counts(const HeardChannel& channel, ChannelCounts& counts) {
  const Tuner& tuner = channel.tuner();
  counts.record_count += tuner.beacon().record_count;
  counts.cache_bytes += channel.memory_bytes();
  counts.page_loss = std::max(counts.page_loss, channel.loss().total);
  counts.receiver += tuner.receiver().counters();
  const LocalCache* cache = tuner.cache();
  if (cache == nullptr) return;
  counts.pages_on_air += tuner.beacon().open_pages() * cache->layout().group_count();
  counts.page_bytes += cache->pages().page_bytes();
  for (GroupSet groups = cache->layout().all_groups(); groups != 0;) {
    const PageTable& table = cache->pages().table(take_lowest(groups));
    counts.pages_held += table.pages();
    counts.pages_suspect += table.suspect_pages();
  }
  counts.pages_revalidated += cache->pages_revalidated();
  counts.pages_loaded += cache->pages_loaded();
}

}  // namespace

CoreStatus status_of(const HeardChannels& channels, const AnswerGate& gate, Instant now) {
  const FollowedFeed& feed = channels.feed();
  const ChannelSet in_use = channels_in_use(channels);
  Pending condition = condition_of(in_use, gate, now);
  const bool is_live = condition.condition == Condition::kLive;
  CoreStatus status;
  status.condition = condition.condition;
  status.reason = std::move(condition.reason);
  status.lineage = feed.lineage().number();
  status.versions_lost = feed.lineage().versions_lost();
  status.oldest_allowed = gate.oldest_allowed(channels.heard());
  status.cycle = channels.longest_cycle(channels.heard());
  status.clock_skew = feed.clock().skew();
  status.all_groups_live = is_live;
  status.gaps = feed.gaps().gaps();
  status.gaps_abandoned = feed.gaps().gaps_abandoned();
  status.contradictions = feed.contradictions();
  status.planned_cache_bytes = channels.planned_cache_bytes();
  status.least_cache_bytes = channels.least_cache_bytes();
  if (const Commit* head = channels.head()) {
    status.version = head->version;
    status.time = head->time;
    status.unfinished_load = head->loading.has_value();
    status.age = feed.clock().age(head->reading(), now);
  }
  for (const HeardChannel& channel : channels) {
    add_counts(channel, status);
    status.reads_completed += channel.reads().completions();
    if (!channel.tuner().held())
      status.next_version_due = std::max(status.next_version_due, channel.tuner().next_version_due());
    const ChannelSet alone = ChannelSet::only(channel.index());
    if (!in_use.meets(alone)) continue;
    status.all_groups_live = status.all_groups_live && channel.is_at(status.version, true, now);
    if (is_live || (alone != in_use && !gate.hindrance({{alone}}, now))) status.live_channels |= alone;
  }
  return status;
}

std::vector<CoreChannelStatus> channel_statuses(const HeardChannels& channels, const AnswerGate& gate,
                                                Instant now) {
  const std::shared_ptr<const Schema>& schema = channels.feed().schema();
  std::vector<CoreChannelStatus> statuses;
  for (const ChannelIndex index : schema ? schema->channels.all() : ChannelSet()) {
    CoreChannelStatus& status = statuses.emplace_back();
    status.name = schema->channels.name(index);
    const HeardChannel* channel = channels.find(index);
    if (channel == nullptr) continue;
    const ChannelIndex judged = channels.excused().has(index) ? channels.lead().index() : index;
    status.condition = condition_of(ChannelSet::only(judged), gate, now);
    status.version = channel->tuner().version();
    status.whole_version = channel->whole_version();
    status.cycle = channel->tuner().beacon().cycle;
    status.gaps = channels.feed().gaps().gaps_in(index);
    add_counts(*channel, status);
  }
  return statuses;
}

}  // namespace kestrel::core
