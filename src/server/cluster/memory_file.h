// Keeps a server's Memory in a file that no disk holds.
#pragma once

#include <filesystem>

#include "base/os/descriptor.h"
#include "server/cluster/memory.h"

namespace kestrel::cluster {

/// The same however that server is started, since a run that kept no memory would outdate the last one's.
std::filesystem::path memory_file_of(FeedId feed, const std::string& server);

/// It never throws. A server that cannot keep its memory fares after a crash as it does after a reboot.
class MemoryFile {
 public:
  /// A process that starts beside another neither reads nor keeps the memory. It leaves the file alone until
  /// it promises or votes, and then empties it at each change. An empty path keeps nothing.
  explicit MemoryFile(std::filesystem::path path);
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile();

  [[nodiscard]] const Memory& get() const { return memory_; }
  void set(const Memory& memory);

 private:
  void write();
  void erase();
  void give_up(const std::runtime_error& error);

  std::filesystem::path path_;
  os::Descriptor file_;
  bool owns_ = false;
  Memory memory_;
};

}  // namespace kestrel::cluster
