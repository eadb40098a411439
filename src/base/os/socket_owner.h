// Which of this machine's users is at the other end of a loopback connection.
#pragma once

#include <netinet/in.h>
#include <sys/types.h>

#include <optional>

namespace kestrel::os {

/// The owner of the open TCP socket from `client` to `server`. Nothing if the kernel knows of none.
std::optional<uid_t> socket_owner(const sockaddr_in& client, const sockaddr_in& server);

}  // namespace kestrel::os
