// Tells a monitor's thread when a report is on its way. At other times it need not wake for each packet.
#pragma once

#include <atomic>

#include "base/os/waits.h"

namespace kestrel::uplink {

/// Safe to call from any thread.
class AwaitedReport {
 public:
  void expect(Version version) {
    version_ = version;
    wakeup_.notify();
  }
  [[nodiscard]] Version version() const { return version_; }
  /// Returns early when another is expected.
  void wait(const std::stop_token& stop, Duration most) { wakeup_.wait(stop, most); }

 private:
  std::atomic<Version> version_ = 0;
  os::Wakeup wakeup_;
};

}  // namespace kestrel::uplink
