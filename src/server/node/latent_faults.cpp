#include "server/node/latent_faults.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/os/file.h"
#include "server/settings/key_files.h"

namespace kestrel::node {
namespace {

constexpr Duration kLookInterval = std::chrono::seconds(1);
/// The log brings a change of the servers well within so many.
constexpr int kMostOutdatedLooks = 5;
constexpr int kMostDeafLooks = 10;
constexpr const char* kUnusableKeyFile = "cannot use its signing key's file";

bool has_left(const std::filesystem::path& path, const os::Descriptor& folder) {
  struct stat held {};
  struct stat named {};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT;
  return fstat(folder.get(), &held) == 0 && (held.st_dev != named.st_dev || held.st_ino != named.st_ino);
}

}  // namespace

LatentFaults::LatentFaults(NodeContext& node, const os::Descriptor& data_folder)
    : node_(node), data_folder_(data_folder) {
  wire::SigningKey installed;
  try {
    installed = settings::read_signing_key(node.config);
  } catch (const std::runtime_error&) {
    note(kKeyFile, kUnusableKeyFile);  // It has started with the kept key.
    return;
  }
  const wire::SigningKey in_use = node.transmitter.key();
  installed.seed == in_use.seed ? accept_key_file() : note_bad_key(installed.serial, in_use.serial);
}

void LatentFaults::look(Instant now, bool has_heard_later_list) {
  mind_spare_key(now >= next_look_);
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  note(kDataFolder, has_left(node_.config.data_folder, data_folder_) ? "has lost its data folder" : "");
  note(kDeafness, deafness());
  note(kPublishers, node_.access.fault());
  outdated_looks_ = has_heard_later_list ? std::min(outdated_looks_ + 1, kMostOutdatedLooks) : 0;
  note(kServers,
       outdated_looks_ == kMostOutdatedLooks ? "has heard of a later list of servers than the log's" : "");
}

std::string LatentFaults::deafness() {
  const sequencer::Watermarks watermarks = node_.monitor.view().watermarks;
  ChannelSet deaf;
  for (const ChannelIndex channel : node_.monitor.channels()) {
    Ear& ear = ears_[channel];
    const std::uint64_t blocks = node_.monitor.counters(channel).blocks;
    const sequencer::DeliveryWatermark& watermark = watermarks[channel];
    const bool hears = std::exchange(ear.own_blocks, blocks) != blocks;
    const bool another_hears = std::exchange(ear.heard_by_any, watermark.heard) < watermark.heard &&
                               watermark.heard > watermark.given_up;
    // Silence that every monitor shares says nothing of this one, and a broadcaster need not hear itself.
    if (hears || node_.node_status.role() != failover::Role::kStandby) {
      ear.deaf_looks = 0;
    } else if (another_hears && ear.deaf_looks < kMostDeafLooks) {
      ++ear.deaf_looks;
    }
    if (ear.deaf_looks == kMostDeafLooks) deaf.add(channel);
  }
  if (deaf.empty()) return "";
  if (deaf == node_.monitor.channels()) return "does not hear the air";
  return "does not hear channel " + node_.state_machine.schema()->channels.names_of(deaf);
}

void LatentFaults::judge_key_file(const settings::ServerConfig& config) {
  wire::SigningKey key;
  try {
    key = settings::read_signing_key(config);
  } catch (const std::runtime_error&) {
    // Anybody may read the status, and the error may quote the file.
    note(kKeyFile, kUnusableKeyFile);
    keep_good_key();
    throw;
  }
  const wire::SigningKey in_use = node_.transmitter.key();
  const std::uint32_t current = node_.node_status.get().current_key_serial;
  // Until the server has its state, it cannot tell which serials are retired.
  if (current == 0 && key.seed != settings::read_best_signing_key(config).seed) return;
  if (key.seed == in_use.seed || (key.serial >= current && key.serial != in_use.serial))
    return accept_key_file();
  note_bad_key(key.serial, current);
  keep_good_key();
  throw InputError(config.signing_key_file.string() + " holds neither the key in use nor a later one");
}

/// A key may be overwritten while the server is stopped, or before it knows which are retired.
void LatentFaults::mind_spare_key(bool may_take_it) try {
  const std::uint32_t current = node_.node_status.get().current_key_serial;
  const wire::SigningKey held = node_.transmitter.offered_key();
  if (held.serial == current && std::exchange(spare_serial_, current) != current &&
      settings::read_spare_signing_key(node_.config).serial < current)
    os::write_file(node_.config.spare_key_file(), as_bytes(settings::signing_key_text(held)),
                   os::kPrivateFile);
  if (held.serial >= current || !may_take_it) return;
  const wire::SigningKey spare = settings::read_spare_signing_key(node_.config);
  if (spare.serial != current) return;
  node_.transmitter.reload({spare, node_.transmitter.settings()});
  note_bad_key(held.serial, current);
  keep_good_key();
} catch (const std::system_error& error) {
  spdlog::warn("cannot keep a spare signing key: {}", error.what());
}

void LatentFaults::keep_good_key() const {
  const std::string good = settings::signing_key_text(node_.transmitter.offered_key());
  os::write_file(node_.config.kept_key_file(), as_bytes(good), os::kPrivateFile);
}

void LatentFaults::note_bad_key(std::uint32_t serial, std::uint32_t current) {
  note(kKeyFile,
       fmt::format(
           "has a signing key in its file whose serial {} is {}. Put the right key back, or make one "
           "with `kestrel rotate-key --above-serial {}`, and send SIGHUP",
           serial, serial < current ? "retired" : "another key's",
           std::max({current, node_.transmitter.key_serial(), node_.transmitter.offered_key_serial()})));
}

void LatentFaults::accept_key_file() {
  std::error_code ignored;
  remove(node_.config.kept_key_file(), ignored);
  note(kKeyFile, "");
}

void LatentFaults::note(Kind kind, const std::string& fault) {
  std::unique_lock lock(mutex_);
  const bool is_news = std::exchange(faults_.at(kind), fault) != fault;
  lock.unlock();
  if (is_news && !fault.empty()) spdlog::error("this server {}", fault);
}

std::vector<std::string> LatentFaults::list() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> faults(faults_.begin(), faults_.end());
  std::erase(faults, "");
  return faults;
}

bool LatentFaults::has_outdated_list() const {
  const std::scoped_lock lock(mutex_);
  return !faults_[kServers].empty();
}

}  // namespace kestrel::node
