// Shares one memory limit among a terminal's channels. A read waits as long as its worst channel, so the
// pages that each channel lacks are to take equally long to air. Keys and prices of all come first, then
// the rest of what a valuation reads, and then the desk's own market. Reports come before them all, but leave
// keys and prices a floor.
#pragma once

#include <span>
#include <vector>

#include "base/record/basics.h"
#include "base/record/section.h"

namespace kestrel::core {

struct MemoryNeed {
  struct Pages {
    std::size_t bytes = 0;
    Duration turn{};  ///< In which they all air. Zero if that is not known.
  };

  std::size_t fixed_bytes = 0;  ///< All that the channel now holds besides pages and `log_bytes`.
  BySection<Pages> pages;
  std::size_t log_bytes = 0;        ///< The reports and old values that it could do without, at a cost.
  std::size_t unapplied_bytes = 0;  ///< Of those, the reports that are arriving or wait behind a lost one.
  // Of the other section's pages: those that valuations read, those under `keep`, and those that are read
  // again and again.
  std::size_t valued_bytes = 0;
  std::size_t kept_bytes = 0;
  std::size_t favoured_bytes = 0;
  /// Its channel has only tapes. Past a small allowance for all such, its reports and pages come last of all.
  bool is_tape = false;
  std::size_t ahead_bytes = 0;  ///< Those of a tape's that followers have yet to read.

  [[nodiscard]] std::size_t bytes() const {
    return fixed_bytes + log_bytes + pages[kFirstSection].bytes + pages[kOtherSection].bytes;
  }
};

/// One share for each need. Together they are at most `limit`.
std::vector<std::size_t> share_memory(std::span<const MemoryNeed> needs, std::size_t limit);

}  // namespace kestrel::core
