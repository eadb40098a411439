#include "server/cluster/log_folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/os/checked_file.h"
#include "base/os/clock.h"
#include "server/cluster/permit.h"

namespace kestrel::cluster {

namespace {

namespace fs = std::filesystem;

constexpr os::FileFormat kPermitFormat{"log permit", 1};
constexpr os::FileFormat kPromiseFormat{"log promise", 1};
/// Two of the longest varints, so that no promise is shorter than the one that it overwrites.
constexpr std::size_t kPromiseBytes = 20;
constexpr std::string_view kPermitName = "permit";
constexpr std::string_view kPromiseName = "promise";
constexpr std::string_view kMemberPrefix = "etcd-";
/// A member outlives its server by a moment.
constexpr Duration kLockPatience = std::chrono::seconds(3);

using NumberPair = std::pair<std::uint64_t, std::uint64_t>;

Bytes bytes_of(NumberPair numbers) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(numbers.first);
  out.varint(numbers.second);
  return bytes;
}

/// A damaged file counts as a lost one, which the rule for disks allows for.
std::optional<NumberPair> read_pair(const fs::path& file, os::FileFormat format) {
  if (!exists(file)) return std::nullopt;
  try {
    const Bytes bytes = os::read_checked_file(file, format);
    Reader in(bytes);
    return NumberPair{in.varint(), in.varint()};
  } catch (const FormatError& error) {
    spdlog::warn("log: ignoring {}: {}", file.string(), error.what());
    return std::nullopt;
  }
}

os::Descriptor claim(const fs::path& folder) {
  os::make_folder(folder);
  permissions(folder, fs::perms::owner_all);  // This is what guards the member's socket.
  const Instant deadline = os::local_now() + kLockPatience;
  while (true) {
    try {
      return os::lock_folder(folder);
    } catch (const InputError&) {
      if (os::local_now() >= deadline) throw;
    }
    os::sleep_until(os::local_now() + std::chrono::milliseconds(20));
  }
}

std::optional<StoredLog> read_member(const fs::path& folder, LogFolder::Accept accept) {
  try {
    StoredLog log = read_stored_log(folder);
    if (log.damage.empty() || accept == LogFolder::Accept::kDamagedToo) return log;
    spdlog::warn("log: {} is damaged: {}", folder.string(), log.damage);
  } catch (const std::runtime_error& error) {
    spdlog::warn("log: {} holds no whole log: {}", folder.string(), error.what());
  }
  return std::nullopt;
}

void sync_tree(const fs::path& folder) {
  for (const auto& item : fs::recursive_directory_iterator(folder)) {
    if (!item.is_regular_file() && !item.is_directory()) continue;
    if (fsync(os::open_for_reading(item.path()).get()) != 0)
      os::throw_errno("cannot sync " + item.path().string());
  }
  os::sync_folder(folder);
}

std::uint64_t room_in(const fs::path& folder) {
  constexpr fsfilcnt_t kFilesOfAMember = 32;
  struct statvfs disk {};
  if (statvfs(folder.c_str(), &disk) != 0) os::throw_errno("cannot measure the disk of " + folder.string());
  // A file system with no limit on files reports a total of zero.
  return disk.f_files > 0 && disk.f_favail < kFilesOfAMember ? 0 : disk.f_bavail * disk.f_frsize;
}

bool keep_better(std::optional<StoredLog>& best, std::optional<StoredLog> other) {
  if (!other || (best && other->position.rank() <= best->position.rank())) return false;
  best = std::move(other);
  return true;
}

}  // namespace

void permit_new_log(const fs::path& log_folder, Lineage lineage, Version version) {
  os::make_folder(log_folder);
  os::write_checked_file(log_folder / kPermitName, kPermitFormat, bytes_of({lineage, version}));
}

Lineage permitted_lineage(const fs::path& log_folder) {
  return read_pair(log_folder / kPermitName, kPermitFormat).value_or(NumberPair()).first;
}

LogFolder::LogFolder(const fs::path& path) : path_(absolute(path)), lock_(claim(path_)) {}

std::optional<StoredLog> LogFolder::read_permit() const {
  const auto permit = read_pair(path_ / kPermitName, kPermitFormat);
  if (!permit) return std::nullopt;
  const auto [lineage, version] = *permit;
  StoredLog log{{.lineage = lineage, .head = version, .branch = lineage},
                {.head = {.version = version, .lineage = lineage, .origin = lineage}, .trimmed = version}};
  etcd_log::write_state(log.state, log.pairs);
  etcd_log::EtcdTransaction generation;
  etcd_log::put_checked(generation, etcd_log::kGenerationKey, etcd_log::spell_number(0));
  etcd_log::replay(generation.request(), log.pairs);
  return log;
}

Lineage LogFolder::permitted_lineage() const { return cluster::permitted_lineage(path_); }

Promise LogFolder::read_promise() const {
  const auto [generation, founding] = read_pair(path_ / kPromiseName, kPromiseFormat).value_or(NumberPair());
  return {generation, founding};
}

bool LogFolder::has_damaged_promise() const {
  return exists(path_ / kPromiseName) && !read_pair(path_ / kPromiseName, kPromiseFormat);
}

void LogFolder::write_promise(const Promise& promise) {
  Bytes bytes = bytes_of({promise.generation, promise.founding});
  bytes.resize(kPromiseBytes);
  try {
    os::write_checked_file(path_ / kPromiseName, kPromiseFormat, bytes);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device && error.code().value() != EDQUOT) throw;
    os::overwrite_checked_file(path_ / kPromiseName, kPromiseFormat, bytes);
  }
}

std::optional<StoredLog> LogFolder::best_log(Accept accept) const {
  std::optional<StoredLog> best = read_permit();
  for (const fs::path& folder : member_folders()) keep_better(best, read_member(folder, accept));
  return best;
}

void LogFolder::drop_failed_attempts() {
  const std::vector<fs::path> used = member_folders();
  if (used.size() <= 1) return;
  fs::path kept = used.front();
  std::optional<StoredLog> best;
  for (const fs::path& folder : used) {
    if (keep_better(best, read_member(folder, Accept::kSoundOnly))) kept = folder;
  }
  if (best) sync_tree(kept);  // A killed member's last writes may still be in memory only.
  for (const fs::path& folder : used) {
    if (folder != kept) remove_all(folder);
  }
}

std::uint64_t LogFolder::make_room() {
  if (room_in(path_) < 2 * kRoomToStart) drop_failed_attempts();
  return room_in(path_);
}

fs::path LogFolder::make_member_folder() {
  const std::vector<fs::path> used = member_folders();
  drop_failed_attempts();
  const std::uint64_t last =
      used.empty() ? 0 : std::strtoull(used.back().filename().c_str() + kMemberPrefix.size(), nullptr, 10);
  fs::path folder = path_ / fmt::format("{}{:08}", kMemberPrefix, last + 1);
  os::make_folder(folder);
  permissions(folder, fs::perms::owner_all);
  return folder;
}

void LogFolder::keep_only(const fs::path& member_folder) {
  // etcd syncs its files, but not every folder that names them.
  for (const char* part : {"member/snap", "member", "."}) os::sync_folder(member_folder / part);
  for (const fs::path& folder : member_folders()) {
    if (folder != member_folder) remove_all(folder);
  }
  remove(path_ / kPermitName);
  os::sync_folder(path_);
}

std::vector<fs::path> LogFolder::member_folders() const {
  std::vector<fs::path> folders;
  for (const auto& item : fs::directory_iterator(path_)) {
    if (item.is_directory() && item.path().filename().string().starts_with(kMemberPrefix)) {
      folders.push_back(item.path());
    }
  }
  std::ranges::sort(folders);
  return folders;
}

}  // namespace kestrel::cluster
