#include "server/cluster/log_folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/os/checked_file.h"
#include "base/os/clock.h"
#include "base/os/file.h"
#include "server/cluster/permit.h"

namespace kestrel::cluster {

namespace {

namespace fs = std::filesystem;

constexpr os::FileFormat kPermitFormat{"log permit", 2};
constexpr os::FileFormat kPromiseFormat{"log promise", 1};
/// Two of the longest varints, so that no promise is shorter than the one that it overwrites.
constexpr std::size_t kPromiseBytes = 20;
constexpr std::string_view kPermitName = "permit";
constexpr std::string_view kSpentPermitName = "spent-permit";
constexpr std::string_view kOvertakenPermitName = "overtaken-permit";
constexpr std::string_view kPromiseName = "promise";
constexpr std::string_view kMemberPrefix = "etcd-";
constexpr std::string_view kSitePrefix = "site-";
constexpr std::string_view kNamePrefix = "name-";
/// A member outlives its server by a moment.
constexpr Duration kLockPatience = std::chrono::seconds(3);

struct Permit {
  Lineage lineage = 0;
  Version version = 0;
  Predecessor predecessor;
  std::optional<std::set<std::string>> recipients;  ///< Format 1 does not name them.
};

void append_pair(Bytes& bytes, std::uint64_t first, std::uint64_t second) {
  Writer out(bytes);
  out.varint(first);
  out.varint(second);
}

/// A damaged file counts as a lost one, which the rule for disks allows for.
template <typename Value>
std::optional<Value> read_if_sound(const fs::path& file, os::FileFormat format,
                                   Value (*read)(Reader&, std::uint32_t version)) {
  if (!exists(file)) return std::nullopt;
  try {
    const Bytes bytes = os::read_checked_file(file, format);
    Reader in(bytes);
    return read(in, os::CheckedFileReader(file, format).version());
  } catch (const FormatError& error) {
    spdlog::warn("log: ignoring {}: {}", file.string(), error.what());
    return std::nullopt;
  }
}

std::optional<Permit> read_permit_file(const fs::path& log_folder, std::string_view name = kPermitName) {
  return read_if_sound<Permit>(log_folder / name, kPermitFormat, [](Reader& in, std::uint32_t format) {
    Permit permit{in.varint(), in.varint()};
    if (!in.done()) permit.predecessor = {in.varint(), in.varint()};
    if (format == 1) return permit;
    std::set<std::string>& recipients = permit.recipients.emplace();
    for (std::uint64_t count = in.varint(); count > 0; --count) recipients.emplace(in.text());
    return permit;
  });
}

/// Call before an unspent permit goes. Its checkpoint stays, and must not pass for one that was served.
void note_overtaken_permit(const fs::path& log_folder) {
  if (permitted_lineage(log_folder) > kFirstLineage && !exists(log_folder / kOvertakenPermitName))
    os::write_file(log_folder / kOvertakenPermitName, os::read_file(log_folder / kPermitName));
}

std::optional<Promise> read_promise_file(const fs::path& log_folder) {
  return read_if_sound<Promise>(log_folder / kPromiseName, kPromiseFormat,
                                [](Reader& in, std::uint32_t /*format*/) {
                                  return Promise{in.varint(), in.varint()};
                                });
}

os::Descriptor claim(const fs::path& folder) {
  os::make_folder(folder);
  // This is what guards the member's socket. A disk that is read-only must still give its log.
  if (status(folder).permissions() != fs::perms::owner_all) permissions(folder, fs::perms::owner_all);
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

/// A member's folder is marked once its log has opened, which saves reading that log at each start.
std::optional<std::uint64_t> mark_of(const fs::path& member, std::string_view prefix) {
  for (const auto& item : fs::directory_iterator(member)) {
    const std::string name = item.path().filename();
    if (name.starts_with(prefix)) return std::strtoull(name.c_str() + prefix.size(), nullptr, 10);
  }
  return std::nullopt;
}

std::optional<Lineage> marked_origin(const fs::path& member) { return mark_of(member, kSitePrefix); }

std::optional<StoredLog> read_member(const fs::path& folder, LogFolder::Accept accept,
                                     const LogFolder::Visit& visit_refused = nullptr) {
  try {
    StoredLog log = read_stored_log(folder);
    log.opened = marked_origin(folder).has_value();
    if (log.damage.empty() || accept == LogFolder::Accept::kDamagedToo) return log;
    spdlog::warn("log: {} is damaged: {}", folder.string(), log.damage);
    if (visit_refused) visit_refused(log);
  } catch (const std::runtime_error& error) {
    spdlog::warn("log: {} holds no whole log: {}", folder.string(), error.what());
  }
  return std::nullopt;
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

std::optional<Lineage> origin_of(const fs::path& member) {
  if (const std::optional<Lineage> marked = marked_origin(member)) return marked;
  const std::optional<StoredLog> log = read_member(member, LogFolder::Accept::kDamagedToo);
  return log ? std::optional(log->position.lineage) : std::nullopt;
}

void sync_tree(const fs::path& folder) {
  for (const auto& item : fs::recursive_directory_iterator(folder)) {
    if (!item.is_regular_file() && !item.is_directory()) continue;
    if (fsync(os::open_for_reading(item.path()).get()) != 0)
      os::throw_errno("cannot sync " + item.path().string());
  }
  os::sync_folder(folder);
}

void permit_new_log(const fs::path& log_folder, Lineage lineage, Version version,
                    const std::vector<std::string>& recipients, const Predecessor& predecessor) {
  os::make_folder(log_folder);
  Bytes bytes;
  append_pair(bytes, lineage, version);
  append_pair(bytes, predecessor.origin, predecessor.generation);
  Writer out(bytes);
  out.varint(recipients.size());
  for (const std::string& name : recipients) out.text(name);
  note_overtaken_permit(log_folder);
  os::write_checked_file(log_folder / kPermitName, kPermitFormat, bytes);
}

Lineage permitted_lineage(const fs::path& log_folder) {
  return read_permit_file(log_folder).value_or(Permit()).lineage;
}

LogFolder::LogFolder(const fs::path& path) : path_(absolute(path)), lock_(claim(path_)) {}

LogFolder::LogFolder(const fs::path& path, Unlocked /*tag*/) : path_(absolute(path)) {}

std::optional<StoredLog> LogFolder::read_permit() const {
  const auto permit = read_permit_file(path_);
  if (!permit) return std::nullopt;
  const auto& [lineage, version, predecessor, recipients] = *permit;
  const bool begins_site = predecessor.origin == 0;
  const Lineage origin = begins_site ? lineage : predecessor.origin;
  StoredLog log{{.lineage = origin,
                 .generation = begins_site ? 0 : predecessor.generation + 1,
                 .head = version,
                 .branch = lineage},
                {.head = {.version = version, .lineage = lineage, .origin = origin}, .trimmed = version}};
  etcd_log::write_state(log.state, log.pairs);
  etcd_log::EtcdTransaction generation;
  etcd_log::put_checked(generation, etcd_log::kGenerationKey,
                        etcd_log::spell_number(log.position.generation));
  etcd_log::replay(generation.request(), log.pairs);
  return log;
}

Lineage LogFolder::permitted_lineage() const { return cluster::permitted_lineage(path_); }

ServerSet LogFolder::recipients_of_permit(const config::ServerList& list) const {
  const std::optional<Permit> permit = read_permit_file(path_);
  ServerSet recipients;
  for (std::size_t server = 0; permit && server < list.servers.size(); ++server)
    recipients[server] = !permit->recipients || permit->recipients->contains(list.servers[server].name);
  return recipients;
}

Lineage LogFolder::last_permitted() const {
  return std::max(permitted_lineage(), read_permit_file(path_, kSpentPermitName).value_or(Permit()).lineage);
}

Lineage LogFolder::first_unspent() const {
  const std::optional<Permit> overtaken = read_permit_file(path_, kOvertakenPermitName);
  return overtaken ? overtaken->lineage : permitted_lineage();
}

LineageName LogFolder::served_name() const {
  LineageName name = 0;
  for (const fs::path& folder : member_folders()) name = mark_of(folder, kNamePrefix).value_or(name);
  return name;
}

Lineage LogFolder::highest_origin() const {
  const std::optional<StoredLog> permit = read_permit();
  Lineage highest = permit ? permit->position.lineage : 0;
  for (const fs::path& folder : member_folders())
    highest = std::max(highest, marked_origin(folder).value_or(0));
  return highest;
}

Promise LogFolder::read_promise() const { return read_promise_file(path_).value_or(Promise()); }

bool LogFolder::has_damaged_promise() const {
  return exists(path_ / kPromiseName) && !read_promise_file(path_);
}

void LogFolder::write_promise(const Promise& promise) {
  Bytes bytes;
  append_pair(bytes, promise.generation, promise.founding);
  bytes.resize(kPromiseBytes);
  try {
    os::write_checked_file(path_ / kPromiseName, kPromiseFormat, bytes);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device && error.code().value() != EDQUOT) throw;
    os::overwrite_checked_file(path_ / kPromiseName, kPromiseFormat, bytes);
  }
}

std::optional<StoredLog> LogFolder::best_log(Accept accept, const Visit& visit,
                                             const Visit& visit_refused) const {
  std::optional<StoredLog> best = read_permit();
  for (const fs::path& folder : member_folders()) {
    std::optional<StoredLog> log = read_member(folder, accept, visit_refused);
    if (log && visit) visit(*log);
    keep_better(best, std::move(log));
  }
  return best;
}

std::vector<fs::path> LogFolder::members_of_other_sites(const fs::path& own, Lineage site) const {
  std::vector<fs::path> folders = member_folders();
  std::erase_if(folders, [&](const fs::path& folder) {
    return folder == own || origin_of(folder).value_or(site) == site;
  });
  return folders;
}

std::optional<LineageRank> last_opened(const std::vector<fs::path>& members) {
  // A log that opens removes all others, and a restore outranks it. So it has the earliest origin.
  std::optional<LineageRank> last;
  for (const fs::path& member : members) {
    const std::optional<StoredLog> log = read_member(member, LogFolder::Accept::kDamagedToo);
    if (!log) continue;
    if (!log->damage.empty()) return std::nullopt;
    const LineageRank rank{log->position.lineage, log->position.branch};
    if (!last || rank.origin < last->origin || (rank.origin == last->origin && rank > *last)) last = rank;
  }
  return last;
}

void LogFolder::drop_failed_attempts() {
  const std::vector<fs::path> used = member_folders();
  if (used.size() <= 1) return;
  // A restore that has not opened may yet be given up, so its log does not take the place of another site's.
  std::map<Lineage, std::pair<LogPosition, fs::path>> best;
  for (const fs::path& folder : used) {
    const std::optional<StoredLog> log = read_member(folder, Accept::kSoundOnly);
    if (!log) continue;
    auto& [position, holder] = best[log->position.lineage];
    if (holder.empty() || log->position.rank() > position.rank())
      best[log->position.lineage] = {log->position, folder};
  }
  std::set<fs::path> kept;
  for (const auto& [site, log] : best) kept.insert(log.second);
  if (kept.size() == used.size()) return;
  for (const fs::path& folder : kept)
    sync_tree(folder);  // A killed member's last writes may still be in memory only.
  if (kept.empty()) kept.insert(used.front());
  for (const fs::path& folder : used) {
    if (!kept.contains(folder)) remove_all(folder);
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

void LogFolder::keep_only(const fs::path& member_folder, Lineage site, LineageName name) {
  const std::ofstream mark(member_folder / fmt::format("{}{}", kSitePrefix, site));
  const std::ofstream name_mark(member_folder / fmt::format("{}{}", kNamePrefix, name));
  // etcd syncs its files, but not every folder that names them.
  for (const char* part : {"member/snap", "member", "."}) os::sync_folder(member_folder / part);
  for (const fs::path& folder : member_folders()) {
    if (folder != member_folder) remove_all(folder);
  }
  if (permitted_lineage() == site) rename(path_ / kPermitName, path_ / kSpentPermitName);
  remove(path_ / kOvertakenPermitName);
  remove(path_ / kPermitName);
  os::sync_folder(path_);
}

void LogFolder::drop_permit() {
  note_overtaken_permit(path_);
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
