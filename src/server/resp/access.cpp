#include "server/resp/access.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/record/text.h"
#include "server/resp/resp_writer.h"

namespace kestrel::resp {
namespace {

using Digest = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;

Digest digest_of(std::string_view text) {
  Digest digest{};
  SHA256(as_bytes(text).data(), text.size(), digest.data());
  return digest;
}

[[noreturn]] void refuse(const PublisherAccount& account, std::string_view act) {
  throw CodedError(fmt::format("NOPERM publisher {} may not {}", in_quotes(account.name), act));
}

}  // namespace

void check_accounts(const std::vector<PublisherAccount>& accounts) {
  std::set<std::string_view> names;
  std::set<std::string_view> credentials;
  for (const PublisherAccount& account : accounts) {
    if (account.name.empty() || !names.insert(account.name).second) {
      throw InputError("every publisher needs a name of its own, unlike " + in_quotes(account.name));
    }
    if (account.credential.empty() || !credentials.insert(account.credential).second) {
      throw InputError(fmt::format("publisher {} needs a credential of its own", in_quotes(account.name)));
    }
  }
}

const PublisherAccount* authenticate(const std::vector<PublisherAccount>& accounts,
                                     std::optional<std::string_view> name, std::string_view credential) {
  const Digest given = digest_of(credential);
  const PublisherAccount* found = nullptr;
  for (const PublisherAccount& account : accounts) {
    const bool same = CRYPTO_memcmp(given.data(), digest_of(account.credential).data(), given.size()) == 0;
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
  if (account.fields.empty()) return;
  if (command.kind == Command::Kind::kDelete)
    refuse(account, "delete records, since it may change only some fields");
  for (const auto& [index, value] : command.fields) {
    const std::string& name = schema.fields[index].name;
    if (std::ranges::find(account.fields, name) == account.fields.end()) {
      refuse(account, "change the field " + in_quotes(name));
    }
  }
  command.keeps_listing =
      std::ranges::none_of(command.fields, [](const auto& field) { return has_value(field.second); });
}

}  // namespace kestrel::resp
