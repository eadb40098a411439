// Asks real terminals whether they can read. They notice what is lost beyond the monitors.
#pragma once

#include <mutex>
#include <thread>

#include "server/settings/server_config.h"
#include "server/status/testimony.h"

namespace kestrel::status {

/// Safe to call from any thread.
class Witnesses {
 public:
  /// Throws InputError if a witness's files cannot be used.
  explicit Witnesses(const std::vector<settings::Witness>& witnesses);

  [[nodiscard]] std::vector<Testimony> testimonies() const;

 private:
  mutable std::mutex mutex_;
  std::vector<Testimony> testimonies_;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::status
