// Keeps count of a terminal's gaps, and the events that tell of them.
#pragma once

#include <deque>

#include "terminal/types/terminal_types.h"

namespace kestrel::core {

/// Which sections lack a version that the terminal knows of. The other section cannot pass the first.
enum class Gap : std::uint8_t { kNone, kOtherSection, kBoth };

class GapRecord {
 public:
  void observe(Gap gap, Instant now, Version version) {
    const Gap before = std::exchange(gap_, gap);
    if (gap > before) note(CoreEvent::Kind::kGapOpened, now, version);

    if (gap == Gap::kOtherSection && gap != before) note(CoreEvent::Kind::kFirstGroupResumed, now, version);
    if (gap != Gap::kNone || before == Gap::kNone) return;
    note(std::exchange(skipped_, false) ? CoreEvent::Kind::kGapAbandoned : CoreEvent::Kind::kGapRepaired, now,
         version);
  }

  /// A section has gone on without some versions.
  void skipped(Section section, Instant now, Version version) {
    observe(section == kFirstSection ? Gap::kBoth : std::max(gap_, Gap::kOtherSection), now, version);
    if (!std::exchange(skipped_, true)) ++gaps_abandoned_;
  }

  void cache_dropped(Instant now) {
    gap_ = Gap::kNone;
    skipped_ = false;
    note(CoreEvent::Kind::kNewLineage, now, 0);
  }

  std::vector<CoreEvent> take_events() {
    std::vector<CoreEvent> events(events_.begin(), events_.end());
    events_.clear();
    return events;
  }
  [[nodiscard]] std::uint64_t gaps() const { return gaps_; }
  [[nodiscard]] std::uint64_t gaps_abandoned() const { return gaps_abandoned_; }

 private:
  static constexpr std::size_t kMostEvents = 1000;

  void note(CoreEvent::Kind kind, Instant now, Version version) {
    if (kind == CoreEvent::Kind::kGapOpened) ++gaps_;
    if (events_.size() == kMostEvents) events_.pop_front();
    // Packets that waited in the socket arrived before the clock that opened the gap.
    last_event_ = std::max(last_event_, now);
    events_.push_back({kind, last_event_, version});
  }

  Gap gap_ = Gap::kNone;
  bool skipped_ = false;
  std::deque<CoreEvent> events_;
  Instant last_event_;
  std::uint64_t gaps_ = 0;
  std::uint64_t gaps_abandoned_ = 0;
};

}  // namespace kestrel::core
