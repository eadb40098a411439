#include "server/checkpoint_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/clock.h"
#include "os/file.h"

namespace kestrel::server {
namespace {

constexpr std::uintmax_t kLeastLogForEarlyCheckpoint = std::uintmax_t{48} << 20U;
constexpr std::uintmax_t kSpaceForLog = std::uintmax_t{256} << 20U;

}  // namespace

CheckpointKeeper::CheckpointKeeper(const ServerConfig& config, FoldedLog& warnings, ForEach for_each)
    : config_(config), warnings_(warnings), for_each_(std::move(for_each)), last_started_(local_now()) {
  make_folder(config_.checkpoint_folder());
  for (const auto& file : std::filesystem::directory_iterator(config_.checkpoint_folder())) {
    if (file.path().extension() == ".partial") std::filesystem::remove(file.path());
  }
}

bool CheckpointKeeper::load(Replica& replica, std::optional<Lineage> lineage) {
  return std::ranges::any_of(list_checkpoints(config_.checkpoint_folder()), [&](const CheckpointFile& file) {
    return file.lineage == lineage.value_or(file.lineage) && install(replica, file);
  });
}

bool CheckpointKeeper::fetch(Replica& replica, Lineage lineage, std::vector<Pulse> peers,
                             const std::stop_token& stop) {
  const bool continues = replica.loaded() && replica.lineage() == lineage;
  const Version least = continues ? replica.version() + 1 : 0;
  std::ranges::sort(peers, std::greater(), &Pulse::checkpoint);
  for (const Pulse& peer : peers) {
    if (peer.lineage != lineage || peer.checkpoint < least) continue;
    if (writing_.valid()) writing_.get();
    try {
      spdlog::info("fetching a checkpoint from {}", peer.name);
      PeerClient client(config_, *std::ranges::find(config_.servers, peer.name, &ServerAddress::name));
      if (install(replica, client.fetch_checkpoint(config_.checkpoint_folder(), stop))) return true;
    } catch (const std::runtime_error& error) {
      warnings_.warn(std::string("cannot fetch a checkpoint: ") + error.what());
    }
  }
  return false;
}

bool CheckpointKeeper::install(Replica& replica, const CheckpointFile& file) {
  if (writing_.valid()) writing_.get();
  unheard_.reset();
  replica.clear();  // Two stores at once would double the memory.
  try {
    Checkpoint checkpoint = read_checkpoint(file.path, for_each_);
    if (checkpoint.feed != config_.feed) throw FormatError("it belongs to another feed");
    if (checkpoint.lineage != file.lineage || checkpoint.store.version() != file.version) {
      throw FormatError("its name does not match its contents");
    }
    replica.install(std::move(checkpoint));
  } catch (const std::runtime_error& error) {
    warnings_.warn("cannot use " + file.path.string() + ": " + error.what());
    return false;
  }
  spdlog::info("loaded {} records at version {}", replica.store().record_count(), file.version);
  hold(file);
  return true;
}

void CheckpointKeeper::applied(const Replica& replica, std::size_t entry_bytes, Version heard) {
  bytes_since_ += entry_bytes;
  if (writing_.valid() && writing_.wait_for(Duration::zero()) != std::future_status::ready) return;
  const Instant now = local_now();
  const bool due =
      now - last_started_ >= config_.checkpoint_interval || bytes_since_ >= log_worth_a_checkpoint();
  const bool requested = requested_.exchange(false);
  if (requested || (due && !unheard_)) {
    last_started_ = now;
    bytes_since_ = 0;
    unheard_ = replica.snapshot();
  }
  if (!unheard_ || (!requested && heard < unheard_->store.version())) return;
  writing_ =
      std::async(std::launch::async, &CheckpointKeeper::write, this, *std::exchange(unheard_, std::nullopt));
}

std::uintmax_t CheckpointKeeper::log_worth_a_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return std::max(kLeastLogForEarlyCheckpoint, held_bytes_ / 2);
}

void CheckpointKeeper::write(Checkpoint checkpoint) {
  const std::filesystem::path folder = config_.checkpoint_folder();
  const Version version = checkpoint.store.version();
  const CheckpointFile file{checkpoint.lineage, version,
                            checkpoint_path(folder, checkpoint.lineage, version)};
  try {
    // The one before stays until the new one is whole. A restored one of a later lineage stays too.
    const std::optional<CheckpointFile> before = held();
    for (const CheckpointFile& old : list_checkpoints(folder)) {
      if (before && old.path != before->path && old.lineage <= file.lineage)
        std::filesystem::remove(old.path);
    }
    const Instant began = local_now();
    write_checkpoint(file.path, std::move(checkpoint));
    hold(file);
    spdlog::info("checkpoint at version {} took {:.0f} ms", version, 1000 * seconds(local_now() - began));
  } catch (const std::system_error& error) {
    warnings_.warn("cannot write a checkpoint in " + folder.string() + ": " + error.code().message());
  }
}

void CheckpointKeeper::hold(const CheckpointFile& file) {
  std::error_code failed;
  const std::uintmax_t bytes = std::filesystem::file_size(file.path, failed);
  const std::scoped_lock lock(mutex_);
  held_ = file;
  held_bytes_ = failed ? 0 : bytes;
}

std::optional<CheckpointFile> CheckpointKeeper::held() const {
  const std::scoped_lock lock(mutex_);
  return held_;
}

bool CheckpointKeeper::disk_full() const {
  std::error_code failed;
  const std::filesystem::space_info space = std::filesystem::space(config_.data_folder, failed);
  const std::scoped_lock lock(mutex_);
  return failed || space.available < held_bytes_ + kSpaceForLog;
}

}  // namespace kestrel::server
