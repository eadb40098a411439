// A terminal that runs in another program, and is reached over its local socket.
#pragma once

#include "terminal/sharing/attachment.h"

namespace kestrel::sharing {

std::shared_ptr<Terminal::Inner> attach_terminal(std::shared_ptr<Attachment> attachment);

}  // namespace kestrel::sharing
