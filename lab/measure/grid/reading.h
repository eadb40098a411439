// One read on a terminal's core, made as the library makes it: in slices, and again after a refusal or an
// abort.
#pragma once

#include "lab/bench/recording/events.h"
#include "lab/measure/grid/processor.h"
#include "lab/workload/layout.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::lab::grid {

/// Times are from the sender's start.
struct ReadRecord {
  recording::Ask ask;
  std::vector<recording::Answered> steps;  ///< Every answer, through every try.
  bool finished = false;
  std::size_t aborts = 0;
  std::size_t refusals = 0;
  std::string last_reason;  ///< Why the core last gave no answer.
};

/// What all of a terminal's reads use.
struct Workplace {
  core::TerminalCore& core;
  Processor& processor;
  const workload::Layout& layout;
};

core::Query query_for(const recording::Portfolio& portfolio, const workload::Layout& layout);

class Reading {
 public:
  /// `watch` is the portfolio's open read, if it stands. A snapshot that pauses has one try.
  Reading(Workplace place, const recording::Ask& ask, const recording::Portfolio& portfolio,
          std::optional<core::ReadId> watch);

  [[nodiscard]] Duration due() const { return record_.ask.due; }
  /// When it next wants the processor.
  [[nodiscard]] Duration wakes_at() const { return wakes_at_; }
  /// The receiver has news, which a read that waits for the air looks at at once.
  void notify();
  /// Does one slice of work, and gives whether the read has ended.
  bool work();
  /// Lets go of all that it holds in the core.
  ReadRecord end() &&;

 private:
  enum class Stage : std::uint8_t { kOpening, kPreparing, kAnswering };

  void start_try(Duration pause);
  void open();
  bool answer();
  bool take(const core::CoreAnswer& answer);
  void refused();
  void close();
  void unpin();

  Workplace place_;
  const recording::Portfolio& portfolio_;
  std::optional<core::ReadId> watch_;
  ReadRecord record_;
  recording::Step step_ = recording::Step::kWhole;
  Stage stage_ = Stage::kOpening;
  core::Query query_;
  std::optional<core::ReadId> read_;
  Duration paused_{};
  Duration wakes_at_;
};

}  // namespace kestrel::lab::grid
