// The site's daemon, as the installer restarts and judges it.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/config/address.h"
#include "format/files/offered_releases.h"

namespace kestrel::upgrades {

enum class Reading : std::uint8_t {
  kReads,
  kFails,
  kOtherRelease,  ///< Another release runs than was meant to.
  kInterrupted,
};

enum class Demand : std::uint8_t {
  kReads,
  kReceives,   ///< It could also receive the next release.
  kProbation,  ///< It also keeps on reading.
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
  /// What the present air offers. Nothing if the daemon is not live.
  virtual std::optional<files::OfferedReleases> offered() = 0;
  struct User {
    uid_t number = 0;
    std::filesystem::path layouts;  ///< Empty if those are in the state folder.
  };
  /// Whom it runs as. Throws InputError.
  virtual User user() = 0;
  /// Waits until that release has read the feed, or has had its time.
  virtual Reading await_reading(files::ReleaseNumber number, Demand demand) = 0;
};

}  // namespace kestrel::upgrades
