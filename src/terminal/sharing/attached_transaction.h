// A function transaction on an attached terminal. It runs on a snapshot, so it holds up no other program.
#pragma once

#include "terminal/sharing/attachment.h"

namespace kestrel::sharing {

/// What an attached terminal's snapshots also do.
struct TransactionSnapshot : Snapshot::Inner {
  /// From its next read on, the host lets no later version leave for this long.
  virtual void hold_others_back(Duration span) = 0;
  /// Whether no later version has left the host.
  virtual bool is_latest(const Stamp& stamp, const Wait& wait) = 0;
};

/// The version is no older than any that the machine had given when the last run began, or that this program
/// has given by its end.
Stamp transact_attached(Terminal::Inner& terminal, Attachment& attachment,
                        const std::function<void(Transaction&)>& function, const Wait& wait);

}  // namespace kestrel::sharing
