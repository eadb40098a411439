// Decides when the receiver wakes. Each wake-up finds the processor's caches cold, so fewer cost less.
#pragma once

#include <optional>

#include "base/record/limits.h"
#include "terminal/runtime/demand.h"

namespace kestrel::runtime {

class DrainPace {
 public:
  /// `capacity` is the source's, in packets, or zero if it does not say.
  explicit DrainPace(std::size_t capacity) : capacity_(capacity) {}

  /// Call after each drain, to learn the link's rate.
  void drained(std::size_t packets, Instant now);

  /// The source's capacity may change, as it learns what a packet takes.
  void set_capacity(std::size_t capacity) { capacity_ = capacity; }

  /// Call with how long the receiver waited for the processor, at a wake-up and in the drain that followed.
  void woke(Duration lateness);
  /// Whether it has lately had to queue for the processor.
  [[nodiscard]] bool wakes_late() const;

  /// Whether it has lately found no idle core to wake on.
  [[nodiscard]] bool lacks_spare_core() const;

  /// Call after each drain with the packets of reports that it brought, and the terminal's version.
  void heard(std::size_t packets, Version version, Instant now);
  /// When to look for a version that is due then, if its first packets need not wake the receiver. That is so
  /// while versions are large and still keep to the full interval, since none then commits on demand.
  [[nodiscard]] std::optional<Instant> steady_look(Instant next_version_due, Instant now) const;

  /// How long reports may be left in the source.
  [[nodiscard]] Duration longest_pause() const;
  /// How long pages may be, if it keeps them apart.
  [[nodiscard]] Duration pause_for_pages(Awaited awaited) const;
  /// The pause after a drain at `now`.
  [[nodiscard]] Duration pause(Awaited awaited, Instant next_version_due, Instant now) const;
  /// How long the receiver rests before reports may wake it, after a drain of them that took `work`.
  [[nodiscard]] Duration least_pause(Duration work) const;

 private:
  [[nodiscard]] Duration safe_pause(Duration most) const;

  std::size_t capacity_;
  /// It falls slowly, so that the end of a fade is no surprise.
  double most_packets_a_second_ = 12'000;
  int spans_counted_ = 0;  ///< Up to the few in which the link may be of any speed.
  Duration lateness_{};    ///< The mean of the latest wake-ups.
  Instant counting_since_;
  std::size_t counted_ = 0;

  /// The versions since the last judgement of their pace.
  struct Stretch {
    Version version = 0;
    Instant began;
    std::size_t packets = 0;
  };
  Stretch stretch_;
  bool is_steady_ = false;
};

}  // namespace kestrel::runtime
