#include "server/settings/listed_publishers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "base/record/text.h"
#include "server/settings/names.h"

namespace kestrel::settings {
namespace {

using publishers::CredentialHash;
using publishers::Publisher;
using publishers::PublisherTable;

constexpr std::string_view kEditorsMark = "\xEF\xBB\xBF";  // The byte order mark.
/// A login with the longest name must fit in the 4,096 bytes that a stranger may send.
constexpr std::size_t kLongestCredential = 3900;

std::vector<std::string> printed_hashes(const config::SettingsTable& table, std::string_view key,
                                        std::size_t bytes) {
  std::vector<std::string> texts = table.texts(key);
  for (const std::string& text : texts) {
    if (text.size() != 2 * bytes || text.find_first_not_of("0123456789abcdef") != std::string::npos)
      table.refuse(key, "wanted what `kestrel publisher list --toml` prints");
  }
  return texts;
}

publishers::Conduct read_conduct(const config::SettingsTable& table) {
  publishers::Conduct conduct{.streams = table.flag("streams", false)};
  if (table.has("written")) {
    const config::SettingsTable written = table.table("written");
    written.allow_only({"key_prefixes", "fields"});
    conduct.written = publishers::sorted({written.texts("key_prefixes"), written.texts("fields")});
  }
  return conduct;
}

void read_credentials(const config::SettingsTable& table, PublisherConfig& publisher) {
  if (!table.has("credential_hashes")) {
    publisher.credential = table.text("credential");
    if (publisher.credential.empty()) table.refuse("credential", "must not be empty");
    return;
  }
  if (table.has("credential")) table.refuse("credential", "cannot stand beside credential_hashes");
  for (const std::string& text : printed_hashes(table, "credential_hashes", sizeof(CredentialHash)))
    std::ranges::copy(from_hex(text), publisher.credential_hashes.emplace_back().begin());
}

PublisherConfig read_section(const config::SettingsTable& table, std::set<std::string>& names) {
  table.allow_only({"name", "credential", "credential_hashes", "key_prefixes", "fields", "may_list",
                    "silence_deadline_ms", "occasional", "id", "written", "streams", "heirs"});
  PublisherConfig publisher{.name = read_name(table, "name", names)};
  read_credentials(table, publisher);
  if (table.has("id")) publisher.kept_id = table.feed_id("id");
  publisher.conduct = read_conduct(table);
  publisher.heirs = table.texts("heirs");
  for (const char* key : {"key_prefixes", "fields"}) {
    if (table.has(key) && table.texts(key).empty()) table.refuse(key, "is empty. To allow all, leave it out");
  }
  publisher.rights =
      publishers::sorted({table.texts("key_prefixes"), table.texts("fields"), table.flag("may_list", true)});
  publisher.occasional = table.flag("occasional", false);
  if (table.has("silence_deadline_ms")) {
    if (publisher.occasional) table.refuse("silence_deadline_ms", "an occasional publisher has no deadline");
    publisher.silence_deadline = std::chrono::milliseconds(
        table.integer("silence_deadline_ms", publishers::kLeastDeadlineMs, publishers::kMostDeadlineMs));
  }
  return publisher;
}

Publisher row_of(const PublisherConfig& listed, FeedId feed) {
  Publisher row{listed.name, listed.credential_hashes, listed.rights, listed.silence_deadline,
                listed.occasional};
  if (!listed.credential.empty()) row.credentials = {publishers::hash_of(feed, listed.credential)};
  return row;
}

void enter_listed(PublisherTable& table, PublisherId id, Publisher row) {
  std::erase_if(row.credentials, [&](const CredentialHash& hash) {
    return table.revoked.contains(publishers::fingerprint_of(hash));
  });
  table.rows[id] = std::move(row);
}

/// Makes a removed publisher of each that an earlier release knew, and that has no row. It may be brought
/// back, so it gets only the rights that all its good credentials had, or all its revoked ones if none was
/// good.
void enter_unlisted(PublisherTable& table) {
  std::map<std::pair<bool, std::string>, publishers::Rights> by_revocation;
  for (const auto& [credential, known] : std::exchange(table.earlier, {})) {
    const bool was_revoked = !table.revoked.insert(credential).second;
    const auto [place, is_new] = by_revocation.try_emplace({was_revoked, known.publisher}, known.rights);
    if (!is_new) place->second = publishers::common_rights(place->second, known.rights);
  }
  for (const auto& [whose, rights] : by_revocation) {
    const std::string& name = whose.second;
    table.rows.try_emplace(first_id_of(name), Publisher{.name = name, .rights = rights, .occasional = true});
  }
}

}  // namespace

ListedPublishers read_listed_publishers(const config::SettingsTable& root) {
  ListedPublishers listed{.forgotten = root.texts("forgotten_publishers")};
  std::set<std::string> names;
  std::set<CredentialHash> credentials;
  std::set<PublisherId> ids{kAnonymous};
  for (const config::SettingsTable& table : root.tables("publishers")) {
    const PublisherConfig& publisher = listed.sections.emplace_back(read_section(table, names));
    for (const CredentialHash& hash : row_of(publisher, 0).credentials) {
      if (!credentials.insert(hash).second) table.refuse("credential", "is another publisher's too");
    }
    if (!ids.insert(publisher.id()).second) {
      table.refuse(publisher.kept_id ? "id" : "name",
                   "is or was another publisher's. Add this one afterwards, with `kestrel publisher add`");
    }
  }
  for (const config::SettingsTable& table : root.tables("publishers")) {
    for (const std::string& heir : table.texts("heirs")) {
      if (heir == table.text("name") ||
          std::ranges::count(listed.sections, heir, &PublisherConfig::name) == 0)
        table.refuse("heirs", "has " + in_quotes(heir) + ", which is not another of these publishers");
    }
  }
  const config::SettingsTable revoked = root.table("revoked");
  revoked.allow_only({"credentials"});
  for (const std::string& text : printed_hashes(revoked, "credentials", sizeof(publishers::Fingerprint)))
    listed.revoked.insert(std::stoull(text, nullptr, 16));
  return listed;
}

std::string read_credential(const std::filesystem::path& file) {
  std::string credential(as_text(os::read_file(file)));
  credential.erase(credential.find_last_not_of("\r\n") + 1);
  if (credential.starts_with(kEditorsMark)) credential.erase(0, kEditorsMark.size());
  if (credential.empty()) throw InputError(file.string() + " holds no credential");
  if (credential.size() > kLongestCredential || !is_utf8(credential) ||
      credential.find_first_of(std::string_view("\0\r\n", 3)) != std::string::npos) {
    throw InputError(fmt::format("{} must hold only the credential, as one line of UTF-8 of up to {} bytes",
                                 file.string(), kLongestCredential));
  }
  return credential;
}

std::string credential_near(const std::filesystem::path& server_file, const ListedPublishers& listed,
                            const std::string& name) {
  const std::filesystem::path bundle = canonical(server_file).parent_path();
  const std::string file = name + ".credential";
  for (const std::filesystem::path& folder : {bundle, bundle.parent_path()}) {
    if (exists(folder / file)) return read_credential(folder / file);
  }
  const auto section = std::ranges::find(listed.sections, name, &PublisherConfig::name);
  if (section != listed.sections.end() && !section->credential.empty()) return section->credential;
  throw InputError(in_quotes(file) + " is neither in the bundle nor beside it: give --credential-file");
}

std::uint64_t digest_of(const ListedPublishers& listed, FeedId feed) {
  if (listed.sections.empty() && listed.forgotten.empty()) return 0;
  Bytes bytes;
  Writer out(bytes);
  publishers::write_table(out, with_first_publishers({}, listed, feed));
  for (const std::string& name : std::set(listed.forgotten.begin(), listed.forgotten.end())) out.text(name);
  return publishers::short_digest(bytes);
}

PublisherTable with_first_publishers(PublisherTable table, const ListedPublishers& listed, FeedId feed) {
  table.revoked.insert(listed.revoked.begin(), listed.revoked.end());
  if (table.is_open() && listed.sections.empty()) return table;
  table.revision = 1;
  for (const PublisherConfig& section : listed.sections) {
    enter_listed(table, section.id(), row_of(section, feed));
    std::set<PublisherId> heirs;
    for (const std::string& heir : section.heirs)
      heirs.insert(std::ranges::find(listed.sections, heir, &PublisherConfig::name)->id());
    table.rows[section.id()].heirs.assign(heirs.begin(), heirs.end());
  }
  for (const auto& [id, row] : table.rows) {
    for (const CredentialHash& hash : row.credentials) table.earlier.erase(publishers::fingerprint_of(hash));
  }
  enter_unlisted(table);
  for (const std::string& name : listed.forgotten) {
    if (table.find(name) && table.named(name).removed()) table.forget(name);
  }
  return table;
}

std::optional<std::string> first_difference(const PublisherTable& table, const ListedPublishers& listed,
                                            FeedId feed) {
  std::map<std::string, Publisher> unmatched;
  for (const PublisherConfig& section : listed.sections) unmatched[section.name] = row_of(section, feed);
  for (const auto& [id, row] : table.rows) {
    if (std::ranges::count(listed.forgotten, row.name) > 0 && row.removed()) return row.name;
    auto section = unmatched.extract(row.name);
    if (!section && (row.removed() || listed.sections.empty())) continue;
    if (!section) return row.name;
    // The upgrade to 0.5.0 made a publisher occasional that had no deadline.
    section.mapped().occasional |= row.occasional;
    if (section.mapped() != row) return row.name;
  }
  return unmatched.empty() ? std::nullopt : std::optional(unmatched.begin()->first);
}

}  // namespace kestrel::settings
