#include "server/cluster/own_status.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {

OwnStatus::OwnStatus(LogFolder& folder, PromiseKeeper& keeper) : folder_(folder), keeper_(keeper) {
  status_.description = "starting";
  stopped();
}

MemberStatus OwnStatus::get() const {
  const std::scoped_lock lock(mutex_);
  MemberStatus status = status_;
  status.promise = keeper_.get();
  status.disk = keeper_.disk();
  status.slow_link = slow_link_;
  status.clock = os::wall_now();
  return status;
}

std::shared_ptr<etcd_log::EtcdClient> OwnStatus::voter() const {
  const std::scoped_lock lock(mutex_);
  return voter_;
}

void OwnStatus::describe(const std::string& description) {
  std::unique_lock lock(mutex_);
  if (std::exchange(status_.description, description) == description) return;
  lock.unlock();
  spdlog::info("log: {}", description);
}

void OwnStatus::stopped() {
  Lineage origin = 0;
  Lineage reached = 0;
  LineageName served_name = 0;
  std::optional<StoredLog> permit;
  try {
    permit = folder_.read_permit();
    origin = folder_.highest_origin();
    reached = folder_.last_permitted();
    served_name = folder_.served_name();
  } catch (const std::system_error& error) {
    spdlog::warn("log: {}", error.what());  // The member has stopped, whatever became of its disk.
  }
  const std::scoped_lock lock(mutex_);
  voter_ = nullptr;
  status_ = {.stop = etcd_log::unique_number(),
             .description = status_.description,
             .list = status_.list,
             .list_stored = status_.list_stored,
             .aired = status_.aired,
             .served_name = served_name};
  status_.lineage = origin;
  status_.reached = reached;
  status_.restored = permit && permit->position.generation == 0 && permit->position.lineage == origin &&
                     origin != kFirstLineage;
  keeper_.try_disk();
}

void OwnStatus::note_aired(const Landmark& aired) {
  const std::scoped_lock lock(mutex_);
  status_.aired = std::max(status_.aired, aired);
}

void OwnStatus::note_history(std::vector<Ancestor> history) {
  const std::scoped_lock lock(mutex_);
  status_.history = std::move(history);
}

void OwnStatus::surveyed(const std::optional<LogPosition>& position, const Voters& voters,
                         const Traces& traces, Lineage origin, const config::ServerList& logged_list) {
  const std::scoped_lock lock(mutex_);
  status_.restored = status_.restored && origin <= status_.lineage;
  status_.lineage = std::max(status_.lineage, origin);
  status_.phase = Phase::kSurveyed;
  status_.position = position;
  status_.unbroken = voted_in_ != 0 && position && position->generation == voted_in_;
  status_.traces = traces;
  status_.logged_list = logged_list;
  status_.voters = voters;
}

std::optional<StoredLog> OwnStatus::surveyed_log() const {
  return get().phase == Phase::kSurveyed ? folder_.best_log() : std::nullopt;
}

void OwnStatus::note_room(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  status_.room = bytes;
}

bool OwnStatus::promise(std::uint64_t stop, const Promise& promise, bool may_forget) {
  std::unique_lock lock(mutex_);
  if (status_.phase != Phase::kSurveyed || status_.stop != stop) return false;
  const Promise last = keeper_.get();
  if (promise.generation <= last.generation) return false;
  const PromiseKeeper::Ticket ticket =
      keeper_.set({promise.generation, std::max(promise.founding, last.founding)});
  lock.unlock();
  if (!may_forget) keeper_.await_stored(ticket);
  return true;
}

bool OwnStatus::begin_seeding(Generation generation) {
  const std::scoped_lock lock(mutex_);
  if (keeper_.get().generation != generation) return false;
  status_.phase = Phase::kStarting;
  status_.unbroken = false;
  voted_in_ = 0;
  return true;
}

void OwnStatus::joining() {
  const std::scoped_lock lock(mutex_);
  status_.phase = Phase::kStarting;
  status_.unbroken = false;
  voted_in_ = 0;
}

void OwnStatus::begin_step(Duration longest) { step_due_ = os::local_now() + longest; }

bool OwnStatus::hangs() const { return os::local_now() > step_due_.load(); }

void OwnStatus::prepare_to_vote() {
  // It is starting, so it makes no other promise meanwhile.
  keeper_.await_stored(keeper_.set({keeper_.get().generation, 0}));
}

void OwnStatus::voting(std::shared_ptr<etcd_log::EtcdClient> member, const etcd_log::LogState& log,
                       std::uint32_t etcd_minor) {
  const std::scoped_lock lock(mutex_);
  voter_ = std::move(member);
  status_.phase = Phase::kVoting;
  status_.lineage = log.head.origin;
  status_.branch = log.head.lineage;
  voted_in_ = log.generation;
  status_.restored = false;
  status_.position.reset();
  status_.damaged = false;
  status_.holds_on = true;
  slow_link_ = false;
  status_.etcd_minor = etcd_minor;
}

void OwnStatus::wrote(bool follows, const Voters& voters) {
  const std::scoped_lock lock(mutex_);
  status_.voters = voters;
  status_.writes = true;
  status_.follows = follows;
  excused_until_.clear();  // While it writes it asks nobody, so it would not hear them come back.
}

void OwnStatus::failed_to_write(const Voters& voters) {
  const std::scoped_lock lock(mutex_);
  status_.writes = false;
  status_.voters = voters;
}

void OwnStatus::hold_on(bool holds_on) {
  const std::scoped_lock lock(mutex_);
  status_.holds_on = holds_on;
}

void OwnStatus::note_servers_off(std::vector<std::string> names) {
  const std::scoped_lock lock(mutex_);
  status_.servers_off = std::move(names);
}

void OwnStatus::note_stopping() {
  const std::scoped_lock lock(mutex_);
  status_.stopping = true;
}

void OwnStatus::note_damage(bool damaged) {
  const std::scoped_lock lock(mutex_);
  status_.damaged = damaged;
}

void OwnStatus::note_trimmed(Version trimmed) {
  const std::scoped_lock lock(mutex_);
  status_.trimmed = trimmed;
}

void OwnStatus::set_list(config::ServerList list, bool stored) {
  const std::scoped_lock lock(mutex_);
  status_.list = std::move(list);
  status_.list_stored = stored;
  status_.voters = {};
  excused_until_.clear();
  if (status_.phase != Phase::kSurveyed) return;
  status_.phase = Phase::kStopped;
  status_.stop = etcd_log::unique_number();
}

void OwnStatus::stored_list() {
  const std::scoped_lock lock(mutex_);
  status_.list_stored = true;
}

void OwnStatus::hear_of(const config::ServerList& list) {
  const std::scoped_lock lock(mutex_);
  if (list.revision > heard_list_.revision) heard_list_ = list;
}

config::ServerList OwnStatus::heard_list() const {
  const std::scoped_lock lock(mutex_);
  return heard_list_;
}

bool OwnStatus::excuse(std::string_view name, Instant now) {
  const std::scoped_lock lock(mutex_);
  const std::optional<std::size_t> server = status_.list.place_of(name);
  if (server) excused_until_[*server] = now + std::chrono::seconds(30);
  return server.has_value();
}

void OwnStatus::complete(MemberStatuses& statuses, std::size_t self, Instant now) {
  statuses[self] = get();
  const std::scoped_lock lock(mutex_);
  std::erase_if(excused_until_,
                [&](const auto& excuse) { return statuses[excuse.first] || now > excuse.second; });
  if (2 * excused_until_.size() >= statuses.size()) return;
  for (const auto& [server, until] : excused_until_) {
    statuses[server] = {.phase = Phase::kSurveyed, .excused = true};
  }
}

}  // namespace kestrel::cluster
