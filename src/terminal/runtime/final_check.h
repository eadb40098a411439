// The last check on every answer. Time passes between taking values from the core and handing them over.
#pragma once

#include "terminal/runtime/shared_state.h"

namespace kestrel::runtime {

/// How things stood when values were taken from the core.
struct Taken {
  Taken() = default;
  Taken(const core::TerminalCore& core, Instant now) : at(now), gaps(core.gaps()) {}

  /// Call with each outcome that it stands for.
  void add(const core::Outcome& outcome) {
    if (const auto* answer = std::get_if<core::CoreAnswer>(&outcome)) touched |= answer->touched;
  }

  Instant at;
  std::uint64_t gaps = 0;
  core::Touched touched;
};

/// Brings the stamp up to date and lets its answer go, or says why it may not: a gap has since opened in
/// what it read, it has grown too old, or a later version has left. With `aside`, the answer stands outside
/// that order. Call with the order's lock held.
std::optional<Progress> final_check(SharedState& state, Stamp& stamp, const Taken& taken, bool aside = false);

}  // namespace kestrel::runtime
