// Puts one planned read to the terminal library, and records the answer. May be used from many threads.
#pragma once

#include "kestrel/valuation.h"
#include "lab/bench/desk/lab_time.h"
#include "lab/bench/recording/event_log.h"
#include "lab/workload/layout.h"

namespace kestrel::lab::desk {

/// A portfolio, as the library is asked for it.
struct Holding {
  recording::Portfolio portfolio;  ///< Its keys have moved to the request.
  Request request;
  std::optional<Watch> watch;
  std::string file;  ///< The text of a holdings file, if it is valued.
};

class Asker {
 public:
  Asker(Terminal& terminal, const workload::Layout& layout, recording::EventWriter& log, LabTime& lab_time)
      : terminal_(terminal), layout_(layout), log_(log), lab_time_(lab_time) {}

  [[nodiscard]] std::shared_ptr<const Holding> hold(recording::Portfolio portfolio) const;
  /// Returns once the read has been answered or cancelled, or at the deadline.
  void ask(const Holding& holding, const recording::Ask& ask, recording::Time deadline) const;
  /// Ends every pause between two steps, now and later.
  void stop_pausing() { stopping_.request_stop(); }

 private:
  void read_current(const Holding& holding, const recording::Ask& ask, const Wait& wait) const;
  void value(const Holding& holding, const recording::Ask& ask, const Wait& wait) const;
  /// Gives the time taken.
  [[nodiscard]] Duration pause_between_steps(const recording::Ask& ask) const;
  void read_pinned(const Holding& holding, const recording::Ask& ask, const Wait& wait) const;
  void add_records(recording::Answered& answered, const Answer& answer) const;
  static void add_records(recording::Answered& answered, const PortfolioValue& value);
  /// Of an Answer or a PortfolioValue.
  void record(recording::Answered& answered, const auto& answer) const;
  [[nodiscard]] Request followers(const Holding& holding, const Answer& answer) const;

  Terminal& terminal_;
  const workload::Layout& layout_;
  recording::EventWriter& log_;
  LabTime& lab_time_;
  std::stop_source stopping_;
};

}  // namespace kestrel::lab::desk
