#include "server/peers/knock.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/os/udp_address.h"
#include "server/peers/heartbeat.h"

namespace kestrel::peers {
namespace {

using namespace std::chrono_literals;

bool comes_to(const Knock& knock, bool answered) {
  for (int look = 0; look < 10'000 && knock.is_answered() != answered; ++look)
    std::this_thread::sleep_for(1ms);
  return knock.is_answered() == answered;
}

TEST(Knock, IsAnsweredForAProcessThatAcceptsNothingUntilItEnds) {
  os::Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot listen");
  sockaddr_in own = os::UdpAddress{INADDR_LOOPBACK, 0}.to_socket_address();
  socklen_t size = sizeof own;
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<const sockaddr*>(&own), size), 0);
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&own), &size), 0);
  const config::HostPort address{"127.0.0.1", ntohs(own.sin_port)};
  EXPECT_FALSE(Knock(address).is_answered());
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const Knock knock(address);
  EXPECT_TRUE(comes_to(knock, true));
  listener = {};
  EXPECT_TRUE(comes_to(knock, false));
}

TEST(Knock, SpeaksOnlyForTheSilenceInWhichItWasMade) {
  Peers peers;
  const Instant first(1h);
  peers.receive({.name = "a"}, first);
  peers.note_knock("a", first, true);
  EXPECT_TRUE(peers.live(first + 300ms).front().answers_knock);
  peers.receive({.name = "a"}, first + 400ms);
  peers.note_knock("a", first, true);
  EXPECT_FALSE(peers.live(first + 700ms).front().answers_knock);
}

TEST(HeartbeatGaps, AStallIsRememberedForAWhileAndAnOutageIsNot) {
  Peers peers;
  Instant now(1h);
  const auto longest_after = [&](Duration gap, bool ready = true) {
    peers.receive({.name = "a", .ready = ready}, now += gap);
    return peers.live(now).front().longest_gap;
  };
  longest_after(0s, false);
  EXPECT_EQ(longest_after(800ms), 0ms) << "it was starting";
  EXPECT_EQ(longest_after(5s), 0ms);
  EXPECT_EQ(longest_after(600ms), 600ms);
  const Instant forgotten = now + HeartbeatGaps::kMemory;
  EXPECT_EQ(longest_after(400ms), 600ms);
  while (now < forgotten) ASSERT_EQ(longest_after(100ms), 600ms);
  EXPECT_EQ(longest_after(100ms), 400ms);
  EXPECT_EQ(longest_after(350ms), 350ms);
}

}  // namespace
}  // namespace kestrel::peers
