#include "server/cluster/list_keeper.h"

#include <spdlog/spdlog.h>

#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {

ListKeeper::ListKeeper(ClusterSettings& settings, SupervisorLinks& links, OwnStatus& status)
    : settings_(settings), links_(links), status_(status) {
  const bool stored =
      settings_.revision == 0 || config::read_server_list(settings_.list_file) == settings_.list();
  status_.core()->set_list(settings_.list(), stored, etcd_log::unique_number());
  if (settings_.revision > 0) links_.announce(settings_);
}

bool ListKeeper::follow(const config::ServerList& list) {
  if (list.revision <= settings_.revision || settings_.list_file.empty()) return false;
  spdlog::info("log: the servers are {}, as of revision {}", fmt::join(list.names(), ", "), list.revision);
  status_.core()->set_list(list, false, etcd_log::unique_number());
  store();
  const config::ServerAddress self = settings_.members[settings_.self];
  if (!list.holds(self)) {
    displaced_ = true;
    return true;
  }
  settings_.list_changed(list);
  const std::scoped_lock lock(changing_);
  settings_.revision = list.revision;
  settings_.members = list.servers;
  settings_.self = list.place_of(self.name).value();
  links_.announce(settings_);
  return true;
}

void ListKeeper::store() {
  const MemberStatus own = status_.get();
  // The others may need the log on a disk that takes no writes.
  if (own.list_stored || own.disk == Disk::kUnwritable) return;
  try {
    config::write_server_list(settings_.list_file, own.list);
    status_.core()->stored_list();
    warned_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(warned_, true)) spdlog::warn("log: {}", error.what());
  }
}

std::optional<MemberStatus> ListKeeper::ask(const std::string& name, Duration timeout,
                                            const Warning& warning) {
  const std::shared_lock lock(changing_);
  const std::optional<std::size_t> server = settings_.list().place_of(name);
  return server ? links_.ask(*server, timeout, false, warning) : std::nullopt;
}

bool ListKeeper::tell(Telling& call, grpc::CompletionQueue& answers) {
  const std::shared_lock lock(changing_);
  const std::optional<std::size_t> server = settings_.list().place_of(call.server);
  if (server) links_.tell(*server, call, answers);
  return server.has_value();
}

bool ListKeeper::pass_promise(const supervision::Request& request) {
  const std::shared_lock lock(changing_);
  const std::optional<std::size_t> server = settings_.list().place_of(request.absent());
  return server && links_.send_promise(*server, request);
}

}  // namespace kestrel::cluster
