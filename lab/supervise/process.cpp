#include "lab/supervise/process.h"

namespace kestrel::lab::supervise {
namespace {

using cluster::MemberStatus;
using cluster::MemberStatuses;
using std::chrono::milliseconds;

constexpr Duration kCalmRest = milliseconds(250);
constexpr Duration kBusyRest = milliseconds(50);
constexpr Duration kRestAfterFailure = milliseconds(300);
constexpr Duration kLongestAsk = milliseconds(1000);
constexpr Duration kLongestChange = milliseconds(2000);
constexpr Duration kLongestProbe = milliseconds(1500);
constexpr Duration kLongestStandstill = std::chrono::seconds(90);
constexpr int kLongestStallMs = 400;

}  // namespace

Process::Process(World& world, Etcd& etcd, std::size_t self) : world_(world), etcd_(etcd), self_(self) {
  ++machine().starts;
  machine().core.emplace(name_of(self), machine().disk.promise, true,
                         machine().keeps_memory ? machine().memory : cluster::Memory());
  stop_member();
  config::ServerList list;
  for (std::size_t server = 0; server < world.size(); ++server) list.servers.push_back({name_of(server)});
  core().set_list(list, true, world.unique_number());
}

Process::~Process() {
  machine().member.reset();
  machine().memory =
      std::exchange(machine().keeps_memory, true) ? core().memory() : doubted(machine().memory);
  machine().core.reset();
}

void Process::step() {
  if (world_.now >= due_ && world_.is_awake(self_)) (this->*next_)();
}

void Process::then(Step next, Duration wait) {
  const bool stalls = world_.stormy && world_.random.chance(0.03);
  next_ = next;
  due_ = world_.now + wait + milliseconds(stalls ? world_.random.between(0, kLongestStallMs) : 0);
}

void Process::describe(const std::string& words) {
  if (core().describe(words)) world_.tell(self_, words);
}

void Process::stop_member() {
  machine().member.reset();
  core().stopped(machine().disk.marks(), world_.unique_number(), world_.now);
}

void Process::fail(const std::string& why) {
  describe(why);
  stop_member();
  then(&Process::begin_round, kRestAfterFailure);
}

cluster::Voters Process::voters() const {
  const cluster::ServerSet all = machine().member ? machine().member->applied.voters() : cluster::ServerSet();
  return {all, all};
}

std::optional<MemberStatus> Process::ask(std::size_t server) const {
  return world_.hears(self_, server) ? std::optional(world_.machines[server].core->status()) : std::nullopt;
}

std::optional<MemberStatus> Process::ask_through(std::size_t server, std::size_t absent) const {
  if (!world_.hears(self_, server) || !world_.hears(server, absent)) return std::nullopt;
  MemberStatus status = world_.machines[absent].core->status();
  status.heard_through = server;
  return status;
}

MemberStatuses Process::ask_all() const {
  MemberStatuses statuses(world_.size());
  for (std::size_t server = 0; server < world_.size(); ++server) statuses[server] = ask(server);
  return statuses;
}

std::optional<Place> Process::call(std::size_t from, std::size_t to, const Request& request) {
  const bool is_held_up = world_.stormy && from != to && world_.random.chance(0.02);
  if (world_.hears(from, to) && !is_held_up) return request();
  if (world_.random.chance(0.5)) world_.late_calls.push_back({from, to, world_.machines[to].starts, request});
  return std::nullopt;
}

/// As the endpoint and MemberRemoval answer.
std::optional<Place> Process::ask_for_change(std::size_t server, Entry change, std::size_t voters_to_leave) {
  return call(self_, server,
              [=, caller = name_of(self_), &etcd = etcd_,
               &other = world_.machines[server]]() -> std::optional<Place> {
                if (other.core->status().phase != cluster::Phase::kVoting || !etcd.has_quorum(server))
                  return std::nullopt;
                if (change.kind == Entry::Kind::kRemove) {
                  const Contents& known = other.member->applied;
                  const Seat* seat = known.seat_of(change.value);
                  const bool is_needed =
                      known.voters().count() <= std::max(voters_to_leave, cluster::kFewestVoters);
                  if (!etcd.leads(server) || seat == nullptr || (seat->votes && is_needed))
                    return std::nullopt;
                }
                if (change.kind == Entry::Kind::kPromote) other.core->sponsor(caller);
                return etcd.propose(server, change);
              });
}

void Process::change_members(const Entry& change, Step next) {
  awaited_ = ask_for_change(decision_.sponsor, change);
  if (!awaited_) return fail("the change of members was refused");
  began_ = world_.now;
  after_change_ = next;
  then(&Process::await_change);
}

void Process::await_change() {
  if (world_.hears(self_, decision_.sponsor) && etcd_.has_applied(decision_.sponsor, *awaited_))
    return then(after_change_);
  if (world_.now - began_ > kLongestChange) fail("the change of members timed out");
}

void Process::begin_round() {
  if (!runs_member(core().status())) {
    core().note_room(UINT64_MAX, world_.now);
    return begin_asking();
  }
  if (!machine().member) return fail("the member has ended");
  began_ = world_.now;
  awaited_.reset();
  then(&Process::await_probe);
}

void Process::await_probe() {
  if (awaited_ && etcd_.has_applied(self_, *awaited_)) return then(&Process::after_probe);
  const bool is_late = world_.now - began_ > kCalmRest;
  if (core().is_quorum_gone() || world_.now - began_ > kLongestProbe ||
      (is_late && has_lost_quorum_for_good(voters(), core().memory().generation, ask_all()))) {
    core().failed_to_write(voters());
    return begin_asking();
  }
  if (!awaited_ || is_late) awaited_ = etcd_.propose(self_, {Entry::Kind::kHeld, held_, self_});
  then(&Process::await_probe, is_late ? kCalmRest : Duration());
}

void Process::after_probe() {
  if (!machine().member) return fail("the member has ended");
  held_ = machine().member->applied.writes.size();
  core().reached(machine().reach());
  const bool leads = etcd_.leads(self_);
  core().wrote(!leads, leads ? voters() : cluster::Voters());
  if (!core().is_open() && core().may_open(voters().latest.count())) {
    core().opened();
    machine().disk.keep_only_newest();
    machine().harm = Machine::Harm::kNone;
    world_.tell(self_, "its log opens");
  }
  if (core().calls_roll()) return then(&Process::call_roll);
  begin_asking();
}

void Process::call_roll() {
  const MemberStatuses statuses = ask_all();
  const cluster::ServerSet all = voters().latest;
  const std::optional<std::size_t> chosen = core().silent_voters().choose(statuses, all, began_);
  if (!chosen) return begin_asking();
  for (std::size_t server = 0; server < world_.size(); ++server) {
    if (statuses[*chosen] || !ask_through(server, *chosen)) continue;
    core().silent_voters().pardon(*chosen);
    return begin_asking();
  }
  const MemberId member = std::ranges::find(machine().member->applied.seats, *chosen, &Seat::server)->member;
  const cluster::Reach reach = machine().reach();
  warning_ = {core().memory().generation, {reach.term, reach.index}, member};
  voters_to_leave_ = all.count() - 1;
  world_.tell(self_, "removes " + name_of(*chosen));
  then(&Process::warn_quorum);
}

void Process::warn_quorum() {
  if (!machine().member) return fail("the member has ended");
  std::size_t warned = 0;
  for (const Seat& seat : machine().member->applied.seats) {
    const auto request = [&other = world_.machines[seat.server], warning = warning_] {
      other.core->warn(warning);
      return other.core->status().phase == cluster::Phase::kVoting ? std::optional(Place()) : std::nullopt;
    };
    if (seat.votes && seat.member != warning_.member && call(self_, seat.server, request)) ++warned;
  }
  if (warned < cluster::majority_of(voters().latest.count())) return begin_asking();
  then(&Process::remove_silent);
}

void Process::remove_silent() {
  awaited_ = ask_for_change(self_, {Entry::Kind::kRemove, warning_.member}, voters_to_leave_);
  if (!awaited_) return begin_asking();
  began_ = world_.now;
  then(&Process::await_removal);
}

void Process::await_removal() {
  if (!etcd_.has_applied(self_, *awaited_) && world_.now - began_ < kLongestChange) return;
  etcd_.propose(self_, {});
  begin_asking();
}

void Process::begin_asking() {
  statuses_.assign(world_.size(), std::nullopt);
  turn_ = 0;
  first_asked_ = world_.random.below(world_.size());
  then(core().status().writes ? &Process::act : &Process::ask_next);
}

/// A server that has just fallen silent costs a timeout, in which the other answers grow old.
void Process::ask_next() {
  const std::size_t server = (first_asked_ + turn_) % world_.size();
  statuses_[server] = ask(server);
  const bool is_silent = !statuses_[server] && !world_.finds_port_closed(self_, server);
  const Duration wait = is_silent && !known_silent_[server] ? kLongestAsk : Duration();
  known_silent_[server] = is_silent;
  for (std::size_t other = 0; other < world_.size() && is_silent && core().asks_through_others(); ++other) {
    if (const auto heard = ask_through(other, server); heard && !heard->writes) statuses_[server] = heard;
  }
  then(++turn_ < world_.size() ? &Process::ask_next : &Process::act, wait);
}

void Process::act() {
  decision_ = core().decide(statuses_, world_.now);
  describe(decision_.reason);
  turn_ = 0;
  switch (decision_.action) {
    case cluster::Decision::Action::kWait:
      break;
    case cluster::Decision::Action::kStop:
      stop_member();
      break;
    case cluster::Decision::Action::kSurvey:
      core().surveyed(machine().disk.survey(world_.size()));
      break;
    case cluster::Decision::Action::kJoin:
      return then(&Process::begin_joining);
    case cluster::Decision::Action::kSeed:
      return then(&Process::obtain_promise);
  }
  then(&Process::begin_round, core().is_open() && core().status().writes ? kCalmRest : kBusyRest);
}

void Process::obtain_promise() {
  if (turn_ == decision_.promisers.size()) {
    if (!core().begin_seeding(decision_.promise.generation)) return fail("another starts a later generation");
    return then(&Process::launch_seed);
  }
  const std::size_t server = decision_.promisers[turn_++];
  const std::size_t sender = statuses_[server]->heard_through.value_or(self_);
  const auto request = [&other = world_.machines[server], stop = statuses_[server]->stop,
                        promise = decision_.promise, seeder = name_of(self_)]() -> std::optional<Place> {
    if (!other.core->promise(stop, promise, seeder)) return std::nullopt;
    other.disk.promise = other.core->status().promise;
    return Place();
  };
  if (!world_.hears(self_, sender) || !call(sender, server, request))
    return fail(name_of(server) + " did not agree to a new generation");
  then(&Process::obtain_promise);
}

void Process::launch_seed() {
  const std::size_t holder = decision_.sponsor;
  const Disk& source = world_.machines[holder].disk;
  const cluster::Survey found = source.survey(world_.size());
  const bool is_read =
      holder == self_ || ask(holder).value_or(MemberStatus()).phase == cluster::Phase::kSurveyed;
  if (!is_read || !found.position || found.position->rank() != statuses_[holder]->position->rank())
    return fail(name_of(holder) + " no longer has the log that it reported");
  core().launch_seed();
  const MemberId id = world_.unique_number();
  const auto seed = std::make_shared<Seed>(Seed{decision_.promise.generation, found.history});
  if (const MemberLog* log = source.best_log()) seed->contents = log->contents();
  seed->contents.seats = {{id, self_, true}};
  seed->history.back().last = found.position->head;
  seed->history.push_back({id, UINT64_MAX, id});
  world_.judge_seed(seed, statuses_);
  etcd_.launch(self_, seed, id);
  then(&Process::finish_seed);
}

void Process::finish_seed() {
  prepare_to_vote();
  then(&Process::adopt);
}

void Process::begin_joining() {
  core().begin_joining();
  then(&Process::clear_seats);
}

void Process::clear_seats() {
  const std::size_t sponsor = decision_.sponsor;
  if (!world_.hears(self_, sponsor) || !etcd_.has_quorum(sponsor))
    return fail("the sponsor listed no members");
  const std::vector<Seat> seats = world_.machines[sponsor].member->applied.seats;
  if (const auto own = std::ranges::find(seats, self_, &Seat::server); own != seats.end()) {
    core().give_up_seat();
    return change_members({Entry::Kind::kRemove, own->member}, &Process::clear_seats);
  }
  if (const auto learner = std::ranges::find(seats, false, &Seat::votes); learner != seats.end()) {
    if (!core().is_abandoned(learner->member, ask_through(sponsor, learner->server), world_.now))
      return fail("another server's learner is in the way");
    return change_members({Entry::Kind::kRemove, learner->member}, &Process::clear_seats);
  }
  learner_ = world_.unique_number();
  change_members({Entry::Kind::kAdd, learner_, self_}, &Process::launch_learner);
}

void Process::launch_learner() {
  etcd_.launch(self_, awaited_->seed, learner_);
  began_ = sponsored_at_ = world_.now;
  then(&Process::catch_up);
}

/// Says whether it is done. Otherwise the wait goes on, or has failed.
bool Process::await_member(bool done, bool promoting) {
  const std::optional<MemberStatus> sponsor = ask(decision_.sponsor);
  if (done || still_sponsors(sponsor, *statuses_[decision_.sponsor])) sponsored_at_ = world_.now;
  if (done) began_ = world_.now;
  if (!machine().member || world_.now - sponsored_at_ >= cluster::patience_with(sponsor, promoting) ||
      world_.now - began_ >= kLongestStandstill) {
    fail("the new member has ended, or its sponsor cannot write");
    return false;
  }
  if (!done) then(next_, kBusyRest);
  return done;
}

void Process::catch_up() {
  if (!await_member(etcd_.has_applied(self_, *awaited_), false)) return;
  prepare_to_vote();
  then(&Process::await_promotion);
}

void Process::await_promotion() {
  const bool votes = voters().latest[self_];
  if (!votes) ask_for_change(decision_.sponsor, {Entry::Kind::kPromote, learner_});
  if (await_member(votes, true)) then(&Process::adopt);
}

void Process::prepare_to_vote() {
  core().prepare_to_vote();
  machine().disk.promise = core().status().promise;
}

void Process::adopt() {
  if (!machine().member) return fail("the new member does not answer");
  const MemberLog& log = *machine().disk.newest;
  held_ = machine().member->applied.writes.size();
  cluster::LogPosition applied = log.position();
  const cluster::Reach reach = machine().reach();
  std::tie(applied.term, applied.index, applied.head) = std::tie(reach.term, reach.index, reach.head);
  core().voting(applied, machine().member->id, log.seed->history, 0);
  begin_round();
}

}  // namespace kestrel::lab::supervise
