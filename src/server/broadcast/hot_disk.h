// Airs the most read records whole, with their keys, so that a terminal which has just started has them soon.
#pragma once

#include "server/broadcast/air_settings.h"
#include "server/broadcast/frame_work.h"
#include "server/broadcast/hot_records.h"
#include "server/broadcast/page_frames.h"

namespace kestrel::broadcast {

class HotDisk {
 public:
  /// Both must outlive it.
  HotDisk(const store::Store& store, const Models& models) : store_(store), models_(models) {}

  void committed(const Changes& changes) { hot_.count_changes(changes); }
  /// `air` is the most that it may take, and `market_bytes` what all the pages take.
  void replan(Instant now, const AirSettings& settings, double air, double market_bytes, Duration cycle);

  /// Nothing while the disk would be little quicker than the pages themselves.
  [[nodiscard]] std::optional<Duration> period() const { return period_; }
  /// Bytes a second.
  [[nodiscard]] double rate() const;

  /// The next few records. Only while it has a period.
  FrameWork next(std::size_t target_bytes);
  /// Call with the size that each such work was expected to have, and the size that it had.
  void coded(double expected_bytes, double bytes);

 private:
  const store::Store& store_;
  const Models& models_;
  HotRecords hot_;
  Instant chosen_;
  std::size_t room_ = 0;          ///< For how many records it last chose.
  bool chosen_by_guess_ = false;  ///< No record had been coded by then.
  std::optional<Duration> period_;
  double record_bytes_ = 0;
  std::size_t measured_ = 0;
  std::size_t cursor_ = 0;
};

}  // namespace kestrel::broadcast
