#include "tools/admin/restored_credentials.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/sequencer/server_state.h"

namespace kestrel::admin {
namespace {

using publishers::PublisherTable;

/// Leaves room for an ending within the longest name.
constexpr std::size_t kLongestStem = 48;

/// The backup's records may hold values of a publisher that has been forgotten since, so it is named again.
void add_forgotten(PublisherTable& later, const PublisherTable& backup) {
  const PublisherTable known = backup.revision > 0 ? backup : settings::with_first_publishers(backup, {}, 0);
  for (auto [id, publisher] : known.rows) {
    publisher.credentials.clear();
    // Another publisher may have taken the name.
    const std::string stem = publisher.name.substr(0, kLongestStem);
    for (int number = 1; later.find(publisher.name); ++number)
      publisher.name = fmt::format("{}.former{}", stem, number);
    later.rows.try_emplace(id, std::move(publisher));
  }
}

/// For two tables of which either may have missed a change.
void keep_common_rights(PublisherTable& table, const PublisherTable& other) {
  for (auto& [id, publisher] : table.rows) {
    if (const auto known = other.rows.find(id); known != other.rows.end())
      publisher.rights = publishers::common_rights(publisher.rights, known->second.rights);
  }
}

/// For two states from before publishers were in the log.
void add_earlier(PublisherTable& table, const PublisherTable& other) {
  for (const auto& [credential, known] : other.earlier) {
    publishers::Rights& rights = table.earlier.try_emplace(credential, known).first->second.rights;
    rights = publishers::common_rights(rights, known.rights);
  }
}

/// For a state from before publishers were in the log. Neither it nor the settings can be shown to be the
/// later, so each publisher gets the rights that both allow.
PublisherTable with_listed_publishers(const PublisherTable& table, const settings::ServerConfig& server) {
  // One that only the settings have forgotten still has values in this state.
  const settings::ListedPublishers listed{.sections = server.publishers.sections};
  PublisherTable entered = settings::with_first_publishers(table, listed, server.feed);
  for (auto& [id, publisher] : entered.rows) {
    for (const publishers::CredentialHash& credential : publisher.credentials) {
      const auto known = table.earlier.find(publishers::fingerprint_of(credential));
      if (known != table.earlier.end())
        publisher.rights = publishers::common_rights(publisher.rights, known->second.rights);
    }
  }
  return entered;
}

/// Those that could write in a state from before publishers were in the log, and whom the settings no longer
/// list. Only the settings had their credentials and deadlines.
std::set<std::string> unlisted_publishers(const PublisherTable& table, const settings::ServerConfig& server) {
  std::set<std::string> names;
  if (table.revision > 0) return names;
  const PublisherTable entered = with_listed_publishers(table, server);
  for (const auto& [credential, known] : table.earlier) {
    if (!table.revoked.contains(credential) && entered.find(known.publisher) &&
        std::ranges::count(server.publishers.sections, known.publisher, &settings::PublisherConfig::name) ==
            0)
      names.insert(known.publisher);
  }
  return names;
}

std::vector<std::string> names_with_credentials(const PublisherTable& table) {
  std::vector<std::string> names;
  for (const auto& [id, publisher] : table.rows) {
    if (!publisher.removed()) names.push_back(publisher.name);
  }
  std::ranges::sort(names);
  return names;
}

/// `revoked` are those that the feed itself is known to have revoked.
void keep_only(PublisherTable& table, const std::string& name, const publishers::CredentialHash& credential,
               const std::set<publishers::Fingerprint>& revoked) {
  table.revoke_credentials(name);
  if (const auto fingerprint = publishers::fingerprint_of(credential); !revoked.contains(fingerprint))
    table.revoked.erase(fingerprint);
  table.give_credential(name, credential);
}

void give_deadline(publishers::Publisher& publisher, const std::string& deadline) {
  publisher.occasional = deadline == "occasional";
  publisher.silence_deadline.reset();
  if (publisher.occasional || deadline == "default") return;
  std::int64_t count = 0;
  if (!absl::SimpleAtoi(deadline, &count) || count < publishers::kLeastDeadlineMs ||
      count > publishers::kMostDeadlineMs) {
    throw InputError(fmt::format(
        "--deadlines: wanted {}= and then occasional, default or from {} to {} milliseconds, found {}",
        publisher.name, publishers::kLeastDeadlineMs, publishers::kMostDeadlineMs, in_quotes(deadline)));
  }
  publisher.silence_deadline = std::chrono::milliseconds(count);
}

/// Under a longer deadline than its own, a dead publisher's prices would pass for live.
void settle_deadlines(PublisherTable& table, std::set<std::string> unknown,
                      const std::vector<std::string>& deadlines) {
  for (const std::string& word : deadlines) {
    const std::pair<std::string, std::string> given = absl::StrSplit(word, absl::MaxSplits('=', 1));
    give_deadline(table.named(given.first), given.second);
    unknown.erase(given.first);
  }
  if (unknown.empty()) return;
  throw InputError(fmt::format(
      "neither this state, nor any disk, nor these settings have the silence deadline of {}. Give each in "
      "milliseconds, or as occasional or default, as in --deadlines {}=N",
      fmt::join(unknown, ", "), fmt::join(unknown, "=N,")));
}

}  // namespace

void keep_revocations(const Memory& present, Memory& backup) {
  PublisherTable& table = backup.state.controls.publishers;
  PublisherTable other = present.state.controls.publishers;
  // A rebuild has a later key. Anything else that began by itself is the first bundles, started again.
  const bool began_again = !present.began_with(backup) && present.state.controls.key_serial <=
                                                              std::max(backup.state.controls.key_serial, 1U);
  // Revisions of two histories cannot be compared, and the later history has what the operator did last.
  const bool is_later =
      other.revision > 0 &&
      (table.revision == 0 || (!began_again && std::pair(present.lineage, other.revision) >
                                                   std::pair(backup.lineage, table.revision)));
  if (is_later) {
    std::swap(table, other);
    // A later history with fewer changes began from an older disk.
    if (table.revision < other.revision) keep_common_rights(table, other);
    add_forgotten(table, other);
  } else if (began_again && other.revision > 1) {
    keep_common_rights(table, other);
  }
  if (table.revision == 0) add_earlier(table, other);
  table.revoked.merge(other.revoked);
  keep_refusals(present, backup);
}

void keep_refusals(const Memory& present, Memory& backup) {
  sequencer::ServerState& state = backup.state;
  const sequencer::ServerState& known = present.state;
  PublisherTable& table = state.controls.publishers;
  const PublisherTable& other = known.controls.publishers;
  if (table.is_open() && !other.is_open()) table.revision = 1;
  table.revoked.insert(other.revoked.begin(), other.revoked.end());
  for (auto& [id, publisher] : table.rows) {
    state.silence.recall(id, known.silence.conduct_of(id));
    std::erase_if(publisher.credentials, [&](const publishers::CredentialHash& credential) {
      return table.revoked.contains(publishers::fingerprint_of(credential));
    });
  }
}

SettledPublishers settle_credentials(const settings::ServerConfig& server, PublisherTable& table,
                                     const std::optional<std::vector<std::string>>& confirmed,
                                     const std::vector<std::string>& deadlines) {
  const std::set<publishers::Fingerprint> revoked = table.revoked;
  const std::set<std::string> unlisted = unlisted_publishers(table, server);
  if (table.revision == 0) table = with_listed_publishers(table, server);
  if (confirmed && table.is_open()) table.revision = 1;
  std::vector<std::string> names = names_with_credentials(table);
  for (const std::string& name : unlisted) {
    names.push_back(name + "=FILE");
    table.named(name).occasional = false;
  }
  if (!confirmed && !names.empty()) {
    throw InputError(fmt::format(
        "a credential or rights may have been withdrawn since this state was saved. Name the publishers that "
        "have lost neither, as in --publishers {}. Write NAME=FILE for one whose credential has changed. The "
        "others will be removed",
        fmt::join(names, ",")));
  }
  SettledPublishers settled;
  std::set<std::string> kept;
  for (const std::string& word : confirmed.value_or(std::vector<std::string>())) {
    if (word.empty()) continue;
    const std::string name = word.substr(0, word.find('='));
    kept.insert(table.named(name).name);
    if (unlisted.contains(name) && name == word) {
      throw InputError(fmt::format(
          "neither this state nor the settings have the credential of {0}: write {0}=FILE", name));
    }
    if (name == word) continue;
    const std::string credential = settings::read_credential(word.substr(name.size() + 1));
    keep_only(table, name, publishers::hash_of(server.feed, credential), revoked);
  }
  std::set<std::string> unknown = unlisted;
  std::erase_if(unknown, [&](const std::string& name) { return !kept.contains(name); });
  settle_deadlines(table, std::move(unknown), deadlines);
  for (const auto& [id, publisher] : table.rows) {
    if (!kept.contains(publisher.name)) table.revoke_credentials(publisher.name);
    if (publisher.removed()) settled.revoked.push_back(publisher.name);
  }
  settled.good = names_with_credentials(table);
  std::ranges::sort(settled.revoked);
  return settled;
}

}  // namespace kestrel::admin
