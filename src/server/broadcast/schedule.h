// Decides what the bulk channel carries next, and shares out the air that reports leave.
#pragma once

#include <numeric>

#include "server/broadcast/history.h"
#include "server/broadcast/hot_disk.h"
#include "server/broadcast/page_disks.h"

namespace kestrel::broadcast {

/// Rates are in bytes of payload a second.
struct AirBudget {
  double whole = 0;  ///< The link.
  double free = 0;   ///< What reports and repair leave.
  BySection<double> change_rate{};
  BySection<double> ring{};    ///< The seconds of reports that terminals hold for repair.
  double reception_bytes = 0;  ///< What those take of a terminal's cache, with the blocks in flight.
};

class Schedule {
 public:
  /// Pages take whatever the others leave.
  enum Use : std::uint8_t { kModels, kHot, kWindows, kHistory, kPages, kUseCount };
  static constexpr std::array<const char*, kUseCount> kUseNames{"models", "hot_records", "windows", "history",
                                                                "pages"};

  /// `store` must outlive it.
  Schedule(const store::Store& store, const Executor& executor)
      : store_(store), executor_(executor), models_(store, executor), history_(executor) {}

  void committed(const Layout& layout, const Changes& changes, const Replaced& replaced, Instant now,
                 const ForEach& for_each);
  void overheard(const wire::Frame& frame, std::size_t frame_bytes, Instant now);
  /// Call at each sign that the feed is on air. More than `longest_step` since the last one is an outage.
  void on_air(Instant now, Duration longest_step) { disks_.on_air(now, longest_step); }
  /// Begins with the models, which terminals need for all the rest.
  void start(Instant now);
  /// Call when the blocks that hold the frames given from this time on have been thrown out.
  void interrupted(Instant since);
  /// Leaves out the frames given from `unsure_from` on.
  [[nodiscard]] Bookmark bookmark(Instant now, Instant unsure_from) const;
  void resume_from(Bookmark bookmark) { disks_.resume_from(std::move(bookmark)); }
  void replan(Instant now, const AirSettings& settings, const AirBudget& budget, bool sending);

  /// Gives the next frame, of up to about `target_bytes`, or false if none is ready.
  bool next_frame(Instant now, std::size_t target_bytes, Bytes& frame);

  /// Fills in the cycle, the budget, the cache order, the disks and the history's reach.
  void describe(wire::BeaconFrame& beacon) const;
  [[nodiscard]] Duration first_read_wait() const { return disks_.uncached_period(); }
  /// What it takes to air every page once. It is zero until the pages have been sized up.
  [[nodiscard]] double market_bytes() const {
    const std::vector<double> bytes = disks_.bytes();
    return std::reduce(bytes.begin(), bytes.end());
  }
  /// Of the budget's ring, what terminals have room for.
  [[nodiscard]] double window_share() const { return disks_.window_share(); }
  [[nodiscard]] std::uint64_t bytes_sent(Use use) const { return uses_[use].bytes; }

 private:
  struct Account {
    Instant due;
    Meter meter{std::chrono::seconds(4)};
    std::uint64_t bytes = 0;
  };
  struct Queued {
    Use use = kPages;
    double expected_bytes = 0;
    Job<std::vector<Bytes>> frames;
  };

  [[nodiscard]] double room_for_pages(const AirSettings& settings, const AirBudget& budget) const;
  /// Gives out coding until enough is under way to keep the link busy.
  void work_ahead(Instant now, std::size_t target_bytes);
  /// Each of these starts what is next, and returns the time until its next turn.
  Duration serve(Use use, Instant now, std::size_t target_bytes);
  Duration write_models();
  Duration write_window();
  Duration write_hot_records(std::size_t target_bytes);
  Duration write_history(Instant now, std::size_t target_bytes);
  void give_out(Use use, FrameWork work);
  void ready(Use use, Bytes frame);

  const store::Store& store_;
  Executor executor_;
  Models models_;
  PageDisks disks_{store_, models_};
  HotDisk hot_{store_, models_};
  History history_;
  std::array<Account, kUseCount> uses_;
  std::deque<Queued> coding_;
  std::deque<Bytes> frames_;
  Instant planned_;

  Duration model_period_{};
  double free_air_ = 1;
  double history_air_ = 0;
  double page_budget_ = 0;
  std::size_t window_cursor_ = 0;
};

}  // namespace kestrel::broadcast
