// Each server's own settings, which a rebuild keeps: its uplink, its interfaces and its witnesses may differ.
#pragma once

#include <map>

#include "server/settings/server_config.h"

namespace kestrel::admin {

struct OwnSettings {
  std::string text;                              ///< What follows a bundle's heading.
  std::map<std::filesystem::path, Bytes> files;  ///< By their paths within the bundle.
  std::string heading;                           ///< Lines to add to that heading.
};

/// A server's answer to `ask_own_settings`.
Bytes answer_own_settings(const std::filesystem::path& server_file);
/// By name, with that list of servers in the text. Throws InputError unless every one of them answers.
std::map<std::string, OwnSettings> ask_own_settings(const settings::ServerConfig& config,
                                                    const config::ServerList& list);

}  // namespace kestrel::admin
