#include "server/node/leader_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

/// Heavier work is planned on another thread, while empty entries show that the broadcaster is alive.
constexpr std::size_t kHeavyWeight = std::size_t{512} << 10U;
constexpr Duration kHeavyProposalWait = std::chrono::milliseconds(40);
constexpr double kMostQuotaUsed = 0.5;

}  // namespace

std::vector<FeedTime> walls_of(const std::vector<peers::Heartbeat>& heartbeats) {
  std::vector<FeedTime> walls;
  walls.reserve(heartbeats.size());
  for (const peers::Heartbeat& heartbeat : heartbeats) walls.push_back(heartbeat.wall);
  return walls;
}

LeaderSession::LeaderSession(NodeContext& node, Epoch epoch, sequencer::FeedClock& clock,
                             failover::LinkHealth& link_health)
    : node_(node),
      epoch_(epoch),
      clock_(clock),
      link_health_(link_health),
      due_(os::local_now()),
      first_version_(node.state_machine.version() + 1),
      sequencer_(node.pool.as_for_each()) {
  node_.monitor.sending_in(epoch);
  node_.leader_inbox.open(epoch);
  const Version base = node_.state_machine.base();
  // Reports up to the checkpoint cannot be replayed. No terminal waits for any from before its lineage.
  const Version given_up = node_.state_machine.starts_lineage() ? 0 : base;
  if (node_.monitor.view().watermark.heard < base)
    node_.learn(node_.state_machine.lineage(), {base, given_up});
}

LeaderSession::~LeaderSession() {
  node_.transmitter.with_broadcaster([](broadcast::Broadcaster& broadcaster) { broadcaster.stand_down(); });
  node_.leader_inbox.close();
}

sequencer::Entry LeaderSession::compose(bool leaving) {
  const StateMachine& state_machine = node_.state_machine;
  node_.leader_inbox.move_into(work_);
  sequencer::Entry entry{
      .lineage = state_machine.lineage(), .epoch = epoch_, .broadcaster = node_.config.name};
  entry.commit.version = state_machine.version() + 1;

  const std::vector<peers::Heartbeat> heartbeats = node_.heartbeats();
  entry.successor = successor(heartbeats, leaving);
  refusing_ = reason_to_refuse(heartbeats);
  sequencer::Admission admission{.closed = refusing_};
  const Version heard = node_.monitor.view().watermark.heard;
  node_.transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    broadcaster.heard(heard);
    admission.largest = broadcaster.largest_report();
    admission.room = std::min(broadcaster.report_room(), admission.largest);
    interval_ = broadcaster.report_interval();
  });
  if (work_.schema && !heavy_proposal_.valid()) {
    if (work_.schema->version == state_machine.store().schema().version + 1) entry.schema = work_.schema;
    work_.schema.reset();
  } else if (std::optional<sequencer::Proposal> next =
                 entry.successor.empty() ? proposal(admission) : std::nullopt) {
    entry.commit.changes = std::move(next->changes);
    entry.outcomes = std::move(*next).outcomes_at(entry.commit.version);
  }

  const Instant now = os::local_now();
  entry.commit.time = clock_.stamp(walls_of(node_.heartbeats()), state_machine.time_floor(), now,
                                   os::read_wall_clock().error.has_value());
  KESTREL_ASSERT(entry.commit.time > state_machine.time_floor());
  entry.commit.schema_version = entry.schema ? entry.schema->version : state_machine.store().schema().version;
  if (state_machine.time() != FeedTime{})
    node_.publishers.last_version_at(now -
                                     std::max(entry.commit.time - state_machine.time(), Duration::zero()));
  entry.commit.silent_publishers =
      node_.publishers.silent(state_machine.silent_publishers(), now, node_.access.removed());
  node_.transmitter.with_broadcaster([&](const broadcast::Broadcaster& broadcaster) {
    entry.commit.mark = broadcaster.wants_mark(entry.commit.time);
  });
  if (sequencer::Controls wanted = wanted_controls(); wanted != state_machine.controls())
    entry.controls = std::move(wanted);
  give_up_old_reports(entry.commit.time);
  entry.watermark = node_.monitor.view().watermark;
  due_ = std::max(due_ + interval_, now);
  return entry;
}

sequencer::Controls LeaderSession::wanted_controls() const {
  sequencer::Controls controls = node_.state_machine.controls();
  controls.key_serial = std::max(controls.key_serial, node_.transmitter.key_serial());
  // A later key retires every server that lacks it, so one that still has a choice waits until all hold it.
  const std::uint32_t offered = node_.transmitter.offered_key_serial();
  if (offered > controls.key_serial && node_.holders_of_key(offered) == node_.config.servers.size())
    controls.key_serial = offered;
  std::vector<sequencer::ListedCredentials> listed;
  for (peers::Heartbeat& heartbeat : node_.heartbeats()) listed.push_back(std::move(heartbeat.credentials));
  node_.access.update(controls.publishers, listed);
  return controls;
}

std::optional<sequencer::Proposal> LeaderSession::proposal(const sequencer::Admission& admission) {
  const StateMachine& state_machine = node_.state_machine;
  if (!heavy_proposal_.valid()) {
    const Instant now = os::local_now();
    for (sequencer::Bundle& bundle : std::exchange(work_.bundles, {})) sequencer_.add(std::move(bundle), now);
    if (sequencer_.waiting_weight() < kHeavyWeight) {
      return sequencer_.proposal(state_machine.store(), state_machine.retries(), admission, now);
    }
    // The entries committed meanwhile change no record and no receipt, so the proposal stays good.
    heavy_proposal_ =
        std::async(std::launch::async, [=, this, &state_machine, store = state_machine.store()]() mutable {
          const store::Store snapshot = std::move(store);
          return sequencer_.proposal(snapshot, state_machine.retries(), admission, now);
        });
  }
  if (heavy_proposal_.wait_for(kHeavyProposalWait) != std::future_status::ready) return std::nullopt;
  return heavy_proposal_.get();
}

void LeaderSession::committed(Instant began) {
  const Instant now = os::local_now();
  if (!last_began_) {
    const Version heard = node_.monitor.view().watermark.heard;
    const Version replay_after =
        std::max(heard - std::min(heard, sequencer::kReplayMargin), node_.state_machine.base());
    node_.transmitter.with_broadcaster(
        [&](broadcast::Broadcaster& broadcaster) { broadcaster.take_over(epoch_, replay_after, now); });
    node_.transmitter.wake();
  }
  if (!last_began_ || now - *last_began_ > kTakeoverTimeout) link_health_.sending_from(now);
  last_began_ = began;
}

std::string LeaderSession::reason_to_refuse(const std::vector<peers::Heartbeat>& heartbeats) const {
  if (link_health_.unheard_for(os::local_now()) > sequencer::kUnheardLimit) return "no monitor hears the air";
  if (node_.log.quota_used() > kMostQuotaUsed) return "the log is near its quota: checkpoints are failing";
  const auto full =
      static_cast<std::size_t>(std::ranges::count(heartbeats, true, &peers::Heartbeat::disk_full));
  if (full > node_.config.servers.size() / 2) return "the servers' disks are nearly full";
  return "";
}

std::string LeaderSession::successor(const std::vector<peers::Heartbeat>& heartbeats, bool leaving) {
  const bool unheard = unheard_too_long(heartbeats);
  if (!leaving && !unheard && !work_.successor) return "";
  if (work_.successor && !work_.successor->empty()) return *work_.successor;
  if (unheard) node_.warnings.warn("no monitor hears this server: handing over");

  const std::vector<std::string> others = servers_after(node_.config, node_.config.name);
  for (const std::string& name : others) {
    const auto heartbeat = std::ranges::find(heartbeats, name, &peers::Heartbeat::name);
    if (heartbeat != heartbeats.end() && heartbeat->ready) return name;
  }
  if (!unheard && !work_.successor) return "";
  // The others may be well and only their heartbeats cut off. A lone server starts a new epoch, and so
  // replays.
  return others.empty() ? node_.config.name : others.front();
}

bool LeaderSession::unheard_too_long(const std::vector<peers::Heartbeat>& heartbeats) const {
  if (!last_began_) return false;
  // If the air is back but a hole remains, a replay mends it, so there is no cause to back off.
  const Version heard = heartbeats.back().watermark.heard;
  const bool hole = std::ranges::any_of(heartbeats, [&](const peers::Heartbeat& heartbeat) {
    return heartbeat.newest_heard > heard + 1 && heartbeat.newest_heard >= first_version_;
  });

  return link_health_.sent_unheard_for(os::local_now()) >
         link_health_.patience(sequencer::least_patience(interval_), !hole);
}

void LeaderSession::give_up_old_reports(FeedTime time) {
  const Version old = link_health_.too_old(time);
  if (old > node_.monitor.view().watermark.heard) node_.learn(node_.state_machine.lineage(), {old, old});
}

}  // namespace kestrel::node
