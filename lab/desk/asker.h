// Puts one planned read to the terminal library, and records the answer. May be used from many threads.
#pragma once

#include "kestrel/terminal.h"
#include "lab/recording/event_log.h"
#include "lab/workload/layout.h"

namespace kestrel::lab {

/// A portfolio, as the library is asked for it.
struct Holding {
  Portfolio portfolio;  ///< Its keys have moved to the request.
  Request request;
  std::optional<Watch> watch;
};

class Asker {
 public:
  Asker(Terminal& terminal, const Layout& layout, EventWriter& log)
      : terminal_(terminal), layout_(layout), log_(log) {}

  [[nodiscard]] std::shared_ptr<const Holding> hold(Portfolio portfolio) const;
  /// Returns once the read has been answered or cancelled, or at the deadline.
  void ask(const Holding& holding, const Ask& ask, Time deadline) const;

 private:
  void read_current(const Holding& holding, const Ask& ask, const Wait& wait) const;
  void race_a_mark(const Holding& holding, const Ask& ask, const Wait& wait) const;
  void read_pinned(const Holding& holding, const Ask& ask, const Wait& wait) const;
  void add_records(Answered& answered, const Answer& answer) const;
  void record(Answered& answered, const Stamp& stamp) const;
  [[nodiscard]] Request followers(const Holding& holding, const Answer& answer) const;

  Terminal& terminal_;
  const Layout& layout_;
  EventWriter& log_;
};

}  // namespace kestrel::lab
