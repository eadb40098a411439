#include "server/node/latent_faults.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "server/settings/key_files.h"

namespace kestrel::node {
namespace {

constexpr Duration kLookInterval = std::chrono::seconds(1);
constexpr int kMostDeafLooks = 10;

bool has_left(const std::filesystem::path& path, const os::Descriptor& folder) {
  struct stat held {};
  struct stat named {};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT;
  return fstat(folder.get(), &held) == 0 && (held.st_dev != named.st_dev || held.st_ino != named.st_ino);
}

}  // namespace

void LatentFaults::look(Instant now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  note(kDataFolder, has_left(node_.config.data_folder, data_folder_) ? "has lost its data folder" : "");
  note(kDeafness, is_deaf() ? "does not hear the air" : "");
}

bool LatentFaults::is_deaf() {
  const uplink::Monitor::View view = node_.monitor.view();
  const bool hears = std::exchange(own_blocks_, view.counters.blocks) != view.counters.blocks;
  const bool another_hears = std::exchange(heard_by_any_, view.watermark.heard) < view.watermark.heard &&
                             view.watermark.heard > view.watermark.given_up;
  // Silence that every monitor shares says nothing of this one, and a broadcaster need not hear itself.
  if (hears || node_.node_status.role() != failover::Role::kStandby) {
    deaf_looks_ = 0;
  } else if (another_hears && deaf_looks_ < kMostDeafLooks) {
    ++deaf_looks_;
  }
  return deaf_looks_ == kMostDeafLooks;
}

void LatentFaults::judge_key_file(const settings::ServerConfig& config) {
  wire::SigningKey key;
  try {
    key = settings::read_signing_key(config);
  } catch (const std::runtime_error&) {
    // Anybody may read the status, and the error may quote the file.
    note(kKeyFile, "cannot use its signing key's file, so it would not start again");
    throw;
  }
  const wire::SigningKey in_use = node_.transmitter.key();
  const std::uint32_t current = node_.node_status.get().current_key_serial;
  if (key.seed == in_use.seed || (key.serial >= current && key.serial != in_use.serial))
    return note(kKeyFile, "");
  const std::string fault = fmt::format(
      "has a signing key in its file whose serial {} is {}. Before any restart, put the right key back, or "
      "make one with `kestrel rotate-key --above-serial {}`, and send SIGHUP",
      key.serial, key.serial < current ? "retired" : "another key's", std::max(current, in_use.serial));
  note(kKeyFile, fault);
  throw InputError(config.signing_key_file.string() + " holds neither the key in use nor a later one");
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

}  // namespace kestrel::node
