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

struct MemberAddress {
  std::string name;
  std::string host;
  std::uint16_t member_port = 0;      ///< etcd's peer traffic. Its client API is on a socket in the folder.
  std::uint16_t supervisor_port = 0;  ///< The other supervisors, and the operator's commands.
};

struct StoredCheckpoint {
  Checkpointed state;
  std::filesystem::path path;
};

struct ClusterSettings {
  FeedId feed = 0;
  std::vector<MemberAddress> members;    ///< One, three or five, in the same order on every server.
  std::size_t self = 0;                  ///< This server's place among them.
  std::string listen_host;               ///< Empty listens on this server's own host.
  std::filesystem::path folder;          ///< For the log alone.
  std::filesystem::path discard_folder;  ///< For what a restore discards.
  std::filesystem::path staging_file;    ///< For the checkpoint that a restore sends.
  PeerCertificates certificates;
  /// What the server has heard on the air. A log without this has no terminals, and keeps its lineage through
  /// every generation.
  std::function<HeardLineages()> heard;
  /// Newest first.
  std::function<std::vector<StoredCheckpoint>()> checkpoints = [] { return std::vector<StoredCheckpoint>(); };
  /// The feed clock's reading in an entry, which can go back where stamps cannot. Throws FormatError.
  std::function<FeedTime(ByteView)> read_clock = [](ByteView /*entry*/) { return FeedTime(); };
};

inline std::vector<std::string> names_of(const ClusterSettings& settings) {
  std::vector<std::string> names;
  for (const MemberAddress& member : settings.members) names.push_back(member.name);
  return names;
}

}  // namespace kestrel::cluster
