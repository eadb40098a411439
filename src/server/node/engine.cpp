#include "server/node/engine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"

namespace kestrel::node {
namespace {

constexpr Duration kLogTimeout = std::chrono::seconds(2);
constexpr Duration kRetryPause = std::chrono::milliseconds(50);

failover::Settings failover_settings(const settings::ServerConfig& config) {
  return {server_names(config), config.name, config.air.link_delay, config.checkpoint_interval};
}

failover::ServerView view_of(const peers::Heartbeat& heartbeat) {
  return {.name = heartbeat.name,
          .age = heartbeat.age,
          .ready = heartbeat.ready,
          .broadcasting = heartbeat.broadcasting,
          .disk_full = heartbeat.disk_full,
          .commit_time = heartbeat.commit_time,
          .newest_heard = heartbeat.newest_heard,
          .checkpoint = heartbeat.checkpoint.value_or(0)};
}

failover::LinkHealth::Report report_of(const Commit& commit, FeedTime time,
                                       std::uint64_t rate_bits_per_second) {
  Bytes bytes;
  Writer out(bytes);
  write_commit(out, commit);
  const double bits = 8.0 * static_cast<double>(bytes.size());
  return {commit.version, time, bytes.size(), from_seconds(bits / static_cast<double>(rate_bits_per_second))};
}

}  // namespace

Engine::Engine(NodeContext& node) : node_(node), clock_(node.config.servers.size()) {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Engine::check() const {
  if (failed_) std::rethrow_exception(failure_);
}

void Engine::run(const std::stop_token& stop) {
  try {
    while (!stop.stop_requested()) {
      if (core_) {
        step();
      } else {
        join(stop);
        review_rank();
      }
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
  core_.emplace(failover_settings(node_.config),
                failover::Base{state_machine.base(), state_machine.starts_lineage()}, state_machine.version(),
                *marker, os::local_now());
  marker_ = marker->version;
  status_.role = failover::Role::kCatchingUp;
  inbox_.emplace(node_.log, state_machine.version());
}

void Engine::part_from_log(const std::string& reason) {
  session_.reset();
  core_.reset();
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
  status_.stamp_lead = {};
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
  const std::optional<sequencer::LogInbox::Event> event = inbox_->take(core_->next_step() - os::local_now());
  if (event) std::visit([this](const auto& news) { handle(news); }, *event);
  review_rank();
  if (!core_) return;
  failover::Observation seen = observe();
  seen.log_has_news = event && !inbox_->empty();
  const failover::Effects effects = core_->step(seen, os::local_now());
  carry_out(effects);
  if (effects.claim) claim(*effects.claim);
  if (effects.append) append(*effects.append);
  node_.forwarder.reaired(core_->reaired());
}

failover::Observation Engine::observe() {
  std::vector<peers::Heartbeat> heartbeats = node_.heartbeats();
  failover::Observation seen{.self = view_of(heartbeats.back()),
                             .watermark = heartbeats.back().watermark,
                             .leaving = leaving_,
                             .asked_successor = session_ ? session_->asked_successor() : std::nullopt,
                             .quota_used = node_.log.quota_used(),
                             .report_interval = node_.transmitter.report_interval()};
  seen.self.ready = status_.may_send();
  heartbeats.pop_back();
  std::ranges::transform(heartbeats, std::back_inserter(seen.peers), view_of);
  if (seen.watermark.given_up > core_->reaired()) {
    node_.transmitter.with_broadcaster(
        [&](const broadcast::Broadcaster& broadcaster) { seen.cycle = broadcaster.status().cycle; });
  }
  return seen;
}

void Engine::carry_out(const failover::Effects& effects) {
  if (!effects.warning.empty()) node_.warnings.warn(effects.warning);
  if (effects.stand_down) session_.reset();
  if (effects.lead) {
    spdlog::info("broadcasting from version {}, in epoch {}", node_.state_machine.version() + 1,
                 *effects.lead);
    ++status_.takeovers;
    session_.emplace(node_, *effects.lead, clock_);
  }
  if (effects.give_up) node_.learn(node_.state_machine.lineage(), *effects.give_up);
  if (effects.send_after) session_->send_after(*effects.send_after);
  if (effects.trim) node_.trimmer.trim(*effects.trim);
}

void Engine::resign() {
  if (core_) carry_out(core_->resign());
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
  if (!barred.empty()) resign();
  if (std::exchange(status_.barred, barred) != barred && status_.role >= failover::Role::kStandby)
    open_or_bar_forwarder();
}

void Engine::follow_key(std::uint32_t current) {
  const std::uint32_t key = node_.transmitter.key_serial();
  const std::uint32_t offered = node_.transmitter.offered_key_serial();
  if (key == current || offered == key || offered < current) return;
  // A key is committed before it signs anything, as a session's first entry sees to.
  if (offered != node_.state_machine.controls().key_serial) resign();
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
  resign();  // Another server wrote this, and applying it must not let this one send.
  sequencer::Entry entry = sequencer::decode_entry(delivered.entry);
  if (entry.lineage != node_.state_machine.lineage()) return part_from_log("the feed has a new lineage");
  if (delivered.version > marker_) clock_.observe(entry.commit, delivered.arrival);
  // The feed clock dates an entry that comes late or is replayed.
  if (const std::optional<FeedTime> time = clock_.read(delivered.arrival);
      time && entry.commit.set_back == clock_.set_back()) {
    node_.publishers.take(entry.signs_of_life,
                          delivered.arrival - std::max(*time - entry.commit.reading(), Duration::zero()));
  }
  apply(std::move(entry), delivered.entry.size(), delivered.arrival);
}

void Engine::handle(const etcd_log::LogHead& head) {
  if (head.lineage != node_.state_machine.lineage()) return part_from_log("the feed has a new lineage");
  carry_out(core_->head_seen(head, os::local_now()));
}

void Engine::handle(sequencer::LogInbox::Trimmed /*trimmed*/) {
  spdlog::warn("the log has been trimmed past version {}", node_.state_machine.version());
  left_behind_ = true;
  part_from_log("the server is catching up");
}

void Engine::apply(sequencer::Entry entry, std::size_t entry_bytes, Instant alive_at) {
  node_.state_machine.apply(entry, alive_at);
  node_.learn(entry.lineage, entry.watermark);
  node_.checkpoints.applied(node_.state_machine, entry_bytes, entry.watermark.heard);

  status_.applied_at = os::local_now();
  status_.stamp_lead = entry.commit.lead;
  const Duration gap = entry.commit.reading() - std::exchange(last_reading_, entry.commit.reading());
  elapsed_ += std::clamp(gap, Duration::zero(), kOnAirDeadline);
  const failover::AppliedEntry applied{
      entry.epoch, entry.broadcaster, entry.successor, entry_bytes,
      report_of(entry.commit, elapsed_, node_.transmitter.rate_bits_per_second())};
  carry_out(core_->applied(applied, status_.applied_at));
  status_.epoch = entry.epoch;
  status_.broadcaster = entry.broadcaster;
  status_.silent_publishers = entry.commit.silent_publishers;
  status_.log_bytes += entry_bytes;
  node_.forwarder.applied(std::move(entry));
}

bool Engine::clock_runs() {
  // A server that was still replaying saw the last entries late, so another may know the time better.
  const std::vector<peers::Heartbeat> heartbeats = node_.heartbeats();
  for (const peers::Heartbeat& heartbeat : heartbeats) {
    if (heartbeat.feed_time) clock_.keep_up_with(*heartbeat.feed_time, heartbeat.set_back, os::local_now());
  }
  return clock_.may_lead(heartbeats.size(), node_.state_machine.controls().clocks, os::local_now());
}

void Engine::claim(const failover::Claim& order) {
  const etcd_log::LogResult result =
      clock_runs() ? node_.log.take_over(order.epoch, order.version, node_.config.name, kLogTimeout)
                   : etcd_log::LogResult::kRefused;
  carry_out(core_->claim_ended(result, os::local_now()));
}

void Engine::append(const failover::Append& order) {
  const Instant started = os::local_now();
  sequencer::Entry entry = session_->compose(order);
  const Bytes bytes = sequencer::encode_entry(entry);
  if (!entry.successor.empty()) {
    spdlog::info("handing over to {}", entry.successor);
    session_.reset();  // The successor starts as soon as it sees the entry.
  }
  const Instant began = os::local_now();
  const etcd_log::LogResult result = node_.log.append(entry.epoch, entry.commit.version, bytes, kLogTimeout);
  const Instant appended = os::local_now();
  carry_out(core_->append_ended(result, bytes.size(), began, appended));
  if (result != etcd_log::LogResult::kCommitted) return;
  clock_.confirm();
  apply(std::move(entry), bytes.size(), core_->lease_start());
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
  status_.set_back = clock_.set_back();
  status_.unheard_for = core_ ? core_->unheard_for(now) : Duration::zero();
  status_.takeover_timeout = core_ ? core_->takeover_timeout() : kTakeoverTimeout;
  status_.refusing = session_ ? session_->refusing() : status_.barred;
  node_.node_status.set(status_);
}

}  // namespace kestrel::node
