// A server's log folder: its permit, its promise, and one folder for each etcd member that it has run.
// No member ever starts in a used folder. An old one is kept, to be read, until a new one is whole.
#pragma once

#include <functional>

#include "base/os/descriptor.h"
#include "server/cluster/stored_log.h"

namespace kestrel::cluster {

/// Makes all that is in a folder survive a power loss.
void sync_tree(const std::filesystem::path& folder);

class LogFolder {
 public:
  /// Throws InputError if a server or its member is still using it.
  explicit LogFolder(const std::filesystem::path& path);
  struct Unlocked {};
  /// Only to read a folder that a server is using. A log that is being written may seem damaged.
  LogFolder(const std::filesystem::path& path, Unlocked tag);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  /// A member inherits this, so that the folder stays locked until it too is dead.
  [[nodiscard]] const os::Descriptor& lock() const { return lock_; }

  /// Zero without a permit.
  [[nodiscard]] Lineage permitted_lineage() const;
  /// Nobody without a permit, and everybody if it does not say.
  [[nodiscard]] ServerSet recipients_of_permit(const config::ServerList& list) const;
  /// The same, or else that of the last permit with which it began a history.
  [[nodiscard]] Lineage last_permitted() const;
  /// Of the first permit that it has been given since a log last opened. Zero if there is none.
  [[nodiscard]] Lineage first_unspent() const;
  /// Of its permit and of the logs that have opened. It reads no log. Zero if there are none.
  [[nodiscard]] Lineage highest_origin() const;
  /// Of the last log that has opened. It reads no log. Zero if unknown.
  [[nodiscard]] LineageName served_name() const;
  [[nodiscard]] std::optional<StoredLog> read_permit() const;
  void drop_permit();
  [[nodiscard]] Promise read_promise() const;
  [[nodiscard]] bool has_damaged_promise() const;
  void write_promise(const Promise& promise);

  enum class Accept : std::uint8_t { kSoundOnly, kDamagedToo };
  using Visit = std::function<void(const StoredLog&)>;
  /// A permit counts as a log without entries. `visit` is shown each member's that is accepted, and
  /// `visit_refused` each that is not.
  [[nodiscard]] std::optional<StoredLog> best_log(Accept accept = Accept::kSoundOnly,
                                                  const Visit& visit = nullptr,
                                                  const Visit& visit_refused = nullptr) const;
  /// The folders, other than `own`, whose logs did not begin with that site.
  [[nodiscard]] std::vector<std::filesystem::path> members_of_other_sites(const std::filesystem::path& own,
                                                                          Lineage site) const;

  /// Gives the free bytes on the disk, or zero if it takes no more files. If they are few, it first drops
  /// what failed attempts have left.
  std::uint64_t make_room();
  /// First drops what failed attempts have left, apart from the best log of each site.
  std::filesystem::path make_member_folder();
  /// Call once that member holds the whole log. Spends the permit.
  void keep_only(const std::filesystem::path& member_folder, Lineage site, LineageName name);

 private:
  void drop_failed_attempts();

  /// Oldest first.
  [[nodiscard]] std::vector<std::filesystem::path> member_folders() const;

  std::filesystem::path path_;
  os::Descriptor lock_;
};

/// Of the log in a member's folder.
std::optional<Lineage> origin_of(const std::filesystem::path& member);
/// The last history that one of those members has served, and the lineage that their logs reach in it.
/// Nothing if one is damaged.
std::optional<LineageRank> last_opened(const std::vector<std::filesystem::path>& members);

}  // namespace kestrel::cluster
