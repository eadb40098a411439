// Warnings that may repeat many times a second.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/record/basics.h"

namespace kestrel::peers {

/// Logs a warning at once, and then at most once a minute with its count. Safe to call from any thread.
class FoldedLog {
 public:
  void warn(const std::string& message);
  /// How often each has occurred.
  [[nodiscard]] std::map<std::string, std::uint64_t> counts() const;

 private:
  struct Fold {
    std::uint64_t count = 0;
    Instant logged;
  };
  static constexpr std::size_t kMostMessages = 100;

  mutable std::mutex mutex_;
  std::map<std::string, Fold> folds_;
};

}  // namespace kestrel::peers
