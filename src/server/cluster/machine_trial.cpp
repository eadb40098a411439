#include "server/cluster/machine_trial.h"

#include <sys/socket.h>

#include "base/os/udp_address.h"
#include "server/cluster/etcd_process.h"
#include "server/cluster/log_folder.h"
#include "server/cluster/run_mark.h"

namespace kestrel::cluster {
namespace {

void require_free_port(const std::string& address) {
  const os::Descriptor trial(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket");
  os::set_option(trial, SOL_SOCKET, SO_REUSEADDR, 1, "reuse of addresses");
  const sockaddr_in own = os::UdpAddress::parse(address).to_socket_address();
  if (bind(trial.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0)
    os::throw_errno("cannot listen on " + address);
}

}  // namespace

void require_fit_machine(const ClusterSettings& settings) {
  find_etcd();
  require_reachable_name(settings);
  require_touchable(settings.machine_mark);
  const config::ServerAddress& self = settings.members[settings.self];
  for (const std::uint16_t port : {self.peer_port, self.supervisor_port, self.etcd_peer_port})
    require_free_port(listen_address(settings, port));
  LogFolder folder(settings.folder);
  if (folder.make_room() < kRoomToStart)
    throw InputError("the disk of " + settings.folder.string() + " has no room for the log");
  if (access(settings.folder.c_str(), W_OK) != 0) os::throw_errno("cannot write " + settings.folder.string());
}

}  // namespace kestrel::cluster
