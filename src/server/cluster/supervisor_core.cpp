#include "server/cluster/supervisor_core.h"

#include <fmt/format.h>

#include "base/record/assert.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kExcuseSpan = std::chrono::seconds(30);
constexpr Duration kSponsorPatience = std::chrono::seconds(1);
constexpr Duration kPromotionPatience = std::chrono::seconds(15);
constexpr Duration kLearnerPatience = std::chrono::seconds(5);
constexpr Duration kRestAfterFailedSeed = std::chrono::seconds(10);

bool was_passed_on(const std::optional<MemberStatus>& status) { return status && status->heard_through; }

bool refuses(const std::optional<MemberStatus>& status) {
  return status && status->refuses_asker && !status->heard_through;
}

bool dismisses(const std::optional<MemberStatus>& status) {
  return refuses(status) && status->dismisses_asker;
}

/// If all are still in the stops that they reported, there was an instant at which no member ran.
/// Those with the permit go last, so a seed that is cut short never looks as if the others had lost its log.
std::vector<std::size_t> promisers_among(const MemberStatuses& statuses, const Promise& promise) {
  std::vector<std::size_t> servers;
  for (const bool with_permit : {false, true}) {
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      const std::optional<MemberStatus>& status = statuses[server];
      if (status && !status->excused && holds_permit(status, promise.founding) == with_permit)
        servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace

Duration patience_with(const std::optional<MemberStatus>& sponsor, bool promoting) {
  return promoting && (!sponsor || sponsor->phase == Phase::kVoting) ? kPromotionPatience : kSponsorPatience;
}

bool still_sponsors(const std::optional<MemberStatus>& sponsor, const MemberStatus& chosen) {
  return sponsor && sponsor->writes && sponsor->generation() == chosen.generation();
}

bool may_air(ServerSet remembering, std::size_t servers, const Voters& voters) {
  return remembering.count() >= majority_of(servers) ||
         (remembering & voters.latest).count() >= majority_of(voters.latest.count() + voters.unlisted);
}

SupervisorCore::SupervisorCore(std::string name, const Promise& promised, bool follows_lists,
                               const Memory& remembered)
    : name_(std::move(name)),
      follows_lists_(follows_lists),
      status_{.promise = promised, .description = "starting"},
      memory_(remembered) {}

MemberStatus SupervisorCore::status() const {
  MemberStatus status = status_;
  const bool counts = memory_.generation != 0 && memory_.doubted == 0;
  if (counts && (runs_member(status) || is_disk_proved())) status.memory = memory_;
  status.told = memory_.told;
  status.disproved = is_disk_disproved();
  return status;
}

bool SupervisorCore::is_disk_proved() const {
  if (status_.phase != Phase::kSurveyed || !status_.position) return false;
  const LogPosition& at = *status_.position;
  const Reach& least = memory_.reach;
  const bool has_reached = at.term >= least.term && at.index >= least.index && at.head >= least.head;
  return at.lineage == memory_.origin &&
         (at.generation > memory_.generation || (at.generation == memory_.generation && has_reached));
}

/// A sound disk may lack the term and the index that a leader has named, but no version that it has applied.
bool SupervisorCore::is_disk_disproved() const {
  if (status_.phase != Phase::kSurveyed || !status_.position) return false;
  const LogPosition& at = *status_.position;
  return at.lineage == memory_.origin &&
         std::pair(at.generation, at.head) < std::pair(memory_.generation, memory_.reach.head);
}

Decision SupervisorCore::decide(MemberStatuses& statuses, Instant now) {
  KESTREL_ASSERT(status_.phase != Phase::kStarting && statuses.size() == status_.list.servers.size());
  statuses[self_] = status();
  fill_in_excused(statuses, now);
  const std::string dispute = silence_other_lists(statuses);
  Decision decision = rule_.decide(statuses, now);
  decision.reason = status_.writes && !open_ ? "waiting for a majority to join" : decision.reason + dispute;
  if (decision.action == Decision::Action::kSeed)
    decision.promisers = promisers_among(statuses, decision.promise);
  status_.holds_on = decision.holds_on;
  refused_ = std::ranges::any_of(statuses, refuses);
  dismissed_ = dismissed_ || std::ranges::any_of(statuses, dismisses);
  asks_through_others_ = decision.awaits_silent || std::ranges::any_of(statuses, was_passed_on);
  quorum_gone_ = has_lost_quorum_for_good(status_.voters, memory_.generation, statuses);
  check(decision, statuses);
  return decision;
}

void SupervisorCore::check(const Decision& decision, const MemberStatuses& statuses) const {
  using enum Decision::Action;
  if (decision.action == kWait) return;
  KESTREL_ASSERT(!status_.writes && runs_member(status_) == (decision.action == kStop));
  if (decision.action == kJoin) KESTREL_ASSERT(statuses[decision.sponsor]->writes);
  if (decision.action != kSeed) return;
  KESTREL_ASSERT(decision.promisers.size() >= majority_of(statuses.size()));
  for (const std::size_t server : decision.promisers) {
    KESTREL_ASSERT(statuses[server]->phase == Phase::kSurveyed);
    KESTREL_ASSERT(statuses[server]->promise.generation < decision.promise.generation);
  }
}

void SupervisorCore::fill_in_excused(MemberStatuses& statuses, Instant now) {
  std::erase_if(excused_until_,
                [&](const auto& excuse) { return statuses[excuse.first] || now > excuse.second; });
  if (2 * excused_until_.size() >= statuses.size()) return;
  for (const auto& [server, until] : excused_until_) {
    statuses[server] = {.phase = Phase::kSurveyed, .excused = true};
  }
}

/// Servers whose lists differ count different majorities, so they must share no log. Gives words to add for
/// the operator.
std::string SupervisorCore::silence_other_lists(MemberStatuses& statuses) const {
  const config::ServerList& list = status_.list;
  std::string dispute;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const std::optional<MemberStatus>& other = statuses[server];
    if (server == self_ || !other || other->excused || other->refuses_asker) continue;
    const bool will_follow = other->list.revision != list.revision && follows_lists_;
    if (!will_follow && other->list.names() == list.names()) continue;
    statuses[server].reset();
    if (will_follow) continue;
    dispute =
        fmt::format(". {} runs with other [[servers]]: make the lists the same, and restart every server",
                    list.servers[server].name);
  }
  return dispute;
}

void SupervisorCore::stopped(const DiskMarks& marks, std::uint64_t stop, Instant now) {
  if (seeds_ && !open_) seed_failed_at_ = now;
  seeds_ = open_ = false;
  status_ = {.lineage = marks.origin,
             .stop = stop,
             .promise = status_.promise,
             .description = status_.description,
             .disk = status_.disk,
             .restored = marks.restored,
             .reached = marks.reached,
             .list = status_.list,
             .list_stored = status_.list_stored,
             .slow_link = status_.slow_link,
             .aired = status_.aired,
             .served_name = marks.served_name};
}

void SupervisorCore::surveyed(Survey survey) {
  KESTREL_ASSERT(!runs_member(status_));
  status_.restored = status_.restored && survey.origin <= status_.lineage;
  status_.lineage = std::max(status_.lineage, survey.origin);
  status_.phase = Phase::kSurveyed;
  status_.position = survey.position;
  status_.unbroken = voted_in_ != 0 && survey.position && survey.position->generation == voted_in_;
  status_.traces = survey.traces;
  status_.logged_list = std::move(survey.logged_list);
  status_.voters = survey.voters;
  status_.history = std::move(survey.history);
  status_.damaged = survey.damaged;
}

/// Enough room to join is too little to be chosen as the seeder while another server has more.
void SupervisorCore::note_room(std::uint64_t bytes, Instant now) {
  const bool failed_lately = seed_failed_at_ && now - *seed_failed_at_ < kRestAfterFailedSeed;
  status_.room = failed_lately ? std::min(bytes, kRoomToStart) : bytes;
}

bool SupervisorCore::promise(std::uint64_t stop, const Promise& promise, std::string_view seeder) {
  if (status_.phase != Phase::kSurveyed || status_.stop != stop) return false;
  if (promise.generation <= status_.promise.generation) return false;
  status_.promise = {promise.generation, std::max(promise.founding, status_.promise.founding)};
  trust(seeder, promise.generation);
  ++status_.stop;  // Another seeder may have decided that it could do without this one.
  return true;
}

void SupervisorCore::trust(std::string_view server, Generation generation) {
  const std::optional<std::size_t> place = status_.list.place_of(server);
  for (std::size_t each = 0; each < memory_.trusted.size(); ++each) {
    if (each == place.value_or(each))
      memory_.trusted.at(each) = std::max(memory_.trusted.at(each), generation);
  }
}

bool SupervisorCore::begin_seeding(Generation generation) {
  if (status_.promise.generation != generation) return false;
  begin_start();
  return true;
}

void SupervisorCore::begin_joining() { begin_start(); }

void SupervisorCore::begin_start() {
  KESTREL_ASSERT(!runs_member(status_));
  status_.phase = Phase::kStarting;
  status_.unbroken = false;
  voted_in_ = 0;
}

bool SupervisorCore::is_abandoned(std::uint64_t learner, const std::optional<MemberStatus>& owner,
                                  Instant now) {
  // If every link is slow, each learner loses its seat only once.
  if (owner && owner->slow_link && !status_.slow_link) return true;
  if (std::exchange(silent_learner_, learner) != learner || owner) learner_silent_since_ = now;
  return now - learner_silent_since_ >= kLearnerPatience;
}

void SupervisorCore::prepare_to_vote() {
  KESTREL_ASSERT(status_.phase == Phase::kStarting);  // So it makes no other promise meanwhile.
  status_.promise.founding = 0;
}

void SupervisorCore::voting(const LogPosition& log, std::uint64_t member, std::vector<Ancestor> history,
                            std::uint32_t etcd_minor) {
  KESTREL_ASSERT(status_.phase == Phase::kStarting && status_.promise.founding == 0);
  status_.phase = Phase::kVoting;
  status_.lineage = log.lineage;
  status_.branch = log.branch;
  status_.history = std::move(history);
  status_.position.reset();
  status_.restored = status_.damaged = status_.slow_link = false;
  status_.holds_on = true;
  status_.etcd_minor = etcd_minor;
  voted_in_ = log.generation;
  quorum_gone_ = false;
  memory_ = {.list = memory_.list,
             .origin = log.lineage,
             .generation = log.generation,
             .reach = {log.term, log.index, log.head},
             .member = member,
             .trusted = memory_.trusted,
             .told = memory_.told.origin == log.lineage && memory_.told.generation <= log.generation
                         ? memory_.told
                         : Commit()};
  // No later one began, since this one runs.
  for (Generation& each : memory_.trusted) each = std::min(each, log.generation);
}

void SupervisorCore::reached(const Reach& reach) {
  const Reach& last = memory_.reach;
  memory_.reach = {std::max(last.term, reach.term), std::max(last.index, reach.index),
                   std::max(last.head, reach.head)};
}

void SupervisorCore::warn(const Warning& warning) {
  if (warning.generation != memory_.generation || warning.reach.index <= memory_.warned_at) return;
  reached(warning.reach);
  memory_.leaving = warning.member;
  memory_.warned_at = warning.reach.index;
}

bool SupervisorCore::remember(const Commit& commit) {
  if (status_.phase != Phase::kVoting) return false;
  if (commit.origin != memory_.origin || commit.generation != memory_.generation) return false;
  memory_.told = std::max(memory_.told, commit);
  return true;
}

void SupervisorCore::wrote(bool follows, const Voters& voters) {
  KESTREL_ASSERT(status_.phase == Phase::kVoting);
  status_.voters = voters;
  status_.writes = true;
  status_.follows = follows;
  excused_until_.clear();  // While it writes it asks nobody, so it would not hear them come back.
  if (!calls_roll()) silent_voters_ = {};
}

void SupervisorCore::failed_to_write(const Voters& voters) {
  KESTREL_ASSERT(status_.phase == Phase::kVoting);
  status_.writes = false;
  status_.voters = voters;
  silent_voters_ = {};
}

bool SupervisorCore::may_open(std::size_t voters) const {
  return voters >= majority_of(status_.list.servers.size());
}

void SupervisorCore::opened() {
  KESTREL_ASSERT(status_.writes && !open_);
  open_ = true;
}

void SupervisorCore::set_list(config::ServerList list, bool stored, std::uint64_t stop) {
  KESTREL_ASSERT(status_.list.servers.empty() || list.revision > status_.list.revision);
  self_ = list.place_of(name_).value_or(0);  // One that is not listed decides nothing more.
  rule_ = DiskRule(list.names(), self_);
  const std::uint64_t hash =
      std::hash<std::string>()(fmt::format("{} {}", list.revision, fmt::join(list.names(), " ")));
  // The places of the servers change. A disk that starts with another list may have lost the later one.
  if (memory_.list != hash && status_.list.servers.empty()) memory_ = doubted(memory_);
  if (memory_.list != hash) memory_.trusted.fill(std::ranges::max(memory_.trusted));
  memory_.list = hash;
  status_.list = std::move(list);
  status_.list_stored = stored;
  status_.voters = {};
  excused_until_.clear();
  silent_voters_ = {};
  if (status_.phase != Phase::kSurveyed) return;
  status_.phase = Phase::kStopped;
  status_.stop = stop;
}

void SupervisorCore::hear_of(const config::ServerList& list) {
  if (list.revision > heard_list_.revision) heard_list_ = list;
}

bool SupervisorCore::excuse(std::string_view name, Instant now) {
  const std::optional<std::size_t> server = status_.list.place_of(name);
  if (server) excused_until_[*server] = now + kExcuseSpan;
  return server.has_value();
}

}  // namespace kestrel::cluster
