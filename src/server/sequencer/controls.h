// What a feed commits besides its records. Checkpoints and backups carry it, and it outlasts a restore.
#pragma once

#include "server/publishers/publisher_table.h"
#include "server/sequencer/clock_record.h"

namespace kestrel::sequencer {

inline constexpr std::string_view kFrozenForRebuild =
    "a rebuild has frozen the feed, since its new bundles would lack any write or change: start them, or run "
    "`kestrel rebuild --abandon`";

/// Each member is stored under a tag of its own, and left out while it has its default.
struct Controls {
  std::uint32_t key_serial = 0;  ///< Signing keys below this are retired.
  publishers::PublisherTable publishers;
  ClockRecord clocks;
  bool is_frozen = false;  ///< A rebuild has taken the feed's state, so no write or change may commit.

  bool operator==(const Controls&) const = default;
};

void write_controls(Writer& out, const Controls& controls);
/// Throws FormatError, also for a tag that this release does not know, since it could not obey that control.
Controls read_controls(Reader& in);

}  // namespace kestrel::sequencer
