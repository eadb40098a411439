// How a server answers other servers and the operator's commands.
#pragma once

#include "server/station.h"

namespace kestrel::server {

/// `status` gives this server's status as JSON.
PeerServer::Handlers answers_of(Station& station, std::function<std::string()> status);

}  // namespace kestrel::server
