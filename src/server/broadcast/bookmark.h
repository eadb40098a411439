// The sender's place in the schedule, which it commits with each version so that any successor can go on from
// there.
#pragma once

#include <array>

#include "base/record/bytes.h"
#include "server/broadcast/turn_meter.h"

namespace kestrel::broadcast {

/// It leaves out what the monitors may not have heard. docs/formats/log.md describes its bytes.
struct Bookmark {
  struct Turn {
    PageNumber page = 0;  ///< The next to air.
    TurnMeter::Waits waits{};
  };

  /// One that an earlier release wrote gives the start of every disk. Throws FormatError.
  static Bookmark read(ByteView bytes);
  [[nodiscard]] Bytes write() const;
  /// For one of an earlier lineage. Its disks may be old copies, and a lost history have aired every item
  /// since.
  [[nodiscard]] Bookmark without_waits() const;

  std::array<Turn, 2> turns;  ///< Of the quick disk and the flat disk.
  Version old_values = 0;     ///< Those of the versions up to this one have aired.
  Duration row_wait{};        ///< The longest that a record which airs as a row has waited on air.
};

}  // namespace kestrel::broadcast
