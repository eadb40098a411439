// Keeps count of the gaps in a terminal's channels, and the events that tell of them.
#pragma once

#include <deque>

#include "terminal/types/terminal_types.h"

namespace kestrel::core {

/// Which of a channel's sections lack a version that is due. The other section cannot pass the first.
enum class Gap : std::uint8_t { kNone, kOtherSection, kBoth };

class GapRecord {
 public:
  /// A channel at a moment.
  struct Place {
    ChannelIndex channel = kRestChannel;
    Instant now;
    Version version = 0;
  };

  void observe(Gap gap, const Place& place) {
    Channel& channel = channels_[place.channel];
    const Gap before = std::exchange(channel.gap, gap);
    if (gap > before) {
      ++channel.gaps;
      channel.last_gap[kOtherSection] = ++gaps_;
      if (gap == Gap::kBoth) channel.last_gap[kFirstSection] = gaps_;
      note(CoreEvent::Kind::kGapOpened, place);
    }
    if (gap == Gap::kOtherSection && gap != before) note(CoreEvent::Kind::kFirstGroupResumed, place);
    if (gap != Gap::kNone || before == Gap::kNone) return;
    const bool skipped = std::exchange(channel.skipped, false);
    note(skipped ? CoreEvent::Kind::kGapAbandoned : CoreEvent::Kind::kGapRepaired, place);
  }

  /// A section has gone on without some versions.
  void skipped(Section section, const Place& place) {
    Channel& channel = channels_[place.channel];
    observe(section == kFirstSection ? Gap::kBoth : std::max(channel.gap, Gap::kOtherSection), place);
    if (!std::exchange(channel.skipped, true)) ++gaps_abandoned_;
  }

  void cache_dropped(Instant now) {
    for (Channel& channel : channels_) {
      channel.gap = Gap::kNone;
      channel.skipped = false;
    }
    note(CoreEvent::Kind::kNewLineage, {.now = now});
  }

  std::vector<CoreEvent> take_events() {
    std::vector<CoreEvent> events(events_.begin(), events_.end());
    events_.clear();
    return events;
  }
  [[nodiscard]] std::uint64_t gaps() const { return gaps_; }
  [[nodiscard]] std::uint64_t gaps_in(ChannelIndex channel) const { return channels_[channel].gaps; }
  [[nodiscard]] std::uint64_t gaps_abandoned() const { return gaps_abandoned_; }
  /// What gaps() became when one last opened in any of these sections.
  [[nodiscard]] std::uint64_t last_gap(const Touched& touched) const {
    std::uint64_t last = 0;
    for (const Section section : kSections) {
      for (const ChannelIndex channel : touched.sections[section])
        last = std::max(last, channels_[channel].last_gap[section]);
    }
    return last;
  }

 private:
  static constexpr std::size_t kMostEvents = 1000;

  struct Channel {
    Gap gap = Gap::kNone;
    bool skipped = false;
    std::uint64_t gaps = 0;
    BySection<std::uint64_t> last_gap{};
  };

  void note(CoreEvent::Kind kind, const Place& place) {
    if (events_.size() == kMostEvents) events_.pop_front();
    // Packets that waited in the socket arrived before the clock that opened the gap.
    last_event_ = std::max(last_event_, place.now);
    events_.push_back({kind, last_event_, place.version, place.channel});
  }

  std::array<Channel, kMaxChannels> channels_;
  std::deque<CoreEvent> events_;
  Instant last_event_;
  std::uint64_t gaps_ = 0;
  std::uint64_t gaps_abandoned_ = 0;
};

}  // namespace kestrel::core
