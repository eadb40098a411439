// Turns the packaged program into the release that has been installed from the air. Each call returns only if
// this program is to go on itself, and must be made before any thread is started.
#pragma once

#include <filesystem>

namespace kestrel::upgrades {

/// For a daemon, if KESTREL_RELEASES names the folder of releases. It also starts one that is on trial, and
/// looks after the state folder around that.
void launch_daemon(const std::filesystem::path& state_folder);

/// For a command that may need to attach to that daemon. Without KESTREL_RELEASES it takes the usual folder,
/// unless root runs it.
void launch_command();

}  // namespace kestrel::upgrades
