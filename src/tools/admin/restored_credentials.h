// Which credentials a restored or recovered feed accepts. A backup cannot know of a later revocation.
#pragma once

#include "tools/admin/memory.h"

namespace kestrel::admin {

/// Gives `backup` the publishers of the feed's `present` state, if those are later, and all that either knows
/// of revocations and of each publisher's conduct.
void keep_revocations(const Memory& present, Memory& backup);
/// Gives it only the revocations, the need for a login and that conduct.
void keep_refusals(const Memory& present, Memory& backup);

struct SettledPublishers {
  std::vector<std::string> good;
  std::vector<std::string> revoked;
};

/// Removes every publisher that is not among `confirmed`. Each of those is a name, or NAME=FILE
/// for one that is to have only the credential in that file. Without `confirmed` it throws InputError if any
/// publisher is left, since no state can tell that it was not copied before a revocation. With it, a
/// feed that had no publisher yet demands a login too. It also throws for one whose deadline is neither known
/// nor among `deadlines`.
SettledPublishers settle_credentials(const settings::ServerConfig& server, publishers::PublisherTable& table,
                                     const std::optional<std::vector<std::string>>& confirmed,
                                     const std::vector<std::string>& deadlines = {});

}  // namespace kestrel::admin
