#include "server/cluster/discards.h"

#include <spdlog/spdlog.h>

#include "base/os/file.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

/// Nothing writes to these files again, so a link is as good as a copy, and needs no room.
void keep_file(const fs::path& file, const fs::path& kept) {
  fs::create_directories(kept.parent_path());
  std::error_code failed;
  if (equivalent(file, kept, failed)) return;
  remove(kept);
  create_hard_link(file, kept, failed);
  if (failed) copy_file(file, kept);
}

void keep_member(const fs::path& member, const fs::path& kept) {
  if (!exists(member / "member")) return;
  for (const auto& item : fs::recursive_directory_iterator(member / "member")) {
    // etcd allocates its next write-ahead file in advance, under that extension.
    if (item.is_regular_file() && item.path().extension() != ".tmp")
      keep_file(item.path(), kept / item.path().lexically_relative(member));
  }
}

}  // namespace

void keep_discards(const ClusterSettings& settings, const LogFolder& folder, const fs::path& own_member,
                   const etcd_log::LogHead& head) {
  const std::vector<fs::path> members = folder.members_of_other_sites(own_member, head.origin);
  std::vector<StoredCheckpoint> checkpoints = settings.checkpoints();
  const auto is_continued = [&](const StoredCheckpoint& each) {
    return head.continues(each.state.lineage, each.state.version);
  };
  // A disk that has already served this history gives up nothing now, however old its other checkpoints are.
  if (members.empty() && folder.permitted_lineage() == 0 && std::ranges::any_of(checkpoints, is_continued))
    return;
  std::erase_if(checkpoints, [&](const StoredCheckpoint& each) {
    const Lineage lineage = each.state.lineage;
    return lineage >= head.origin && (members.empty() || lineage == head.origin || is_continued(each));
  });
  if (members.empty() && checkpoints.empty()) return;

  const fs::path kept = settings.discard_folder / fmt::format("for-{}", head.origin);
  os::make_folder(kept);
  permissions(kept, fs::perms::owner_all);
  // A restore that never went on here would outrank the history that the operator wants back.
  LineageRank served = last_opened(members).value_or(LineageRank{UINT64_MAX, UINT64_MAX});
  if (const Lineage unspent = folder.first_unspent(); unspent != 0 && unspent < head.origin)
    served = std::min(served, LineageRank{unspent - 1, unspent - 1});
  const auto home = [&](bool is_later) { return is_later ? kept / "never-served" : kept; };
  for (const fs::path& member : members)
    keep_member(member, home(origin_of(member) > served.origin) / "log" / member.filename());
  for (const StoredCheckpoint& each : checkpoints)
    keep_file(each.path, home(each.state.lineage > served.lineage) / "checkpoints" / each.path.filename());
  for (const fs::path& file : {settings.heard_file, settings.certificates_file}) {
    if (exists(file)) keep_file(file, kept / file.filename());
  }
  sync_tree(kept);
  spdlog::warn("log: this disk holds a history that the feed does not go on from. It is kept in {}",
               kept.string());
}

}  // namespace kestrel::cluster
