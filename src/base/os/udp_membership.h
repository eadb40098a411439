// A socket's membership of a multicast group, which the kernel forgets when the interface is deleted.
#pragma once

#include <vector>

#include "base/os/udp_address.h"

namespace kestrel::os {

class GroupMembership {
 public:
  /// Joins for the senders in `sources`, or for any if it is empty. An empty `interface` follows the routes.
  /// `socket` must stay open. Throws InputError.
  GroupMembership(const Descriptor& socket, UdpAddress group, std::string interface,
                  const std::vector<std::string>& sources);

  /// Leaves, and joins on the interface as it is now. An interface that was made again may have its old
  /// index, so only a new join is sure to work. Throws InputError.
  void renew();
  void leave() const;

  /// The index of the interface that was joined last.
  [[nodiscard]] unsigned interface_index() const { return index_; }
  [[nodiscard]] const std::vector<UdpAddress>& sources() const { return sources_; }

 private:
  void join(unsigned index);
  [[nodiscard]] int request(int option, unsigned index, UdpAddress source = {}) const;
  [[nodiscard]] unsigned find_joined_index() const;

  int socket_;
  UdpAddress group_;
  std::string interface_;
  std::vector<UdpAddress> sources_;
  unsigned index_ = 0;
  std::string first_routed_;  ///< The routes' first choice, which is kept for as long as it exists.
};

}  // namespace kestrel::os
