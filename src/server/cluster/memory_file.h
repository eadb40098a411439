// Keeps a server's Memory in a file that no disk holds.
#pragma once

#include <filesystem>

#include "base/os/descriptor.h"
#include "server/cluster/memory.h"
#include "server/cluster/run_mark.h"

namespace kestrel::cluster {

std::filesystem::path memory_file_of(FeedId feed, const std::string& server);
/// The same however that server is started, and by whom.
std::filesystem::path machine_mark_of(FeedId feed, const std::string& server);
/// Keeps every memory that names this mark from proving a disk. Throws InputError if it cannot.
void void_memories(const std::filesystem::path& machine_mark);
/// When the machine started, by its wall clock.
FeedTime boot_time();

/// A memory names two marks, one on the disk and one in the machine, which each run touches. So it proves
/// nothing after any other run with that disk or on that machine, or beside a copy of the disk's files.
/// A server that cannot keep its memory fares after a crash as it does after a reboot.
class MemoryFile {
 public:
  struct Places {
    std::filesystem::path file;  ///< Empty keeps nothing.
    std::filesystem::path machine_mark;
    std::filesystem::path log_folder;
  };

  /// A process that starts beside another neither reads nor keeps the memory, and leaves the machine's mark
  /// alone until it promises or votes. Throws InputError only if it could not void another run's memory.
  MemoryFile(Places places, FeedTime booted);
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile();

  [[nodiscard]] const Memory& get() const { return stored_.memory; }
  /// Never throws.
  void set(const Memory& memory);

 private:
  /// Only this machine reads the file, so it holds the bytes as they are. Another layout needs another
  /// number.
  struct Stored {
    std::uint64_t format = 2;
    std::uint64_t folder = 0;  ///< A hash of the log folder's path.
    MarkStamp on_disk;
    MarkStamp in_machine;
    std::int64_t booted_ns = 0;
    Memory memory;
  };

  bool open_alone();
  [[nodiscard]] Memory recall() const;
  void write();
  void give_up(const std::runtime_error& error);

  Places places_;
  os::Descriptor file_;
  bool owns_ = false;
  Stored stored_;
};

}  // namespace kestrel::cluster
