// Keeps a daemon's floor, keys and saved portfolios through the trial of a release that may be broken. The
// installer holds the copy, beside the releases, where the daemon's user cannot write. Failures throw
// std::system_error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "format/files/release.h"

namespace kestrel::upgrades {

struct DaemonFolders {
  std::filesystem::path state;
  std::filesystem::path own_layouts;  ///< Empty if its user has no home.
};

/// For the installer. Only `user`, who is the daemon's, can read the copy. Gives the files that it copied and
/// that are sound. Throws InputError if one is another user's secret.
std::vector<std::filesystem::path> copy_state(const DaemonFolders& folders, uid_t user,
                                              files::ReleaseNumber on_trial,
                                              const std::filesystem::path& copy);
/// Whether it is there and, if users have saved it, can be read.
bool is_sound(const std::filesystem::path& file);
/// Whether the daemon has put back all that it had to from that copy.
bool is_mended_from(const std::filesystem::path& state_folder, const std::filesystem::path& copy);
/// Nothing if there is no copy, or a damaged one.
std::optional<files::ReleaseNumber> release_of_copy(const std::filesystem::path& copy);

/// For a daemon that is not on trial. If the copy is from another release's trial, it puts back what is
/// missing or cannot be read, and drops the saved cache. Whatever else the trial has saved stays. It does so
/// once for each copy. Gives the files that it mended.
std::vector<std::filesystem::path> mend_state(const DaemonFolders& folders,
                                              const std::filesystem::path& copy);
/// The same for the copy that a package of 0.7.0 makes within the state folder, which it then deletes.
std::vector<std::filesystem::path> settle_inner_copy(const std::filesystem::path& state_folder);

}  // namespace kestrel::upgrades
