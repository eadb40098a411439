// Asks real terminals whether they can read. They notice what is lost beyond the monitors.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "server/settings/server_config.h"
#include "server/status/testimony.h"

namespace kestrel::status {

/// Safe to call from any thread.
class Witnesses {
 public:
  /// One behind a destination is asked more often until it has read the version that `awaited` gives. Throws
  /// InputError if a witness's files cannot be used.
  Witnesses(const std::vector<settings::Witness>& witnesses, std::function<Version()> awaited);

  [[nodiscard]] std::vector<Testimony> testimonies() const;

 private:
  void question(std::size_t index, const std::function<std::string()>& ask, const std::stop_token& stop);

  std::function<Version()> awaited_;
  mutable std::mutex mutex_;
  std::vector<Testimony> testimonies_;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::status
