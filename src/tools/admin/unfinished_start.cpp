#include "tools/admin/unfinished_start.h"

#include "base/os/checked_file.h"
#include "base/os/file.h"

namespace kestrel::admin {
namespace {

constexpr os::FileFormat kNoteFormat{"starting lineage", 1};

std::filesystem::path note_of(const settings::ServerConfig& server) {
  return server.data_folder / "starting-lineage";
}

}  // namespace

void start_lineage(const settings::ServerConfig& server, const checkpoint::Checkpoint& checkpoint,
                   const cluster::Predecessor& predecessor, const cluster::Consent& consent) {
  const Version version = checkpoint.store.version();
  undo_unfinished_start(server);
  os::make_folder(server.checkpoint_folder());
  Bytes note;
  Writer(note).varint(checkpoint.lineage);
  os::write_checked_file(note_of(server), kNoteFormat, note);
  checkpoint::write_checkpoint(
      checkpoint::checkpoint_path(server.checkpoint_folder(), checkpoint.lineage, version), checkpoint);
  cluster::permit_new_log(server.log_folder(), checkpoint.lineage, version, predecessor, consent);
  remove(note_of(server));
  os::sync_folder(server.data_folder);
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
