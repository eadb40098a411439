// A terminal's one processor core. Its clock runs on while it works, so whatever falls due meanwhile is late.
#pragma once

#include "lab/measure/codecs/stopwatch.h"
#include "lab/measure/updater/simulated_air.h"

namespace kestrel::lab::grid {

class Processor {
 public:
  /// Each second of real work takes `slowdown` seconds.
  Processor(Duration start, double slowdown) : elapsed_(start), slowdown_(slowdown) {}

  template <typename Work>
  void run(const Work& work) {
    const double taken = codecs::seconds_taken(work);
    worked_s_ += taken;
    elapsed_ += from_seconds(taken * slowdown_);
  }
  void idle_until(Duration time) { elapsed_ = std::max(elapsed_, time); }

  /// Since the sender's start.
  [[nodiscard]] Duration elapsed() const { return elapsed_; }
  [[nodiscard]] Instant now() const { return updater::SimulatedAir::kStart + elapsed_; }
  [[nodiscard]] FeedTime wall() const { return updater::SimulatedAir::kWallStart + elapsed_; }
  /// In real seconds, whatever the slowdown.
  [[nodiscard]] double worked_s() const { return worked_s_; }

 private:
  Duration elapsed_;
  double slowdown_;
  double worked_s_ = 0;
};

}  // namespace kestrel::lab::grid
