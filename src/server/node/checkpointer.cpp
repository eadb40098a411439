#include "server/node/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/os/thread_pool.h"
#include "server/cluster/certificate_notes.h"
#include "server/node/background_priority.h"

namespace kestrel::node {
namespace {

constexpr std::uintmax_t kSpaceForLog = std::uintmax_t{256} << 20U;

/// Old values pile up in memory while a checkpoint is written, and a restart must replay that time too.
unsigned helpers_for(const checkpoint::Snapshot& snapshot) {
  constexpr unsigned kPagesForThread = 32'768;
  unsigned pages = 0;
  for (const auto& channel : snapshot.pages) pages += channel->page_count();
  return pages / kPagesForThread;
}

}  // namespace

Checkpointer::Checkpointer(const settings::ServerConfig& config, peers::FoldedLog& warnings, ForEach for_each)
    : config_(config), warnings_(warnings), for_each_(std::move(for_each)) {
  os::make_folder(config_.checkpoint_folder());
  for (const auto& file : std::filesystem::directory_iterator(config_.checkpoint_folder())) {
    std::error_code read_only;
    if (file.path().extension() == ".partial") std::filesystem::remove(file.path(), read_only);
  }
}

bool Checkpointer::load(engine::StateMachine& state_machine, const engine::LoadCheckpoint& errand) {
  return std::ranges::any_of(
      checkpoint::list_checkpoints(config_.checkpoint_folder()), [&](const checkpoint::CheckpointFile& file) {
        return errand.takes(file.lineage, file.version) && install(state_machine, file, errand.log);
      });
}

bool Checkpointer::fetch(engine::StateMachine& state_machine, std::span<const std::string> servers,
                         const std::stop_token& stop, const std::optional<etcd_log::LogHead>& log) {
  for (const std::string& name : servers) {
    if (writing_.valid()) writing_.get();
    try {
      keep_only_held();
      spdlog::info("fetching a checkpoint from {}", name);
      const auto server = config::find_server(config_.current_servers(), name);
      if (!server) continue;
      peers::PeerClient client(config_, *server);
      if (install(state_machine, client.fetch_checkpoint(config_.checkpoint_folder(), stop), log))
        return true;
    } catch (const std::runtime_error& error) {
      warnings_.warn(std::string("cannot fetch a checkpoint: ") + error.what());
    }
  }
  return false;
}

bool Checkpointer::install(engine::StateMachine& state_machine, const checkpoint::CheckpointFile& file,
                           const std::optional<etcd_log::LogHead>& log) {
  if (writing_.valid()) writing_.get();
  state_machine.clear();  // Two stores at once would double the memory.
  try {
    checkpoint::Checkpoint checkpoint = checkpoint::read_checkpoint(file.path, for_each_);
    if (checkpoint.feed != config_.feed) throw FormatError("it belongs to another feed");
    if (checkpoint.lineage != file.lineage || checkpoint.store.version() != file.version) {
      throw FormatError("its name does not match its contents");
    }
    if (log && log->disowns(checkpoint.lineage, checkpoint.name))
      throw FormatError("it is of another history that has the same lineage");
    state_machine.install(std::move(checkpoint));
  } catch (const std::runtime_error& error) {
    warnings_.warn("cannot use " + file.path.string() + ": " + error.what());
    return false;
  }
  spdlog::info("loaded {} records at version {}", state_machine.store().record_count(), file.version);
  hold(file);
  return true;
}

void Checkpointer::start_writing(checkpoint::Snapshot snapshot) {
  if (writing_.valid()) writing_.get();
  busy_ = true;
  writing_ = std::async(std::launch::async, &Checkpointer::write, this, std::move(snapshot));
}

void Checkpointer::write(checkpoint::Snapshot snapshot) {
  pthread_setname_np(pthread_self(), "kestrel-save");
  give_way_to_updates();
  const std::filesystem::path folder = config_.checkpoint_folder();
  const Version version = snapshot.version();
  const checkpoint::CheckpointFile file{snapshot.lineage, version,
                                        checkpoint::checkpoint_path(folder, snapshot.lineage, version)};
  try {
    keep_only_held(file.lineage);
    if (const config::ServerList list = config_.committed_list(); list.revision > 0)
      snapshot.servers = config::encode_server_list(list);
    snapshot.revoked = cluster::CertificateNotes::read(config_.certificates_file()).revoked();
    const Instant began = os::local_now();
    const unsigned helpers = helpers_for(snapshot);
    os::ThreadPool pool("kestrel-save", helpers);
    checkpoint::write_snapshot(file.path, std::move(snapshot), helpers > 0 ? pool.as_for_each() : nullptr);
    hold(file);
    spdlog::info("checkpoint at version {} took {:.0f} ms", version, 1000 * seconds(os::local_now() - began));
  } catch (const std::system_error& error) {
    ++failures_;
    warnings_.warn("cannot write a checkpoint in " + folder.string() + ": " + error.code().message());
  } catch (const std::exception& error) {
    ++failures_;
    warnings_.warn(std::string("cannot write a checkpoint: ") + error.what());
  }
  busy_ = false;
}

void Checkpointer::keep_only_held(Lineage current) const {
  const std::optional<checkpoint::CheckpointFile> kept = held();
  for (const checkpoint::CheckpointFile& old : checkpoint::list_checkpoints(config_.checkpoint_folder())) {
    if (kept && old.path != kept->path && old.lineage <= std::max(current, kept->lineage))
      std::filesystem::remove(old.path);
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

void Checkpointer::describe(engine::Gauges& gauges) const {
  std::error_code failed;
  const std::filesystem::space_info space = std::filesystem::space(config_.data_folder, failed);
  const std::scoped_lock lock(mutex_);
  gauges.disk_full = failed || space.available < held_bytes_ + kSpaceForLog;
  if (held_) gauges.checkpoint = {held_->lineage, held_->version, held_bytes_};
  gauges.writing_checkpoint = busy_;
}

}  // namespace kestrel::node
