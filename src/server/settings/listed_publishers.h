// The [[publishers]] of a settings file. They give a feed its first publishers, when it is created or
// upgraded. From then on the log alone has them.
#pragma once

#include <filesystem>

#include "server/publishers/silence.h"

namespace kestrel::config {
class SettingsTable;
}

namespace kestrel::settings {

struct PublisherConfig {
  std::string name;
  std::string credential;  ///< Empty if the file has only its hash.
  publishers::Rights rights;
  std::optional<Duration> silence_deadline;
  bool occasional = false;
  /// The rest is what `kestrel publisher list --toml` gives for a rebuild.
  std::vector<publishers::CredentialHash> credential_hashes;
  std::optional<PublisherId> kept_id;
  publishers::Conduct conduct;
  std::vector<std::string> heirs;

  [[nodiscard]] PublisherId id() const { return kept_id.value_or(first_id_of(name)); }
};

struct ListedPublishers {
  std::vector<PublisherConfig> sections;
  std::vector<std::string> forgotten;         ///< Removed ones, of whose values none remain.
  std::set<publishers::Fingerprint> revoked;  ///< By the feed that this one rebuilds.
};

/// Throws InputError.
ListedPublishers read_listed_publishers(const config::SettingsTable& root);
/// The credential in a file, without the line's end. Throws InputError if there is none.
std::string read_credential(const std::filesystem::path& file);
/// That publisher's, from NAME.credential in the bundle of `server_file` or beside it, or else from `listed`.
/// Throws InputError.
std::string credential_near(const std::filesystem::path& server_file, const ListedPublishers& listed,
                            const std::string& name);

/// The same for lists that give the same publishers, and 0 for one that is empty.
std::uint64_t digest_of(const ListedPublishers& listed, FeedId feed);

/// `table` has had none entered yet. What an earlier release has revoked stays so, and a publisher that it
/// knew and `listed` lacks is removed.
publishers::PublisherTable with_first_publishers(publishers::PublisherTable table,
                                                 const ListedPublishers& listed, FeedId feed);

/// The name of a publisher that the two disagree about, if `listed` has any at all.
std::optional<std::string> first_difference(const publishers::PublisherTable& table,
                                            const ListedPublishers& listed, FeedId feed);

}  // namespace kestrel::settings
