// Who a connection is, and what it may write.
#pragma once

#include <optional>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "server/publishers/publisher_table.h"
#include "server/resp/resp_settings.h"

namespace kestrel::resp {

PublisherAccount account_of(PublisherId id, const publishers::Publisher& publisher,
                            const publishers::CredentialHash& credential);
std::vector<PublisherAccount> accounts_of(const publishers::PublisherTable& table);

/// Null if none matches. The time taken tells nothing about any credential.
const PublisherAccount* authenticate(const std::vector<PublisherAccount>& accounts,
                                     std::optional<std::string_view> name,
                                     const publishers::CredentialHash& credential);

/// Throws a NOPERM error, or confines the command's effect to what the account owns. Every publisher may read
/// everything.
void apply_rights(const PublisherAccount& account, const Schema& schema, Command& command);

}  // namespace kestrel::resp
