// Holds one terminal's answers to the promises, across its restarts. Every check throws Violation.
#pragma once

#include "base/record/by_channel.h"
#include "lab/simulate/channel_auditor.h"
#include "lab/simulate/real_cycles.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::lab::simulate {

class Auditor {
 public:
  Auditor(const Truth& truth, core::CoreSettings settings);
  Auditor(const Auditor&) = delete;
  Auditor& operator=(const Auditor&) = delete;
  ~Auditor() = default;

  /// The terminal has started afresh, with a cache that was saved when it had heard `saved`.
  void started(const core::Remembered& remembered, const ByChannel<Hearing>& saved = {});
  [[nodiscard]] ByChannel<Hearing> hearing() const;
  /// A terminal that hears all has begun to take these.
  void joined(ChannelSet channels) { heard_ |= channels; }
  /// Call with all that the terminal is given, and all that it tells.
  /// `admitted` says that the terminal itself counts a block as ended by this datagram.
  void received(ByteView datagram, Time arrival, bool admitted = false);
  /// Call with each block or frame that the terminal's own receiver gives. Only what really aired is
  /// believed.
  void showed(const wire::Block& block);
  void advance(Time now);
  void told(const core::CoreEvent& event);
  void pinned(core::PinId pin, const core::PinStart& start, Time now);

  void check(const core::Query& query, const core::CoreAnswer& answer, Time now);
  void check_page(Lineage lineage, const Layout& layout, const core::TerminalCore::HeldPage& page);
  void check_memory(std::size_t bytes) const;

  /// Of what it has seen, across restarts.
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const AnswerTimes& answer_times() const { return answer_times_; }

 private:
  struct Pin {
    core::PinStart start;
    Position floor;
    Position newest_heard;
    std::optional<Position> taken;
    bool met_gap = false;
  };

  void check_pin(Pin& pin, const core::CoreAnswer& answer, const Chronicle& chronicle, Time now) const;
  void check_age(const core::CoreAnswer& answer, ChannelSet channels, Time now);
  void retire_keys(Time now);
  void check_gap(const core::CoreAnswer& answer, Time now) const;
  /// The newest report that every channel without a gap has had, or that one of them had 5 s ago.
  [[nodiscard]] Position due(Time now) const;
  /// Those from which an answer has keys, or that it says it rests on.
  [[nodiscard]] ChannelSet read_by(const core::CoreAnswer& answer) const;
  template <typename Measure>
  [[nodiscard]] auto greatest(Measure measure) const {
    std::invoke_result_t<Measure, const ChannelAuditor&> most{};
    for (const ChannelIndex channel : heard_) most = std::max(most, std::invoke(measure, channels_[channel]));
    return most;
  }
  void count(const core::Query& query, const core::CoreAnswer& answer);

  const Truth& truth_;
  core::CoreSettings settings_;
  Tally tally_;
  ChannelSet heard_ = settings_.channels;
  std::deque<ChannelAuditor> channels_;  ///< By number, heard or not.
  Position floor_;
  std::map<core::PinId, Pin> pins_;
  Lineage settled_lineage_ = 1;   ///< The least that the cache can belong to.
  std::uint32_t key_serial_ = 0;  ///< The highest on any channel.
  std::optional<Time> key_changed_;

  AnswerTimes answer_times_;
};

}  // namespace kestrel::lab::simulate
