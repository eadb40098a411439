#include "server/cluster/memory_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>

namespace kestrel::cluster {
namespace {

/// Only this machine reads the file, so it holds the bytes as they are. Another layout needs another number.
struct StoredMemory {
  std::uint64_t format = 1;
  Memory memory;
};
static_assert(std::has_unique_object_representations_v<StoredMemory>);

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

MemoryFile::MemoryFile(std::filesystem::path path) : path_(std::move(path)) {
  if (path_.empty()) return;
  try {
    require_private_memory(path_.parent_path());
    file_ = {open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR),
             "cannot open " + path_.string()};
    // Every process keeps a shared lock, so the sole one succeeds only if no other is left.
    owns_ = lock_memory(file_, F_OFD_SETLK, F_WRLCK);
    if (!lock_memory(file_, F_OFD_SETLKW, F_RDLCK)) os::throw_errno("cannot lock " + path_.string());
    if (!owns_) {
      spdlog::warn("log: another process has {}, so a crash of this one will count as a reboot",
                   path_.string());
      return;
    }
    StoredMemory stored;
    if (read(file_.get(), &stored, sizeof stored) == sizeof stored && stored.format == StoredMemory().format)
      memory_ = stored.memory;
  } catch (const std::runtime_error& error) {
    give_up(error);
  }
}

/// A child that is being started shares the descriptor for a moment, and would keep the lock as long.
MemoryFile::~MemoryFile() { lock_memory(file_, F_OFD_SETLK, F_UNLCK); }

void MemoryFile::set(const Memory& memory) {
  if (std::exchange(memory_, memory) == memory || file_.get() < 0) return;
  try {
    if (owns_) {
      write();
    } else if (memory != Memory{.list = memory.list}) {
      erase();
    }
  } catch (const std::runtime_error& error) {
    give_up(error);
  }
}

/// No signal cuts short a write within one page.
void MemoryFile::write() {
  const StoredMemory stored{.memory = memory_};
  if (pwrite(file_.get(), &stored, sizeof stored, 0) != sizeof stored)
    os::throw_errno("cannot write " + path_.string());
}

/// The file stays, since it bears the locks.
void MemoryFile::erase() {
  if (ftruncate(file_.get(), 0) != 0) os::throw_errno("cannot empty " + path_.string());
}

void MemoryFile::give_up(const std::runtime_error& error) {
  if (file_.get() >= 0) unlink(path_.c_str());
  file_ = {};
  spdlog::warn("log: {}, so a crash of this server will count as a reboot", error.what());
}

}  // namespace kestrel::cluster
