// Keeps a daemon's floor, keys and saved portfolios through the trial of a release that may be broken. It
// runs as the daemon's user. Failures throw std::system_error.
#pragma once

#include <filesystem>
#include <vector>

#include "format/files/release.h"

namespace kestrel::upgrades {

/// Does nothing if that trial has its copy already.
void copy_state_for_trial(const std::filesystem::path& state_folder, files::ReleaseNumber on_trial);

/// Deletes any copy. If that was for another release's trial, it first puts back what is missing or cannot be
/// read, and drops the saved cache. Whatever else the trial has saved stays. Gives the files that it mended.
std::vector<std::filesystem::path> settle_state(const std::filesystem::path& state_folder);

}  // namespace kestrel::upgrades
