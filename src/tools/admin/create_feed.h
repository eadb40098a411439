// Makes a new feed: its keys, a bundle for each server and one file for terminals.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/loads/load_state.h"
#include "tools/admin/authority.h"
#include "tools/admin/bundled_witnesses.h"
#include "tools/admin/own_settings.h"

namespace kestrel::admin {

struct NewFeed {
  std::string settings_text;
  settings::ServerConfig settings;  ///< What parse_feed_settings makes of that text.
  store::ChannelStores store;
  std::optional<std::filesystem::path> popularity_file;
  bool tls = false;
  /// Of the feed whose id, root key and terminals this one takes over.
  std::optional<OperatorsWord> predecessor;
  loads::LoadState loads;
  bool encrypted = false;
  std::map<std::string, BundledWitnesses> witnesses;  ///< By server.
  std::vector<Memory> memories;  ///< Of the predecessor, besides what the bundles beside its root key hold.
  /// These two are a running predecessor's, and take the place of the settings' text, publishers and
  /// witnesses.
  std::optional<sequencer::ServerState> state;
  std::map<std::string, OwnSettings> own_settings;  ///< By server.
};

/// Throws InputError unless the folder is missing or empty.
void check_unused(const std::filesystem::path& folder);

struct CreatedFeed {
  FeedId id = 0;
  std::string lines;  ///< For the operator of a rebuild.
};

/// Fills an unused folder. If it fails, it leaves the folder empty.
CreatedFeed create_feed(const std::filesystem::path& folder, NewFeed feed);

/// Whether the feed of that root key was made with TLS, as far as the files beside it show.
bool has_authority_beside(const std::filesystem::path& root_file);

/// `files` are by their paths within the folder.
void write_private_files(const std::filesystem::path& folder,
                         const std::map<std::filesystem::path, Bytes>& files);

/// The server.toml of each bundle of that feed which is beside its root key, and can be read.
std::vector<std::filesystem::path> server_files_beside(const std::filesystem::path& root_file, FeedId feed);
/// Where `kestrel create` put the root key, for a bundle that has not been moved.
std::filesystem::path root_key_beside(const std::filesystem::path& server_file);
/// Rewrites the file with what `change` makes of its key, and gives that.
settings::RootKey change_root_key(const std::filesystem::path& root_file,
                                  const std::function<void(settings::RootKey&)>& change);
/// Certifies the next signing key, with a serial from the clock, and above `above` too. `root_file` records
/// that serial before the key exists, so that no two keys share one.
wire::SigningKey next_signing_key(const std::filesystem::path& root_file, std::uint32_t above);

/// The server.toml of each bundle in a feed's folder. Throws InputError if there is none.
std::vector<std::filesystem::path> server_files_in(const std::filesystem::path& folder);

}  // namespace kestrel::admin
