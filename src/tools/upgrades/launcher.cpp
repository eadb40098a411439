#include "tools/upgrades/launcher.h"

#include <spdlog/spdlog.h>

#include "base/os/file.h"
#include "terminal/valuation/layout_store.h"
#include "tools/upgrades/release_folder.h"
#include "tools/upgrades/state_copy.h"

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet
namespace kestrel::upgrades {
namespace {

/// A launched program finds the first empty, so it launches no other.
constexpr const char* kReleasesVariable = "KESTREL_RELEASES";
/// The folder of releases again, for one that is on trial.
constexpr const char* kTrialVariable = "KESTREL_ON_TRIAL";
/// The copy from before a trial, for a launched daemon that is not on trial.
constexpr const char* kCopyVariable = "KESTREL_STATE_COPY";

/// Returns if that is this program's release. Throws std::system_error.
void become(const ReleaseFolder& releases, files::ReleaseNumber number) {
  if (number == files::own_release().number) return;
  std::string program = guarded_path(ReleaseFolder(guarded_path(releases.path())).program_of(number));
  std::string words(as_text(os::read_file("/proc/self/cmdline")));
  std::vector<char*> arguments{program.data()};
  for (std::size_t end = words.find('\0'); end + 1 < words.size(); end = words.find('\0', end + 1))
    arguments.push_back(&words[end + 1]);
  arguments.push_back(nullptr);
  setenv(kReleasesVariable, "", 1);
  execv(program.c_str(), arguments.data());
  os::throw_errno("cannot run " + program);
}

/// Gives whether the trial is of this very program.
bool launch_trial(const ReleaseFolder& releases) try {
  const std::optional<files::ReleaseNumber> number = releases.on_trial();
  if (!number) return false;
  setenv(kTrialVariable, releases.path().c_str(), 1);
  become(releases, *number);
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("The release on trial is not started: {}", error.what());
  unsetenv(kTrialVariable);
  return false;
}

void launch_current(const ReleaseFolder& releases) try {
  become(releases, releases.current());
} catch (const std::system_error& error) {
  fmt::print(stderr, "kestrel: the packaged release runs instead of the installed one: {}\n", error.what());
}

}  // namespace

void launch_daemon(const std::filesystem::path& state_folder) {
  if (const char* folder = secure_getenv(kReleasesVariable); folder != nullptr && *folder != '\0') {
    const ReleaseFolder releases(folder);
    setenv(kCopyVariable, releases.state_copy().c_str(), 1);
    if (!launch_trial(releases)) launch_current(releases);
  }
  if (secure_getenv(kTrialVariable) != nullptr) return;
  const auto tell = [](const std::vector<std::filesystem::path>& mended) {
    for (const std::filesystem::path& file : mended)
      spdlog::warn("The failed release had lost {}, or left it unreadable. It is as before now",
                   file.string());
  };
  try {
    tell(settle_inner_copy(state_folder));
    if (const char* copy = secure_getenv(kCopyVariable))
      tell(mend_state({state_folder, valuation::own_layout_folder()}, guarded_path(copy)));
  } catch (const std::runtime_error& error) {
    spdlog::warn("What a failed release left has not been checked: {}", error.what());
  }
}

void note_end_of_trial(const std::filesystem::path& state_folder) try {
  const char* folder = secure_getenv(kTrialVariable);
  if (folder != nullptr && ReleaseFolder(folder).links_to(files::own_release().number))
    settle_inner_copy(state_folder);
} catch (const std::system_error&) {
  return;  // It will be tried again.
}

void launch_command() {
  const char* folder = secure_getenv(kReleasesVariable);
  if (folder == nullptr) folder = geteuid() == 0 ? "" : kUsualReleases;
  if (*folder != '\0') launch_current(ReleaseFolder(folder));
}

}  // namespace kestrel::upgrades
// NOLINTEND(concurrency-mt-unsafe)
