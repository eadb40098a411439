// The snapshots that clients hold between their requests.
#pragma once

#include <map>
#include <mutex>

#include "base/record/basics.h"
#include "kestrel/terminal.h"

namespace kestrel::http {

inline constexpr std::size_t kMaxSnapshots = 2000;
inline constexpr std::size_t kMaxSnapshotsOfToken = 200;

/// Each belongs to the token that made it, whose name is empty if there are none. Any thread may call it.
class HeldSnapshots {
 public:
  /// Gives its id. It is kept until its version must be too old. Throws HttpRefusal and InputError.
  std::string hold(Terminal& terminal, std::optional<Timestamp> at, const std::string& owner);
  /// Throws Aborted if there is none.
  Snapshot find(const std::string& id, const std::string& owner);
  void release(const std::string& id, const std::string& owner);

 private:
  struct Held {
    Snapshot snapshot;
    Instant until;
  };

  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Held> held_;  ///< By owner and id.
};

}  // namespace kestrel::http
