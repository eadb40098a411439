// Decides what the bulk channel carries next, and shares out the air that reports leave.
#pragma once

#include "server/broadcast/air_settings.h"
#include "server/broadcast/history.h"
#include "server/broadcast/hot_records.h"
#include "server/broadcast/page_disks.h"

namespace kestrel::broadcast {

/// Bytes of payload a second.
struct AirBudget {
  double whole = 0;    ///< The link.
  double free = 0;     ///< What reports and their second chances leave.
  double changes = 0;  ///< What reports carry.
  double waiting = 0;  ///< Bytes of reports that a terminal holds while it waits for a second chance.
};

class Schedule {
 public:
  /// Each has a period to keep. The unkept disk also takes whatever the others leave.
  enum Use : std::uint8_t { kModels, kHot, kWindows, kHistory, kKept, kUnkept, kUseCount };
  static constexpr std::array<const char*, kUseCount> kUseNames{"models",  "hot_records", "windows",
                                                                "history", "kept_pages",  "unkept_pages"};

  Schedule(const store::Store& store, const Models::Executor& executor)
      : store_(store), models_(store, executor), disks_(store, models_, executor), history_(executor) {}

  void committed(const Commit& commit, const Changes& changes, const Replaced& replaced, Instant now,
                 const ForEach& for_each);
  void overheard(const wire::Frame& frame, Instant now);
  /// Begins with the models, which terminals need for all the rest.
  void start(Instant now);
  /// Call when blocks that were on their way have been thrown out.
  void interrupted() { disks_.go_back(); }
  void replan(Instant now, const AirSettings& settings, const AirBudget& budget, bool sending);

  /// Gives the next frame, of about `target_bytes` where there is a choice, or false if nothing is due.
  bool next_frame(Instant now, std::size_t target_bytes, Bytes& frame);

  /// Fills in the cycle, the keep order, the disks and the marks.
  void describe(Instant now, wire::BeaconFrame& beacon) const;
  [[nodiscard]] Duration first_read_wait() const { return disks_.unkept_period(); }
  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] std::uint64_t bytes_sent(Use use) const { return uses_[use].bytes; }

 private:
  struct Account {
    Instant due;
    Meter meter{std::chrono::seconds(4)};
    std::uint64_t bytes = 0;
  };

  [[nodiscard]] double room_for_pages(const AirSettings& settings, const AirBudget& budget) const;
  void plan_hot_records(Instant now, const AirSettings& settings, double air, double disk_air);
  /// Each queues what is next and returns the time until its next turn.
  Duration serve(Use use, Instant now, std::size_t target_bytes);
  Duration write_models();
  Duration write_hot_records();
  Duration write_window();
  Duration write_history(std::size_t target_bytes);

  const store::Store& store_;
  Layout layout_;
  Models models_;
  PageDisks disks_;
  HotRecords hot_;
  History history_;
  std::array<Account, kUseCount> uses_;
  FrameQueue frames_;
  Instant planned_;
  Instant unkept_rested_;
  Duration cycle_{};

  double free_air_ = 1;
  double history_air_ = 1;
  bool hot_on_air_ = false;
  Instant hot_chosen_;
  double hot_record_bytes_ = 0;
  std::size_t hot_cursor_ = 0;
  std::size_t window_cursor_ = 0;
};

}  // namespace kestrel::broadcast
