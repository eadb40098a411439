#include "setup/create_feed.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/permit.h"
#include "config/settings_table.h"
#include "os/file.h"
#include "record/text.h"
#include "server_config/key_files.h"
#include "server_config/peer_key.h"
#include "setup/settings_text.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Lineage kFirstLineage = 1;
constexpr std::string_view kServerFile = "server.toml";

void check_publishers_fields(const NewFeed& feed) {
  for (const PublisherConfig& publisher : feed.settings.publishers) {
    for (const std::string& field : publisher.fields) {
      if (feed.store.schema().find(field)) continue;
      throw InputError(fmt::format("publisher {} may write the field {}, which the schema does not have",
                                   in_quotes(publisher.name), in_quotes(field)));
    }
  }
}

class FeedWriter {
 public:
  FeedWriter(fs::path folder, NewFeed feed) : folder_(std::move(folder)), feed_(std::move(feed)) {
    root_ = {Reader(random_seed()).fixed<FeedId>(), random_seed()};
    signing_key_ = certify(root_.seed, root_.feed, random_seed(), root_.last_serial);
    feed_.settings.feed = root_.feed;
    feed_.settings.root_key = public_key_of(root_.seed);
    if (feed_.tls) authority_ = make_authority("Kestrel Feed " + feed_id_text(root_.feed));
  }

  [[nodiscard]] FeedId write() const {
    write_file(folder_ / "root.key", as_bytes(root_key_text(root_)), kPrivateFile);
    if (authority_) {
      write_file(folder_ / "authority.pem", as_bytes(authority_->certificate));
      write_file(folder_ / "authority.key", as_bytes(authority_->key), kPrivateFile);
    }
    for (const PublisherConfig& publisher : feed_.settings.publishers) {
      write_file(folder_ / (publisher.name + ".credential"), as_bytes(publisher.credential + "\n"),
                 kPrivateFile);
    }
    for (const ServerAddress& server : feed_.settings.servers) write_bundle(server);
    write_file(folder_ / "terminal.toml", as_bytes(terminal_settings_text(feed_.settings)));
    return root_.feed;
  }

 private:
  void write_bundle(const ServerAddress& server) const {
    const fs::path bundle = folder_ / server.name;
    make_folder(bundle);
    fs::permissions(bundle, fs::perms::owner_all);
    ServerConfig config = feed_.settings;
    config.name = server.name;
    if (feed_.popularity_file) {
      config.popularity_file = "popularity.csv";
      write_file(bundle / *config.popularity_file, read_file(*feed_.popularity_file));
    }
    if (authority_) {
      const TlsFiles files = write_certificates(bundle / "tls", *authority_, server.host);
      config.tls = {relative(files.authority, bundle), relative(files.certificate, bundle),
                    relative(files.key, bundle)};
    }
    write_file(bundle / kServerFile, as_bytes(server_heading_text(config) + feed_.settings_text),
               kPrivateFile);

    config = load_server_config(bundle / kServerFile);
    write_file(config.signing_key_file, as_bytes(signing_key_text(signing_key_)), kPrivateFile);
    if (!config.tls) write_peer_key(config.peer_key_file, peer_key_);
    start_lineage(config, {root_.feed, kFirstLineage, {}, feed_.store});
  }

  fs::path folder_;
  NewFeed feed_;
  RootKey root_;
  SigningKey signing_key_;
  KeySeed peer_key_ = random_seed();
  std::optional<CertifiedKey> authority_;
};

}  // namespace

TlsFiles write_certificates(const fs::path& folder, const CertifiedKey& authority, const std::string& host) {
  TlsFiles files{folder / "authority.pem", folder / "server.pem", folder / "server.key"};
  const CertifiedKey own = certify_host(authority, host);
  make_folder(folder);
  write_file(files.authority, as_bytes(authority.certificate));
  write_file(files.certificate, as_bytes(own.certificate));
  write_file(files.key, as_bytes(own.key), kPrivateFile);
  return files;
}

void check_unused(const fs::path& folder) {
  if (fs::exists(folder) && !(fs::is_directory(folder) && fs::is_empty(folder))) {
    throw InputError(fmt::format("{} is already in use. Name a new or empty folder", folder.string()));
  }
}

FeedId create_feed(const fs::path& folder, NewFeed feed) {
  check_publishers_fields(feed);
  make_folder(folder);
  check_unused(folder);
  try {
    return FeedWriter(folder, std::move(feed)).write();
  } catch (...) {
    for (const auto& entry : fs::directory_iterator(folder)) fs::remove_all(entry);
    throw;
  }
}

std::vector<fs::path> server_files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  if (fs::is_directory(folder)) {
    for (const auto& entry : fs::directory_iterator(folder)) {
      if (fs::exists(entry.path() / kServerFile)) files.push_back(entry.path() / kServerFile);
    }
  }
  if (files.empty()) {
    throw InputError(fmt::format("{} holds no server's bundle. Name a folder that `kestrel create` filled",
                                 folder.string()));
  }
  std::ranges::sort(files);
  return files;
}

void start_lineage(const ServerConfig& server, const Checkpoint& checkpoint) {
  const Version version = checkpoint.store.version();
  make_folder(server.checkpoint_folder());
  write_checkpoint(checkpoint_path(server.checkpoint_folder(), checkpoint.lineage, version), checkpoint);
  permit_new_log(server.log_folder(), checkpoint.lineage, version);
}

}  // namespace kestrel
