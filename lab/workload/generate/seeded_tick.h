// One record's update in `consolidated`. It depends on how the record opened and on the time, and on no
// earlier update.
#pragma once

#include "lab/workload/generate/ticking_block.h"

namespace kestrel::lab::generate {

struct SeededTicks {
  std::uint64_t seed = 0;
  std::int64_t at_ms = 0;
  Random* random = nullptr;

  // In what these give, a field that the update leaves alone is negative.

  /// A trade, or a change of sizes and sometimes of the quote.
  [[nodiscard]] LiveValues tick(const Opening& record) const;
  /// A new quote, as one of a whole chain. Moves `time` on.
  [[nodiscard]] LiveValues requote(const Opening& record, std::int64_t& time) const;
  /// A moment shortly before `at_ms`, early enough for the venue's message to have arrived.
  [[nodiscard]] std::int64_t event_time(const Opening& record) const;

 private:
  /// Each side lies up to `reach` ticks outside the opening quote, moved with the family's spot.
  void quote(const Opening& record, std::size_t reach, LiveValues& live) const;
  void trade(const Opening& record, LiveValues& live) const;
};

}  // namespace kestrel::lab::generate
