// The last version that a server has heard of while it had no part in the log. It outlasts a restart.
#pragma once

#include <future>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

class AiredNote {
 public:
  /// A missing or damaged file counts as nothing heard.
  explicit AiredNote(const std::filesystem::path& log_folder);

  [[nodiscard]] Landmark get() const { return noted_; }
  /// Writes in the background, at most once a second, and only if `aired` is later.
  void raise(const Landmark& aired, Instant now);

 private:
  std::filesystem::path file_;
  Landmark noted_;
  Instant not_before_;
  std::future<void> writing_;
};

}  // namespace kestrel::cluster
