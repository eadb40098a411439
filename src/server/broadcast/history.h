// Chooses the marks, and airs their old versions within a fixed share of the air.
#pragma once

#include <deque>

#include "base/record/commit.h"
#include "server/broadcast/mark_history.h"
#include "server/broadcast/models.h"

namespace kestrel::broadcast {

class History {
 public:
  explicit History(Models::Executor executor) : executor_(std::move(executor)) {}

  void committed(const Commit& commit, const Changes& changes, const Replaced& replaced);

  /// Spaces the marks, and drops old ones, so that a pass over their history stays well within a cycle.
  /// Rates are in bytes a second.
  void adapt(Duration cycle, double air_rate, double change_rate);

  /// Marks fall on whole multiples of an interval that divides a minute, so every whole minute has one.
  [[nodiscard]] bool wants_mark(FeedTime time) const;
  [[nodiscard]] std::vector<wire::Mark> marks() const;

  /// Writes the next frame, unless every mark has just finished a pass. Marks get equal air.
  bool write_next(const store::Store& store, std::size_t target_bytes, Bytes& out);

 private:
  struct Airing {
    MarkHistory history;
    std::size_t bytes_sent = 0;
    FeedTime pass_started;
    bool between_passes = true;
  };

  void drop_oldest();

  Models::Executor executor_;
  std::deque<Airing> marks_;  ///< Oldest first.
  Duration interval_ = std::chrono::minutes(1);
  FeedTime latest_;
};

}  // namespace kestrel::broadcast
