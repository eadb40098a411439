// The site's daemon, as the installer restarts and judges it.
#pragma once

#include "base/config/address.h"
#include "format/files/manifest.h"

namespace kestrel::upgrades {

enum class Reading : std::uint8_t {
  kReads,
  kFails,
  kOtherRelease,  ///< Another release runs than was meant to.
  kInterrupted,
};

class Service {
 public:
  virtual ~Service() = default;

  /// Throws InputError.
  virtual void restart() = 0;
  /// Whether it is there, and can be asked.
  virtual bool answers() = 0;
  /// Whether it is stale, and hears air of a format that it cannot read. Nothing vouches for that.
  virtual bool hears_other_air() = 0;
  /// Waits until that release has read the feed, or has had its time. One `on_trial` must keep on reading,
  /// and be able to receive the next release.
  virtual Reading await_reading(files::ReleaseNumber number, bool on_trial) = 0;
};

}  // namespace kestrel::upgrades
