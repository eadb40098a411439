// Which of this machine's users is at the other end of a loopback connection.
#pragma once

#include <netinet/in.h>
#include <sys/types.h>

#include <optional>

namespace kestrel::os {

/// The owner of the open TCP socket from `client` to `server`. Nothing if the kernel knows of none.
std::optional<uid_t> socket_owner(const sockaddr_in& client, const sockaddr_in& server);
/// The same for the server's end of that connection, even if it has yet to be accepted.
std::optional<uid_t> server_owner(const sockaddr_in& client, const sockaddr_in& server);

/// In a user namespace, the kernel gives one number to every user that has no mapping there.
bool may_be_anybody(uid_t user);

}  // namespace kestrel::os
