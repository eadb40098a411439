// Says what is on the line when no reports come from it.
#pragma once

#include <algorithm>

#include "terminal/core/terminal_types.h"

namespace kestrel::core {

class SignalWatch {
 public:
  /// `old_lineage` counts those of the verified blocks that were of a lower lineage.
  void observe(const wire::ReceiverCounters& counters, std::uint64_t old_lineage, Instant now) {
    const auto note = [&](Instant& when, std::uint64_t count, std::uint64_t before) {
      if (count > before) when = now;
    };
    if (own_packet_ == Instant() || now - own_packet_ > kTuningSpan) tuned_in_ = now;
    note(own_packet_, own_packets(counters), own_packets(seen_));
    note(damaged_, counters.damaged, seen_.damaged);
    note(block_, counters.blocks - old_lineage, seen_.blocks - seen_old_lineage_);
    note(old_lineage_, old_lineage, seen_old_lineage_);
    note(other_feed_, counters.other_feed, seen_.other_feed);
    note(unknown_format_, counters.unknown_format, seen_.unknown_format);
    note(wrong_key_, counters.bad_signature - counters.before_key, seen_.bad_signature - seen_.before_key);
    if (now - tuned_in_ > kTuningSpan) measure_loss(counters);
    seen_ = counters;
    seen_old_lineage_ = old_lineage;
  }

  /// The share of the pages on air that have lately been lost.
  [[nodiscard]] double page_loss() const { return page_loss_; }

  /// Nothing if the line seems sound.
  [[nodiscard]] std::optional<Pending> trouble(Instant now) const {
    const auto lately = [&](Instant when) {
      return when != Instant() && now - when < std::chrono::seconds(3);
    };
    if (lately(block_)) return std::nullopt;
    if (lately(old_lineage_)) {
      return Pending{
          Condition::kOldLineage,
          "only an earlier lineage is on air: the servers on this line have been replaced by a restore"};
    }
    if (lately(wrong_key_)) {
      return Pending{Condition::kWrongKey,
                     "the air is not signed under this terminal's root key, or under a retired key"};
    }
    if (lately(unknown_format_)) {
      return Pending{Condition::kUnknownFormat,
                     "the air is in a format that this release cannot read: upgrade the terminal"};
    }
    if (lately(other_feed_)) return Pending{Condition::kOtherFeed, "only another feed is on this line"};
    if (lately(own_packet_)) return std::nullopt;
    if (lately(damaged_))
      return Pending{Condition::kNoSignal, "no signal: only foreign traffic is on this line"};
    return Pending{Condition::kNoSignal, "no signal"};
  }

 private:
  /// The blocks that were under way when a signal began are incomplete without any loss. They end within
  /// this.
  static constexpr Duration kTuningSpan = std::chrono::seconds(2);
  // The mean is over the last few thousand packets, and starts as if a hundred had been sound.
  static constexpr double kMostBytesInMean = 10e6;
  static constexpr double kBytesAssumedSound = 150e3;

  void measure_loss(const wire::ReceiverCounters& counters) {
    const auto due = static_cast<double>(counters.bulk_bytes - seen_.bulk_bytes);
    if (due == 0) return;
    const double intact = static_cast<double>(counters.bulk_bytes_intact - seen_.bulk_bytes_intact) / due;
    bytes_in_mean_ = std::min(bytes_in_mean_ + due, kMostBytesInMean);
    page_loss_ += (1 - intact - page_loss_) * std::min(1.0, due / bytes_in_mean_);
  }

  static std::uint64_t own_packets(const wire::ReceiverCounters& counters) {
    return counters.datagrams - counters.damaged - counters.other_feed - counters.unknown_format;
  }

  wire::ReceiverCounters seen_;
  std::uint64_t seen_old_lineage_ = 0;
  Instant own_packet_;
  Instant damaged_;
  Instant tuned_in_;
  double page_loss_ = 0;
  double bytes_in_mean_ = kBytesAssumedSound;
  Instant old_lineage_;
  Instant block_;
  Instant other_feed_;
  Instant unknown_format_;
  Instant wrong_key_;
};

}  // namespace kestrel::core
