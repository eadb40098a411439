// How long a connection's input may have been held up on its way.
#pragma once

#include <optional>

#include "base/record/basics.h"

namespace kestrel::resp {

/// Bytes that follow a silence may have been sent as it began. So may those right behind them.
class SilenceMeter {
 public:
  /// No publisher gives up on a write sooner than this.
  static constexpr Duration kLeast = std::chrono::milliseconds(100);

  explicit SilenceMeter(Instant opened = {}) : last_(opened) {}

  /// For the input that arrived then. Zero if it followed no silence.
  Duration before(Instant arrival) {
    if (arrival - last_ >= kLeast) silence_ = {last_, arrival};
    last_ = arrival;
    return silence_ && arrival - silence_->second < kLeast ? arrival - silence_->first : Duration::zero();
  }

 private:
  Instant last_;
  std::optional<std::pair<Instant, Instant>> silence_;  ///< The start and end of the latest.
};

}  // namespace kestrel::resp
