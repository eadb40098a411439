#include "lab/supervise/etcd.h"

#include <span>

#include "base/record/assert.h"

namespace kestrel::lab::supervise {
namespace {

constexpr Duration kElectionTimeout = std::chrono::milliseconds(200);

auto rank_of(const MemberLog& log) {
  return std::pair(log.entries.empty() ? 0 : log.entries.back().term, log.entries.size());
}

}  // namespace

void Etcd::launch(std::size_t server, std::shared_ptr<const Seed> seed, MemberId id) {
  Machine& machine = world_.machines[server];
  machine.member = Member{.id = id, .applied = seed->contents, .led_at = world_.now};
  machine.disk.make_member_folder(std::move(seed));
  if (member(server).applied.seat_of(id) == nullptr) return;
  stand(server);
  lead(server);
}

bool Etcd::reaches(std::size_t server, const Seat& seat) const {
  const std::optional<Member>& other = world_.machines[seat.server].member;
  return other && other->id == seat.member && world_.hears(server, seat.server);
}

bool Etcd::leads(std::size_t server) const {
  return world_.machines[server].member && member(server).leader == server;
}

std::optional<std::size_t> Etcd::leader_for(std::size_t server) const {
  if (!world_.machines[server].member) return std::nullopt;
  const std::optional<std::size_t> leader = member(server).leader;
  const bool reached = leader && leads(*leader) && world_.hears(server, *leader) &&
                       member(*leader).applied.seat_of(member(server).id) != nullptr;
  return reached ? leader : std::nullopt;
}

bool Etcd::is_quorum(std::size_t server, const std::function<bool(const Seat&)>& counts) const {
  const Contents& known = member(server).applied;
  const auto ayes =
      std::ranges::count_if(known.seats, [&](const Seat& seat) { return seat.votes && counts(seat); });
  return std::cmp_greater_equal(ayes, cluster::majority_of(known.voters().count()));
}

bool Etcd::has_quorum(std::size_t server) const {
  const std::optional<std::size_t> leader = leader_for(server);
  return leader && is_quorum(*leader, [&](const Seat& seat) { return reaches(*leader, seat); });
}

bool Etcd::takes_change(std::size_t leader, const Entry& change) const {
  const Member& own = member(leader);
  const std::span entries(log(leader).entries);
  if (std::ranges::any_of(entries.subspan(own.committed), &Entry::changes_members)) return false;
  if (own.committed == 0 || entries[own.committed - 1].term != own.term) return false;
  if (change.kind == Entry::Kind::kAdd) {
    return std::ranges::none_of(
        own.applied.seats, [&](const Seat& seat) { return !seat.votes || seat.server == change.server; });
  }
  const Seat* seat = own.applied.seat_of(change.value);
  return seat != nullptr && (change.kind == Entry::Kind::kRemove || !seat->votes);
}

std::optional<Place> Etcd::propose(std::size_t server, Entry entry) {
  const std::optional<std::size_t> leader = leader_for(server);
  if (!leader || (entry.changes_members() && !takes_change(*leader, entry))) return std::nullopt;
  MemberLog& stored = log(*leader);
  entry.term = member(*leader).term;
  stored.entries.push_back(entry);
  stored.committed = member(*leader).committed;
  return Place{stored.seed, stored.entries.size(), entry.term};
}

bool Etcd::has_applied(std::size_t server, const Place& place) const {
  return world_.machines[server].member && log(server).seed == place.seed &&
         member(server).committed >= place.index && log(server).entries[place.index - 1].term == place.term;
}

void Etcd::step() {
  for (std::size_t server = 0; server < world_.size(); ++server) {
    if (!world_.machines[server].member || !world_.is_awake(server)) continue;
    if (leads(server)) {
      lead(server);
    } else if (world_.now - member(server).led_at > kElectionTimeout && world_.random.chance(0.1)) {
      stand(server);
    }
  }
}

void Etcd::lead(std::size_t server) {
  Member& own = member(server);
  const auto is_ahead = [&](const Seat& seat) {
    return reaches(server, seat) && member(seat.server).term > own.term;
  };
  if (has_quorum(server)) own.led_at = world_.now;
  if (std::ranges::any_of(own.applied.seats, is_ahead) || world_.now - own.led_at > kElectionTimeout)
    return own.leader.reset();
  const std::vector<Entry>& entries = log(server).entries;
  own.matched[own.id] = entries.size();
  for (const Seat& seat : own.applied.seats) {
    if (seat.server != server && reaches(server, seat)) send_entries(server, seat);
  }
  for (std::size_t count = entries.size(); count > own.committed && entries[count - 1].term == own.term;
       --count) {
    if (is_quorum(server, [&](const Seat& seat) { return own.matched[seat.member] >= count; }))
      return commit(server, count);
  }
}

void Etcd::send_entries(std::size_t leader, const Seat& seat) {
  Member& follower = member(seat.server);
  follower.term = member(leader).term;
  follower.leader = leader;
  follower.led_at = world_.now;
  if (!world_.random.chance(world_.now < world_.machines[seat.server].lags_until ? 0.02 : 0.7)) return;
  const std::vector<Entry>& sent = log(leader).entries;
  MemberLog& stored = log(seat.server);
  std::size_t shared = std::min(sent.size(), stored.entries.size());
  while (shared > 0 && sent[shared - 1].term != stored.entries[shared - 1].term) --shared;
  KESTREL_ASSERT(shared >= follower.committed);
  const bool is_cut_short = world_.random.chance(0.2);
  const std::size_t count =
      is_cut_short ? shared + world_.random.below(sent.size() - shared + 1) : sent.size();
  const std::size_t committed = std::max(follower.committed, std::min(member(leader).committed, count));
  if (count > shared) {
    stored.entries.resize(shared);
    stored.entries.insert(stored.entries.end(), sent.begin() + shared, sent.begin() + count);
    stored.committed = committed;
  }
  member(leader).matched[seat.member] = count;
  commit(seat.server, committed);
}

void Etcd::stand(std::size_t server) {
  Member& own = member(server);
  own.leader.reset();
  const Seat* own_seat = own.applied.seat_of(own.id);
  if (own_seat == nullptr || !own_seat->votes) return;
  const auto knows_of_removal = [&](const Seat& seat) {
    return reaches(server, seat) && member(seat.server).committed > own.committed &&
           member(seat.server).applied.seat_of(own.id) == nullptr;
  };
  if (std::ranges::any_of(own.applied.seats, knows_of_removal)) return world_.machines[server].member.reset();
  const auto agrees = [&](const Seat& seat) {
    if (seat.server == server) return true;
    return reaches(server, seat) && !leads(seat.server) &&
           rank_of(log(seat.server)) <= rank_of(log(server)) &&
           world_.now - member(seat.server).led_at > kElectionTimeout;
  };
  if (!is_quorum(server, agrees)) return;
  std::vector<Member*> electors;
  for (const Seat& seat : own.applied.seats) {
    if (seat.votes && agrees(seat)) electors.push_back(&member(seat.server));
  }
  const std::uint64_t term = std::ranges::max(electors, {}, &Member::term)->term + 1;
  for (Member* elector : electors) {
    elector->term = term;
    elector->leader = server;
    elector->led_at = world_.now;
  }
  own.matched.clear();
  propose(server, {});
}

void Etcd::commit(std::size_t server, std::size_t count) {
  Member& own = member(server);
  while (own.committed < count) own.applied.apply(log(server).entries[own.committed++]);
}

}  // namespace kestrel::lab::supervise
