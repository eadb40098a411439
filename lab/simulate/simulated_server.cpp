#include "lab/simulate/simulated_server.h"

#include "server/checkpoint/checkpoint_codec.h"
#include "server/sequencer/timing.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::size_t kSocketPackets = 4000;
constexpr std::size_t kMostMessagesHeld = 20;
constexpr double kLogQuotaBytes = 4e9;
/// A server that is behind applies no more than this in one turn.
constexpr int kMostStepsInTurn = 60;

checkpoint::Checkpoint written_and_read(checkpoint::Snapshot snapshot) {
  std::vector<Bytes> pieces;
  checkpoint::encode_checkpoint(std::move(snapshot),
                                [&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  auto next = pieces.begin();
  return checkpoint::decode_checkpoint(
      [&] { return next == pieces.end() ? std::nullopt : std::optional<ByteView>(*next++); });
}

}  // namespace

SimulatedServer::SimulatedServer(Dice dice, ServerRoom& room, std::size_t index, Time now)
    : dice_(dice),
      room_(room),
      index_(index),
      now_(now),
      booted_(dice_.span(10s, 1000h)),
      parts_(disk().config, host()),
      core_(parts_, clock()) {}

engine::Host SimulatedServer::host() {
  return {.air = {disk().key, disk().config.air.settings},
          .origin = dice_.bits() | 1U,
          .highest_air = disk().highest_air,
          .write_highest_air =
              [this](peers::AirRank rank) {
                disk().highest_air = rank;
                return true;
              },
          .clock = [this] { return clock(); },
          .slow_jobs = [this](std::function<void()> job) { slow_jobs_.push_back(std::move(job)); },
          .heavy_plans = [this](std::function<void()> job) { heavy_plans_.push_back(std::move(job)); },
          .early_plans = [this](std::function<void()> job) { early_plans_.push_back(std::move(job)); },
          .overlap = room_.overlap};
}

void SimulatedServer::reload() {
  reload_due_ = parts_.transmitter.gate().is_shut();
  if (!reload_due_) parts_.transmitter.reload({disk().key, disk().config.air.settings});
}

engine::Gauges SimulatedServer::gauges() const {
  return {.now = clock(),
          .wall = kBeginning + now_ + troubles().wall_error,
          .checkpoint = held_,
          .writing_checkpoint = writing_.has_value(),
          .log_reachable = true,
          .commit_timed_at = clock(commit_timed_at_),
          .commit_time = commit_time_,
          .quota_used = static_cast<double>(room_.log.bytes()) / kLogQuotaBytes};
}

void SimulatedServer::work(Time now, const uplink::Transmitter::Send& send) {
  now_ = now;
  transmit(send);  // First, so that a deposed sender wakes before it learns the news.
  if (!troubles().runs(now)) return;
  for (const auto& message : std::exchange(mailbox_, {})) message(*this);
  if (room_.log.serves(index_)) {
    commit_time_ = room_.log.commit_time(index_);
    commit_timed_at_ = now_;
  }
  if (writing_ && now_ >= writing_->first)
    keep(written_and_read(std::exchange(writing_, std::nullopt)->second));
  run_jobs();
  forward_batches();
  run_core(send);
}

void SimulatedServer::transmit(const uplink::Transmitter::Send& send) {
  if (now_ < applying_until_) return;
  uplink::Transmitter& transmitter = parts_.transmitter;
  if (wakes(transmitter.making_wakeup(), next_making_)) next_making_ = now_ + transmitter.make_packets();
  if (std::optional<Bytes> probe = parts_.uplinks.take_probe(clock())) send({*std::move(probe)});
  if (wakes(transmitter.sending_wakeup(), next_send_)) next_send_ = now_ + transmitter.send_packets(send);
}

void SimulatedServer::run_jobs() {
  // As with several threads, a job may overtake an earlier one.
  for (std::size_t left = dice_.chance(0.5) ? dice_.below(2 * slow_jobs_.size() + 1) : 0;
       left > 0 && !slow_jobs_.empty(); --left) {
    const auto job = slow_jobs_.begin() + static_cast<std::ptrdiff_t>(dice_.count(1, slow_jobs_.size()) - 1);
    (*job)();
    slow_jobs_.erase(job);
  }
  run_plan(heavy_plans_, 0.1);
  run_plan(early_plans_, 0.6);
}

void SimulatedServer::run_plan(Jobs& plans, double chance) {
  if (plans.empty() || !dice_.chance(chance)) return;
  plans.front()();
  plans.pop_front();
  step_due_ = true;
}

void SimulatedServer::run_core(const uplink::Transmitter::Send& send) {
  const engine::StateMachine& state = parts_.state_machine;
  for (int steps = 0; steps < kMostStepsInTurn && now_ >= applying_until_ && troubles().runs(now_); ++steps) {
    const Version before = state.loaded() ? state.version() : 0;
    if (!take_step()) return;
    if (reload_due_) reload();
    if (state.loaded() && state.version() == before + 1) applying_until_ = now_ + troubles().work;
    transmit(send);
  }
}

bool SimulatedServer::take_step() {
  if (call_) {
    const bool marks = std::holds_alternative<engine::WriteMarker>(call_->request);
    if (!room_.log.answers(*call_) &&
        now_ - call_->began < (marks ? engine::kMarkerTimeout : engine::kLogTimeout))
      return false;
    carry_out(end_call());
    return true;
  }
  if (follower_ && !news_) news_ = room_.log.news(index_, *follower_, clock());
  if (news_ && !step_due_ && core_.takes_news()) {
    step_due_ = true;
    carry_out(core_.hear(*std::exchange(news_, std::nullopt), clock()));
    return true;
  }
  if (!std::exchange(step_due_, false) && clock() < core_.next_step()) return false;
  carry_out(core_.step(gauges(), news_.has_value()));
  return true;
}

engine::Effects SimulatedServer::end_call() {
  const std::shared_ptr<const SimulatedLog::Call> call = std::exchange(call_, nullptr);
  const bool answered = room_.log.answers(*call);
  const etcd_log::LogResult result = answered ? call->result.value() : etcd_log::LogResult::kUnknown;
  if (std::holds_alternative<engine::WriteMarker>(call->request))
    return core_.marker_written(answered ? std::optional(call->head) : std::nullopt, clock());
  if (std::holds_alternative<failover::Claim>(call->request)) return core_.claim_ended(result, clock());
  return core_.append_ended(result, clock(call->began), clock());
}

void SimulatedServer::carry_out(engine::Effects effects) {
  for (const std::string& warning : effects.warnings) room_.on_warning(index_, warning);
  if (effects.stop_following) {
    follower_.reset();
    news_.reset();
  }
  if (effects.follow) follower_ = {*effects.follow, parts_.state_machine.lineage()};
  if (effects.trim) room_.log.trim(index_, *effects.trim);
  if (effects.checkpoint) writing_.emplace(now_ + dice_.span(5ms, 1s), std::move(*effects.checkpoint));
  if (!effects.errand) return;
  std::visit(
      [this]<typename Errand>(Errand& errand) {
        if constexpr (std::is_same_v<Errand, engine::LoadCheckpoint>) {
          carry_out(core_.checkpoint_loaded(load(errand), clock()));
        } else if constexpr (std::is_same_v<Errand, engine::FetchCheckpoint>) {
          carry_out(core_.checkpoint_fetched(fetch(errand), clock()));
        } else {
          call_ = room_.log.call(index_, std::move(errand));
        }
      },
      *effects.errand);
}

bool SimulatedServer::load(const engine::LoadCheckpoint& errand) {
  if (disk().checkpoints.empty()) return false;
  const checkpoint::Checkpoint& newest = disk().checkpoints.back();
  if (!errand.takes(newest.lineage, newest.store.version())) return false;
  parts_.state_machine.install(newest);
  held_ = {newest.lineage, newest.store.version()};
  return true;
}

bool SimulatedServer::fetch(const engine::FetchCheckpoint& errand) {
  const auto source = std::ranges::find_if(errand.servers, [&](const std::string& name) {
    return room_.machines.linked(index_, server_index(name), now_) &&
           !room_.disks[server_index(name)].checkpoints.empty();
  });
  if (source == errand.servers.end()) return false;
  writing_.reset();
  keep(room_.disks[server_index(*source)].checkpoints.back());
  return load({});
}

void SimulatedServer::keep(checkpoint::Checkpoint checkpoint) {
  held_ = {checkpoint.lineage, checkpoint.store.version()};
  disk().checkpoints.push_back(std::move(checkpoint));
  if (disk().checkpoints.size() > 2) disk().checkpoints.pop_front();
}

void SimulatedServer::receive(const std::shared_ptr<const Bytes>& datagram, Time arrival) {
  if (socket_.size() < kSocketPackets) {
    socket_.emplace_back(arrival, datagram);
  } else {
    ++dropped_;
  }
}

void SimulatedServer::listen(Time now) {
  now_ = now;
  if (now_ >= troubles().monitor_starved_until && (!socket_.empty() || now_ >= next_listen_)) {
    for (; !socket_.empty(); socket_.pop_front()) {
      parts_.uplinks.receive(*socket_.front().second, clock(socket_.front().first));
      parts_.monitor.receive(*socket_.front().second, clock(socket_.front().first));
    }
    parts_.uplinks.advance(dropped_, clock());
    parts_.monitor.advance(clock());
    parts_.awaited_report.listened_until(clock());
    next_listen_ = now_ + 50ms;
  }
  send_heartbeats();
  knock();
  if (!wakes(parts_.forwarder.news_wakeup(), next_settle_)) return;
  parts_.forwarder.settle(clock());
  next_settle_ = now_ + sequencer::kHeartbeatInterval;
}

bool SimulatedServer::ask(std::size_t to, std::function<void(SimulatedServer&)> message) {
  SimulatedServer* peer = room_.servers[to].get();
  if (peer == nullptr || !room_.machines.reaches(index_, to, now_)) return false;
  if (!room_.machines[to].runs(now_)) {
    if (peer->mailbox_.size() < kMostMessagesHeld) peer->mailbox_.push_back(std::move(message));
    return false;
  }
  peer->now_ = now_;
  message(*peer);
  return room_.machines.reaches(to, index_, now_);
}

void SimulatedServer::send_heartbeats() {
  std::optional<peers::Heartbeat> heartbeat;
  for (std::size_t to = 0; to < room_.servers.size(); ++to) {
    if (to == index_ ||
        !wakes(parts_.peers.wakeup_for(parts_.config.servers[to].name), next_heartbeat_.at(to)))
      continue;
    next_heartbeat_.at(to) = now_ + sequencer::kHeartbeatInterval;
    if (!heartbeat) heartbeat = peers::decode_heartbeat(encode_heartbeat(parts_.own_heartbeat(gauges())));
    ask(to, [sent = *heartbeat](SimulatedServer& peer) { peer.parts_.take_heartbeat(sent, peer.clock()); });
  }
}

void SimulatedServer::knock() {
  const auto silence = parts_.silent_broadcaster(clock());
  if (!silence) return;
  const std::size_t to = server_index(silence->server);
  parts_.peers.note_knock(silence->server, silence->since,
                          room_.servers[to] && room_.machines.reaches(index_, to, now_) &&
                              room_.machines.reaches(to, index_, now_));
}

void SimulatedServer::forward_batches() {
  if (forward_failed_ ? now_ < next_forward_ : !wakes(parts_.forwarder.request_wakeup(), next_forward_))
    return;
  using enum ingest::BatchForwarder::Forwarding;
  const auto send = [this](const sequencer::ForwardRequest& request, const std::string& broadcaster) {
    room_.on_forward(request);
    return deliver(request, server_index(broadcaster));
  };
  ingest::BatchForwarder::Forwarding done = kDelivered;
  while (done == kDelivered) done = parts_.forwarder.forward(send, clock());
  forward_failed_ = done == kFailed;
  next_forward_ = now_ + (forward_failed_ ? dice_.span(5ms, 200ms) : sequencer::kHeartbeatInterval);
}

bool SimulatedServer::deliver(const sequencer::ForwardRequest& request, std::size_t to) {
  if (to == index_) return parts_.leader_inbox.offer(request, clock());
  const auto taken = std::make_shared<bool>(false);
  const bool answered = ask(to, [taken, bytes = encode_forward_request(request)](SimulatedServer& peer) {
    *taken = peer.parts_.take_request(sequencer::decode_forward_request(bytes), peer.clock());
  });
  // Now and then an answer is late for no reason, and the request is sent twice.
  return answered && *taken && !dice_.chance(0.002);
}

}  // namespace kestrel::lab::simulate
