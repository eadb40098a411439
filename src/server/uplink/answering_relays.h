// The destinations that have ever answered a server. A restart must not make a lost relay pass for a
// modulator.
#pragma once

#include "server/peers/folded_log.h"
#include "server/settings/server_config.h"

namespace kestrel::uplink {

/// What the server's data folder records. A missing or damaged file counts as none.
std::vector<std::string> read_answering_relays(const settings::ServerConfig& config);
/// Says whether it could.
bool write_answering_relays(const settings::ServerConfig& config, std::span<const std::string> addresses,
                            peers::FoldedLog& warnings);

}  // namespace kestrel::uplink
