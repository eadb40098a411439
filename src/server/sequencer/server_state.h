// The committed state that is not in the store. docs/formats/log.md describes its bytes in a checkpoint.
#pragma once

#include "server/seats/seat_state.h"
#include "server/sequencer/retry_table.h"

namespace kestrel::sequencer {

struct ServerState {
  RetryTable retries;
  std::vector<std::string> silent_publishers;
  Controls controls;
  bool starts_lineage = true;  ///< No entry of this lineage has been applied yet.
  publishers::Silence silence;
  seats::SeatState seats;
  /// That of the first entry after `kestrel create`. It tells a feed from its first bundles, started again.
  std::optional<FeedTime> first_stamp;

  void apply(const Entry& entry);
  /// These two do the same, in either order. Only the second touches `retries`.
  void apply_but_receipts(const Entry& entry);
  void take_receipts(const Entry& entry);
  /// What `silence` becomes by that entry, which need not name the silent publishers yet.
  [[nodiscard]] publishers::Silence silence_after(const Entry& entry) const;
};

Bytes encode_server_state(const ServerState& state);
/// No bytes stand for a new feed's state. Throws FormatError.
ServerState decode_server_state(ByteView bytes);

}  // namespace kestrel::sequencer
