// Times a member's own syncs, which no distance lengthens, by the figures that etcd keeps of them.
#pragma once

#include <filesystem>
#include <optional>

#include "base/record/basics.h"

namespace kestrel::cluster {

class SyncMeter {
 public:
  explicit SyncMeter(std::filesystem::path member_folder) : folder_(std::move(member_folder)) {}

  /// The mean time of the write-ahead log's syncs since the last call. Gives nothing if there were none, or
  /// if the member does not answer.
  std::optional<Duration> measure();

 private:
  std::filesystem::path folder_;
  double seconds_ = 0;
  double syncs_ = 0;
};

}  // namespace kestrel::cluster
