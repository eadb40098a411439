// For tests: what the engine does around the shipped core, in a simulated world.
#pragma once

#include <map>

#include "server/failover/failover_core.h"
#include "server/failover/simulated_world.h"

namespace kestrel::failover::simulation {

inline std::string name_of(std::size_t server) { return "s" + std::to_string(server); }

struct Workload {
  std::size_t entry_bytes = 6000;
  Duration checkpoint_interval = 5s;
};

class Server {
 public:
  Server(World& world, Log& log, const Workload& workload, std::size_t index)
      : world_(world), log_(log), workload_(workload), index_(index) {}

  void tick() {
    if (machine().dead) crash();
    if (!machine().runs()) return;
    if (!core_) return join();
    if (log_.serves(index_)) commit_time_ = log_.commit_time(index_);
    if (call_) return follow_call();
    if (world_.now < busy_until_) return;
    if (applying_) finish_applying();
    const bool news = read_log();
    if (core_ && !applying_ && (news || stepped_ < version_ || world_.now >= core_->next_step())) step();
  }

  [[nodiscard]] ServerView view() const {
    const bool ready = core_ && version_ >= marker_ && world_.now > joined_ + 600ms;
    return {name_of(index_), {}, ready, epoch_.has_value(), false, commit_time_, tally.newest, checkpoint};
  }
  void hear_heartbeat(const Server& peer) {
    heartbeats_[peer.index_] = {peer.view(), world_.now};
    tally.merge(peer.tally.watermark);
  }
  [[nodiscard]] bool sends() const {
    return machine().runs() && sent_ && world_.now <= lease_start_ + kTakeoverTimeout;
  }
  std::optional<Version> take_report() {
    return sends() && *sent_ < version_ ? std::optional(++*sent_) : std::nullopt;
  }
  [[nodiscard]] Version reaired() const { return core_ ? core_->reaired() : 0; }

  Tally tally;
  Version checkpoint = 0;
  std::size_t refusals = 0;  ///< Entries that admitted no batch.

 private:
  struct Call {
    std::optional<AppliedEntry> entry;  ///< Without one, it is a claim.
    Claim condition;
    Instant began;
    std::optional<etcd_log::LogResult> result;
    Instant decided;
  };

  [[nodiscard]] const Machine& machine() const { return world_.machines[index_]; }

  void crash() {
    core_.reset();
    call_.reset();
    applying_.reset();
    stand_down();
    tally = {};
    heartbeats_.clear();
  }
  void stand_down() {
    epoch_.reset();
    sent_.reset();
  }
  /// A checkpoint that the log no longer continues is replaced by a peer's.
  void join() {
    if (!log_.serves(index_)) return;
    Settings settings{.self = name_of(index_), .checkpoint_interval = workload_.checkpoint_interval};
    for (std::size_t server = 0; server < world_.machines.size(); ++server)
      settings.servers.push_back(name_of(server));
    version_ = checkpoint = std::max(checkpoint, log_.trimmed);
    marker_ = log_.head.version;
    told_epoch_ = 0;
    joined_ = checkpointed_ = world_.now;
    core_.emplace(std::move(settings), Base{version_, version_ == 0}, version_, log_.head, world_.now);
  }

  bool read_log() {
    if (!log_.serves(index_)) return false;
    if (version_ < log_.trimmed) {
      crash();
    } else if (version_ < log_.head.version) {
      const AppliedEntry& entry = log_.entries[version_];
      if (world_.now < Instant(entry.report.time.time_since_epoch()) + log_.commit_time(index_)) return false;
      carry_out(core_->resign());
      begin_applying(entry);
    } else if (std::exchange(told_epoch_, log_.head.epoch) != log_.head.epoch) {
      carry_out(core_->head_seen(log_.head, world_.now));
    } else {
      return false;
    }
    return true;
  }
  void begin_applying(const AppliedEntry& entry) {
    applying_ = entry;
    busy_until_ = world_.now + machine().work;
  }
  void finish_applying() {
    version_ = applying_->report.version;
    lease_start_ = core_->lease_start();
    since_checkpoint_ += applying_->bytes;
    carry_out(core_->applied(*std::exchange(applying_, std::nullopt), world_.now));
    if (world_.now - checkpointed_ < workload_.checkpoint_interval && since_checkpoint_ < (48U << 20U))
      return;
    checkpoint = std::max(checkpoint, std::min(version_, tally.watermark.heard));
    checkpointed_ = world_.now;
    since_checkpoint_ = 0;
  }

  void step() {
    stepped_ = version_;
    Observation seen{.self = view(), .watermark = tally.watermark, .report_interval = 25ms, .cycle = 5s};
    seen.quota_used = static_cast<double>((log_.head.version - log_.trimmed) * workload_.entry_bytes) / 4e9;
    for (const auto& [server, heartbeat] : heartbeats_) {
      const Duration age = world_.now - heartbeat.second;
      if (age <= 1s) seen.peers.emplace_back(heartbeat.first).age = age;
    }
    carry_out(core_->step(seen, world_.now));
  }
  void carry_out(const Effects& effects) {
    if (effects.stand_down) stand_down();
    if (effects.lead) epoch_ = effects.lead;
    if (effects.give_up) tally.merge(*effects.give_up);
    if (effects.send_after) sent_ = effects.send_after;
    if (effects.trim) log_.trimmed = std::max(log_.trimmed, *effects.trim);
    if (effects.claim) call_ = {.condition = *effects.claim, .began = world_.now};
    if (effects.append) append(*effects.append);
  }
  void append(const Append& order) {
    refusals += order.refusal.empty() ? 0 : 1;
    const LinkHealth::Report report{version_ + 1, FeedTime(world_.now.time_since_epoch()), 1000, 200us};
    call_ = {AppliedEntry{epoch_.value(), name_of(index_), order.successor, workload_.entry_bytes, report},
             {*epoch_, version_},
             world_.now};
    if (!order.successor.empty()) stand_down();
  }

  /// A call takes effect at some time before its answer, which may never come.
  void follow_call() {
    const bool served = log_.serves(index_);
    if (served && !call_->result && world_.chance(0.5)) {
      call_->result = decide(*call_);
      call_->decided = world_.now;
    }
    const bool answered = served && call_->result && world_.now >= call_->decided + log_.commit_time(index_);
    if (!answered && world_.now < call_->began + 2s) return;
    const Call call = *std::exchange(call_, std::nullopt);
    const etcd_log::LogResult result = answered ? *call.result : etcd_log::LogResult::kUnknown;
    if (!call.entry) return carry_out(core_->claim_ended(result, world_.now));
    carry_out(core_->append_ended(result, call.entry->bytes, call.began, world_.now));
    if (result == etcd_log::LogResult::kCommitted) begin_applying(*call.entry);
  }
  etcd_log::LogResult decide(const Call& call) {
    if (log_.head.epoch != call.condition.epoch || log_.head.version != call.condition.version)
      return etcd_log::LogResult::kRefused;
    if (call.entry) {
      log_.entries.push_back(*call.entry);
      ++log_.head.version;
    } else {
      ++log_.head.epoch;
      log_.head.holder = name_of(index_);
    }
    return etcd_log::LogResult::kCommitted;
  }

  World& world_;
  Log& log_;
  const Workload& workload_;
  std::size_t index_;
  std::optional<FailoverCore> core_;
  std::map<std::size_t, std::pair<ServerView, Instant>> heartbeats_;
  std::optional<Call> call_;
  std::optional<AppliedEntry> applying_;
  std::optional<Epoch> epoch_;
  std::optional<Version> sent_;
  Version version_ = 0;
  Version stepped_ = 0;
  Version marker_ = 0;
  Epoch told_epoch_ = 0;
  std::size_t since_checkpoint_ = 0;
  Duration commit_time_{};
  Instant joined_;
  Instant checkpointed_;
  Instant busy_until_;
  Instant lease_start_;
};

}  // namespace kestrel::failover::simulation
