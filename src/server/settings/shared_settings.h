// The settings on which a feed's servers must agree, or the air would change with the broadcaster.
#pragma once

#include <map>

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// Each one's value, by its name in the file.
using SharedSettings = std::map<std::string, std::string>;

/// Of a server that was started with `started`, and has last read `latest`.
SharedSettings shared_settings_of(const ServerConfig& started, const AirConfig& latest);
/// Those that are changed by restarting one server at a time: sites, witnesses and destinations.
SharedSettings rolling_settings_of(const ServerConfig& config);

}  // namespace kestrel::settings
