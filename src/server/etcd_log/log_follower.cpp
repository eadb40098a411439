#include "server/etcd_log/log_follower.h"

#include "base/record/limits.h"
#include "server/etcd_log/member_reads.h"
#include "server/etcd_log/news_watch.h"

namespace kestrel::etcd_log {

namespace {

constexpr Duration kQuietInterval = std::chrono::milliseconds(80);
constexpr Version kEntriesPerRead = 64;
/// A watch that misses this many turns in a row is replaced.
constexpr int kMostMisses = 3;

static_assert(3 * kQuietInterval < kTakeoverTimeout, "a stalled watch must not look like a dead broadcaster");

}  // namespace

LogFollower::LogFollower(MemberSlot& slot)
    : slot_(slot), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void LogFollower::follow(Version applied, LogListener* listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = listener;
  applied_ = applied;
  told_epoch_ = 0;
  lineage_.reset();
  moved_ = true;
}

void LogFollower::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::shared_ptr<EtcdClient> member = slot_.await(kQuietInterval);
    if (!member) continue;
    try {
      watch(*member, stop);
    } catch (const FormatError&) {
      slot_.report_damage(member);
    }
    std::this_thread::sleep_for(kQuietInterval / 4);
  }
}

void LogFollower::watch(EtcdClient& member, const std::stop_token& stop) {
  NewsWatch watch(member);
  for (int misses = 0; misses < kMostMisses && !watch.ended() && !stop.stop_requested();) {
    const etcd::WatchResponse* news = watch.next(kQuietInterval);
    if (news == nullptr) {
      if (catch_up(member, stop) > 0) ++misses;
      continue;
    }
    misses = 0;
    member.note_term(news->header());
    // A watch first answers without events, so nothing is taken from a new member before it has been read.
    bool understood = !moved_ && !news->events().empty();
    for (const auto& event : news->events()) understood = hear(member, event.pair()) && understood;
    if (!understood) catch_up(member, stop);
  }
}

bool LogFollower::hear(const EtcdClient& member, const etcd::KeyValue& news) {
  const std::optional<Version> next = wanted();
  if (!next) return true;
  if (news.key() == kPulseKey) {
    pulsed_ = true;
    return false;
  }
  if (news.key() != entry_key(*next)) return news.key() < entry_key(*next);
  const std::optional<Bytes> entry = join_entry(*next, news.value(), {});
  const std::scoped_lock lock(mutex_);
  return entry && EntryLabel::read(news.value()).epoch <= told_epoch_ && deliver(member, *next, *entry);
}

std::size_t LogFollower::catch_up(EtcdClient& member, const std::stop_token& stop) {
  moved_ = false;
  std::size_t delivered = 0;
  for (auto next = wanted(); next && !stop.stop_requested(); next = wanted()) {
    const Version end = *next + kEntriesPerRead;
    const KeyValues pairs =
        read_pairs(member, EtcdTransaction().read(state_keys()).read({entry_key(*next), entry_key(end)}));
    if (pairs.empty()) break;
    const LogState state = read_state(pairs);
    if (!keeps_lineage(state.head)) break;
    Version version = *next;
    for (; version < end && version > state.trimmed && version <= state.head.version; ++version) {
      const std::optional<Bytes> entry = fetch_entry(member, version, pairs);
      if (!entry || !deliver(member, version, *entry)) return delivered;
      ++delivered;
    }
    if (version == end) continue;
    conclude(version, state);
    break;
  }
  return delivered;
}

std::optional<Version> LogFollower::wanted() {
  const std::scoped_lock lock(mutex_);
  return listener_ != nullptr ? std::optional(applied_ + 1) : std::nullopt;
}

bool LogFollower::deliver(const EtcdClient& member, Version version, ByteView entry) {
  const std::scoped_lock lock(mutex_);
  if (wanted() != version) return false;
  applied_ = version;
  slot_.note_applied(member.term(), version);
  listener_->on_entry(version, entry);
  return true;
}

bool LogFollower::keeps_lineage(const LogHead& head) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(lineage_, head.lineage).value_or(head.lineage) == head.lineage) return true;
  if (listener_ != nullptr) std::exchange(listener_, nullptr)->on_head(head);
  return false;
}

void LogFollower::conclude(Version next, const LogState& state) {
  const std::scoped_lock lock(mutex_);
  if (wanted() != next) return;
  if (next <= state.trimmed) {
    std::exchange(listener_, nullptr)->on_trimmed(state.trimmed + 1);
  } else if (state.head.epoch > told_epoch_ || (pulsed_ && state.head.epoch == told_epoch_)) {
    pulsed_ = false;
    told_epoch_ = state.head.epoch;
    listener_->on_head(state.head);
  }
}

}  // namespace kestrel::etcd_log
