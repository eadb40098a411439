#include "server/uplink/destinations.h"

#include <gtest/gtest.h>

#include "base/os/udp_receiver.h"

namespace kestrel::uplink {
namespace {

TEST(Destinations, ADeadRelaysLastAnswerDoesNotOutdateTheErrorAfterIt) {
  const Instant now(std::chrono::hours(1));
  const std::vector<Bytes> air{Bytes(100)};
  auto relay = std::make_unique<os::UdpReceiver>(os::ListenSettings{os::UdpAddress::parse("localhost:0")});
  std::vector<Destination> one;
  one.emplace_back(relay->address().text(), os::SenderSettings());
  bool has_bounced = false;
  Destinations destinations(std::move(one), [&](const std::string&) { has_bounced = true; });
  destinations.send(air, now);
  relay->wait(std::chrono::seconds(30));
  relay->drain([](ByteView, Instant) {});
  relay->reply(wire::write_relay_answer({}));
  relay.reset();
  for (int tries = 0; !has_bounced; ++tries) {
    ASSERT_LT(tries, 1'000'000);
    destinations.send(air, now);
  }
  destinations.review({}, now);
  EXPECT_TRUE(destinations.carried_by_all(now).empty());
}

}  // namespace
}  // namespace kestrel::uplink
