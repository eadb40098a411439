// Airs the old values that reports cannot undo: those of whole cells, and of the records that were removed.
#pragma once

#include <deque>

#include "base/record/executor.h"
#include "format/report_codec/undo_codec.h"
#include "server/broadcast/air_plan.h"

namespace kestrel::broadcast {

/// Each version's old values air once, straight after it, and terminals keep them while a snapshot is open.
/// Those of a short burst of updates queue for their share of the air, and those of a long one are given up.
/// Where the plan has room they air again some seconds later, for terminals that lost them in a fade.
/// Where it has more, that repeat has every old value, for terminals that lack the reports.
class History {
 public:
  enum Pass : std::uint8_t { kFirstAiring, kRepeat };

  explicit History(Executor executor) : executor_(std::move(executor)) {}

  /// `report_bytes` is what the version's own report takes.
  void committed(const Schema& schema, const Layout& layout, Version version, const FlatChanges& changes,
                 const BySection<std::size_t>& report_bytes, Instant now);
  /// The bytes of old values that have lately gone with each byte of a section's reports.
  [[nodiscard]] double weight(Section section) const { return sampled_old_[section] / sampled_new_[section]; }
  /// The same for what a complete repeat adds.
  [[nodiscard]] double implied_weight(Section section) const {
    return sampled_implied_[section] / sampled_new_[section];
  }
  /// `life` is a snapshot's.
  void follow(const HistoryPlan& plan, Duration life, bool sending, Instant now);

  /// Whether the last such call skipped old values that were too late for any snapshot, or too many.
  [[nodiscard]] bool gave_up() const { return gave_up_; }

  /// Goes on after this version, or as near to it as it can.
  void resume_after(Version version);
  /// The version up to which all had been given out by then.
  [[nodiscard]] Version aired_by(Instant time) const;

  /// A pass's next frame, of about `target_bytes`, or nothing if none is due.
  std::optional<Bytes> next(Pass pass, Instant now, std::size_t target_bytes);
  /// The old values of the versions up to this one will not air any more.
  [[nodiscard]] Version airs_after() const;
  /// What the old values of the last second's versions really take. Nothing unless it has coded them all.
  [[nodiscard]] std::optional<double> bytes_of_last_second(Instant now) const;
  /// The bytes that have been coded and have yet to air for the first time.
  [[nodiscard]] double backlog() const;

 private:
  /// Some of one version's old values in one group, which decode alone.
  struct Part {
    GroupIndex group = 0;
    Bytes undo;
    bool implied = false;  ///< Its report can undo the same.
  };
  struct Entry {
    Version version = 0;
    Instant committed;
    Instant aired = Instant::max();
    GroupSet groups = 0;  ///< Those whose old values are to air.
    /// Only a sender codes them, apart from the samples that weight() rests on.
    std::function<std::vector<Part>()> code;
    std::optional<Job<std::vector<Part>>> coding;
    std::optional<BySection<std::size_t>> sample_of;  ///< The size of its report.
    bool complete = false;
    std::vector<Part> parts;  ///< The implied ones come last.

    [[nodiscard]] std::span<const Part> parts_in(Pass pass) const;
    [[nodiscard]] std::size_t bytes(Pass pass) const;
    void keep_only(GroupSet kept);
  };
  struct Cursor {
    Version version = 0;     ///< Every version up to this has been given out,
    std::uint32_t part = 0;  ///< and this many parts of the next.
    Instant rested;          ///< When it last reached its end.
  };

  /// Sees to it that the entry is coded, and says whether it has been.
  bool is_coded(Entry& entry);
  /// Gives up those of the other section, then those of the first group, and only then those of the keys.
  void shorten_queue(double most_bytes, Instant now);
  /// A burst that is shorter than the delay of the second airing only puts that off.
  [[nodiscard]] bool will_repeat() const {
    return plan_.repeat_air > 0 || (plan_.groups != 0 && repeating_at_ > delayed_);
  }
  [[nodiscard]] Version oldest() const { return latest_ - entries_.size(); }
  [[nodiscard]] Version version_at(Instant time) const;
  Bytes write(Pass pass, Version through, std::size_t target_bytes);

  Executor executor_;
  std::shared_ptr<const Schema> schema_;
  std::deque<Entry> entries_;  ///< One for each version, up to `latest_`.
  Version latest_ = 0;
  std::array<Cursor, 2> cursors_;  ///< By pass.
  Version delayed_ = 0;            ///< The last version that is due for its second airing.
  Version expired_ = 0;            ///< The last that is older than any snapshot.
  Version repeating_at_ = 0;       ///< The latest when the plan last had air for a second airing.
  HistoryPlan plan_;
  bool sending_ = false;
  bool gave_up_ = false;
  BySection<double> sampled_old_{1, 1};
  BySection<double> sampled_implied_{};
  BySection<double> sampled_new_{1, 1};
};

}  // namespace kestrel::broadcast
