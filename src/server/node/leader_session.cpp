#include "server/node/leader_session.h"

#include <algorithm>

#include "base/os/clock.h"
#include "base/record/assert.h"

namespace kestrel::node {
namespace {

/// Heavier work is planned on another thread, while empty entries show that the broadcaster is alive.
constexpr std::size_t kHeavyWeight = std::size_t{512} << 10U;
constexpr Duration kHeavyProposalWait = std::chrono::milliseconds(40);

/// A thread that is held up here makes the clocks seem behind, which is the safe side.
std::vector<sequencer::ServerClock> clocks_in_touch(const NodeContext& node) {
  std::vector<peers::Heartbeat> heartbeats = node.heartbeats();
  const FeedTime local(os::local_now().time_since_epoch());
  std::vector<sequencer::ServerClock> clocks;
  clocks.reserve(heartbeats.size());
  for (peers::Heartbeat& heartbeat : heartbeats)
    clocks.push_back({std::move(heartbeat.name), heartbeat.wall - local, heartbeat.synchronised});
  return clocks;
}

}  // namespace

LeaderSession::LeaderSession(NodeContext& node, Epoch epoch, sequencer::FeedClock& clock)
    : node_(node), epoch_(epoch), clock_(clock), sequencer_(node.pool.as_for_each()) {
  node_.monitor.sending_in(epoch);
  node_.leader_inbox.open(epoch);
}

LeaderSession::~LeaderSession() {
  node_.transmitter.with_broadcaster([](broadcast::Broadcaster& broadcaster) { broadcaster.stand_down(); });
  node_.leader_inbox.close();
}

sequencer::Entry LeaderSession::compose(const failover::Append& order) {
  const StateMachine& state_machine = node_.state_machine;
  node_.leader_inbox.move_into(work_);
  sequencer::Entry entry{
      .lineage = state_machine.lineage(), .epoch = epoch_, .broadcaster = node_.config.name};
  entry.commit.version = state_machine.version() + 1;

  entry.successor = order.successor;
  const sequencer::FeedClock::Review timing = clock_.review(
      clocks_in_touch(node_), state_machine.controls().clocks, state_machine.time_floor(), os::local_now());
  refusing_ = timing.doubt.empty() ? order.refusal : timing.doubt;
  sequencer::Admission admission{.closed = refusing_};
  const Version heard = node_.monitor.view().watermark.heard;
  node_.transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    broadcaster.heard(heard);
    entry.bookmark = broadcaster.bookmark(os::local_now());
    admission.largest = broadcaster.largest_report();
    admission.room = std::min(broadcaster.report_room(), admission.largest);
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
  timing.stamp(entry.commit, state_machine.time_floor(), now);
  KESTREL_ASSERT(entry.commit.time > state_machine.time_floor());
  entry.commit.schema_version = entry.schema ? entry.schema->version : state_machine.store().schema().version;
  if (state_machine.time() != FeedTime{})
    node_.publishers.last_version_at(now -
                                     std::max(entry.commit.time - state_machine.time(), Duration::zero()));
  entry.commit.silent_publishers =
      node_.publishers.silent(state_machine.silent_publishers(), now, node_.access.removed());
  entry.signs_of_life = node_.publishers.news(now);
  entry.commit.silent_scopes =
      node_.publishers.scopes(entry.commit.silent_publishers, state_machine.store().schema());

  sequencer::Controls wanted = wanted_controls();
  wanted.clocks = timing.record;
  if (wanted != state_machine.controls()) entry.controls = std::move(wanted);
  entry.watermark = node_.monitor.view().watermark;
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
    for (sequencer::ForwardRequest& request : std::exchange(work_.requests, {}))
      sequencer_.add(std::move(request), now);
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

void LeaderSession::send_after(Version version) {
  node_.transmitter.with_broadcaster(
      [&](broadcast::Broadcaster& broadcaster) { broadcaster.take_over(epoch_, version, os::local_now()); });
  node_.transmitter.wake();
}

std::optional<std::string> LeaderSession::asked_successor() {
  node_.leader_inbox.move_into(work_);
  return work_.successor;
}

}  // namespace kestrel::node
