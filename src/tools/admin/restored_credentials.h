// Which credentials a restored feed accepts. A backup cannot know of a later revocation, nor can an old
// bundle.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Revokes, in `backup`, every credential that the stopped server's disk knows to be revoked, that its
/// settings lack, or whose publisher is not among `confirmed`. Gives the publishers that are left. Throws
/// InputError if some need confirming, because the disk is older than the backup.
std::vector<std::string> settle_credentials(const settings::ServerConfig& server,
                                            checkpoint::Checkpoint& backup,
                                            const std::optional<std::vector<std::string>>& confirmed);

}  // namespace kestrel::admin
