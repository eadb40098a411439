#include "server/cluster/clogged_links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <vector>

#include "base/os/descriptor.h"

namespace kestrel::cluster {
namespace {

/// A connection on loopback whose caller reads nothing.
class CloggedLinks : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* named = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    ASSERT_EQ(bind(listener_.get(), named, size), 0);
    ASSERT_EQ(listen(listener_.get(), 1), 0);
    ASSERT_EQ(getsockname(listener_.get(), named, &size), 0);
    ASSERT_EQ(connect(caller_.get(), named, size), 0);
    accepted_ = os::Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK), "cannot accept");
    const int fixed_buffer = 64'000;
    ASSERT_EQ(setsockopt(accepted_.get(), SOL_SOCKET, SO_SNDBUF, &fixed_buffer, sizeof fixed_buffer), 0);
    port_ = ntohs(address.sin_port);
  }

  bool send_more() {
    const std::vector<char> bytes(1000);
    return send(accepted_.get(), bytes.data(), bytes.size(), 0) > 0;
  }
  /// A late acknowledgement can make room again, so the first sight of the clog counts.
  bool fills() {
    for (int round = 0; round < 100; ++round) {
      while (send_more()) {
      }
      if (has_clogged_link(port_)) return true;
    }
    return false;
  }

  os::Descriptor listener_{socket(AF_INET, SOCK_STREAM, 0), "no socket"};
  os::Descriptor caller_{socket(AF_INET, SOCK_STREAM, 0), "no socket"};
  os::Descriptor accepted_;
  std::uint16_t port_ = 0;
};

TEST_F(CloggedLinks, AreFullOnTheMembersPort) {
  ASSERT_TRUE(send_more());
  EXPECT_FALSE(has_clogged_link(port_));
  EXPECT_TRUE(fills());
  EXPECT_FALSE(has_clogged_link(1));
}

TEST_F(CloggedLinks, AreLimitedOnTheMembersPortAlone) {
  if (!limit_clogs(getpid(), port_, std::chrono::seconds(2)))
    GTEST_SKIP() << "the system forbids pidfd_getfd";
  const auto limit_of = [](const os::Descriptor& socket) {
    int milliseconds = -1;
    socklen_t size = sizeof milliseconds;
    getsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, &size);
    return milliseconds;
  };
  EXPECT_EQ(limit_of(listener_), 2000);
  EXPECT_EQ(limit_of(accepted_), 2000);
  EXPECT_EQ(limit_of(caller_), 0);
}

TEST_F(CloggedLinks, StayCloggedWhenThePeerHasClosedItsEnd) {
  ASSERT_EQ(shutdown(caller_.get(), SHUT_WR), 0);
  EXPECT_TRUE(fills());
}

}  // namespace
}  // namespace kestrel::cluster
