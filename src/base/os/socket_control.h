// The control messages that go with a datagram.
#pragma once

#include <sys/socket.h>

#include <cstring>
#include <span>

namespace kestrel::os {

/// `room` must be aligned as a cmsghdr, and have CMSG_SPACE for the content.
template <typename Content>
void attach_control(msghdr& message, std::span<char> room, int level, int type, const Content& content) {
  message.msg_control = room.data();
  message.msg_controllen = room.size();
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof content);
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &content, sizeof content);
}

}  // namespace kestrel::os
