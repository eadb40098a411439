#include "server/node/engine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

constexpr Duration kLogTimeout = std::chrono::seconds(2);
constexpr Duration kRetryPause = std::chrono::milliseconds(50);
/// Standbys try in turn, so that they seldom race. A race would be safe all the same.
constexpr Duration kTakeoverStagger = std::chrono::milliseconds(30);

}  // namespace

Engine::Engine(NodeContext& node)
    : node_(node), clock_(node.config.servers.size()), link_health_(node.config.air.link_delay) {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Engine::check() const {
  if (failed_) std::rethrow_exception(failure_);
}

void Engine::run(const std::stop_token& stop) {
  try {
    while (!stop.stop_requested()) {
      inbox_ ? step() : join(stop);
      review_rank();
      publish_status();
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
  part_from_log("the server is stopping");
}

void Engine::join(const std::stop_token& stop) {
  StateMachine& state_machine = node_.state_machine;
  if (!state_machine.loaded() && node_.checkpoints.load(state_machine, std::nullopt)) {
    enter_lineage();
    left_behind_ = false;
  }
  const std::optional<etcd_log::LogHead> marker = node_.log.write_marker(std::chrono::milliseconds(500));
  if (!marker) return os::pause(stop, kRetryPause);

  const auto continues = [&] { return state_machine.loaded() && state_machine.lineage() == marker->lineage; };
  if (!continues()) left_behind_ = !node_.checkpoints.load(state_machine, marker->lineage);
  if (left_behind_) {
    if (node_.checkpoints.fetch(state_machine, marker->lineage, node_.peers.live(os::local_now()), stop)) {
      left_behind_ = false;
      return;
    }
    node_.warnings.warn("waiting for a server that holds a checkpoint from which the log continues");
    return os::pause(stop, 4 * kRetryPause);
  }
  if (state_machine.version() > marker->version) {
    throw std::runtime_error(
        fmt::format("the checkpoint is at version {}, but the log of its lineage ends at {}",
                    state_machine.version(), marker->version));
  }
  enter_lineage();
  link_health_ = failover::LinkHealth(node_.config.air.link_delay);
  head_ = *marker;
  marker_ = marker->version;
  successor_.clear();
  claimed_ = 0;
  last_sign_of_life_ = os::local_now();
  status_.role = failover::Role::kCatchingUp;
  inbox_.emplace(node_.log, state_machine.version());
}

void Engine::part_from_log(const std::string& reason) {
  session_.reset();
  inbox_.reset();
  node_.forwarder.abandon(reason);
  status_.role = failover::Role::kStarting;
  publish_status();
}

void Engine::enter_lineage() {
  if (node_.monitor.view().lineage == node_.state_machine.lineage()) return;
  // The old lineage's time must not pass into the new one, through this clock or through a heartbeat.
  clock_ = sequencer::FeedClock(node_.config.servers.size());
  status_.feed_offset.reset();
  publish_status();
  node_.monitor.listen_for(node_.state_machine.lineage());
}

void Engine::step() {
  if (status_.role == failover::Role::kCatchingUp && node_.state_machine.version() >= marker_ &&
      node_.monitor.view().has_listened) {
    spdlog::info("caught up at version {}", node_.state_machine.version());
    status_.role = failover::Role::kStandby;
    open_or_bar_forwarder();
  }
  const Instant due = session_ ? session_->next_entry_due() : takeover_due();
  const Duration wait = std::min(due - os::local_now(), kRetryPause);
  const std::optional<sequencer::LogInbox::Event> event = inbox_->take(wait);
  link_health_.heard(node_.monitor.view().watermark, os::local_now());
  if (event) return std::visit([this](const auto& news) { handle(news); }, *event);
  if (os::local_now() >= due) session_ ? append_entry() : try_takeover();
}

void Engine::review_rank() {
  if (!node_.state_machine.loaded()) return;
  const peers::AirRank heard = node_.highest_air.get();
  const peers::AirRank committed{node_.state_machine.controls().key_serial, node_.state_machine.lineage()};
  const std::uint32_t current = std::max(committed.key_serial, heard.key_serial);
  follow_key(current);
  const std::uint32_t key = node_.transmitter.key_serial();
  // Sending under a later key retires the current one, and those left must still make a majority.
  status_.holding_back = key > current && node_.holders_of_key(key) <= node_.config.servers.size() / 2;
  const std::string barred = peers::why_ignored(key, committed, heard);
  node_.monitor.vouch(barred.empty());
  if (!barred.empty()) session_.reset();
  if (std::exchange(status_.barred, barred) != barred && status_.role >= failover::Role::kStandby)
    open_or_bar_forwarder();
}

void Engine::follow_key(std::uint32_t current) {
  const std::uint32_t key = node_.transmitter.key_serial();
  const std::uint32_t offered = node_.transmitter.offered_key_serial();
  if (key == current || offered == key || offered < current) return;
  // A key is committed before it signs anything, as a session's first entry sees to.
  if (offered != node_.state_machine.controls().key_serial) session_.reset();
  node_.transmitter.use_offered_key(offered);
}

void Engine::open_or_bar_forwarder() {
  if (!status_.barred.empty()) {
    spdlog::error("neither sending nor answering: {}", status_.barred);
    node_.forwarder.abandon(status_.barred);
  } else if (!leaving_) {
    node_.forwarder.open();
  }
}

void Engine::handle(const sequencer::LogInbox::Delivered& delivered) {
  if (delivered.version <= node_.state_machine.version()) return;
  session_.reset();  // Another server wrote this, and applying it must not let this one send.
  sequencer::Entry entry = sequencer::decode_entry(delivered.entry);
  if (entry.lineage != node_.state_machine.lineage()) return part_from_log("the feed has a new lineage");
  if (delivered.version > marker_) clock_.observe(entry.commit.time, delivered.arrival);
  apply(std::move(entry), delivered.entry.size(), delivered.arrival);
}

void Engine::handle(const etcd_log::LogHead& head) {
  if (head.lineage != node_.state_machine.lineage()) return part_from_log("the feed has a new lineage");
  if (head.epoch < head_.epoch) return;
  last_sign_of_life_ = os::local_now();
  if (head.epoch == head_.epoch) return;
  session_.reset();
  head_ = head;
  successor_.clear();
  if (head.epoch == claimed_ && head.holder == node_.config.name && status_.may_send())
    begin_session(head.epoch);
}

void Engine::handle(sequencer::LogInbox::Trimmed /*trimmed*/) {
  spdlog::warn("the log has been trimmed past version {}", node_.state_machine.version());
  left_behind_ = true;
  part_from_log("the server is catching up");
}

void Engine::apply(sequencer::Entry entry, std::size_t entry_bytes, Instant alive_at) {
  // Until the entry arrives, or on the broadcaster until it commits: the silence that a standby has to bear.
  const Duration silence = os::local_now() - status_.applied_at;
  if (status_.role >= failover::Role::kStandby)
    stalls_.note(silence - node_.transmitter.report_interval(), os::local_now());
  node_.state_machine.apply(entry, alive_at);
  node_.learn(entry.lineage, entry.watermark);
  node_.checkpoints.applied(node_.state_machine, entry_bytes, entry.watermark.heard);

  // Silence is counted from the end of the work, since the broadcaster has had the same work to do.
  last_sign_of_life_ = os::local_now();
  const double bits = 8.0 * static_cast<double>(entry.commit.changes.size());
  const auto rate = static_cast<double>(node_.transmitter.rate_bits_per_second());
  link_health_.committed(entry.commit, from_seconds(bits / rate), last_sign_of_life_);
  if (entry.epoch != status_.epoch) link_health_.epoch_began();
  if (entry.epoch >= head_.epoch) {
    head_ = {entry.epoch, entry.broadcaster, entry.commit.version, entry.lineage};
    successor_ = entry.successor;
  }
  status_.epoch = entry.epoch;
  status_.broadcaster = entry.broadcaster;
  status_.applied_at = last_sign_of_life_;
  status_.silent_publishers = entry.commit.silent_publishers;
  status_.log_bytes += entry_bytes;
  node_.forwarder.applied(std::move(entry));
}

Instant Engine::takeover_due() const {
  if (!status_.may_send()) return os::local_now() + kRetryPause;
  if (successor_ == node_.config.name) return last_sign_of_life_;
  const std::vector<std::string> order = servers_after(node_.config, head_.holder);
  const auto turn = std::ranges::find(order, node_.config.name) - order.begin();
  return last_sign_of_life_ + stalls_.timeout(kTakeoverTimeout) + turn * kTakeoverStagger;
}

bool Engine::clock_runs() {
  // A server that was still replaying saw the last entries late, so another may know the time better.
  const std::vector<peers::Heartbeat> heartbeats = node_.heartbeats();
  for (const peers::Heartbeat& heartbeat : heartbeats) {
    if (heartbeat.feed_time) clock_.keep_up_with(*heartbeat.feed_time, os::local_now());
  }
  return clock_.start(walls_of(heartbeats), node_.state_machine.time_floor(), os::local_now());
}

void Engine::try_takeover() {
  if (leaving_ || !status_.may_send()) return;
  etcd_log::LogResult result = etcd_log::LogResult::kRefused;
  if (clock_runs()) {
    claimed_ = head_.epoch + 1;
    result = node_.log.take_over(head_.epoch, node_.state_machine.version(), node_.config.name, kLogTimeout);
  }
  if (result == etcd_log::LogResult::kCommitted) return begin_session(claimed_);
  successor_.clear();
  last_sign_of_life_ = os::local_now() - stalls_.timeout(kTakeoverTimeout) + kRetryPause;
}

void Engine::begin_session(Epoch epoch) {
  spdlog::info("broadcasting from version {}, in epoch {}", node_.state_machine.version() + 1, epoch);
  head_.epoch = epoch;
  head_.holder = node_.config.name;
  successor_.clear();
  claimed_ = 0;
  ++status_.takeovers;
  session_.emplace(node_, epoch, clock_, link_health_);
}

void Engine::append_entry() {
  KESTREL_ASSERT(session_->epoch() == head_.epoch);
  const Instant started = os::local_now();
  sequencer::Entry entry = session_->compose(leaving_);
  const Bytes bytes = sequencer::encode_entry(entry);
  if (!entry.successor.empty()) {
    spdlog::info("handing over to {}", entry.successor);
    session_.reset();  // The successor starts as soon as it sees the entry.
  }
  // Standbys count their timeout from the commit, so a sender that counts from before it stops first.
  const Instant began = os::local_now();
  const etcd_log::LogResult result = node_.log.append(entry.epoch, entry.commit.version, bytes, kLogTimeout);
  const Instant appended = os::local_now();
  if (result != etcd_log::LogResult::kCommitted) {
    spdlog::warn("standing down: {}", result == etcd_log::LogResult::kRefused
                                          ? "another server has taken over"
                                          : "the log does not answer");
    last_sign_of_life_ = os::local_now();
    return session_.reset();
  }
  apply(std::move(entry), bytes.size(), began);
  if (session_) session_->committed(began);
  account({began - started, appended - began, os::local_now() - appended});
}

void Engine::account(const failover::StageTimes& took) {
  status_.busy.planning += took.planning;
  status_.busy.appending += took.appending;
  status_.busy.applying += took.applying;
  if (took.planning + took.appending + took.applying < kTakeoverTimeout * 2 / 3) return;
  spdlog::warn("version {} was slow: {:.3f} s to plan, {:.3f} s to commit and {:.3f} s to apply",
               node_.state_machine.version(), seconds(took.planning), seconds(took.appending),
               seconds(took.applying));
}

void Engine::publish_status() {
  const StateMachine& state_machine = node_.state_machine;
  const Instant now = os::local_now();
  if (state_machine.loaded()) node_.access.committed(state_machine.controls().publishers);
  if (status_.role >= failover::Role::kStandby)
    status_.role = session_ ? failover::Role::kBroadcaster : failover::Role::kStandby;
  status_.leaving = leaving_;
  status_.lineage = state_machine.loaded() ? state_machine.lineage() : 0;
  status_.version = state_machine.loaded() ? state_machine.version() : 0;
  status_.base = state_machine.base();
  status_.records = state_machine.loaded() ? state_machine.store().record_count() : 0;
  if (const auto time = clock_.read(now))
    status_.feed_offset = time->time_since_epoch() - now.time_since_epoch();
  status_.unheard_for = link_health_.unheard_for(now);
  status_.takeover_timeout = stalls_.timeout(kTakeoverTimeout);
  status_.refusing = session_ ? session_->refusing() : status_.barred;
  node_.node_status.set(status_);
}

}  // namespace kestrel::node
