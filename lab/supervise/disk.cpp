#include "lab/supervise/disk.h"

#include <span>

namespace kestrel::lab::supervise {

void Contents::apply(const Entry& entry) {
  const auto is_meant = [&](const Seat& seat) { return seat.member == entry.value; };
  switch (entry.kind) {
    case Entry::Kind::kBlank:
      return;
    case Entry::Kind::kWrite:
      return writes.push_back(entry.value);
    case Entry::Kind::kHeld:
      held.at(entry.server) = entry.value;
      return;
    case Entry::Kind::kAdd:
      return seats.push_back({entry.value, entry.server});
    case Entry::Kind::kPromote:
      for (Seat& seat : seats) seat.votes = seat.votes || is_meant(seat);
      return;
    case Entry::Kind::kRemove:
      std::erase_if(seats, is_meant);
      return;
  }
}

bool Contents::holds(const Receipt& receipt) const {
  return receipt.version == 0 ||
         (writes.size() >= receipt.version && writes[receipt.version - 1] == receipt.write);
}

cluster::ServerSet Contents::voters() const {
  cluster::ServerSet servers;
  for (const Seat& seat : seats) {
    if (seat.votes) servers.set(seat.server);
  }
  return servers;
}

const Seat* Contents::seat_of(MemberId member) const {
  const auto seat = std::ranges::find(seats, member, &Seat::member);
  return seat == seats.end() ? nullptr : &*seat;
}

Contents MemberLog::contents(std::size_t count) const {
  Contents all = seed->contents;
  for (const Entry& entry : std::span(entries).first(std::min(count, entries.size()))) all.apply(entry);
  return all;
}

cluster::LogPosition MemberLog::position() const {
  const auto writes = std::ranges::count(entries, Entry::Kind::kWrite, &Entry::kind);
  return {.lineage = cluster::kFirstLineage,
          .generation = seed->generation,
          .term = entries.back().term,
          .index = entries.size(),
          .head = seed->contents.writes.size() + writes,
          .branch = seed->history.back().lineage,
          .name = seed->history.back().name};
}

cluster::Voters MemberLog::voters() const {
  std::size_t last_change = entries.size();
  while (last_change > 0 && !entries[last_change - 1].changes_members()) --last_change;
  const cluster::ServerSet latest = contents().voters();
  const bool pending = last_change > committed;
  const bool was_promotion = last_change > 0 && entries[last_change - 1].kind == Entry::Kind::kPromote;
  return {latest, pending || was_promotion ? contents(last_change - 1).voters() : latest, pending};
}

const MemberLog* Disk::best_log() const {
  if (!newest || newest->entries.empty()) return kept ? &*kept : nullptr;
  return kept && kept->position().rank() >= newest->position().rank() ? &*kept : &*newest;
}

const MemberLog* Disk::served_log() const {
  if (newest && newest->opened) return &*newest;
  return kept && kept->opened ? &*kept : nullptr;
}

cluster::DiskMarks Disk::marks() const {
  const MemberLog* served = served_log();
  return {.origin = has_permit || served != nullptr ? cluster::kFirstLineage : 0,
          .served_name = served != nullptr ? served->seed->history.back().name : 0};
}

cluster::Survey Disk::survey(std::size_t servers) const {
  cluster::Survey found;
  if (has_permit) {
    found.position = {.lineage = cluster::kFirstLineage, .branch = cluster::kFirstLineage};
    found.traces.permitted = (1U << servers) - 1;
    found.history = {{cluster::kFirstLineage, UINT64_MAX}};
  }
  if (const MemberLog* served = served_log()) {
    const cluster::LogPosition at = served->position();
    found.traces.served = {
        {at.lineage, at.branch}, served->contents(served->committed).writes.size(), at.name};
  }
  if (const MemberLog* best = best_log()) {
    found.position = best->position();
    found.voters = best->voters();
    found.traces.held = best->contents().held;
    found.traces.seeded_for = static_cast<std::uint32_t>(servers);
    found.origin = cluster::kFirstLineage;
    found.history = best->seed->history;
  }
  return found;
}

void Disk::make_member_folder(std::shared_ptr<const Seed> seed) {
  if (newest && best_log() == &*newest) kept = std::move(newest);
  newest = MemberLog{std::move(seed)};
}

void Disk::fall_back_to(const cluster::Memory& memory) {
  if (!newest || newest->seed->generation != memory.generation) return;
  std::vector<Entry>& entries = newest->entries;
  while (entries.size() > std::max<std::size_t>(memory.reach.index, 1)) {
    const bool is_remembered =
        entries.back().kind == Entry::Kind::kWrite && newest->position().head <= memory.reach.head;
    if (is_remembered || entries[entries.size() - 2].term < memory.reach.term) break;
    entries.pop_back();
    newest->committed = std::min(newest->committed, entries.size() - 1);
  }
}

void Disk::keep_only_newest() {
  newest->opened = true;
  kept.reset();
  has_permit = false;
}

}  // namespace kestrel::lab::supervise
