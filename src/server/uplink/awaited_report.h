// Tells a monitor's thread when a report is on its way, since at other times it need not wake for each
// packet. That thread tells in return how far it has listened.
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

  /// The monitor has been given all that had come by then.
  void listened_until(Instant time) { listened_until_ = time; }
  [[nodiscard]] Instant listened_until() const { return listened_until_; }

 private:
  std::atomic<Version> version_ = 0;
  std::atomic<Instant> listened_until_{};
  os::Wakeup wakeup_;
};

}  // namespace kestrel::uplink
