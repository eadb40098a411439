// Which credentials a restored or recovered feed accepts. A backup cannot know of a later revocation, nor can
// an old bundle.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Revokes, in `backup`, every credential that the `present` state knows to be revoked.
void keep_revocations(const checkpoint::Checkpoint& present, checkpoint::Checkpoint& backup);

/// Revokes, in `backup`, every credential that the server's settings lack, or whose publisher is not among
/// `confirmed`. Gives the publishers that are left. Without `confirmed` it throws InputError if any would be:
/// no disk can tell that it was not copied before a revocation. They get the rights that both those settings
/// and the backup allow.
std::vector<std::string> settle_credentials(const settings::ServerConfig& server,
                                            checkpoint::Checkpoint& backup,
                                            const std::optional<std::vector<std::string>>& confirmed);

}  // namespace kestrel::admin
