// Keeps a daemon's floor, keys and saved portfolios through the trial of a release that may be broken. The
// installer holds the copy, beside the releases, where the daemon's user cannot write. Failures throw
// std::system_error.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "format/files/release.h"

namespace kestrel::upgrades {

struct DaemonFolders {
  std::filesystem::path state;
  std::filesystem::path own_layouts;  ///< Empty if its user has no home.
};

/// For the installer. It copies only what the state folder's owner owns, and lets only that user read the
/// copy. Gives the files that it copied.
std::vector<std::filesystem::path> copy_state(const DaemonFolders& folders, files::ReleaseNumber on_trial,
                                              const std::filesystem::path& copy);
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
