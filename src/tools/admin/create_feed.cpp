#include "tools/admin/create_feed.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/config/settings_table.h"
#include "base/os/clock.h"
#include "base/os/file.h"
#include "server/cluster/certificate_notes.h"
#include "server/cluster/new_lineage.h"
#include "server/sequencer/server_state.h"
#include "server/settings/key_files.h"
#include "server/settings/peer_key.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/certifier.h"
#include "tools/admin/data_folder.h"
#include "tools/admin/seat_changes.h"
#include "tools/admin/settings_text.h"
#include "tools/admin/unfinished_start.h"
#include "tools/importer/row_lots.h"

namespace kestrel::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kServerFile = "server.toml";

/// What the files beside a feed's root key know of it.
struct Remains {
  std::vector<Memory> memories;
  Lineage lineage = 0;  ///< The highest.
};

Remains remains_beside(const fs::path& root_file, FeedId feed) {
  Remains remains;
  for (const fs::path& file : server_files_beside(root_file, feed)) {
    try {
      const settings::ServerConfig server = settings::load_server_config(file);
      if (const auto state = disk_state(server)) {
        remains.memories.push_back(memory_of(*state));
        remains.lineage = std::max(remains.lineage, state->lineage);
      }
      remains.lineage = std::max(remains.lineage, uplink::read_highest_air(server).lineage);
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return remains;
}

/// An offline bundle may have missed a change of authority, so any one will do.
void require_authority_of_bundles(Certifier certifier, const fs::path& root_file, FeedId feed) {
  std::string objection;
  for (const fs::path& file : server_files_beside(root_file, feed)) {
    const std::optional<settings::TlsFiles> tls = settings::load_server_config(file).tls;
    if (!tls || !exists(tls->authority)) continue;
    try {
      return certifier.follow(*tls);
    } catch (const InputError& error) {
      objection = error.what();
    }
  }
  if (!objection.empty())
    throw InputError(objection +
                     ". Put their authority.* there, or move the bundles away if they are outdated");
}

sequencer::ServerState first_state(const settings::ServerConfig& feed) {
  sequencer::ServerState state;
  state.controls.publishers = settings::with_first_publishers({}, feed.publishers, feed.feed);
  for (const settings::PublisherConfig& publisher : feed.publishers.sections)
    state.silence.recall(publisher.id(), publisher.conduct);
  return state;
}

class FeedWriter {
 public:
  FeedWriter(fs::path folder, NewFeed feed)
      : folder_(std::move(folder)),
        feed_(std::move(feed)),
        root_(feed_.predecessor ? feed_.predecessor->root.value()
                                : settings::RootKey{Reader(wire::random_seed()).fixed<FeedId>(),
                                                    wire::random_seed(), 1, feed_.encrypted}) {
    feed_.settings.feed = root_.feed;
    feed_.settings.root_key = wire::public_key_of(root_.seed);
    state_ = feed_.state ? std::move(*feed_.state) : first_state(feed_.settings);
    if (feed_.predecessor) {
      succeed(*feed_.predecessor);
    } else {
      begin_afresh();
    }
    if (feed_.tls && !certifier_) certifier_.emplace(root_.feed);
    if (certifier_) certifier_->renew();
  }

  [[nodiscard]] CreatedFeed write() {
    os::write_file(folder_ / "root.key", as_bytes(settings::root_key_text(root_)), os::kPrivateFile);
    if (certifier_) certify_servers(*certifier_);
    for (const settings::PublisherConfig& publisher : feed_.settings.publishers.sections) {
      if (publisher.credential.empty()) continue;
      os::write_file(folder_ / (publisher.name + ".credential"), as_bytes(publisher.credential + "\n"),
                     os::kPrivateFile);
    }
    share_out(importer::on_all_cores(), feed_.store.record_count(), feed_.settings.servers.size(),
              [this](std::size_t server) { write_bundle(feed_.settings.servers[server]); });
    os::write_file(folder_ / "terminal.toml",
                   as_bytes(terminal_settings_text(feed_.settings, feed_.store.schema().channels)));
    if (certifier_) certifier_->save_renewal();
    return {root_.feed, lines_};
  }

 private:
  void begin_afresh() {
    signing_key_ = wire::certify(root_.seed, root_.feed, wire::random_seed(), root_.last_serial);
    if (!root_.has_seats) return;
    seats::SeatChange first = new_seat_change(feed_.settings);
    first.master = seats_master(root_);
    first.encrypts = true;
    state_.seats = seats::first_seat_state(first, os::wall_now());
  }

  /// A later signing key retires the old servers for good. A later lineage alone would not: a lone server
  /// begins one at every start.
  void succeed(const OperatorsWord& word) {
    Remains remains = remains_beside(word.root_file, root_.feed);
    std::ranges::move(feed_.memories, std::back_inserter(remains.memories));
    const SettledState settled = settle_authority(feed_.settings, first_checkpoint(), Past::kRebuilt,
                                                  std::move(remains.memories), word);
    state_ = sequencer::decode_server_state(settled.state.server_state);
    lines_ = settled.lines;
    if (has_authority_beside(word.root_file)) {
      certifier_.emplace(fs::absolute(word.root_file).parent_path());
      if (!feed_.state) require_authority_of_bundles(*certifier_, word.root_file, root_.feed);
    }
    lineage_ = cluster::lineage_after(std::max(settled.heard.lineage, remains.lineage), os::wall_now());
    signing_key_ = next_signing_key(word.root_file, settled.heard.key_serial);
    root_ = change_root_key(word.root_file,
                            [&](settings::RootKey& key) { key.has_seats |= state_.seats.exists(); });
    state_.controls.key_serial = signing_key_.serial;
  }

  void certify_servers(const Certifier& certifier) {
    certifier.save(folder_);
    for (const settings::ServerAddress& server : feed_.settings.servers) {
      certificates_[server.name] = certifier.certify(server.host);
      notes_.note_holder(certificates_[server.name].serial(), server);
    }
  }

  [[nodiscard]] checkpoint::Checkpoint first_checkpoint() const {
    return {root_.feed, lineage_, {}, feed_.store, sequencer::encode_server_state(state_), feed_.loads};
  }

  [[nodiscard]] OwnSettings settings_of(const std::string& server) const {
    if (!feed_.own_settings.empty()) return feed_.own_settings.at(server);
    std::string text = without_publishers(feed_.settings_text);
    const BundledWitnesses& watching = feed_.witnesses.at(server);
    if (feed_.settings.witnesses.empty()) text += witnesses_text(watching.witnesses);
    return {text, watching.files};
  }

  void write_bundle(const settings::ServerAddress& server) const {
    const fs::path bundle = folder_ / server.name;
    os::make_folder(bundle);
    fs::permissions(bundle, fs::perms::owner_all);
    settings::ServerConfig config = feed_.settings;
    config.name = server.name;
    if (feed_.popularity_file) {
      config.popularity_file = "popularity.csv";
      os::write_file(bundle / *config.popularity_file, os::read_file(*feed_.popularity_file));
    }
    if (certifier_) {
      certificates_.at(server.name).write(bundle / "tls");
      config.tls = settings::tls_files_in("tls");
    }
    const OwnSettings own = settings_of(server.name);
    write_private_files(bundle, own.files);
    os::write_file(bundle / kServerFile, as_bytes(server_heading_text(config, own.heading) + own.text),
                   os::kPrivateFile);

    config = settings::load_server_config(bundle / kServerFile);
    os::write_file(config.signing_key_file, as_bytes(settings::signing_key_text(signing_key_)),
                   os::kPrivateFile);
    if (!config.tls) settings::write_peer_key(config.peer_key_file, peer_key_);
    start_lineage(config, first_checkpoint(), config.list().names());
    notes_.add_to(config.certificates_file());
  }

  fs::path folder_;
  NewFeed feed_;
  settings::RootKey root_;
  wire::SigningKey signing_key_;
  Lineage lineage_ = cluster::kFirstLineage;
  sequencer::ServerState state_;
  std::string lines_;
  wire::KeySeed peer_key_ = wire::random_seed();
  std::optional<Certifier> certifier_;
  std::map<std::string, TlsFolder> certificates_;
  cluster::CertificateNotes notes_;
};

}  // namespace

bool has_authority_beside(const fs::path& root_file) { return has_authority_in(root_file.parent_path()); }

void check_unused(const fs::path& folder) {
  if (fs::exists(folder) && !(fs::is_directory(folder) && fs::is_empty(folder))) {
    throw InputError(fmt::format("{} is already in use. Name a new or empty folder", folder.string()));
  }
}

CreatedFeed create_feed(const fs::path& folder, NewFeed feed) {
  for (const settings::PublisherConfig& publisher : feed.settings.publishers.sections)
    publishers::check_fields(publisher.name, publisher.rights, feed.store.schema());
  os::make_folder(folder);
  check_unused(folder);
  try {
    return FeedWriter(folder, std::move(feed)).write();
  } catch (...) {
    for (const auto& entry : fs::directory_iterator(folder)) fs::remove_all(entry);
    throw;
  }
}

void write_private_files(const fs::path& folder, const std::map<fs::path, Bytes>& files) {
  for (const auto& [file, bytes] : files) {
    os::make_folder((folder / file).parent_path());
    os::write_file(folder / file, bytes, os::kPrivateFile);
  }
}

std::vector<fs::path> server_files_beside(const fs::path& root_file, FeedId feed) {
  std::vector<fs::path> files;
  std::error_code unlisted;
  for (const auto& bundle : fs::directory_iterator(fs::absolute(root_file).parent_path(), unlisted)) {
    const fs::path file = bundle.path() / kServerFile;
    try {
      if (settings::load_server_config(file).feed == feed) files.push_back(file);
    } catch (const std::runtime_error& error) {
      if (exists(file, unlisted)) spdlog::warn("passing over a bundle: {}", error.what());
    }
  }
  std::ranges::sort(files);
  return files;
}

fs::path root_key_beside(const fs::path& server_file) {
  return canonical(server_file).parent_path().parent_path() / "root.key";
}

settings::RootKey change_root_key(const fs::path& root_file,
                                  const std::function<void(settings::RootKey&)>& change) {
  // Replacing a link would leave a copy of the secret in its place, and the old serial in the real file.
  const fs::path real_file = fs::weakly_canonical(fs::absolute(root_file));
  // Two at once would give out one serial twice, and could put each other's half-written file in its place.
  const os::Descriptor lock = os::lock_folder(real_file.parent_path());
  settings::RootKey root = settings::read_root_key(root_file);
  change(root);
  os::write_file(real_file, as_bytes(settings::root_key_text(root)), os::kPrivateFile);
  return root;
}

wire::SigningKey next_signing_key(const fs::path& root_file, std::uint32_t above) {
  // Another copy of the root key may have certified later keys, but hardly one in every minute.
  const auto minute = static_cast<std::uint32_t>(
      std::max<std::int64_t>(os::wall_now().time_since_epoch() / std::chrono::minutes(1), 0));
  const settings::RootKey root = change_root_key(root_file, [&](settings::RootKey& key) {
    key.last_serial = std::max({key.last_serial, above, minute}) + 1;
  });
  return wire::certify(root.seed, root.feed, wire::random_seed(), root.last_serial);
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

}  // namespace kestrel::admin
