// Holds the checkpoint that a restore sends to a running server, until the restore orders its use.
#pragma once

#include <functional>
#include <mutex>

#include "base/os/file.h"
#include "server/cluster/restore_order.h"

namespace kestrel::cluster {

/// Safe to call from any thread. A restart forgets both the file and the order.
class RestoreStaging {
 public:
  explicit RestoreStaging(std::filesystem::path file) : file_(std::move(file)) {}

  /// `fill` writes the checkpoint, and says whether it came whole. It replaces any earlier one. This refuses
  /// while another is coming or has been ordered, and throws std::system_error if the disk fails.
  bool stage(Checkpointed state, const std::function<bool(os::AtomicFile&)>& fill);
  /// Refuses unless that very checkpoint is staged.
  bool order(RestoreOrder order);
  [[nodiscard]] std::optional<RestoreOrder> ordered() const;

 private:
  std::filesystem::path file_;
  std::mutex filling_;
  mutable std::mutex mutex_;
  std::optional<Checkpointed> staged_;
  std::optional<RestoreOrder> ordered_;
};

}  // namespace kestrel::cluster
