// How fast a server's batches have been acknowledged lately, and how many got a temporary refusal.
#pragma once

#include "server/publishers/receipt.h"

namespace kestrel::ingest {

class RecentReceipts {
 public:
  /// Of the last 5 to 10 s.
  struct Tally {
    std::uint64_t batches = 0;
    std::uint64_t refused = 0;
    std::string reason;  ///< Of the latest refusal.
    Instant refused_at;  ///< Likewise.
  };

  void add(const publishers::Receipt& receipt) {
    acknowledged_ += receipt.results.size();
    for (Tally* tally : {&longer_, &shorter_}) {
      ++tally->batches;
      if (receipt.status != publishers::Receipt::Status::kTryAgain) continue;
      ++tally->refused;
      tally->reason = receipt.reason;
      tally->refused_at = advanced_;
    }
  }

  void advance(Instant now) {
    measure_pace(advanced_ = now);
    if (now - turned_ < std::chrono::seconds(5)) return;
    longer_ = std::exchange(shorter_, {});
    turned_ = now;
  }

  [[nodiscard]] const Tally& tally() const { return longer_; }
  [[nodiscard]] const publishers::Pace& pace() const { return pace_; }

 private:
  static constexpr Duration kPaceSpan = std::chrono::milliseconds(200);
  static constexpr Duration kLongestSteadyGap = std::chrono::milliseconds(500);

  void measure_pace(Instant now) {
    if (now - measured_ < kPaceSpan) return;
    const double span = seconds(now - std::exchange(measured_, now));
    pace_.commands_per_second = static_cast<std::size_t>(static_cast<double>(acknowledged_) / span);
    if (now - last_acknowledged_ > kLongestSteadyGap) pace_.steady_since = Instant::max();
    if (std::exchange(acknowledged_, 0) == 0) return;
    last_acknowledged_ = now;
    pace_.steady_since = std::min(pace_.steady_since, now);
  }

  publishers::Pace pace_;
  std::size_t acknowledged_ = 0;  ///< Commands, since `measured_`.
  Instant measured_;
  Instant last_acknowledged_;
  Tally longer_;
  Tally shorter_;
  Instant turned_;
  Instant advanced_;
};

}  // namespace kestrel::ingest
