// The settings that a server takes only when it starts.
#pragma once

#include <map>

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// Each one's value, by its name in the file. A file that it names counts with its contents.
using FixedSettings = std::map<std::string, std::string>;

FixedSettings fixed_settings_of(const ServerConfig& config);
std::vector<std::string> changed_settings(const FixedSettings& before, const FixedSettings& after);

}  // namespace kestrel::settings
