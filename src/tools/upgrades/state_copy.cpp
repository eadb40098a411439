#include "tools/upgrades/state_copy.h"

#include <set>

#include "base/os/file.h"
#include "terminal/runtime/state_folder.h"
#include "terminal/valuation/layout.h"
#include "terminal/valuation/saved_portfolio.h"

namespace kestrel::upgrades {
namespace {

namespace fs = std::filesystem;

fs::path copy_in(const fs::path& state_folder) { return state_folder / "before-trial"; }
/// It is written last, and deleted first.
fs::path trial_note(const fs::path& state_folder) { return copy_in(state_folder) / "release"; }

std::string noted_release(const fs::path& state_folder) {
  return exists(trial_note(state_folder)) ? std::string(as_text(os::read_file(trial_note(state_folder))))
                                          : "";
}

void delete_copy(const fs::path& state_folder) {
  if (remove(trial_note(state_folder))) os::sync_folder(copy_in(state_folder));
  remove_all(copy_in(state_folder));
}

/// What the air cannot give again, by paths within the folder.
std::set<fs::path> precious_files(const fs::path& folder) {
  std::set<fs::path> paths;
  if (!exists(folder)) return paths;
  for (auto entry = fs::recursive_directory_iterator(folder); entry != end(entry); ++entry) {
    const fs::path path = entry->path().lexically_relative(folder);
    const fs::path type = path.extension();
    const bool is_users = *path.begin() == "layouts";
    if (!is_users) entry.disable_recursion_pending();
    const bool is_precious = is_users ? type != ".partial" && type != ".unreadable"
                                      : type == ".floor" || type == ".keys" || type == ".key";
    if (is_precious && entry->is_regular_file()) paths.insert(path);
  }
  return paths;
}

void copy_safely(const fs::path& from, const fs::path& to) {
  os::make_folder(to.parent_path());
  os::write_file(to, os::read_file(from), os::kPrivateFile);
}

bool can_be_read(const fs::path& file) try {
  if (file.parent_path().filename() == "saved") {
    valuation::check_saved_portfolio(file);
    return true;
  }
  if (file.extension() == ".toml") valuation::parse_layout(as_text(os::read_file(file)));
  runtime::check_state_file(file);
  return exists(file);
} catch (const std::runtime_error&) {
  return false;
}

std::vector<fs::path> mend_state(const fs::path& state_folder) {
  std::vector<fs::path> mended;
  const std::set<fs::path> copied = precious_files(copy_in(state_folder));
  std::set<fs::path> all = precious_files(state_folder);
  all.insert(copied.begin(), copied.end());
  for (const fs::path& path : all) {
    const fs::path file = state_folder / path;
    if (can_be_read(file)) continue;
    // A layout that cannot be read would stop all of its user's valuations.
    if (exists(file)) rename(file, fs::path(file) += ".unreadable");
    if (copied.contains(path)) copy_safely(copy_in(state_folder) / path, file);
    mended.push_back(path);
  }
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(state_folder), {})) {
    if (file.extension() == ".cache") remove(file);
  }
  return mended;
}

}  // namespace

void copy_state_for_trial(const fs::path& state_folder, files::ReleaseNumber on_trial) {
  if (noted_release(state_folder) == on_trial.text()) return;
  delete_copy(state_folder);
  os::make_folder(copy_in(state_folder));
  for (const fs::path& path : precious_files(state_folder))
    copy_safely(state_folder / path, copy_in(state_folder) / path);
  os::write_file(trial_note(state_folder), as_bytes(on_trial.text()));
}

std::vector<fs::path> settle_state(const fs::path& state_folder) {
  if (!exists(copy_in(state_folder))) return {};
  const std::string tried = noted_release(state_folder);
  const bool has_failed = !tried.empty() && tried != files::own_release().number.text();
  std::vector<fs::path> mended = has_failed ? mend_state(state_folder) : std::vector<fs::path>();
  delete_copy(state_folder);
  return mended;
}

}  // namespace kestrel::upgrades
