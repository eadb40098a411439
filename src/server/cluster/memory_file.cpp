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

}  // namespace

std::filesystem::path memory_file_of(FeedId feed, const std::string& server) {
  return fmt::format("/dev/shm/kestrel-{}/{:016x}-{}", geteuid(), feed, server);
}

MemoryFile::MemoryFile(std::filesystem::path path) : path_(std::move(path)) {
  if (path_.empty()) return;
  try {
    require_private_memory(path_.parent_path());
    if (exists(path_)) {
      const os::Descriptor old(open(path_.c_str(), O_RDONLY | O_CLOEXEC), "cannot read " + path_.string());
      StoredMemory stored;
      if (read(old.get(), &stored, sizeof stored) == sizeof stored && stored.format == StoredMemory().format)
        memory_ = stored.memory;
      remove(path_);
    }
    file_ = {open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR),
             "cannot make " + path_.string()};
    write();
  } catch (const std::runtime_error& error) {
    give_up(error);
  }
}

void MemoryFile::set(const Memory& memory) {
  if (std::exchange(memory_, memory) == memory || file_.get() < 0) return;
  try {
    write();
  } catch (const std::runtime_error& error) {
    unlink(path_.c_str());
    give_up(error);
  }
}

/// No signal cuts short a write within one page.
void MemoryFile::write() {
  const StoredMemory stored{.memory = memory_};
  if (pwrite(file_.get(), &stored, sizeof stored, 0) != sizeof stored)
    os::throw_errno("cannot write " + path_.string());
}

void MemoryFile::give_up(const std::runtime_error& error) {
  file_ = {};
  spdlog::warn("log: {}, so a crash of this server will count as a reboot", error.what());
}

}  // namespace kestrel::cluster
