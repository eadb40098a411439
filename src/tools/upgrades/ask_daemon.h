// One question to a daemon of any release.
#pragma once

#include <nlohmann/json.hpp>

#include "base/http/http_client.h"

namespace kestrel::upgrades {

/// Gives the reply's JSON object whatever its status, or nothing if no such reply comes.
std::optional<nlohmann::json> ask_daemon(const config::HostPort& address, http::HttpRequest request,
                                         Duration patience = std::chrono::seconds(5));

}  // namespace kestrel::upgrades
