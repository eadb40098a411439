// What happened to one terminal, whether it was modelled or a real process.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::lab::crowd {

inline constexpr Duration kNever = Duration::max();

/// From `start` until just before `end`, counted from the recording's first packet.
struct Stretch {
  Duration start{};
  Duration end = kNever;
};

struct Gap {
  Stretch open;
  bool abandoned = false;

  /// Shorter ones come when a report is overtaken by the next.
  [[nodiscard]] bool is_long() const { return open.end - open.start > std::chrono::milliseconds(100); }
};

enum ReadKind : std::uint8_t { kNewPrices, kNewRecords };
inline constexpr std::array kReadKindNames = {"new_prices", "new_records"};

struct Waited {
  ReadKind kind = kNewPrices;
  Duration asked{};
  Duration wait = kNever;
};

struct Account {
  Stretch watched;  ///< Nothing outside this time is counted.
  std::vector<Gap> gaps;
  /// From each gap's opening until a standing portfolio could be answered again. They may overlap.
  std::vector<Stretch> outages;
  std::vector<Waited> reads;
  std::uint64_t unnoticed = 0;

  /// Takes whatever part of a gap and its outage lies in the time watched. Call in order.
  void add(Gap gap, Duration outage_end) {
    gap.open.start = std::max(gap.open.start, watched.start);
    if (gap.open.start >= watched.end || outage_end <= watched.start) return;
    if (gap.open.end > watched.start) gaps.push_back(gap);
    outages.push_back({gap.open.start, outage_end});
  }
};

}  // namespace kestrel::lab::crowd
