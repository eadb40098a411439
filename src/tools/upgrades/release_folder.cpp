#include "tools/upgrades/release_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/os/file.h"
#include "tools/upgrades/debian_package.h"

namespace kestrel::upgrades {
namespace {

constexpr mode_t kProgramMode = 0755;
/// The names of a release's manifest, before and after it has passed its trial.
constexpr const char* kUnproven = "unproven";
constexpr const char* kPassed = "manifest";

files::ReleaseNumber packaged_number() { return files::own_release().number; }

/// Whatever the umask, the daemon's user must be able to read it, and nobody else to write.
void set_mode(const std::filesystem::path& path, mode_t mode) {
  if (chmod(path.c_str(), mode) != 0) os::throw_errno("cannot set the mode of " + path.string());
}

void write_with_mode(const std::filesystem::path& path, ByteView bytes, mode_t mode) {
  os::write_file(path, bytes, mode);
  set_mode(path, mode);
}

}  // namespace

std::filesystem::path guarded_path(const std::filesystem::path& path) {
  std::filesystem::path plain = weakly_canonical(absolute(path));
  for (std::filesystem::path place = plain; place.has_relative_path(); place = place.parent_path()) {
    struct stat status {};
    if (lstat(place.c_str(), &status) != 0) continue;
    // In a sticky folder, nobody can replace what is another's.
    const bool keeps_ours = place != plain && (status.st_mode & S_ISVTX) != 0;
    const bool is_open = (status.st_mode & (S_IWGRP | S_IWOTH)) != 0 && !keeps_ours;
    if (is_open || (status.st_uid != 0 && status.st_uid != geteuid()))
      throw std::system_error(EPERM, std::generic_category(),
                              place.string() + " can be changed by another user");
  }
  return plain;
}

std::filesystem::path ReleaseFolder::program_of(files::ReleaseNumber number) const {
  return path_ / number.text() / "kestrel";
}

files::ReleaseNumber ReleaseFolder::current() const try {
  std::error_code error;
  const std::string name = read_symlink(path_ / "current", error);
  if (error) return packaged_number();
  const auto number = files::ReleaseNumber::parse(name);
  return number > packaged_number() && exists(program_of(number), error) ? number : packaged_number();
} catch (const InputError&) {
  return packaged_number();
}

bool ReleaseFolder::links_to(files::ReleaseNumber number) const {
  std::error_code none;
  return read_symlink(path_ / "current", none) == number.text();
}

std::optional<files::ReleaseNumber> ReleaseFolder::on_trial() const try {
  const os::Descriptor mark = os::open_for_reading(path_ / "trial");
  // Only a writer can hold the lock that this finds, so no other user can revive a trial.
  struct flock wanted {
    .l_type = F_RDLCK
  };
  if (fcntl(mark.get(), F_OFD_GETLK, &wanted) != 0 || wanted.l_type == F_UNLCK) return std::nullopt;
  Bytes name(32);
  name.resize(os::read_fully(mark, name));
  return files::ReleaseNumber::parse(as_text(name));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::vector<files::Release> ReleaseFolder::installed(const files::Trust& trust) const {
  std::vector<files::Release> all{files::own_release()};
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    const auto stored = inbox::read_manifest(entry.path() / kPassed, trust);
    const std::optional<files::Release> release = stored ? stored->manifest.release : std::nullopt;
    if (release && release->number > packaged_number() && entry.path().filename() == release->number.text())
      all.push_back(*release);
  }
  std::ranges::sort(all, std::greater(), &files::Release::number);
  return all;
}

std::optional<inbox::StoredManifest> ReleaseFolder::manifest_of(files::ReleaseNumber number,
                                                                const files::Trust& trust) const {
  return inbox::read_manifest(program_of(number).parent_path() / kPassed, trust);
}

os::Descriptor ReleaseFolder::take() const {
  if (!exists(path_)) {
    os::make_folder(path_);
    set_mode(path_, kProgramMode);
  }
  // Whoever could open the folder could hold its lock.
  mkdir(private_folder().c_str(), S_IRWXU);
  os::Descriptor lock = os::lock_folder(private_folder());
  remove_all(work_folder());
  create_directory(work_folder());
  remove_unproven();
  return lock;
}

bool ReleaseFolder::unpack(const inbox::StoredManifest& stored, const std::filesystem::path& package) const {
  const std::filesystem::path copy = work_folder() / "package";
  os::AtomicFile copying(copy, os::kPrivateFile);
  if (!inbox::read_checked(package, stored.manifest, [&](ByteView bytes) { copying.write(bytes); }))
    return false;
  copying.commit();
  const std::string program = program_in(copy);
  std::filesystem::remove(copy);
  const std::filesystem::path fresh = work_folder() / "release";
  create_directory(fresh);
  set_mode(fresh, kProgramMode);
  write_with_mode(fresh / "kestrel", as_bytes(program), kProgramMode);
  write_with_mode(fresh / kUnproven, stored.signed_manifest, os::kPublicFile);
  const files::ReleaseNumber number = stored.manifest.release.value().number;
  remove(number);
  rename(fresh, program_of(number).parent_path());
  os::sync_folder(path_);
  return true;
}

void ReleaseFolder::remove(files::ReleaseNumber number) const {
  const std::filesystem::path folder = program_of(number).parent_path();
  if (!exists(folder)) return;
  rename(folder, work_folder() / "removed");
  remove_all(work_folder() / "removed");
}

void ReleaseFolder::remove_unproven() const {
  for (const auto& folder :
       std::vector<std::filesystem::path>(std::filesystem::directory_iterator(path_), {})) {
    if (exists(folder / kUnproven)) remove(files::ReleaseNumber::parse(folder.filename().string()));
  }
}

void ReleaseFolder::make_current(files::ReleaseNumber number) const {
  if (const std::filesystem::path folder = program_of(number).parent_path(); exists(folder / kUnproven)) {
    rename(folder / kUnproven, folder / kPassed);
    os::sync_folder(folder);
  }
  std::filesystem::create_directory_symlink(number.text(), work_folder() / "current");
  rename(work_folder() / "current", path_ / "current");
  os::sync_folder(path_);
}

os::Descriptor ReleaseFolder::begin_trial(files::ReleaseNumber number) const {
  const std::filesystem::path fresh = work_folder() / "trial";
  write_with_mode(fresh, as_bytes(number.text()), os::kPublicFile);
  os::Descriptor mark(open(fresh.c_str(), O_WRONLY | O_CLOEXEC), "cannot open " + fresh.string());
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (fcntl(mark.get(), F_OFD_SETLK, &lock) != 0) os::throw_errno("cannot lock " + fresh.string());
  rename(fresh, path_ / "trial");
  return mark;
}

void ReleaseFolder::end_trial() const { std::filesystem::remove(path_ / "trial"); }

}  // namespace kestrel::upgrades
