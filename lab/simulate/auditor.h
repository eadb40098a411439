// Holds one terminal's answers to the promises, across its restarts. Every check throws Violation.
#pragma once

#include "lab/simulate/real_cycles.h"
#include "lab/simulate/sure_hearing.h"
#include "lab/simulate/truth.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::lab::simulate {

class Auditor {
 public:
  Auditor(const Truth& truth, const core::CoreSettings& settings) : truth_(truth), settings_(settings) {}

  /// The terminal has started afresh, with a cache that was saved when it had heard `saved`.
  void started(const core::Remembered& remembered, const Hearing& saved = {});
  [[nodiscard]] Hearing hearing() const { return tap_.hearing(); }
  /// Call with all that the terminal is given, and all that it tells.
  /// `admitted` says that the terminal itself counts a block as ended by this datagram.
  void received(ByteView datagram, Time arrival, bool admitted = false);
  /// Call with each block or frame that the terminal's own receiver gives. Only what really aired is
  /// believed.
  void showed(const wire::Block& block);
  void advance(Time now) { tap_.advance(now); }
  void told(const core::CoreEvent& event);
  void pinned(core::PinId pin, const core::PinStart& start);

  void check(const core::Query& query, const core::CoreAnswer& answer, Time now);
  void check_memory(std::size_t bytes) const;

  /// Of what it has seen, across restarts.
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const AnswerTimes& answer_times() const { return answer_times_; }

 private:
  using Position = std::pair<Lineage, Version>;
  struct Pin {
    core::PinStart start;
    Position floor;
    Position newest_heard;
    std::optional<Position> taken;
    bool met_gap = false;
  };

  struct Model {
    std::optional<wire::ModelId> id;
    std::size_t memory_bytes = 0;  ///< Of the largest that its group has had.
  };

  void weigh(const wire::ModelFrame& frame, const Schema& schema);
  void check_pin(Pin& pin, const core::CoreAnswer& answer, const Chronicle& chronicle, Time now) const;
  void check_age(const core::CoreAnswer& answer, Time now) const;
  void check_gap(const core::CoreAnswer& answer, Time now) const;
  void check_reloading(const core::CoreAnswer& answer, const Chronicle& chronicle);
  /// What a terminal holds however small its cache, if it must hold `more` too.
  [[nodiscard]] std::size_t least_memory(std::size_t more = 0) const;
  void count_repair(Version through);
  void count(const core::Query& query, const core::CoreAnswer& answer);

  const Truth& truth_;
  core::CoreSettings settings_;
  Tap tap_;
  SureHearing sure_;
  std::set<std::pair<Lineage, wire::BlockId>> had_;  ///< The blocks that it has admitted or been sure to get.
  Duration cycle_{};  ///< The longest of those that may be the last that the terminal heard announced.
  Position heard_;    ///< The latest lineage, and its newest report, that the terminal is known to have had.
  Time heard_again_{};
  std::map<GroupIndex, Model> models_;
  Position floor_;
  std::map<core::PinId, Pin> pins_;
  Lineage settled_lineage_ = 1;  ///< The least that the cache can belong to.
  BySection<bool> gap_open_{};
  Version gap_after_ = 0;  ///< With `gap_epoch_`: as the latest gap opened.
  Epoch gap_epoch_ = 0;
  Tally tally_;
  AnswerTimes answer_times_;
};

}  // namespace kestrel::lab::simulate
