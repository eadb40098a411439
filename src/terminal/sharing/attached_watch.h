// A watch of an attached terminal. It reads its board, and calls the host only when that has lapsed.
#pragma once

#include "terminal/sharing/attachment.h"

namespace kestrel::sharing {

/// Throws Refused if there is a host, and the keys cannot fit its cache.
std::shared_ptr<Watch::Inner> attach_watch(std::shared_ptr<Attachment> attachment, const Request& request,
                                           Delivery delivery);

}  // namespace kestrel::sharing
