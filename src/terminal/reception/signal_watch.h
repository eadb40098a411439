// Says what is on the line when no reports come from it.
#pragma once

#include "terminal/types/terminal_types.h"

namespace kestrel::core {

class SignalWatch {
 public:
  /// `old_lineage` counts those of the verified blocks that were of a lower lineage.
  void observe(const wire::ReceiverCounters& counters, std::uint64_t old_lineage, Instant now) {
    const auto note = [&](Instant& when, std::uint64_t count, std::uint64_t before) {
      if (count > before) when = now;
    };
    if (now - own_packet_ > kSendersRestart && resumed_ <= std::max(report_block_, first_block_))
      note(resumed_, own_packets(counters), own_packets(seen_));
    note(own_packet_, own_packets(counters), own_packets(seen_));
    note(block_lost_, counters.blocks_lost, seen_.blocks_lost);
    note(damaged_, counters.damaged, seen_.damaged);
    note(block_, counters.blocks - old_lineage, seen_.blocks - seen_old_lineage_);
    if (first_block_ == Instant()) first_block_ = block_;
    note(report_block_, counters.report_blocks, seen_.report_blocks);
    note(old_lineage_, old_lineage, seen_old_lineage_);
    note(other_feed_, counters.other_feed, seen_.other_feed);
    note(earlier_format_, counters.earlier_format, seen_.earlier_format);
    note(later_format_, counters.unknown_format - counters.earlier_format,
         seen_.unknown_format - seen_.earlier_format);
    note(wrong_key_, counters.bad_signature, seen_.bad_signature);
    sound_run_ = counters.blocks_lost > seen_.blocks_lost
                     ? 0
                     : sound_run_ + counters.report_blocks - seen_.report_blocks;
    const bool recovers =
        (sound_run_ >= kSoundRun && now == report_block_) || now == resumed_ || !loses_blocks(now);
    was_weak_ = !recovers && (was_weak_ || spoils_reports_for(kLately));
    seen_ = counters;
    seen_old_lineage_ = old_lineage;
  }

  /// Nothing if the line seems sound. `if_weak` is for a line whose packets are too few to make reports.
  [[nodiscard]] std::optional<Pending> trouble(Instant now,
                                               const std::optional<Pending>& if_weak = {}) const {
    const auto lately = [&](Instant when) { return when != Instant() && now - when < kLately; };
    // A manifest has so much parity that it gets through where no report does.
    if (!was_weak_ && lately(block_) && (lately(report_block_) || !loses_blocks(now))) return std::nullopt;
    if (lately(old_lineage_)) {
      return Pending{
          Condition::kOldLineage,
          "only an earlier lineage is on air: the servers on this line have been replaced by a restore"};
    }
    if (lately(wrong_key_)) {
      return Pending{Condition::kWrongKey,
                     "the air is not signed under this terminal's root key, or under a retired key"};
    }
    if (lately(earlier_format_) && !lately(later_format_)) {
      return Pending{
          Condition::kUnknownFormat,
          "the air is in an earlier release's format, so there is no answer until the servers are upgraded"};
    }
    if (lately(later_format_)) {
      return Pending{Condition::kUnknownFormat,
                     "the air is in a format that this release cannot read: upgrade the terminal"};
    }
    if (lately(other_feed_)) return Pending{Condition::kOtherFeed, "only another feed is on this line"};
    if (lately(own_packet_) && loses_blocks(now) &&
        (was_weak_ || spoils_reports_for(std::chrono::seconds(1))))
      return if_weak.value_or(
          Pending{Condition::kNoSignal, "the signal is too weak: packet loss is spoiling every report"});
    if (lately(own_packet_)) return std::nullopt;
    if (lately(damaged_))
      return Pending{Condition::kNoSignal, "no signal: only foreign traffic is on this line"};
    return Pending{Condition::kNoSignal, "no signal: the servers have stopped sending, or the link is down"};
  }

  /// Whether it has been too weak for reports, though one may just have come.
  [[nodiscard]] bool is_weak() const { return was_weak_; }

 private:
  static constexpr Duration kSendersRestart = std::chrono::seconds(2);
  static constexpr Duration kLately = std::chrono::seconds(3);
  /// A weak signal lets a report through now and then, but not so many blocks in a row.
  static constexpr std::uint64_t kSoundRun = 4;

  /// On a slow link few blocks begin to come through heavy loss, so few are seen to be lost.
  [[nodiscard]] bool loses_blocks(Instant now) const {
    return block_lost_ != Instant() && now - block_lost_ < std::chrono::seconds(10);
  }
  /// A sender that stops leaves its last blocks unfinished, and that is no sign of a weak signal.
  [[nodiscard]] bool spoils_reports_for(Duration span) const {
    return own_packet_ - std::max({report_block_, first_block_, resumed_}) > span;
  }

  static std::uint64_t own_packets(const wire::ReceiverCounters& counters) {
    return counters.datagrams - counters.damaged - counters.other_feed - counters.unknown_format;
  }

  wire::ReceiverCounters seen_;
  std::uint64_t seen_old_lineage_ = 0;
  std::uint64_t sound_run_ = 0;  ///< The blocks of reports since one was last lost.
  bool was_weak_ = false;
  Instant own_packet_;
  Instant resumed_;  ///< The first such packet after a silence.
  Instant damaged_;
  Instant old_lineage_;
  Instant block_;
  Instant first_block_;
  Instant report_block_;
  Instant block_lost_;
  Instant other_feed_;
  Instant earlier_format_;
  Instant later_format_;
  Instant wrong_key_;
};

}  // namespace kestrel::core
