// Who a connection is, and what it may write.
#pragma once

#include <optional>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "server/resp/resp_settings.h"

namespace kestrel::resp {

/// Throws InputError for accounts that could not be told apart, or that need no secret.
void check_accounts(const std::vector<PublisherAccount>& accounts);

/// Null if none matches. The time taken tells nothing about any credential.
const PublisherAccount* authenticate(const std::vector<PublisherAccount>& accounts,
                                     std::optional<std::string_view> name, std::string_view credential);

/// Throws a NOPERM error, or confines the command's effect to what the account owns. Every publisher may read
/// everything.
void apply_rights(const PublisherAccount& account, const Schema& schema, Command& command);

}  // namespace kestrel::resp
