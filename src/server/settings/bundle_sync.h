// A bundle that has just been copied may be in memory only, while the log that builds on it is on disk.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// Makes every file that the server starts from survive a power loss, with the folders that lead to it.
/// Gives a sentence for each that it could not, since the others may need the log on a failing disk.
std::vector<std::string> sync_bundle(const ServerConfig& config, const std::filesystem::path& settings_file);

}  // namespace kestrel::settings
