// Says whether an answer may leave now: what it touches is at the terminal's version with no gap, and that
// version is fresh and above the floor.
#pragma once

#include "terminal/core/heard_channels.h"
#include "terminal/core/version_floor.h"

namespace kestrel::core {

class AnswerGate {
 public:
  /// Both must outlive it.
  AnswerGate(const HeardChannels& channels, const VersionFloor& floor) : channels_(channels), floor_(floor) {}

  /// Why nothing can be served from these sections now, if so. They are of one or more channels, all heard.
  [[nodiscard]] std::optional<Pending> hindrance(const Touched& touched, Instant now) const;
  /// The greatest age that an answer from these channels may have.
  [[nodiscard]] Duration oldest_allowed(ChannelSet channels) const;
  /// A snapshot goes by all that are heard, or a small channel would end one that needs a large one.
  [[nodiscard]] Duration oldest_allowed(const Touched& touched) const {
    return oldest_allowed(touched.pinned ? channels_.heard() : touched.channels());
  }
  /// Ends the pins whose versions may no longer be served.
  void abort_outdated(Pins& pins, Instant now) const;

 private:
  [[nodiscard]] std::optional<Pending> reception_trouble(const Touched& touched, Instant now) const;
  /// Why a version with this stamp cannot be vouched for as fresh, if so.
  [[nodiscard]] std::optional<Pending> clock_trouble(FeedTime time, Duration oldest, Instant now) const;

  const HeardChannels& channels_;
  const VersionFloor& floor_;
  const TerminalClock& clock_ = channels_.feed().clock();
};

}  // namespace kestrel::core
