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
  for (Telling& call : calls_) call.context.TryCancel();
  etcd_log::drain(answers_);
}

bool CommitTeller::tell_enough(etcd_log::EtcdClient& member, std::uint64_t term, Version version,
                               Instant deadline) {
  const std::scoped_lock lock(mutex_);
  const Memory own = status_.core()->memory();
  const Commit commit{own.origin, own.generation, term, version};
  const config::ServerList list = status_.get().list;
  const std::size_t servers = list.servers.size();
  if (servers == 1) return true;
  // While it is still the voter, that was the memory of its generation.
  if (status_.voter().get() != &member || !status_.core()->remember(commit)) return false;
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
  for (std::size_t server = 0; server < list.servers.size(); ++server)
    remembering[server] = listeners_[list.servers[server].name].remembers == commit;
  return remembering;
}

void CommitTeller::call_the_rest(const config::ServerList& list, ServerSet remembering,
                                 const Commit& commit) {
  for (std::size_t server = 0; server < list.servers.size(); ++server) {
    const std::string& name = list.servers[server].name;
    const bool is_called = std::ranges::count(calls_, name, &Telling::server) > 0;
    if (remembering[server] || is_called || os::local_now() < listeners_[name].not_before) continue;
    Telling& call = calls_.emplace_back();
    call.server = name;
    call.commit = commit;
    if (!others_.tell(call, answers_)) calls_.pop_back();
  }
}

bool CommitTeller::take_answer(Duration patience) {
  void* ended = nullptr;
  bool ok = false;
  if (answers_.AsyncNext(&ended, &ok, etcd_log::rpc_deadline(patience)) != grpc::CompletionQueue::GOT_EVENT)
    return false;
  const Telling& call = *static_cast<Telling*>(ended);
  Listener& listener = listeners_[call.server];
  if (call.outcome.ok()) {
    listener.remembers = call.commit;
  } else {
    listener.not_before = os::local_now() + kPauseBeforeRetelling;
    if (os::local_now() >= listener.reconnect_not_before) {
      listener.reconnect_not_before = os::local_now() + kPauseBeforeReconnecting;
      etcd_log::reconnect_now(*call.channel);
    }
  }
  calls_.remove_if([&](const Telling& each) { return &each == ended; });
  return true;
}

}  // namespace kestrel::cluster
