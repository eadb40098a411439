// A server's whole state at one version, as one file. docs/formats/files.md has the layout.
#pragma once

#include <filesystem>
#include <set>

#include "base/record/lineage.h"
#include "server/loads/load_state.h"
#include "server/store/channel_stores.h"

namespace kestrel::checkpoint {

struct Checkpoint {
  FeedId feed = 0;
  Lineage lineage = 0;
  FeedTime time;  ///< That of the store's version.
  store::ChannelStores store;
  Bytes server_state;      ///< Opaque here. Empty stands for a new feed's.
  loads::LoadState loads;  ///< Kept beside the store, since it changes with that and may be as long to write.
  std::string servers;     ///< Their latest list, encoded, once that has changed. Only a restore reads it.
  LineageName name = 0;    ///< Of its lineage.
  std::set<std::string> revoked;  ///< The serials of those certificates. Only a restore reads them.
};

/// A checkpoint that is still to be written, once, while its store may go on.
struct Snapshot {
  /// The checkpoint's store is bound as PastVersion says.
  explicit Snapshot(const Checkpoint& checkpoint)
      : feed(checkpoint.feed),
        lineage(checkpoint.lineage),
        time(checkpoint.time),
        encode_server_state([bytes = checkpoint.server_state] { return bytes; }),
        loads(checkpoint.loads),
        servers(checkpoint.servers),
        name(checkpoint.name),
        revoked(checkpoint.revoked) {
    for (const ChannelIndex channel : checkpoint.store.channels())
      pages.push_back(std::make_shared<store::PastVersion>(checkpoint.store[channel]));
  }

  [[nodiscard]] Version version() const { return pages.front()->version(); }

  FeedId feed;
  Lineage lineage;
  FeedTime time;
  std::vector<std::shared_ptr<store::PastVersion>> pages;  ///< By channel.
  std::function<Bytes()> encode_server_state;  ///< Left to the writer, since it may be tens of megabytes.
  loads::LoadState loads;
  std::string servers;
  LineageName name;
  std::set<std::string> revoked;
};

/// Replaces `file` atomically and durably, or throws std::system_error and leaves it as it was.
void write_snapshot(const std::filesystem::path& file, Snapshot snapshot, const ForEach& for_each = nullptr);
inline void write_checkpoint(const std::filesystem::path& file, const Checkpoint& checkpoint,
                             const ForEach& for_each = nullptr) {
  write_snapshot(file, Snapshot(checkpoint), for_each);
}
/// Throws FormatError if the file is damaged, and std::system_error if it cannot be read.
Checkpoint read_checkpoint(const std::filesystem::path& file, const ForEach& for_each = nullptr);
/// Reads only its first piece, and throws likewise.
FeedId read_feed_of(const std::filesystem::path& file);

/// A checkpoint in a server's folder, as its name describes it.
struct CheckpointFile {
  Lineage lineage = 0;
  Version version = 0;
  std::filesystem::path path;
};

std::filesystem::path checkpoint_path(const std::filesystem::path& folder, Lineage lineage, Version version);
/// Where a restore's checkpoint waits. A server deletes it at its start, like any file that it did not
/// finish.
inline std::filesystem::path staged_path(const std::filesystem::path& folder) {
  return folder / "restore.partial";
}
/// Newest first, by lineage and then version. A missing folder has none.
std::vector<CheckpointFile> list_checkpoints(const std::filesystem::path& folder);

}  // namespace kestrel::checkpoint
