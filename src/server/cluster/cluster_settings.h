// Who the servers are, as their supervisors need to know it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/record/basics.h"
#include "base/record/bytes.h"
#include "server/cluster/certificates.h"
#include "server/cluster/member_status.h"

namespace kestrel::cluster {

struct StoredCheckpoint {
  Checkpointed state;
  std::filesystem::path path;
};

struct ClusterSettings {
  FeedId feed = 0;
  std::vector<config::ServerAddress> members;  ///< In the same order on every server.
  std::uint64_t revision = 0;                  ///< Of that list.
  std::size_t self = 0;                        ///< This server's place among them.
  Duration round_trip{};                 ///< As declared. It allows for any longer one that it measures.
  std::string listen_host;               ///< Empty listens on this server's own host.
  std::filesystem::path folder;          ///< For the log alone.
  std::filesystem::path discard_folder;  ///< For what a restore discards.
  std::filesystem::path heard_file;      ///< Goes with the discards, since it says what terminals follow.
  std::filesystem::path staging_file;    ///< For the checkpoint that a restore sends.
  std::filesystem::path list_file;       ///< For later lists of servers. Without it, the list never changes.
  std::filesystem::path certificates_file;
  std::filesystem::path memory_file;   ///< Without it, every start is like one after a reboot.
  std::filesystem::path machine_mark;  ///< Which each run touches, whoever its user is.
  /// Is told each later list that has this server.
  std::function<void(const config::ServerList&)> list_changed = [](const config::ServerList& /*list*/) {};
  PeerCertificates certificates;
  bool keeps_certificate = false;  ///< Otherwise it makes one at each start, and none can be revoked.
  /// The certificates of servers that have left. Any thread may call it.
  std::function<Serials()> revoked = [] { return Serials(); };
  /// The servers whose certificates count. Any thread may call it.
  std::function<config::ServerList()> callers = [] { return config::ServerList(); };
  /// What the server has heard on the air. A log without this has no terminals, and keeps its lineage through
  /// every generation.
  std::function<HeardLineages()> heard;
  /// Newest first.
  std::function<std::vector<StoredCheckpoint>()> checkpoints = [] { return std::vector<StoredCheckpoint>(); };
  /// The feed clock's reading in an entry, which can go back where stamps cannot. Throws FormatError.
  std::function<FeedTime(ByteView)> read_clock = [](ByteView /*entry*/) { return FeedTime(); };

  [[nodiscard]] config::ServerList list() const { return {revision, members}; }
};

}  // namespace kestrel::cluster
