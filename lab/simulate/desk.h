// One terminal: the shipped TerminalCore, with modelled clocks and disk, and an auditor at its side.
#pragma once

#include "lab/simulate/auditor.h"
#include "terminal/terminal_core.h"

namespace kestrel::lab::simulate {

/// What a terminal finds on its disk when it starts.
enum class Disk : std::uint8_t { kCurrent, kOld, kEmpty };

struct DeskClocks {
  double drift = 0;       ///< Of both clocks: 1e-4 runs 100 ppm fast.
  Duration wall_error{};  ///< Apart from the drift.
};

CoreSettings desk_settings(std::size_t cache_bytes, Duration link_delay);

class Desk {
 public:
  Desk(Dice dice, const Truth& truth, const CoreSettings& settings, const DeskClocks& desk_clocks, Time now);

  void receive(ByteView datagram, Time arrival);
  /// Runs the timers and the disk, whose writes take a while.
  void advance(Time now);

  ReadId open(const Query& query);
  /// Every answer is audited.
  Outcome ask(ReadId read, Time now);
  void close(ReadId read);
  PinId pin(std::optional<FeedTime> time);

  void save_cache();
  /// Loses every read and pin, and a write that was under way. The last saved cache is restored, if any.
  void restart(Disk disk, Time now);
  /// Sets the wall clock, if it must, so that the assumption about it at a start holds.
  void restart_within_bound(Disk disk, Time now);

  [[nodiscard]] CoreStatus status(Time now) const { return core_->status(local(now)); }
  [[nodiscard]] const CoreSettings& settings() const { return settings_; }
  TerminalCore& core() { return *core_; }

  DeskClocks clocks;

 private:
  [[nodiscard]] Duration drifted(Time now) const { return now + from_seconds(seconds(now) * clocks.drift); }
  [[nodiscard]] Instant local(Time now) const { return booted_ + drifted(now); }
  [[nodiscard]] FeedTime wall(Time now) const { return kBeginning + drifted(now) + clocks.wall_error; }
  void choose_disk(Disk disk);
  void pass_on_events();

  Dice dice_;
  CoreSettings settings_;
  Auditor auditor_;
  Instant booted_;
  std::unique_ptr<TerminalCore> core_;
  std::map<ReadId, Query> reads_;
  std::vector<Remembered> written_{Remembered{}};  ///< All that the disk has held.
  std::optional<std::pair<Time, Remembered>> writing_;
  std::vector<Bytes> saved_cache_;
};

}  // namespace kestrel::lab::simulate
