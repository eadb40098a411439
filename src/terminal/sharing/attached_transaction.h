// A function transaction on an attached terminal. It runs on a snapshot, so it holds up no other program.
#pragma once

#include "terminal/sharing/attachment.h"

namespace kestrel::sharing {

/// The version is no older than any that the machine had given when the last run began, or that this program
/// has given by its end.
Stamp transact_attached(Terminal::Inner& terminal, Attachment& attachment,
                        const std::function<void(Transaction&)>& function, const Wait& wait);

}  // namespace kestrel::sharing
