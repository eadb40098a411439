#include "server/cluster/commit_teller.h"

#include "base/os/clock.h"
#include "server/cluster/member_start.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kPauseBeforeRetelling = std::chrono::milliseconds(20);
constexpr Duration kPauseBeforeReconnecting = std::chrono::milliseconds(250);

}  // namespace

CommitTeller::~CommitTeller() {
  for (Telling& each : calls_) each.context.TryCancel();
  etcd_log::drain(answers_);
}

void CommitTeller::ask_ahead(Version version) {
  const std::scoped_lock lock(mutex_);
  while (take_answer({})) {
  }
  const Memory own = status_.core()->memory();
  // A follower's answer may come only after the next version has begun.
  for (const std::string& server : status_.get().list.names()) {
    if (server != self_) call(server, {own.origin, own.generation, 0, version}, 2);
  }
}

bool CommitTeller::tell_enough(etcd_log::EtcdClient& member, std::uint64_t term, Version version,
                               Instant deadline) {
  const std::scoped_lock lock(mutex_);
  const Memory own = status_.core()->memory();
  const Commit commit{own.origin, own.generation, term, version};
  const config::ServerList list = status_.get().list;
  const std::size_t servers = list.servers.size();
  // While it is still the voter, that was the memory of its generation.
  if (status_.voter().get() != &member || !status_.core()->remember(commit)) return false;
  if (servers == 1) return true;
  listeners_[self_].remembers = commit;
  while (take_answer({})) {
  }
  std::optional<Voters> voters;
  for (Instant now = os::local_now(); now < deadline; now = os::local_now()) {
    const ServerSet remembering = those_who_remember(list, commit);
    if (may_air(remembering, servers, voters.value_or(Voters()))) return true;
    call_the_rest(list, remembering, commit);
    if (take_answer({})) continue;
    if (!voters && remembering.count() >= kFewestVoters) {
      // A quorum of the voters may be no majority of the servers.
      voters = voters_of({member.members(deadline - now).value_or(etcd::MemberListResponse())},
                         {.members = list.servers, .revision = list.revision});
    } else if (!take_answer(std::min(deadline - now, kPauseBeforeRetelling)) &&
               status_.voter().get() != &member) {
      break;
    }
  }
  return false;
}

ServerSet CommitTeller::those_who_remember(const config::ServerList& list, const Commit& commit) {
  ServerSet remembering;
  const Commit ahead{commit.origin, commit.generation, 0, commit.version};
  for (std::size_t server = 0; server < list.servers.size(); ++server) {
    const Listener& listener = listeners_[list.servers[server].name];
    remembering[server] = listener.remembers == commit || listener.applied == ahead;
  }
  return remembering;
}

void CommitTeller::call_the_rest(const config::ServerList& list, ServerSet remembering,
                                 const Commit& commit) {
  for (std::size_t server = 0; server < list.servers.size(); ++server) {
    const std::string& name = list.servers[server].name;
    if (!remembering[server] && os::local_now() >= listeners_[name].not_before) call(name, commit, 1);
  }
}

void CommitTeller::call(const std::string& server, const Commit& commit, std::ptrdiff_t most_under_way) {
  const auto is_alike = [&](const Telling& each) {
    return each.server == server && (each.commit.term == 0) == (commit.term == 0);
  };
  if (std::ranges::count_if(calls_, is_alike) >= most_under_way) return;
  Telling& begun = calls_.emplace_back();
  begun.server = server;
  begun.commit = commit;
  if (!others_.tell(begun, answers_)) calls_.pop_back();
}

bool CommitTeller::take_answer(Duration patience) {
  void* ended = nullptr;
  bool ok = false;
  if (answers_.AsyncNext(&ended, &ok, etcd_log::rpc_deadline(patience)) != grpc::CompletionQueue::GOT_EVENT)
    return false;
  const Telling& told = *static_cast<Telling*>(ended);
  Listener& listener = listeners_[told.server];
  if (told.outcome.ok()) {
    (told.commit.term == 0 ? listener.applied : listener.remembers) = told.commit;
  } else {
    listener.not_before = os::local_now() + kPauseBeforeRetelling;
    if (os::local_now() >= listener.reconnect_not_before) {
      listener.reconnect_not_before = os::local_now() + kPauseBeforeReconnecting;
      etcd_log::reconnect_now(*told.channel);
    }
  }
  calls_.remove_if([&](const Telling& each) { return &each == ended; });
  return true;
}

}  // namespace kestrel::cluster
