// What a server leaves out of all that it sends to an archive. No answer needs the seats, and their secrets
// would open all of the feed's air.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::peers {

/// Both throw FormatError.
Bytes server_state_for_archive(ByteView server_state);
Bytes entry_for_archive(ByteView entry);

}  // namespace kestrel::peers
