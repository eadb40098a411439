// Follows what one terminal has had of one channel, and holds its answers to that. Every check throws
// Violation.
#pragma once

#include <deque>

#include "lab/simulate/sure_hearing.h"
#include "lab/simulate/truth.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::lab::simulate {

using Position = std::pair<Lineage, Version>;

class ChannelAuditor {
 public:
  ChannelAuditor(ChannelIndex channel, const Truth& truth, Tally& tally)
      : channel_(channel), truth_(truth), tally_(tally) {
    started(0, {});
  }

  // These are as the Auditor's.
  void started(std::uint32_t least_key_serial, const Hearing& saved);
  /// `cache_bytes` is what the other channels leave, at the least.
  void received(ByteView datagram, Time arrival, bool admitted, std::size_t cache_bytes);
  void showed(const wire::Block& block);
  void advance(Time now);
  void told(const core::CoreEvent& event);
  void retire_keys_below(std::uint32_t serial) {
    tap_.retire_keys_below(serial);
    sure_.retire_keys_below(serial);
  }

  /// For an answer that reads this channel at the terminal's version.
  void check_gap(const core::CoreAnswer& answer, Time now) const;
  void check_reloading(const core::CoreAnswer& answer, const Chronicle& chronicle);

  [[nodiscard]] const Tap& tap() const { return tap_; }
  [[nodiscard]] Position heard() const { return heard_; }
  /// What it had 5 s ago. No other channel may hold that back any longer.
  [[nodiscard]] Position heard_long_ago(Time now) const;
  /// Whether it is tuned in, is not silent, and has no gap in its first section.
  [[nodiscard]] bool is_unbroken(Time now) const;
  [[nodiscard]] Duration cycle() const { return cycle_; }
  [[nodiscard]] bool has_gap() const { return gap_open_[kOtherSection]; }
  /// What a terminal holds for it however small its cache, if it must hold `more` too.
  [[nodiscard]] std::size_t least_memory(std::size_t more = 0) const;

 private:
  struct Model {
    std::optional<wire::ModelId> id;
    std::size_t memory_bytes = 0;  ///< Of the largest that its group has had.
  };

  [[nodiscard]] Duration silence(Time now) const { return now - std::max(tap_.last_news(), heard_again_); }
  void weigh(const wire::ModelFrame& frame, const Schema& schema);
  void count_repair(Version through);

  ChannelIndex channel_;
  const Truth& truth_;
  Tally& tally_;
  Tap tap_;
  SureHearing sure_;
  std::set<std::pair<Lineage, wire::PacketId>>
      had_;           ///< The blocks that it has admitted or been sure to get.
  Duration cycle_{};  ///< The longest of those that may be the last that the terminal heard announced.
  Position heard_;    ///< The latest lineage, and its newest report, that the terminal is known to have had.
  Time heard_again_{};
  std::map<GroupIndex, Model> models_;
  std::deque<std::pair<Time, Position>> heard_by_;  ///< At the latest turns of the terminal's timers.
  BySection<bool> gap_open_{};
  Version gap_after_ = 0;  ///< With `gap_epoch_`: as the latest gap opened.
  Epoch gap_epoch_ = 0;
};

}  // namespace kestrel::lab::simulate
