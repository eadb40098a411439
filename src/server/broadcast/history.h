// Keeps the old values that each version replaced, and airs them within a fixed share of the air.
#pragma once

#include "format/wire/frames.h"
#include "server/broadcast/executor.h"
#include "server/broadcast/history_series.h"

namespace kestrel::broadcast {

/// A terminal keeps its old pages for a snapshot while it can, so the share goes first to the pages that it
/// does not cache. A pass that has too little air falls behind and then skips ahead. So some snapshots are
/// served, where thinning all versions alike would serve none.
class History {
 public:
  explicit History(Executor executor) : executor_(std::move(executor)) {}

  void committed(const Schema& schema, const Layout& layout, Version version, const Changes& changes,
                 const Replaced& replaced, Instant now);

  /// `life` is a snapshot's, and `air` is in bytes a second.
  void replan(Instant now, Duration life, double air, std::span<const wire::DiskPlan> disks, bool sending);

  /// Has what was due from this time on aired again, since its blocks may not have been finished.
  void retract_since(Instant time);

  /// The next frame, of about `target_bytes`, or nothing if none is due.
  std::optional<Bytes> next(Instant now, std::size_t target_bytes);
  /// By group.
  [[nodiscard]] std::vector<wire::HistoryPlan> plans() const;

 private:
  using Pass = HistorySeries::Pass;
  /// By group, then zone.
  using Parts = std::vector<std::vector<Bytes>>;

  struct Coding {
    Version version = 0;
    std::vector<PageNumber> divides;
    std::optional<Job<Parts>> parts;  ///< None if nothing changed.
  };

  void collect();
  void move_divides(std::span<const wire::DiskPlan> disks);
  /// Gives the passes air in order of their use, for as long as it lasts.
  void fund();
  void tend(HistorySeries& series, Instant now, bool sending);
  [[nodiscard]] bool is_cheap(const HistorySeries& series) const;
  /// The last version that was committed by then.
  [[nodiscard]] Version version_at(Instant time) const;
  /// How far a pass may go now.
  [[nodiscard]] Version end_of(const HistorySeries& series, Pass pass, Instant now) const;

  Executor executor_;
  std::shared_ptr<const Schema> schema_;
  std::deque<Coding> codings_;
  std::deque<std::pair<Instant, Version>> commits_;
  std::vector<PageNumber> divides_;                  ///< By group.
  std::vector<HistorySeries> series_;                ///< By group, then zone.
  std::vector<std::pair<std::size_t, Pass>> order_;  ///< The funded passes of each series, most useful first.
  Duration life_{};
  double air_ = 0;
  bool ample_ = false;
  std::optional<Instant> planned_;
};

}  // namespace kestrel::broadcast
