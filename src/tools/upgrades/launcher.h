// Turns the packaged program into the release that has been installed from the air. A launch returns only if
// this program is to go on itself, and must come before any thread is started.
#pragma once

#include <filesystem>

namespace kestrel::upgrades {

/// For a daemon, if KESTREL_RELEASES names the folder of releases. It also starts one that is on trial, and
/// looks after the state folder around that.
void launch_daemon(const std::filesystem::path& state_folder);

/// For that daemon, now and then. Once its trial has passed, no later start may take it for a failed one.
void note_end_of_trial(const std::filesystem::path& state_folder);

/// For a command that may need to attach to that daemon. Without KESTREL_RELEASES it takes the usual folder,
/// unless root runs it.
void launch_command();

}  // namespace kestrel::upgrades
