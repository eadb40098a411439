// Airs the most read records with their keys, so that a terminal which has just started has them soon. Their
// prices air more often than the rest.
#pragma once

#include <deque>

#include "server/broadcast/air_settings.h"
#include "server/broadcast/frame_work.h"
#include "server/broadcast/hot_records.h"
#include "server/broadcast/page_frames.h"

namespace kestrel::broadcast {

class HotDisk {
 public:
  /// Both must outlive it.
  HotDisk(const store::Store& store, const Models& models) : store_(store), models_(models) {}

  void committed(const FlatChanges& changes) { hot_.count_changes(changes); }
  /// `air` is the most that it may take, `market_bytes` what all the pages take, and `price_bytes` what those
  /// of the keys and the first group do. It plans as for a sender with time to spare, and then turns at
  /// `pace`.
  void replan(Instant now, const AirSettings& settings, double air, double market_bytes, double price_bytes,
              Duration cycle, double pace);

  /// Nothing while the disk would be little quicker than the pages themselves.
  [[nodiscard]] std::optional<Duration> period() const { return whole_.period; }
  /// The same for their keys and prices alone. Nothing while that would be little quicker still.
  [[nodiscard]] std::optional<Duration> price_period() const { return prices_.period; }
  /// Bytes a second.
  [[nodiscard]] double rate() const;

  /// The next few records. Only while it has a period.
  FrameWork next(std::size_t target_bytes);
  /// Call with the size that each such work was expected to have, and the size that it had, in order.
  void coded(double expected_bytes, double bytes);
  /// Call when the work that is under way has been thrown out.
  void interrupted() { coding_.clear(); }

 private:
  /// One pass after another over the hot records, in some of their groups.
  struct Round {
    std::optional<Duration> period;
    double record_bytes = 0;
    std::size_t measured = 0;
    std::size_t cursor = 0;
  };

  const store::Store& store_;
  const Models& models_;
  HotRecords hot_;
  Instant chosen_;
  std::size_t room_ = 0;          ///< For how many records it last chose.
  bool chosen_by_guess_ = false;  ///< No record had been coded by then.
  Round whole_;
  Round prices_;
  double prices_ahead_ = 0;  ///< In seconds of their own round, beyond the other.
  std::deque<Round HotDisk::*> coding_;
};

}  // namespace kestrel::broadcast
