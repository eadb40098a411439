#include "tools/upgrades/state_copy.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <set>

#include "base/os/checked_file.h"
#include "base/os/clock.h"
#include "terminal/runtime/state_folder.h"
#include "terminal/valuation/layout.h"
#include "terminal/valuation/saved_portfolio.h"

namespace kestrel::upgrades {
namespace {

namespace fs = std::filesystem;

constexpr os::FileFormat kCopyFormat{"state before a trial", 1};
constexpr std::string_view kMendedNote = "mended-from";
/// In a copy, the layouts of the daemon's own user seem to lie in this folder of the state.
constexpr std::string_view kOwnLayouts = "own-layouts";

/// By their names in a copy.
using Contents = std::map<fs::path, Bytes>;

fs::path place_of(const fs::path& name, const DaemonFolders& folders) {
  return *name.begin() == kOwnLayouts ? folders.own_layouts / name.lexically_relative(kOwnLayouts)
                                      : folders.state / name;
}

void add_layouts(const fs::path& folder, const fs::path& name, std::set<fs::path>& names) {
  if (folder.empty() || !is_directory(folder)) return;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const fs::path type = entry.path().extension();
    if (type != ".partial" && type != ".unreadable" && entry.is_regular_file())
      names.insert(name / entry.path().lexically_relative(folder));
  }
}

/// What the air cannot give again.
std::set<fs::path> precious_files(const DaemonFolders& folders) {
  std::set<fs::path> names;
  add_layouts(folders.state / "layouts", "layouts", names);
  add_layouts(folders.own_layouts, kOwnLayouts, names);
  if (!exists(folders.state)) return names;
  for (const fs::directory_entry& entry : fs::directory_iterator(folders.state)) {
    const fs::path type = entry.path().extension();
    if ((type == ".floor" || type == ".keys" || type == ".key" || type == ".channels") &&
        entry.is_regular_file())
      names.insert(entry.path().filename());
  }
  return names;
}

/// Root reads for that user, whose links could otherwise lead it to anybody's secrets.
std::optional<Bytes> read_for(uid_t user, const fs::path& path) {
  const int number = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  if (number < 0 && errno == ENOENT) return std::nullopt;
  const os::Descriptor file(number, "cannot open " + path.string());
  struct stat status {};
  if (fstat(file.get(), &status) != 0) os::throw_errno("cannot read " + path.string());
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  if (user != 0 && status.st_uid != user)
    throw InputError(path.string() + " is not the daemon's user's, so it cannot be kept through a trial");
  Bytes bytes(static_cast<std::size_t>(status.st_size));
  bytes.resize(os::read_fully(file, bytes));
  return bytes;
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

void set_aside(const fs::path& path) {
  if (std::error_code missing; !exists(symlink_status(path, missing))) return;
  const fs::path aside = fs::path(path) += ".unreadable";
  remove_all(aside);
  rename(path, aside);
}

std::vector<fs::path> put_back(const Contents& copied, const DaemonFolders& folders) {
  std::vector<fs::path> mended;
  std::set<fs::path> all = precious_files(folders);
  for (const auto& [name, bytes] : copied) all.insert(name);
  for (const fs::path& name : all) {
    const fs::path file = place_of(name, folders);
    if ((*name.begin() == kOwnLayouts && folders.own_layouts.empty()) || can_be_read(file)) continue;
    // A layout that cannot be read would stop all of its user's valuations.
    set_aside(file);
    if (const auto saved = copied.find(name); saved != copied.end()) {
      for (fs::path above = file.parent_path(); !is_directory(above); above = above.parent_path())
        set_aside(above);
      os::make_folder(file.parent_path());
      os::write_file(file, saved->second, os::kPrivateFile);
    }
    mended.push_back(file);
  }
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folders.state), {})) {
    if (file.extension() == ".cache") remove(file);
  }
  return mended;
}

std::string text_of(const fs::path& note) {
  return exists(note) ? std::string(as_text(os::read_file(note))) : "";
}

}  // namespace

// The first piece has the release, and a time that tells this copy from others. Each later one is a file.
std::vector<fs::path> copy_state(const DaemonFolders& folders, uid_t user, files::ReleaseNumber on_trial,
                                 const fs::path& copy) {
  os::CheckedFileWriter file(copy, kCopyFormat, S_IRUSR);
  Bytes heading;
  Writer(heading).text(on_trial.text());
  Writer(heading).fixed(os::wall_now().time_since_epoch().count());
  file.write(heading);
  std::vector<fs::path> copied;
  for (const fs::path& name : precious_files(folders)) {
    const std::optional<Bytes> content = read_for(user, place_of(name, folders));
    if (!content) continue;
    Bytes piece;
    Writer(piece).text(name.string());
    Writer(piece).raw(*content);
    file.write(piece);
    if (is_sound(place_of(name, folders))) copied.push_back(place_of(name, folders));
  }
  file.commit();
  if (chown(copy.c_str(), user, static_cast<gid_t>(-1)) != 0)
    os::throw_errno("cannot give " + copy.string() + " to the daemon's user");
  return copied;
}

bool is_sound(const fs::path& file) {
  const bool is_users = file.parent_path().filename() == "saved" || file.extension() == ".toml";
  std::error_code missing;
  return is_regular_file(file, missing) && (!is_users || can_be_read(file));
}

bool is_mended_from(const fs::path& state_folder, const fs::path& copy) {
  os::CheckedFileReader file(copy, kCopyFormat);
  const fs::path note = state_folder / kMendedNote;
  const ByteView heading = file.next().value_or(ByteView());
  return is_regular_file(note) && file_size(note) == heading.size() && text_of(note) == as_text(heading);
}

std::optional<files::ReleaseNumber> release_of_copy(const fs::path& copy) try {
  if (!exists(copy)) return std::nullopt;
  os::CheckedFileReader file(copy, kCopyFormat);
  return files::ReleaseNumber::parse(Reader(file.next().value_or(ByteView())).text());
} catch (const InputError&) {
  return std::nullopt;
}

std::vector<fs::path> mend_state(const DaemonFolders& folders, const fs::path& copy) {
  if (release_of_copy(copy).value_or(files::own_release().number) == files::own_release().number) return {};
  os::CheckedFileReader file(copy, kCopyFormat);
  const std::string heading(as_text(file.next().value_or(ByteView())));
  if (is_mended_from(folders.state, copy)) return {};
  Contents copied;
  while (const std::optional<ByteView> piece = file.next()) {
    Reader in(*piece);
    Bytes& content = copied[in.text()];
    Writer(content).raw(in.rest());
  }
  os::make_folder(folders.state);
  std::vector<fs::path> mended = put_back(copied, folders);
  os::write_file(folders.state / kMendedNote, as_bytes(heading));
  return mended;
}

std::vector<fs::path> settle_inner_copy(const fs::path& state_folder) {
  const fs::path copy = state_folder / "before-trial";
  if (!exists(copy)) return {};
  std::vector<fs::path> mended;
  // The note is written last, and deleted first.
  if (const std::string tried = text_of(copy / "release");
      !tried.empty() && tried != files::own_release().number.text()) {
    Contents copied;
    for (const fs::path& name : precious_files({copy})) copied[name] = os::read_file(copy / name);
    mended = put_back(copied, {state_folder});
  }
  if (remove(copy / "release")) os::sync_folder(copy);
  remove_all(copy);
  return mended;
}

}  // namespace kestrel::upgrades
