#include "server/cluster/roster.h"

#include "server/cluster/member_start.h"

namespace kestrel::cluster {

struct Roster::Calls {
  explicit Calls(const ClusterSettings& settings) : links(settings) {}

  SupervisorLinks links;
  std::size_t sponsor = 0;
  std::optional<etcd::MemberListResponse> members;  ///< From the sponsor.
};

Roster::Roster(ClusterSettings settings) : Roster(std::move(settings), kAskTimeout) {}

Roster::Roster(ClusterSettings settings, Duration patience)
    : settings_(std::move(settings)), calls_(std::make_unique<Calls>(settings_)) {
  const MemberStatuses statuses = calls_->links.ask_all(patience);
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    rows_.push_back({settings_.members[server].name, "?", statuses[server]});
    // Any writer can list the members, but only the leader removes one.
    if (!statuses[server] || !statuses[server]->writes || (calls_->members && statuses[server]->follows))
      continue;
    if (auto members = calls_->links.list_members(server)) {
      calls_->sponsor = server;
      calls_->members = std::move(members);
    }
  }
  if (!calls_->members) return;
  for (std::size_t server = 0; server < rows_.size(); ++server) {
    const etcd::Member* member = find_member(*calls_->members, settings_, server);
    rows_[server].seat = "none";
    if (member != nullptr) rows_[server].seat = member->is_learner() ? "learner" : "voter";
  }
}

Roster::~Roster() = default;

bool Roster::has_quorum() const {
  return calls_->members &&
         count_voters(*calls_->members) >= majority_of(rows_[calls_->sponsor].status->list.servers.size());
}

MemberStatuses Roster::statuses() const {
  MemberStatuses statuses;
  for (const Row& row : rows_) statuses.push_back(row.status);
  return statuses;
}

std::size_t Roster::find_silent(const std::string& name) const {
  const auto row = std::ranges::find(rows_, name, &Row::name);
  if (row == rows_.end()) throw InputError("the feed has no server called " + name);
  const std::size_t server = row - rows_.begin();
  const auto status = row->status ? row->status : calls_->links.ask(server, kSilenceTimeout);
  if (status) throw InputError(name + " is running: " + status->description);
  return server;
}

Removal Roster::remove_voter(const std::string& name) {
  const std::size_t server = find_silent(name);
  if (!calls_->members || !calls_->links.confirm_off(calls_->sponsor, server)) return Removal::kUnconfirmed;
  const etcd::Member* member = find_member(*calls_->members, settings_, server);
  if (member == nullptr || count_voters(*calls_->members) <= majority_of(rows_.size()))
    return Removal::kNotNeeded;
  return calls_->links.remove_member(calls_->sponsor, member->id(), true) ? Removal::kDone
                                                                          : Removal::kUnconfirmed;
}

void Roster::go_on_without(const std::string& name) {
  const std::size_t absent = find_silent(name);
  for (std::size_t server = 0; server < rows_.size(); ++server) {
    if (rows_[server].status) calls_->links.excuse(server, absent);
  }
}

}  // namespace kestrel::cluster
