#include "tools/admin/unfinished_start.h"

#include "base/os/checked_file.h"
#include "base/os/file.h"
#include "server/cluster/certificate_notes.h"
#include "server/cluster/log_folder.h"
#include "tools/importer/row_lots.h"

namespace kestrel::admin {
namespace {

constexpr os::FileFormat kNoteFormat{"starting lineage", 1};

std::filesystem::path note_of(const settings::ServerConfig& server) {
  return server.data_folder / "starting-lineage";
}

void start_with(const settings::ServerConfig& server, cluster::Checkpointed state,
                const std::vector<std::string>& recipients, const cluster::Predecessor& predecessor,
                const std::function<void(const std::filesystem::path&)>& place_checkpoint) {
  undo_unfinished_start(server);
  os::make_folder(server.checkpoint_folder());
  Bytes note;
  Writer(note).varint(state.lineage);
  os::write_checked_file(note_of(server), kNoteFormat, note);
  place_checkpoint(checkpoint::checkpoint_path(server.checkpoint_folder(), state.lineage, state.version));
  cluster::permit_new_log(server.log_folder(), state.lineage, state.version, recipients, predecessor);
  remove(note_of(server));
  os::sync_folder(server.data_folder);
}

}  // namespace

void start_lineage(const settings::ServerConfig& server, const checkpoint::Checkpoint& checkpoint,
                   const std::vector<std::string>& recipients, const cluster::Predecessor& predecessor) {
  start_with(server, {checkpoint.lineage, checkpoint.store.version()}, recipients, predecessor,
             [&](const std::filesystem::path& file) {
               checkpoint::write_checkpoint(file, checkpoint, importer::on_all_cores());
             });
}

void start_staged_lineage(const settings::ServerConfig& server, const cluster::RestoreOrder& order) {
  const cluster::LogFolder locked(server.log_folder());
  start_with(server, order.state, order.recipients, {}, [&](const std::filesystem::path& file) {
    rename(checkpoint::staged_path(server.checkpoint_folder()), file);
    os::sync_folder(server.checkpoint_folder());
  });
}

void keep_membership(const settings::ServerConfig& server, const config::ServerList& list,
                     const std::set<std::string>& revoked) {
  cluster::CertificateNotes().revoke(revoked).add_to(server.certificates_file());
  if (list.revision > config::read_server_list(server.server_list_file()).revision)
    config::write_server_list(server.server_list_file(), list);
}

std::optional<Lineage> unfinished_lineage(const settings::ServerConfig& server) {
  if (!exists(note_of(server))) return std::nullopt;
  try {
    const Bytes note = os::read_checked_file(note_of(server), kNoteFormat);
    const Lineage lineage = Reader(note).varint();
    if (lineage != cluster::permitted_lineage(server.log_folder())) return lineage;
  } catch (const FormatError&) {
    // A damaged note counts as a lost one.
  }
  return std::nullopt;
}

void undo_unfinished_start(const settings::ServerConfig& server) {
  const std::optional<Lineage> unfinished = unfinished_lineage(server);
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder())) {
    if (file.lineage != unfinished) continue;
    remove(file.path);
    os::sync_folder(server.checkpoint_folder());
  }
  if (exists(note_of(server)) && remove(note_of(server))) os::sync_folder(server.data_folder);
}

}  // namespace kestrel::admin
