// KESTREL.SESSION, by which a publisher says that its market is closed.
#pragma once

#include "server/resp/request_parser.h"

namespace kestrel::resp {

/// The time from which the publisher's deadline runs again. OPEN gives one that is past. Throws InputError.
FeedTime reopening_in(Words words);

}  // namespace kestrel::resp
