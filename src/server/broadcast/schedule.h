// Decides what the bulk streams carry next, and shares out the air that reports leave.
#pragma once

#include <numeric>

#include "format/report_codec/forms.h"
#include "server/broadcast/history.h"
#include "server/broadcast/hot_disk.h"
#include "server/broadcast/page_disks.h"

namespace kestrel::broadcast {

class Schedule {
 public:
  /// Pages take whatever the others leave.
  enum Use : std::uint8_t { kModels, kHot, kWindows, kHistory, kRepeats, kPages, kUseCount };
  static constexpr std::array<const char*, kUseCount> kUseNames{"models",  "hot_records",     "windows",
                                                                "history", "history_repeats", "pages"};

  /// `store` and `clock` must outlive it.
  Schedule(const store::Store& store, const OnAirClock& clock, const Executor& executor,
           std::shared_ptr<ModelShelf> shelf)
      : store_(store),
        executor_(executor),
        models_(store, executor, std::move(shelf)),
        disks_(store, models_, clock),
        history_(executor) {}

  void committed(const Layout& layout, const FlatChanges& changes, const BySection<std::size_t>& report_bytes,
                 Instant now, const ForEach& for_each);
  void overheard(const wire::Frame& frame, std::size_t frame_bytes);
  /// Goes on from the last sender's place. It begins with the models, which terminals need for all the rest.
  void start(const Bookmark& bookmark, Instant now);
  /// Call when the blocks that hold the frames given from this time on have been thrown out.
  void interrupted(Instant since);
  /// Leaves out the frames given from `unsure_from` on.
  [[nodiscard]] Bookmark bookmark(Instant unsure_from) const;
  void set_mending(Duration span, Duration transit) { disks_.set_mending(span, transit); }
  /// `load` gives the link, the reports and what terminals need for packets. The schedule knows the rest.
  void replan(Instant now, const AirSettings& settings, AirLoad load, bool sending);

  /// Call when it has no frame. It readies the next ones, of up to about `target_bytes`, if they are coded.
  void prepare_frames(Instant now, std::size_t target_bytes);
  /// The same, from the coding that has been given out already. Nothing is taken from the store for the air.
  void collect_frames(Instant now);
  /// Gives out all the coding that is due, even if it has frames, since the store is seldom free.
  void stock_up(Instant now, std::size_t target_bytes);
  /// These two need no store, so that pages go on airing while a version is applied.
  [[nodiscard]] bool has_frame() const { return !frames_.empty(); }
  bool take_frame(Bytes& frame);

  /// Call when the last of those frames for a page has really left.
  void sent(GroupIndex group, PageNumber page) { disks_.sent(group, page); }

  void begin_sweep() { disks_.begin_sweep(); }
  /// Whether every item has been in a frame given since then, and before `unsure_from`.
  bool swept(Instant unsure_from, Instant now);

  /// Fills in the cycle, the disks and how far back old values will air.
  void describe(wire::BeaconFrame& beacon) const;
  [[nodiscard]] bool airs_all_old_values() const { return plan_.history.groups == ~GroupSet{0}; }
  [[nodiscard]] report_codec::Forms report_forms() const;
  Models& models() { return models_; }
  [[nodiscard]] const Outlook& outlook() const { return plan_.outlook; }
  /// A burst of old values may outlast the changes by which they are planned.
  /// Those that are queued want their whole share at once, as far as they would fill a second of it.
  [[nodiscard]] double upkeep() const {
    return std::max(
        {plan_.upkeep, uses_[kHistory].meter.per_second(), std::min(history_.backlog(), plan_.history.air)});
  }
  /// What it takes to air every page once. It is zero until the pages have been sized up.
  [[nodiscard]] double market_bytes() const {
    return std::reduce(disks_.group_bytes().begin(), disks_.group_bytes().end());
  }
  [[nodiscard]] GroupSet quick_groups() const { return disks_.quick_groups(); }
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
    Instant picked;
    Job<std::vector<Bytes>> frames;
  };

  /// What was picked before this had been given by `time`.
  [[nodiscard]] Instant picked_by(Instant time) const;
  /// Gives out coding until enough is under way to keep the link busy, or until it has `enough_frames`.
  void work_ahead(Instant now, std::size_t target_bytes, std::size_t enough_frames);
  /// Each of these starts what is next, and returns the time until its next turn.
  Duration serve(Use use, Instant now, std::size_t target_bytes);
  Duration write_models();
  Duration write_window();
  Duration write_hot_records(std::size_t target_bytes);
  Duration write_history(Use use, Instant now, std::size_t target_bytes);
  void give_out(Use use, FrameWork work);
  void ready(Use use, Bytes frame);

  const store::Store& store_;
  Executor executor_;
  Models models_;
  PageDisks disks_;
  HotDisk hot_{store_, models_};
  History history_;
  BySection<Meter> recent_reports_{Meter(std::chrono::seconds(2)), Meter(std::chrono::seconds(2))};
  std::array<Account, kUseCount> uses_;
  std::deque<Queued> coding_;
  std::deque<Bytes> frames_;
  std::vector<Bytes> words_frames_;
  Instant planned_;

  AirPlan plan_;
  Duration cycle_ = kMinCycle;
  Duration model_period_{};
  double free_air_ = 1;
  double job_scale_ = 1;  ///< A fast link has longer jobs, and codes further ahead.
  Instant prepared_;
  Duration coding_lag_{};  ///< How long the frames being given had waited since they were picked.

  std::size_t window_cursor_ = 0;
};

}  // namespace kestrel::broadcast
