#include "terminal/core/heard_channels.h"

#include <map>

#include "base/record/assert.h"

namespace kestrel::core {
namespace {

/// The reports that wait for a late channel may take this part of the memory.
constexpr std::size_t kHeldReportsDivisor = 4;
constexpr Duration kLatelyRead = std::chrono::minutes(1);
constexpr Duration kMovesInterval = std::chrono::milliseconds(500);

/// A channel's latest reports cannot go, however far they take it past its share. So those that are within
/// theirs give up the excess, the largest first, but each keeps its models and its least room.
void make_up_for(std::size_t excess, std::list<HeardChannel>& channels, Instant now) {
  std::multimap<std::size_t, HeardChannel*, std::greater<>> by_bytes;
  for (HeardChannel& channel : channels) by_bytes.emplace(channel.memory_bytes(), &channel);
  for (const auto& [bytes, channel] : by_bytes) {
    Tuner& tuner = channel->tuner();
    if (tuner.cache() == nullptr || bytes > tuner.share()) continue;
    const std::size_t least = kLeastRoom + tuner.cache()->reader().memory_bytes();
    if (excess == 0 || bytes <= least) continue;
    tuner.set_share(bytes - std::min(excess, bytes - least));
    channel->fit(now);
    excess -= std::min(excess, bytes - std::min(bytes, channel->memory_bytes()));
  }
}

}  // namespace

HeardChannels::HeardChannels(const CoreSettings& settings, const Remembered& remembered, Instant now,
                             FeedTime wall)
    : feed_(settings, remembered, now, wall, *this),
      seat_(settings, remembered.key_serial),
      key_serial_(remembered.key_serial) {
  KESTREL_ASSERT(!settings.channels.empty());
  add(settings.channels);
}

void HeardChannels::add(ChannelSet channels) {
  for (const ChannelIndex index : channels - heard_) {
    by_index_[index] = &channels_.emplace_back(index, feed_, shared_, key_serial_);
    tuners_.push_back(&channels_.back().tuner());
  }
  heard_ |= channels;
}

void HeardChannels::on_reset() {
  for (HeardChannel& channel : channels_) channel.reset();
  version_ = {};
  pins().forget_time();
  pins().begin_lineage();
}

void HeardChannels::on_schema(const Schema& schema) {
  for (const Tuner* tuner : tuners_) {
    if (LocalCache* cache = tuner->cache()) cache->extend(schema);
  }
  discover(schema.channels.all());
}

void HeardChannels::discover(ChannelSet channels) {
  const CoreSettings& settings = feed_.settings();
  if (!settings.hears_all || heard_.covers(channels)) return;
  add(channels);
  if (settings.on_more_channels) settings.on_more_channels(heard_);
}

HeardChannel& HeardChannels::lead() const {
  const auto reach = [unpaid = seat_.unpaid()](const Tuner* tuner) {
    return std::pair(tuner->at_report(kFirstSection) ? tuner->version() : 0, !unpaid.has(tuner->channel()));
  };
  return *by_index_[(*std::ranges::max_element(tuners_, {}, reach))->channel()];
}

const Commit* HeardChannels::head() const {
  const Tuner& tuner = lead().tuner();
  return tuner.at_report(kFirstSection) ? &tuner.cache()->head() : nullptr;
}

Duration HeardChannels::longest_cycle(ChannelSet channels) const {
  channels = channels & heard_;
  FeedTime newest;
  for (const ChannelIndex index : channels)
    newest = std::max(newest, by_index_[index]->tuner().beacon().latest);
  Duration longest{};
  for (const ChannelIndex index : channels) {
    const wire::BeaconFrame& beacon = by_index_[index]->tuner().beacon();
    // A channel that has been dark for longer may have a far shorter cycle by now.
    if (newest - beacon.latest <= beacon.cycle) longest = std::max(longest, beacon.cycle);
  }
  return longest;
}

void HeardChannels::receive(ByteView datagram, Instant arrival) {
  if (const std::optional<ChannelIndex> index = wire::channel_of(datagram)) {
    HeardChannel* channel = find(*index);
    if (channel == nullptr && !wire::is_seal_of_keys(datagram)) return;
    if (channel != nullptr && wire::is_enciphered(datagram) &&
        channel->tuner().passes_over(datagram, arrival))
      return;
    const std::optional<ByteView> plain = seat_.open(datagram, arrival);
    if (plain && channel != nullptr) channel->tuner().receive(*plain, arrival);
    return;
  }
  // It is damaged or of another format, and any channel may need that to explain its silence.
  for (HeardChannel& channel : channels_) channel.tuner().receive(datagram, arrival);
}

ChannelSet HeardChannels::unread(Instant now) const {
  ChannelSet read;
  for (const HeardChannel& channel : channels_) {
    if (channel.reads().last_read() >= now - kLatelyRead) read.add(channel.index());
  }
  return read.empty() ? read : heard_ - read;
}

void HeardChannels::move_on(Instant now) {
  std::size_t held = 0;
  for (const Tuner* tuner : tuners_) held += tuner->held_bytes();
  version_.move_on(tuners_, held > feed_.settings().cache_bytes / kHeldReportsDivisor, unread(now), now);
}

void HeardChannels::flush(Instant now) {
  // It could otherwise never read the schema that names its channels.
  if ((seat_.package() & heard_).empty()) discover(seat_.package());
  const ChannelSet unpaid = seat_.unpaid() & heard_;
  for (const ChannelIndex index : unpaid - std::exchange(dropped_, unpaid)) {
    by_index_[index]->tuner().flush();
    by_index_[index]->reset();
  }
  for (HeardChannel& channel : channels_) channel.tuner().flush();
  move_on(now);
  for (Tuner* tuner : tuners_) tuner->check_gap(now);
}

void HeardChannels::retire_keys(Instant now) {
  for (const Tuner* tuner : tuners_) {
    if (tuner->receiver().key_serial() <= key_serial_) continue;
    key_serial_ = tuner->receiver().key_serial();
    key_changed_ = now;
  }
  // A late channel still has reports on their way that were signed before the change.
  if (!key_changed_ || now - *key_changed_ <= CommonVersion::kMostSkew) return;
  key_changed_.reset();
  seat_.retire_keys_below(key_serial_);
  for (Tuner* tuner : tuners_) tuner->retire_keys_below(key_serial_);
}

void HeardChannels::advance(Instant now) {
  flush(now);
  share_out();
  for (HeardChannel& channel : channels_) channel.advance(now);
  move_on(now);
  retire_keys(now);
}

void HeardChannels::follow_moves() {
  std::size_t room = feed_.settings().cache_bytes / 3 * 2;
  for (HeardChannel& channel : channels_) {
    if (LocalCache* cache = channel.heard_cache())
      room -= std::min(room, channel.reads().lasting_bytes(*cache));
  }
  std::array<std::vector<const TrackedKeys::Entry*>, kMaxChannels> moving;
  for (const KeyRun& run : feed_.router(KeyRoute::kFilling)->runs()) {
    for (const ChannelIndex from :
         heard_.has(run.channel) ? heard_ - ChannelSet::only(run.channel) : ChannelSet()) {
      LocalCache* cache = by_index_[from]->heard_cache();
      if (cache == nullptr) continue;
      for (const TrackedKeys::Entry* entry : cache->tracked().keys().held(run.range)) {
        room -= std::min(room, TrackedKeys::bytes_of(*entry));
        if (room > 0) moving[run.channel].push_back(entry);
      }
    }
  }
  for (HeardChannel& channel : channels_) {
    if (LocalCache* cache = channel.heard_cache()) channel.reads().expect(moving[channel.index()], *cache);
  }
}

void HeardChannels::maintain(Instant now) {
  trails().maintain(pins(), now, longest_cycle(heard_));
  if (heard_.size() > 1 && now - moves_followed_ >= kMovesInterval) {
    moves_followed_ = now;
    follow_moves();
  }
  for (HeardChannel& channel : channels_) channel.maintain(now);
}

bool HeardChannels::free_spare() {
  for (const auto let_go : {&OpenReads::free_arriving, &OpenReads::free_spare, &OpenReads::halve_reserves}) {
    bool freed = false;
    for (HeardChannel& channel : channels_) {
      if (LocalCache* cache = channel.heard_cache()) freed |= std::invoke(let_go, channel.reads(), *cache);
    }
    if (!freed) continue;
    share_out();
    return true;
  }
  return false;
}

void HeardChannels::share_favour(std::span<const MemoryNeed> needs) {
  const auto bytes_of = [&](std::size_t at) {
    return static_cast<double>(needs[at].pages[kOtherSection].bytes + 1);
  };
  double unused = 0;
  for (std::size_t at = 0; at < needs.size(); ++at) {
    if (LocalCache* cache = tuners_[at]->cache())
      unused += bytes_of(at) * cache->policy().own_market().unused_favour();
  }
  for (const Tuner* tuner : tuners_) {
    if (LocalCache* cache = tuner->cache()) cache->policy().own_market().set_narrow_overall(unused >= 0);
  }
}

void HeardChannels::share_out() {
  if (tuners_.size() == 1) return;
  std::vector<MemoryNeed> needs;
  for (const HeardChannel& channel : channels_) needs.push_back(channel.memory_need());
  share_favour(needs);
  const std::vector<std::size_t> shares = share_memory(needs, feed_.settings().cache_bytes);
  const auto lack_of = [&](std::size_t at) {
    return needs[at].bytes() - std::min(needs[at].bytes(), shares[at]);
  };
  std::size_t lacking = 0;
  for (std::size_t at = 0; at < shares.size(); ++at) lacking += lack_of(at);
  for (std::size_t at = 0; at < shares.size(); ++at) {
    tuners_[at]->set_share(shares[at]);
    if (LocalCache* cache = tuners_[at]->cache())
      cache->policy().set_lacking_elsewhere(lacking - lack_of(at));
  }
}

std::size_t HeardChannels::memory_bytes() const {
  std::size_t bytes = 0;
  for (const HeardChannel& channel : channels_) bytes += channel.memory_bytes();
  return bytes;
}

std::size_t HeardChannels::planned_cache_bytes() const {
  std::size_t bytes = 0;
  for (const Tuner* tuner : tuners_) bytes = std::max(bytes, tuner->beacon().cache_bytes);
  return bytes;
}

// The servers size their models by the link, and a new one must not stop the terminals that they plan for.
std::size_t HeardChannels::least_cache_bytes() const {
  std::size_t bytes = 0;
  for (const Tuner* tuner : tuners_) {
    if (const LocalCache* cache = tuner->cache()) bytes += kLeastRoom + cache->reader().lasting_bytes();
  }
  return std::min(bytes, planned_cache_bytes());
}

void HeardChannels::fit(Instant now) {
  for (std::size_t before = SIZE_MAX;;) {
    share_out();
    for (HeardChannel& channel : channels_) channel.fit(now);
    if (tuners_.size() == 1) return;
    // A channel that cannot come within its share leaves less for the others in the next round.
    const std::size_t bytes = memory_bytes();
    if (bytes <= feed_.settings().cache_bytes) return;
    if (bytes >= std::exchange(before, bytes))
      return make_up_for(bytes - feed_.settings().cache_bytes, channels_, now);
  }
}

void HeardChannels::make_room(Instant now) {
  if (memory_bytes() > feed_.settings().cache_bytes) fit(now);
}

}  // namespace kestrel::core
