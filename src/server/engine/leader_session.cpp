#include "server/engine/leader_session.h"

#include <algorithm>

#include "base/record/assert.h"
#include "server/etcd_log/replicated_log.h"
#include "server/resp/writer.h"

namespace kestrel::engine {
namespace {

/// Heavier work is planned on another thread, while empty entries show that the broadcaster is alive.
constexpr std::size_t kHeavyWeight = std::size_t{512} << 10U;
constexpr Duration kHeavyProposalWait = std::chrono::milliseconds(40);
constexpr std::size_t kLeastBytesFreedApart = std::size_t{16} << 10U;
/// How often the log restates when each publisher was last heard.
constexpr Version kVersionsForReminder = 8;
/// No other version commits while the log takes in the pieces of one entry.
constexpr Duration kLongestAppend = std::chrono::seconds(4);

/// By the quickest server, since one slow moment here says little, and a lasting one leads to a handover.
std::size_t most_logged(std::span<const peers::Heartbeat> heartbeats) {
  Duration quickest = heartbeats.back().commit_time;
  for (const peers::Heartbeat& heartbeat : heartbeats) {
    if (heartbeat.ready) quickest = std::min(quickest, heartbeat.commit_time);
  }
  const auto pieces =
      kLongestAppend / std::clamp<Duration>(quickest, std::chrono::milliseconds(1), kLongestAppend);
  return static_cast<std::size_t>(pieces) * etcd_log::kPieceBytes;
}

std::vector<sequencer::ServerClock> clocks_in_touch(std::span<const peers::Heartbeat> heartbeats,
                                                    Instant now) {
  const FeedTime local(now.time_since_epoch());
  std::vector<sequencer::ServerClock> clocks;
  clocks.reserve(heartbeats.size());
  for (const peers::Heartbeat& heartbeat : heartbeats)
    clocks.push_back({heartbeat.name, heartbeat.wall - local, heartbeat.synchronised});
  return clocks;
}

}  // namespace

LeaderSession::LeaderSession(SharedParts& node, etcd_log::LogHead log, Epoch epoch,
                             sequencer::FeedClock& clock, sequencer::LoggedWrites earlier)
    : node_(node),
      log_(std::move(log)),
      epoch_(epoch),
      clock_(clock),
      sequencer_(node.for_each, std::move(earlier)),
      silent_list_(node.state_machine.silent_publishers()) {
  node_.monitor.sending_in(epoch);
  node_.leader_inbox.open(epoch);
}

LeaderSession::~LeaderSession() {
  node_.transmitter.stand_down();
  node_.leader_inbox.close();
  const std::scoped_lock lock(loan_->mutex);
  loan_->ended = true;
}

void LeaderSession::begin(const failover::Append& order, std::span<const peers::Heartbeat> heartbeats,
                          Instant now) {
  const StateMachine& state_machine = node_.state_machine;
  node_.leader_inbox.move_into(work_);
  Draft& draft = draft_.emplace(Draft{.finish_by = now});
  sequencer::Entry& entry = draft.entry;
  entry = {.lineage = state_machine.lineage(), .epoch = epoch_, .broadcaster = node_.config.name};
  entry.commit.version = state_machine.version() + 1;

  entry.successor = order.successor;
  const sequencer::FeedClock::Review& timing = draft.timing = clock_.review(
      clocks_in_touch(heartbeats, now), state_machine.controls().clocks, state_machine.time_floor(), now);
  refusing_ = timing.doubt.empty() ? order.refusal : timing.doubt;
  sequencer::Admission admission{.closed = refusing_, .loads = state_machine.loads()};
  const sequencer::DeliveryWatermark watermark = node_.monitor.view().watermark;
  // Giving reports up is no sign that the feed is on air.
  uplink::Transmitter::Room air =
      node_.transmitter.room_for_entry(watermark.heard > watermark.given_up ? watermark.heard : 0);
  entry.bookmark = std::move(air.bookmark);
  admission.most_logged = most_logged(heartbeats);
  admission.log_memory_bytes =
      std::ranges::max(heartbeats, {}, &peers::Heartbeat::log_memory_bytes).log_memory_bytes;
  admission.largest = air.largest_report;
  admission.room = std::min(air.report_room, admission.largest);
  sequencer::Controls wanted = wanted_controls(heartbeats);
  admission.publishers = wanted.publishers;
  if (work_.schema && !heavy_proposal_) {
    if (work_.schema->version == state_machine.store().schema().version + 1) entry.schema = work_.schema;
    work_.schema.reset();
  } else if (entry.successor.empty()) {
    propose(draft, admission, now);
  }

  wanted.clocks = timing.record;
  if (wanted != state_machine.controls()) entry.controls = std::move(wanted);
}

std::optional<sequencer::Entry> LeaderSession::finish(Instant now) {
  const StateMachine& state_machine = node_.state_machine;
  if (draft_.value().awaits_heavy_proposal && heavy_proposal_.value().done()) {
    draft_->proposal = std::exchange(heavy_proposal_, std::nullopt)->take();
  } else if (now < draft_->finish_by) {
    return std::nullopt;
  }
  Draft draft = *std::exchange(draft_, std::nullopt);
  sequencer::Entry& entry = draft.entry;
  entry.footprints.emplace();
  if (draft.proposal) {
    entry.footprints = std::move(draft.proposal->footprints);
    entry.commit.changes = std::move(draft.proposal->changes);
    if (!entry.commit.changes.empty()) changes_ = std::move(draft.proposal->decoded);
    if (entry.commit.changes.size() >= kLeastBytesFreedApart)
      node_.heavy_plans([batches = std::move(draft.proposal->spent)]() mutable { batches.clear(); });
    entry.loads = std::move(draft.proposal->loads);
    for (const sequencer::Decision& decision : draft.proposal->decisions) {
      if (decision.writer.empty()) continue;
      resp::is_repeat(decision.receipt, state_machine.version())
          ? node_.publishers.repeated_write(decision.writer, now)
          : node_.publishers.judged_write(decision.writer, decision.receipt.status, now);
    }
    entry.outcomes = std::move(*draft.proposal).outcomes_at(entry.commit.version);
  }

  draft.timing.stamp(entry.commit, state_machine.time_floor(), now);
  KESTREL_ASSERT(entry.commit.time > state_machine.time_floor());
  state_machine.loads().stamp(entry.loads, entry.commit);
  entry.commit.schema_version = entry.schema ? entry.schema->version : state_machine.store().schema().version;
  if (state_machine.time() != FeedTime{})
    node_.publishers.last_version_at(
        now - std::max(entry.commit.time - state_machine.time(), Duration::zero()), state_machine.time());
  name_silent_publishers(entry, now);
  entry.signs_of_life = node_.publishers.news(now);
  if (entry.commit.version % kVersionsForReminder == 0 || !entry.successor.empty())
    entry.signs_of_life.merge(node_.publishers.reminder(state_machine.silent_publishers(), now));
  entry.watermark = node_.monitor.view().watermark;
  return std::move(entry);
}

void LeaderSession::name_silent_publishers(sequencer::Entry& entry, Instant now) {
  const std::vector<std::string>& before = node_.state_machine.silent_publishers();
  std::vector<std::string> names = node_.publishers.silent(before, now, node_.access.removed());
  wire::SilentList silent = node_.publishers.scopes(names, node_.state_machine.store().schema());
  for (const std::string& name : names) silent.try_emplace(name);
  const double link_bytes = static_cast<double>(node_.transmitter.rate_bits_per_second()) / 8 *
                            seconds(node_.transmitter.report_interval());
  silent_list_.write(silent, link_bytes, entry.commit);
  if (entry.commit.silent_part && names != before) entry.silent_publishers = std::move(names);
}

sequencer::Controls LeaderSession::wanted_controls(std::span<const peers::Heartbeat> heartbeats) const {
  sequencer::Controls controls = node_.state_machine.controls();
  controls.key_serial = std::max(controls.key_serial, node_.transmitter.key_serial());
  // A later key retires every server that lacks it, so one that still has a choice waits until all hold it.
  const std::uint32_t offered = node_.transmitter.offered_key_serial();
  if (offered > controls.key_serial && holders_of_key(heartbeats, offered) == node_.config.servers.size())
    controls.key_serial = offered;
  std::vector<sequencer::ListedCredentials> listed;
  for (const peers::Heartbeat& heartbeat : heartbeats) listed.push_back(heartbeat.credentials);
  // The batches of a heavy proposal were judged by the roster as it is, so that stays until they commit.
  if (heavy_proposal_) return controls;
  node_.access.hold_to_restore(controls, heartbeats, node_.peers, log_);
  node_.access.update(controls, listed);
  return controls;
}

void LeaderSession::propose(Draft& draft, sequencer::Admission admission, Instant now) {
  const StateMachine& state_machine = node_.state_machine;
  if (!heavy_proposal_) {
    for (sequencer::ForwardRequest& request : std::exchange(work_.requests, {}))
      sequencer_.add(std::move(request), now);
    admission.hurried = sequencer_.waiting_weight() < kHeavyWeight && !sequencer_.needs_time();
    if (admission.hurried) {
      draft.proposal = sequencer_.proposal(state_machine.store(), state_machine.retries(), admission, now);
      return;
    }
    // The entries committed meanwhile change no record and no receipt, so the proposal stays good.
    heavy_proposal_.emplace(node_.heavy_plans,
                            [=, this, loan = loan_, &state_machine, store = state_machine.store()]() mutable {
                              const store::Store snapshot = std::move(store);
                              const std::scoped_lock lock(loan->mutex);
                              if (loan->ended) return sequencer::Proposal();
                              return sequencer_.proposal(snapshot, state_machine.retries(), admission, now);
                            });
  }
  draft.awaits_heavy_proposal = true;
  if (!heavy_proposal_->done()) draft.finish_by = now + kHeavyProposalWait;
}

void LeaderSession::send_after(Version version) { node_.transmitter.take_over(epoch_, version); }

std::optional<std::string> LeaderSession::asked_successor() {
  node_.leader_inbox.move_into(work_);
  return work_.successor;
}

}  // namespace kestrel::engine
