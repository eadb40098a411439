// Who a connection is, and what it may write.
#pragma once

#include <optional>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "server/publishers/publisher_table.h"

namespace kestrel::publishers {

/// One credential of one publisher.
struct PublisherAccount {
  std::string name;
  publishers::CredentialHash credential{};
  std::vector<std::string> key_prefixes;  ///< Of the keys that it may change. Empty allows every key.
  std::vector<std::string> fields;        ///< Empty allows every field. Only then may it delist keys.
  bool may_list = true;                   ///< Whether it may list new keys.
  /// What each of its batches carries, as Batch::publisher_id, Batch::credential and Batch::rights.
  PublisherId id = kAnonymous;
  std::uint64_t fingerprint = 0;
  std::uint64_t rights_digest = 0;

  bool operator==(const PublisherAccount&) const = default;
};

/// A refusal whose message starts with its own error code. Any other InputError is sent as ERR.
class CodedError : public InputError {
 public:
  using InputError::InputError;
};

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

}  // namespace kestrel::publishers
