// Which credentials a restored or recovered feed accepts. A backup cannot know of a later revocation.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Gives `backup` the publishers of the feed's `present` state, if those are later, and all that either knows
/// of revocations and of each publisher's conduct.
void keep_revocations(const checkpoint::Checkpoint& present, checkpoint::Checkpoint& backup);

struct SettledPublishers {
  std::vector<std::string> good;
  std::vector<std::string> revoked;
};

/// Removes, in `backup`, every publisher that is not among `confirmed`. Each of those is a name, or NAME=FILE
/// for one that is to have only the credential in that file. Without `confirmed` it throws InputError if any
/// publisher is left, since no state can tell that it was not copied before a revocation.
SettledPublishers settle_credentials(const settings::ServerConfig& server, checkpoint::Checkpoint& backup,
                                     const std::optional<std::vector<std::string>>& confirmed);

}  // namespace kestrel::admin
