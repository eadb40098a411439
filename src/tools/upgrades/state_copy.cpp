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
std::optional<Bytes> read_if_owned(const fs::path& path, uid_t owner) {
  const int number = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  if (number < 0 && errno == ENOENT) return std::nullopt;
  const os::Descriptor file(number, "cannot open " + path.string());
  struct stat status {};
  if (fstat(file.get(), &status) != 0) os::throw_errno("cannot read " + path.string());
  if (!S_ISREG(status.st_mode) || status.st_uid != owner) return std::nullopt;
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

std::vector<fs::path> put_back(const Contents& copied, const DaemonFolders& folders) {
  std::vector<fs::path> mended;
  std::set<fs::path> all = precious_files(folders);
  for (const auto& [name, bytes] : copied) all.insert(name);
  for (const fs::path& name : all) {
    const fs::path file = place_of(name, folders);
    if ((*name.begin() == kOwnLayouts && folders.own_layouts.empty()) || can_be_read(file)) continue;
    // A layout that cannot be read would stop all of its user's valuations.
    if (exists(file)) rename(file, fs::path(file) += ".unreadable");
    if (const auto saved = copied.find(name); saved != copied.end()) {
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
std::vector<fs::path> copy_state(const DaemonFolders& folders, files::ReleaseNumber on_trial,
                                 const fs::path& copy) {
  struct stat state {};
  if (stat(folders.state.c_str(), &state) != 0) os::throw_errno("cannot find " + folders.state.string());
  os::CheckedFileWriter file(copy, kCopyFormat, S_IRUSR);
  Bytes heading;
  Writer(heading).text(on_trial.text());
  Writer(heading).fixed(os::wall_now().time_since_epoch().count());
  file.write(heading);
  std::vector<fs::path> copied;
  for (const fs::path& name : precious_files(folders)) {
    const std::optional<Bytes> content = read_if_owned(place_of(name, folders), state.st_uid);
    if (!content) continue;
    Bytes piece;
    Writer(piece).text(name.string());
    Writer(piece).raw(*content);
    file.write(piece);
    copied.push_back(place_of(name, folders));
  }
  file.commit();
  if (chown(copy.c_str(), state.st_uid, static_cast<gid_t>(-1)) != 0)
    os::throw_errno("cannot give " + copy.string() + " to the daemon's user");
  return copied;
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
  const fs::path note = folders.state / "mended-from";
  if (text_of(note) == heading) return {};
  Contents copied;
  while (const std::optional<ByteView> piece = file.next()) {
    Reader in(*piece);
    Bytes& content = copied[in.text()];
    Writer(content).raw(in.rest());
  }
  os::make_folder(folders.state);
  std::vector<fs::path> mended = put_back(copied, folders);
  os::write_file(note, as_bytes(heading));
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
