#include "server/cluster/own_standing.h"

#include <spdlog/spdlog.h>

#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {

OwnStanding::OwnStanding(LogFolder& folder) : folder_(folder) {
  standing_.promise = folder.read_promise();
  standing_.description = "starting";
  stopped();
}

Standing OwnStanding::get() const {
  const std::scoped_lock lock(mutex_);
  return standing_;
}

std::shared_ptr<etcd_log::EtcdClient> OwnStanding::voter() const {
  const std::scoped_lock lock(mutex_);
  return voter_;
}

void OwnStanding::describe(const std::string& description) {
  std::unique_lock lock(mutex_);
  if (std::exchange(standing_.description, description) == description) return;
  lock.unlock();
  spdlog::info("log: {}", description);
}

void OwnStanding::stopped() {
  const std::scoped_lock lock(mutex_);
  voter_ = nullptr;
  standing_ = {
      .stop = etcd_log::unique_number(), .promise = standing_.promise, .description = standing_.description};
  standing_.lineage = folder_.permitted_lineage();
}

void OwnStanding::surveyed(const std::optional<LogPosition>& position, const Voters& voters) {
  const std::scoped_lock lock(mutex_);
  standing_.phase = Phase::kSurveyed;
  standing_.position = position;
  standing_.voters = voters;
}

bool OwnStanding::promise(std::uint64_t stop, const Promise& promise) {
  const std::scoped_lock lock(mutex_);
  if (standing_.phase != Phase::kSurveyed || standing_.stop != stop) return false;
  if (promise.generation <= standing_.promise.generation) return false;
  store({promise.generation, std::max(promise.founding, standing_.promise.founding)});
  return true;
}

bool OwnStanding::begin_seeding(Generation generation) {
  const std::scoped_lock lock(mutex_);
  if (standing_.promise.generation != generation) return false;
  standing_.phase = Phase::kStarting;
  return true;
}

void OwnStanding::begin_joining() {
  const std::scoped_lock lock(mutex_);
  standing_.phase = Phase::kStarting;
}

void OwnStanding::prepare_to_vote() {
  const std::scoped_lock lock(mutex_);
  if (standing_.promise.founding != 0) store({standing_.promise.generation, 0});
}

void OwnStanding::voting(std::shared_ptr<etcd_log::EtcdClient> member, Lineage lineage,
                         std::uint32_t etcd_minor) {
  const std::scoped_lock lock(mutex_);
  voter_ = std::move(member);
  standing_.phase = Phase::kVoting;
  standing_.lineage = lineage;
  standing_.position.reset();
  standing_.holds_on = true;
  standing_.etcd_minor = etcd_minor;
}

void OwnStanding::wrote(bool follows) {
  const std::scoped_lock lock(mutex_);
  standing_.writes = true;
  standing_.follows = follows;
}

void OwnStanding::failed_to_write(const Voters& voters) {
  const std::scoped_lock lock(mutex_);
  standing_.writes = false;
  standing_.voters = voters;
}

void OwnStanding::hold_on(bool holds_on) {
  const std::scoped_lock lock(mutex_);
  standing_.holds_on = holds_on;
}

void OwnStanding::excuse(std::size_t server, Instant now) {
  const std::scoped_lock lock(mutex_);
  excused_until_[server] = now + std::chrono::seconds(30);
}

void OwnStanding::complete(Standings& standings, std::size_t self, Instant now) {
  const std::scoped_lock lock(mutex_);
  standings[self] = standing_;
  std::erase_if(excused_until_,
                [&](const auto& excuse) { return standings[excuse.first] || now > excuse.second; });
  if (excused_until_.size() >= majority_of(standings.size())) return;
  for (const auto& [server, until] : excused_until_) {
    standings[server] = {.phase = Phase::kSurveyed, .excused = true};
  }
}

void OwnStanding::store(const Promise& promise) {
  folder_.write_promise(promise);
  standing_.promise = promise;
}

}  // namespace kestrel::cluster
