// What a feed commits besides its records. Checkpoints and backups carry it, and it outlasts a restore.
#pragma once

#include "server/sequencer/clock_record.h"
#include "server/sequencer/publisher_roster.h"

namespace kestrel::sequencer {

/// Each member is stored under a tag of its own, and left out while it has its default.
struct Controls {
  std::uint32_t key_serial = 0;  ///< Signing keys below this are retired.
  PublisherRoster publishers;
  ClockRecord clocks;
  /// The servers whose settings have been held to a restore's choice of publishers, the restored one first.
  /// It is empty once all have been.
  std::vector<std::string> held_to_restore;

  bool operator==(const Controls&) const = default;
};

void write_controls(Writer& out, const Controls& controls);
/// Throws FormatError, also for a tag that this release does not know, since it could not obey that control.
Controls read_controls(Reader& in);

}  // namespace kestrel::sequencer
