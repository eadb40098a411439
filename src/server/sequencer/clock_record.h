// What a feed commits about its clocks, so that every broadcaster judges them alike, also after a restart.
#pragma once

#include <map>

#include "base/record/commit.h"

namespace kestrel::sequencer {

/// How a server's wall clock has compared with the feed clock since that was last set.
enum class ClockStanding : std::uint8_t {
  kAgreed,
  kDisputes,  ///< It has never agreed, so it may be the one that is right.
  kExcused,   ///< It left the feed clock while the others stayed, so it is the one that is wrong.
  kLevel,     ///< It agreed while feed time was not stalled, so it can never be earlier than the last stamp.
};

struct ClockRecord {
  SetBack set_back{};
  FeedTime since;  ///< The feed clock's reading when it was last set.
  FeedTime doubted_until;
  std::map<std::string, ClockStanding> standings;  ///< By server.

  bool operator==(const ClockRecord&) const = default;
};

void write_clock_record(Writer& out, const ClockRecord& record);
/// Throws FormatError.
ClockRecord read_clock_record(Reader& in);

}  // namespace kestrel::sequencer
