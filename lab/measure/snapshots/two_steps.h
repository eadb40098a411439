// One snapshot of two steps, as the bench makes it, but on a terminal's core and with one try.
#pragma once

#include <map>

#include "server/store/store.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::lab::snapshots {

/// The latest few versions.
using RecentStores = std::map<Version, store::Store>;

struct Errand {
  core::Query query;
  std::optional<std::string> followed_field;  ///< Otherwise each step reads half of the keys.
  double pause_cycles = 0;
};

struct Ending {
  std::optional<core::AbortCause> abort;
  bool refused = false;  ///< The terminal had no room for one more read.
  core::Route route = core::Route::kHeld;
  Duration first_wait{};
  Duration wait{};  ///< Of both steps, without the pause.
  Instant began;    ///< At the first answer.
  Instant ended;
  std::size_t wrong_answers = 0;
};

class TwoSteps {
 public:
  /// `core` must outlive it.
  TwoSteps(core::TerminalCore& core, Errand errand, Instant now);

  /// Gives nothing while it is under way.
  std::optional<Ending> pursue(const RecentStores& stores, Instant now);

 private:
  using Records = decltype(core::CoreAnswer::records);

  void plan_second_step(const core::CoreAnswer& first, const store::Store& store);

  core::TerminalCore& core_;
  Errand errand_;
  core::Query second_;
  std::optional<Records> second_truth_;
  std::optional<core::ReadId> read_;
  Instant asked_;  ///< For the present step.
  Ending ending_;
};

}  // namespace kestrel::lab::snapshots
