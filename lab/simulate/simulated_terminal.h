// One terminal: the shipped TerminalCore, with modelled clocks and disk, and an auditor at its side.
#pragma once

#include "lab/simulate/auditor.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::lab::simulate {

/// What a terminal finds on its disk when it starts.
enum class Disk : std::uint8_t { kCurrent, kOld, kEmpty };

struct TerminalClocks {
  double drift = 0;       ///< Of both clocks: 1e-4 runs 100 ppm fast.
  Duration wall_error{};  ///< Apart from the drift.
};

core::CoreSettings desk_settings(std::size_t cache_bytes, Duration link_delay);

class SimulatedTerminal {
 public:
  SimulatedTerminal(Dice dice, const Truth& truth, const core::CoreSettings& settings,
                    const TerminalClocks& desk_clocks, Time now);

  void receive(ByteView datagram, Time arrival);
  /// Runs the timers and the disk, whose writes take a while. Throws Violation if the cache is overrun.
  void advance(Time now);

  core::ReadId open(const core::Query& query);
  /// Every answer is audited.
  core::Outcome ask(core::ReadId read, Time now);
  void close(core::ReadId read);
  core::PinId pin(const core::PinStart& start, Time now);
  bool retry_should_wait(core::PinId pin, Time now) { return core_->retry_should_wait(pin, local(now)); }

  /// Puts back the last step, and makes this one. The core is not shown a step back, since P4 does not cover
  /// a slow clock with a late link.
  void step_wall(Duration step, Time now);

  void save_cache();
  /// Loses every read and pin, and a write that was under way. The last saved cache is restored, if any.
  void restart(Disk disk, Time now);
  /// Sets the wall clock, if it must, so that the assumption about it at a start holds.
  void restart_within_bound(Disk disk, Time now);

  [[nodiscard]] core::CoreStatus status(Time now) const { return core_->status(local(now)); }
  [[nodiscard]] const core::CoreSettings& settings() const { return settings_; }
  [[nodiscard]] const Auditor& auditor() const { return auditor_; }
  core::TerminalCore& core() { return *core_; }

  TerminalClocks clocks;

 private:
  [[nodiscard]] Duration drifted(Time now) const { return now + from_seconds(seconds(now) * clocks.drift); }
  [[nodiscard]] Instant local(Time now) const { return booted_ + drifted(now); }
  [[nodiscard]] FeedTime wall(Time now) const { return kBeginning + drifted(now) + clocks.wall_error; }
  /// Whether the wall clock is ahead even of a feed whose own clocks are fast.
  [[nodiscard]] bool is_ahead(Time now) const;
  void choose_disk(Disk disk);
  void pass_on_events();
  void check_pages(Lineage lineage, Time now);

  Dice dice_;
  core::CoreSettings settings_;
  Auditor auditor_;
  Instant booted_;
  Duration wall_step_{};  ///< Still to be put back.
  Time next_look_at_pages_{};
  std::unique_ptr<core::TerminalCore> core_;
  std::map<core::ReadId, core::Query> reads_;
  std::vector<core::Remembered> written_{core::Remembered{}};  ///< All that the disk has held.
  std::optional<std::pair<Time, core::Remembered>> writing_;
  std::vector<std::function<void()>> searching_;  ///< Jobs that the next advance() runs.
  std::vector<Bytes> saved_cache_;
  ByChannel<Hearing> saved_hearing_;  ///< When that was saved.
};

}  // namespace kestrel::lab::simulate
