#include "server/publishers/access.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel::publishers {
namespace {

[[noreturn]] void refuse(const PublisherAccount& account, std::string_view act) {
  throw CodedError(fmt::format("NOPERM publisher {} may not {}", in_quotes(account.name), act));
}

/// An append also deletes, and only the planner knows which entries. So it is told whose those may be.
void confine_append(const PublisherAccount& account, const Schema& schema, Command& command) {
  std::erase_if(command.fields, [](const auto& field) {
    return field.first == kKeyField && std::holds_alternative<std::string>(field.second);
  });
  if (account.fields.empty()) return;
  const auto is_own = [&](const std::string& name) { return std::ranges::count(account.fields, name) > 0; };
  std::string own;
  for (std::size_t index = 0; index < schema.fields.size(); ++index) {
    if (is_own(schema.fields[index].name) || std::ranges::any_of(schema.fields[index].follows, is_own))
      own += static_cast<char>(index);
  }
  static_assert(kMaxFields - 1 <= UINT8_MAX);
  command.fields.emplace_back(kKeyField, static_cast<char>(kKeyField) + own);
}

}  // namespace

PublisherAccount account_of(PublisherId id, const publishers::Publisher& publisher,
                            const publishers::CredentialHash& credential) {
  return {.name = publisher.name,
          .credential = credential,
          .key_prefixes = publisher.rights.key_prefixes,
          .fields = publisher.rights.fields,
          .may_list = publisher.rights.may_list,
          .id = id,
          .fingerprint = publishers::fingerprint_of(credential),
          .rights_digest = publishers::digest_of(publisher.rights)};
}

std::vector<PublisherAccount> accounts_of(const publishers::PublisherTable& table) {
  std::vector<PublisherAccount> accounts;
  for (const auto& [id, publisher] : table.rows) {
    for (const publishers::CredentialHash& credential : publisher.credentials)
      accounts.push_back(account_of(id, publisher, credential));
  }
  return accounts;
}

const PublisherAccount* authenticate(const std::vector<PublisherAccount>& accounts,
                                     std::optional<std::string_view> name,
                                     const publishers::CredentialHash& credential) {
  const PublisherAccount* found = nullptr;
  for (const PublisherAccount& account : accounts) {
    const bool same = CRYPTO_memcmp(credential.data(), account.credential.data(), credential.size()) == 0;
    if (same && (!name || *name == account.name)) found = &account;
  }
  return found;
}

void apply_rights(const PublisherAccount& account, const Schema& schema, Command& command) {
  if (command.kind == Command::Kind::kRead) return;
  const auto starts_key = [&](const std::string& prefix) { return command.key.starts_with(prefix); };
  if (!account.key_prefixes.empty() && std::ranges::none_of(account.key_prefixes, starts_key)) {
    refuse(account, "change the key " + in_quotes(command.key));
  }
  command.may_list = account.may_list;
  // Taking the mark away would list a dropped key for good.
  if (!account.may_list && std::ranges::any_of(command.fields, [&](const auto& field) {
        return schema.fields[field.first].name == kDropMarkName;
      }))
    refuse(account, "change the mark of a dropped key, since it may not list keys");
  if (command.kind == Command::Kind::kAppend) confine_append(account, schema, command);
  if (account.fields.empty()) return;
  if (command.kind == Command::Kind::kDelete)
    refuse(account, "delete records, since it may change only some fields");
  for (const auto& [index, value] : command.fields) {
    if (index == kKeyField) continue;
    const std::string& name = schema.fields[index].name;
    if (std::ranges::find(account.fields, name) == account.fields.end()) {
      refuse(account, "change the field " + in_quotes(name));
    }
  }
  command.keeps_listing =
      std::ranges::none_of(command.fields, [](const auto& field) { return has_value(field.second); });
}

}  // namespace kestrel::publishers
