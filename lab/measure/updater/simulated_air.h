// The shipped broadcaster, playing a workload's updates in simulated time.
#pragma once

#include "lab/measure/updater/updater.h"
#include "server/broadcast/broadcaster.h"

namespace kestrel::lab::updater {

/// For the workload's link and its popular keys.
broadcast::AirSettings air_settings(const std::filesystem::path& workload);

class SimulatedAir {
 public:
  static constexpr FeedId kFeed = 1;
  static constexpr wire::KeySeed kRoot{1};
  static constexpr Instant kStart{std::chrono::hours(1)};
  static constexpr FeedTime kWallStart{std::chrono::hours(500'000)};

  SimulatedAir(const std::filesystem::path& workload, const broadcast::AirSettings& settings);

  /// Moves on by 2 ms, and gives what is sent then. A sender that is `held_up` commits, and sends nothing.
  std::vector<Bytes> step(bool held_up);
  /// Commits and sends nothing for as long as a takeover lasts, and then goes on as a successor would.
  void lose_sender();

  [[nodiscard]] Duration elapsed() const { return elapsed_; }
  [[nodiscard]] Instant now() const { return kStart + elapsed_; }
  [[nodiscard]] FeedTime wall() const { return kWallStart + elapsed_; }
  [[nodiscard]] bool updates_ended() const { return updater_.done(); }
  [[nodiscard]] const store::Store& store() const { return store_; }
  [[nodiscard]] broadcast::AirStatus status() const { return broadcaster_.status(); }

 private:
  void commit();

  store::Store store_;
  Updater updater_;
  broadcast::Broadcaster broadcaster_;
  Duration elapsed_{};
  Duration next_commit_{};
  Epoch epoch_ = 1;
  std::optional<Duration> takeover_at_;
};

}  // namespace kestrel::lab::updater
