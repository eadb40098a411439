#include "server/node/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/file.h"

namespace kestrel::node {
namespace {

constexpr std::uintmax_t kLeastLogForEarlyCheckpoint = std::uintmax_t{48} << 20U;
/// Two such spans and what the trims spare stay well within the log's quota.
constexpr std::uintmax_t kMostLogBetweenCheckpoints = std::uintmax_t{512} << 20U;
constexpr std::uintmax_t kSpaceForLog = std::uintmax_t{256} << 20U;

}  // namespace

Checkpointer::Checkpointer(const settings::ServerConfig& config, peers::FoldedLog& warnings, ForEach for_each)
    : config_(config), warnings_(warnings), for_each_(std::move(for_each)), last_started_(os::local_now()) {
  os::make_folder(config_.checkpoint_folder());
  for (const auto& file : std::filesystem::directory_iterator(config_.checkpoint_folder())) {
    if (file.path().extension() == ".partial") std::filesystem::remove(file.path());
  }
}

bool Checkpointer::load(StateMachine& state_machine, std::optional<Lineage> lineage) {
  return std::ranges::any_of(
      checkpoint::list_checkpoints(config_.checkpoint_folder()), [&](const checkpoint::CheckpointFile& file) {
        return file.lineage == lineage.value_or(file.lineage) && install(state_machine, file);
      });
}

bool Checkpointer::fetch(StateMachine& state_machine, Lineage lineage, std::vector<peers::Heartbeat> peers,
                         const std::stop_token& stop) {
  const bool continues = state_machine.loaded() && state_machine.lineage() == lineage;
  const Version least = continues ? state_machine.version() + 1 : 0;
  std::ranges::sort(peers, std::greater(), &peers::Heartbeat::checkpoint);
  for (const peers::Heartbeat& peer : peers) {
    if (peer.lineage != lineage || peer.checkpoint < least) continue;
    if (writing_.valid()) writing_.get();
    try {
      spdlog::info("fetching a checkpoint from {}", peer.name);
      peers::PeerClient client(
          config_, *std::ranges::find(config_.servers, peer.name, &settings::ServerAddress::name));
      if (install(state_machine, client.fetch_checkpoint(config_.checkpoint_folder(), stop))) return true;
    } catch (const std::runtime_error& error) {
      warnings_.warn(std::string("cannot fetch a checkpoint: ") + error.what());
    }
  }
  return false;
}

bool Checkpointer::install(StateMachine& state_machine, const checkpoint::CheckpointFile& file) {
  if (writing_.valid()) writing_.get();
  unheard_.reset();
  state_machine.clear();  // Two stores at once would double the memory.
  try {
    checkpoint::Checkpoint checkpoint = checkpoint::read_checkpoint(file.path, for_each_);
    if (checkpoint.feed != config_.feed) throw FormatError("it belongs to another feed");
    if (checkpoint.lineage != file.lineage || checkpoint.store.version() != file.version) {
      throw FormatError("its name does not match its contents");
    }
    state_machine.install(std::move(checkpoint));
  } catch (const std::runtime_error& error) {
    warnings_.warn("cannot use " + file.path.string() + ": " + error.what());
    return false;
  }
  spdlog::info("loaded {} records at version {}", state_machine.store().record_count(), file.version);
  last_stamp_ = state_machine.time_floor();
  hold(file);
  return true;
}

void Checkpointer::applied(const StateMachine& state_machine, std::size_t entry_bytes, Version heard) {
  bytes_since_ += entry_bytes;
  if (writing_.valid() && writing_.wait_for(Duration::zero()) != std::future_status::ready) return;
  const Instant now = os::local_now();
  if (last_stamp_ == FeedTime()) last_stamp_ = state_machine.time();
  // The feed's time counts too, or a server that keeps restarting would have ever more to replay.
  const Duration age = std::max(now - last_started_, state_machine.time() - last_stamp_);
  const bool due = age >= config_.checkpoint_interval || bytes_since_ >= log_worth_a_checkpoint();
  const bool requested = requested_.exchange(false);
  if (requested || (due && !unheard_)) {
    last_started_ = now;
    last_stamp_ = state_machine.time();
    bytes_since_ = 0;
    unheard_ = state_machine.snapshot();
  }
  if (!unheard_ || (!requested && heard < unheard_->store.version())) return;
  writing_ =
      std::async(std::launch::async, &Checkpointer::write, this, *std::exchange(unheard_, std::nullopt));
}

std::uintmax_t Checkpointer::log_worth_a_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return std::clamp(held_bytes_ / 2, kLeastLogForEarlyCheckpoint, kMostLogBetweenCheckpoints);
}

void Checkpointer::write(checkpoint::Checkpoint checkpoint) {
  const std::filesystem::path folder = config_.checkpoint_folder();
  const Version version = checkpoint.store.version();
  const checkpoint::CheckpointFile file{checkpoint.lineage, version,
                                        checkpoint::checkpoint_path(folder, checkpoint.lineage, version)};
  try {
    // The one before stays until the new one is whole. A restored one of a later lineage stays too.
    const std::optional<checkpoint::CheckpointFile> before = held();
    for (const checkpoint::CheckpointFile& old : checkpoint::list_checkpoints(folder)) {
      if (before && old.path != before->path && old.lineage <= file.lineage)
        std::filesystem::remove(old.path);
    }
    const Instant began = os::local_now();
    checkpoint::write_checkpoint(file.path, std::move(checkpoint));
    hold(file);
    spdlog::info("checkpoint at version {} took {:.0f} ms", version, 1000 * seconds(os::local_now() - began));
  } catch (const std::system_error& error) {
    warnings_.warn("cannot write a checkpoint in " + folder.string() + ": " + error.code().message());
  }
}

void Checkpointer::hold(const checkpoint::CheckpointFile& file) {
  std::error_code failed;
  const std::uintmax_t bytes = std::filesystem::file_size(file.path, failed);
  const std::scoped_lock lock(mutex_);
  held_ = file;
  held_bytes_ = failed ? 0 : bytes;
}

std::optional<checkpoint::CheckpointFile> Checkpointer::held() const {
  const std::scoped_lock lock(mutex_);
  return held_;
}

bool Checkpointer::disk_full() const {
  std::error_code failed;
  const std::filesystem::space_info space = std::filesystem::space(config_.data_folder, failed);
  const std::scoped_lock lock(mutex_);
  return failed || space.available < held_bytes_ + kSpaceForLog;
}

}  // namespace kestrel::node
