#include "server/cluster/memory_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "base/os/clock.h"

namespace kestrel::cluster {
namespace {

constexpr std::string_view kDiskMarkName = "run";
/// A machine that is put back with its memory has lost time, which shows once its clock has been set.
constexpr Duration kLargestClockStep = std::chrono::seconds(1);

/// Anybody may make a folder there, and one on a disk could be put back along with the log.
void require_private_memory(const std::filesystem::path& folder) {
  mkdir(folder.c_str(), S_IRWXU);
  struct stat own {};
  struct statfs system {};
  if (lstat(folder.c_str(), &own) != 0 || statfs(folder.c_str(), &system) != 0)
    os::throw_errno("cannot use " + folder.string());
  if (!S_ISDIR(own.st_mode) || own.st_uid != geteuid() || (own.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    throw std::runtime_error(folder.string() + " is not this user's alone");
  if (system.f_type != TMPFS_MAGIC) throw std::runtime_error(folder.string() + " is not in memory");
}

/// Unlike flock, this kind of lock changes from sole to shared with no gap.
bool lock_memory(const os::Descriptor& file, int command, short type) {
  struct flock whole = {.l_type = type};
  return fcntl(file.get(), command, &whole) == 0;
}

}  // namespace

std::filesystem::path memory_file_of(FeedId feed, const std::string& server) {
  return fmt::format("/dev/shm/kestrel-{}/{:016x}-{}", geteuid(), feed, server);
}

std::filesystem::path machine_mark_of(FeedId feed, const std::string& server) {
  return fmt::format("/dev/shm/kestrel-{:016x}-{}", feed, server);
}

void void_memories(const std::filesystem::path& machine_mark) {
  require_touchable(machine_mark);
  touch_mark(machine_mark);
}

FeedTime boot_time() {
  const os::WallClockReading now = os::read_wall_clock();
  return now.wall - now.local.time_since_epoch();
}

MemoryFile::MemoryFile(Places places, FeedTime booted) : places_(std::move(places)) {
  if (places_.file.empty()) return;
  require_touchable(places_.machine_mark);
  const std::filesystem::path disk_mark = places_.log_folder / kDiskMarkName;
  std::error_code unknown;
  stored_ = {.folder = std::hash<std::string>()(weakly_canonical(places_.log_folder, unknown)),
             .on_disk = stamp_of(disk_mark),
             .in_machine = stamp_of(places_.machine_mark),
             .booted_ns = booted.time_since_epoch().count()};
  try {
    owns_ = open_alone();
    if (owns_) stored_.memory = recall();
    make_mark(disk_mark, MarkUsers::kOwner);
    stored_.on_disk = touch_mark(disk_mark);
    if (!owns_) return;
    make_mark(places_.machine_mark, MarkUsers::kAll);
    stored_.in_machine = touch_mark(places_.machine_mark);
    if (!is_open_to_all(places_.machine_mark))
      throw std::runtime_error(places_.machine_mark.string() + " is not open to every user");
    write();
  } catch (const std::runtime_error& error) {
    give_up(error);
    stored_.memory = {};
    touch_mark(disk_mark);
  }
}

/// A child that is being started shares the descriptor for a moment, and would keep the lock as long.
MemoryFile::~MemoryFile() { lock_memory(file_, F_OFD_SETLK, F_UNLCK); }

bool MemoryFile::open_alone() {
  const std::string path = places_.file;
  require_private_memory(places_.file.parent_path());
  file_ = {open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), "cannot open " + path};
  // Every process keeps a shared lock, so the sole one succeeds only if no other is left.
  const bool is_alone = lock_memory(file_, F_OFD_SETLK, F_WRLCK);
  if (!lock_memory(file_, F_OFD_SETLKW, F_RDLCK)) os::throw_errno("cannot lock " + path);
  if (!is_alone)
    spdlog::warn("log: another process has {}, so a crash of this one will count as a reboot", path);
  return is_alone;
}

/// Call while `stored_` has the marks as this run found them.
Memory MemoryFile::recall() const {
  static_assert(std::has_unique_object_representations_v<Stored>);
  Stored last;
  if (read(file_.get(), &last, sizeof last) != sizeof last || last.format != stored_.format) return {};
  if (last.folder != stored_.folder) return {};
  const bool is_same_disk = last.on_disk != MarkStamp() && last.on_disk == stored_.on_disk;
  const bool was_last_run = last.in_machine == stored_.in_machine;
  const bool has_kept_time =
      std::chrono::abs(Duration(last.booted_ns - stored_.booted_ns)) < kLargestClockStep;
  if (is_same_disk && was_last_run && has_kept_time) return last.memory;
  spdlog::warn("log: {}, so this start counts as one after a reboot",
               !is_same_disk   ? "the disk is not the one that the last run here left"
               : !was_last_run ? "another run or a restore has come between"
                               : "the machine's clock has been set");
  return doubted(last.memory);
}

void MemoryFile::set(const Memory& memory) {
  const Memory before = std::exchange(stored_.memory, memory);
  if (before == memory || places_.file.empty()) return;
  try {
    if (owns_) return write();
    const auto acts = [](const Memory& each) { return std::tie(each.generation, each.member, each.trusted); };
    if (acts(before) != acts(memory)) touch_mark(places_.machine_mark);
  } catch (const std::runtime_error& error) {
    give_up(error);
  }
}

/// No signal cuts short a write within one page.
void MemoryFile::write() {
  if (pwrite(file_.get(), &stored_, sizeof stored_, 0) != sizeof stored_)
    os::throw_errno("cannot write " + places_.file.string());
}

void MemoryFile::give_up(const std::runtime_error& error) {
  if (std::exchange(owns_, false)) touch_mark(places_.machine_mark);
  file_ = {};
  spdlog::warn("log: {}, so a crash of this server will count as a reboot", error.what());
}

}  // namespace kestrel::cluster
