#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netpacket/packet.h>
#include <sched.h>

#include "base/os/carrier.h"
#include "base/os/clock.h"
#include "base/os/line_receiver.h"
#include "base/os/udp_sender.h"

namespace kestrel::os {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Each test has a network of its own, with two interfaces.
class Udp : public testing::Test {
 public:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root, or 'unshare -r'";
    run("ip link set lo up");
    plug_in();
  }

  static void run(const std::string& command) {
    ASSERT_EQ(std::system(command.c_str()), 0) << command;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }

  static void plug_in(const std::string& options = "") {
    run("ip link add second " + options +
        " type veth peer name far && "
        "ip address add 192.0.2.1/24 dev second && ip link set far up && ip link set second up");
  }

  /// Sends until something is heard, or for 20 s.
  bool gets_through(UdpSender& sender, UdpReceiver& receiver) const {
    for (const Instant deadline = local_now() + 20s; local_now() < deadline; receiver.wait(20ms)) {
      sender.send(one);
      if (receiver.drain([](ByteView, Instant) {}) > 0) return true;
    }
    return false;
  }

  static std::string await_warning(UdpReceiver& receiver) {
    for (const Instant deadline = local_now() + 20s; !receiver.silence_warning() && local_now() < deadline;) {
      receiver.wait(20ms);
      receiver.drain([](ByteView, Instant) {});
    }
    return receiver.silence_warning().value_or("");
  }

  static std::vector<Bytes> collect(UdpReceiver& receiver, std::size_t count) {
    std::vector<Bytes> heard;
    for (const Instant deadline = local_now() + 20s; heard.size() < count && local_now() < deadline;) {
      receiver.wait(100ms);
      receiver.drain(
          [&](ByteView datagram, Instant) { heard.emplace_back(datagram.begin(), datagram.end()); });
    }
    return heard;
  }

  const UdpAddress group = UdpAddress::parse("239.255.0.1:7700");
  const std::vector<Bytes> one{{1}};
  const std::vector<Bytes> another{{2}};
};

TEST_F(Udp, DatagramsKeepTheirBoundsThroughBatching) {
  UdpReceiver member({group, "lo"});
  UdpReceiver direct({UdpAddress::parse("localhost:0")});
  std::vector<Bytes> datagrams;
  for (const auto& [count, size] : {std::pair{50, 1472}, {1, 100}, {70, 90}, {2, 1472}, {1, 8972}}) {
    for (int copy = 0; copy < count; ++copy) datagrams.emplace_back(size, datagrams.size());
  }
  EXPECT_TRUE(UdpSender({{group, direct.address()}, "lo"}).send(datagrams));
  EXPECT_EQ(collect(member, datagrams.size()), datagrams);
  EXPECT_EQ(collect(direct, datagrams.size()), datagrams);
}

TEST_F(Udp, TheCapacityIsLearntAndIsNoMoreThanFits) {
  UdpReceiver receiver({.address = group, .interface = "lo", .buffer_bytes = 200'000});
  UdpSender sender({{group}, "lo"});
  const auto send = [&](std::size_t count) {
    while (count-- > 0) sender.send(std::vector<Bytes>(1, Bytes(1472)));
  };
  const std::size_t at_first = receiver.capacity();
  for (const Instant deadline = local_now() + 20s; receiver.capacity() < at_first * 3 / 2;) {
    ASSERT_LT(local_now(), deadline);
    send(80);
    collect(receiver, 80);
  }
  send(receiver.capacity() * 3 / 4);
  EXPECT_EQ(receiver.counters().kernel_drops, 0);
}

/// Here a report is a datagram that starts with a 1.
class TwoPorts : public Udp {
 public:
  static bool is_report(ByteView datagram) { return datagram.front() == 1; }

  /// Drains in that way until so many have come, or for 20 s.
  static std::vector<Bytes> hear(LineReceiver& line, decltype(&LineReceiver::drain) how, std::size_t count) {
    std::vector<Bytes> heard;
    for (const Instant deadline = local_now() + 20s; heard.size() < count && local_now() < deadline;) {
      line.wait(100ms);
      (line.*how)([&](ByteView datagram, Instant) { heard.emplace_back(datagram.begin(), datagram.end()); });
    }
    return heard;
  }
};

TEST_F(TwoPorts, ReportsOutlastAnOverflowOfTheRestAndAreReadAlone) {
  LineReceiver line({.address = group, .interface = "lo", .buffer_bytes = 64'000}, is_report);
  UdpSender sender({.destinations = {group}, .interface = "lo", .is_report = is_report});
  std::vector<Bytes> datagrams(50, Bytes(1000, 2));
  datagrams[25] = Bytes(1000, 1);
  for (int round = 0; round < 20; ++round) sender.send(datagrams);
  EXPECT_EQ(hear(line, &LineReceiver::drain_reports, 20), std::vector(20, datagrams[25]));
  EXPECT_GT(line.counters().kernel_drops, 0);
  EXPECT_EQ(hear(line, &LineReceiver::drain, 1).front(), datagrams[0]);
}

TEST_F(TwoPorts, ADrainThatIsCutShortLeavesNoReportAndLosesNothing) {
  LineReceiver witness({group, "lo"}, is_report);
  LineReceiver line({group, "lo"}, is_report);
  UdpSender sender({.destinations = {group}, .interface = "lo", .is_report = is_report});
  std::vector<Bytes> sent;
  for (std::size_t size = 1; size <= 60; ++size) {
    sent.emplace_back(size, size % 2 + 1);
    sender.send(std::span(sent).last(1));
  }
  ASSERT_EQ(hear(witness, &LineReceiver::drain, sent.size()).size(), sent.size());
  std::vector<Bytes> heard;
  line.drain_until([&](ByteView datagram, Instant) { heard.emplace_back(datagram.begin(), datagram.end()); },
                   [] { return true; });
  EXPECT_LT(heard.size(), sent.size());
  EXPECT_EQ(std::ranges::count_if(heard, is_report), sent.size() / 2);
  for (const Bytes& datagram : hear(line, &LineReceiver::drain, sent.size() - heard.size()))
    heard.push_back(datagram);
  std::ranges::stable_partition(sent, is_report);
  EXPECT_EQ(heard, sent);
}

TEST_F(TwoPorts, ReportsThatShareTheMainPortAreStillFound) {
  LineReceiver line({group, "lo"}, is_report);
  UdpSender sender({{group}, "lo"});
  sender.send(one);
  EXPECT_EQ(hear(line, &LineReceiver::drain, 1), one);
  sender.send(one);
  EXPECT_EQ(hear(line, &LineReceiver::drain_reports, 1), one);
}

TEST_F(TwoPorts, UnicastHasOnlyOne) {
  LineReceiver line({UdpAddress::parse("localhost:0")}, is_report);
  const std::vector<Bytes> datagrams{{2}, {1}, {2}};
  UdpSender({.destinations = {line.address()}, .is_report = is_report}).send(datagrams);
  EXPECT_EQ(hear(line, &LineReceiver::drain_reports, 3), datagrams);
}

TEST_F(TwoPorts, OneThatIsBlockedIsNamed) {
  for (const auto& [open, datagram, blocked] :
       {std::tuple(group, Bytes{2}, "second"), std::tuple(group.for_reports(), Bytes{1}, "first")}) {
    LineReceiver line({group, "lo"}, is_report);
    for (int round = 0; round < 20; ++round) {
      EXPECT_EQ(line.silence_warning(), std::nullopt);
      UdpSender({{open}, "lo"}).send(std::vector(50, datagram));
      hear(line, &LineReceiver::drain, 50);
    }
    EXPECT_THAT(line.silence_warning().value_or(""), AllOf(HasSubstr(":8700"), HasSubstr(blocked)));
  }
}

TEST_F(TwoPorts, RemindTheSwitchOfTheirGroupInASilenceAndNotWhileOneHasTheAir) {
  const Descriptor wire(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, htons(ETH_P_IP)), "cannot capture");
  const sockaddr_ll far{.sll_family = AF_PACKET, .sll_ifindex = find_interface("far").imr_ifindex};
  ASSERT_EQ(bind(wire.get(), reinterpret_cast<const sockaddr*>(&far), sizeof far), 0);
  LineReceiver line({group, "second"}, is_report);
  UdpSender sender({{group}, "second"});
  const auto switch_is_told_within = [&](Duration span, bool with_air) {
    for (const Instant deadline = local_now() + span; local_now() < deadline;
         sleep_until(local_now() + 20ms)) {
      if (with_air) sender.send(one);
      line.drain([](ByteView, Instant) {});
      for (iphdr header{}; recv(wire.get(), &header, sizeof header, 0) > 0;) {
        if (header.protocol == IPPROTO_IGMP) return true;
      }
    }
    return false;
  };
  // The kernel repeats the report of the first join.
  for (int reports = 0; switch_is_told_within(7s, true);) ASSERT_LE(++reports, 2);
  EXPECT_TRUE(switch_is_told_within(20s, false));
}

TEST_F(Udp, AnInterfaceThatStopsWorkingIsNamed) {
  for (const auto& [command, cause] : {std::pair("ip link set far down", "second has no carrier"),
                                       std::pair("ip link set second down", "second is down")}) {
    run("ip link set far up && ip link set second up");
    UdpReceiver receiver({group, "second"});
    UdpSender sender({{group}, "second"});
    ASSERT_TRUE(gets_through(sender, receiver));
    run(command);
    EXPECT_THAT(await_warning(receiver), HasSubstr(cause));
  }
}

TEST_F(Udp, TwoGroupsOnOnePortDoNotMix) {
  const UdpAddress other = UdpAddress::parse("239.255.0.2:7700");
  UdpReceiver first({group, "lo"});
  UdpReceiver second({other, "lo"});
  UdpSender({{other}, "lo"}).send(another);
  EXPECT_EQ(collect(second, 1), another);
  UdpSender({{group}, "lo"}).send(one);
  EXPECT_EQ(collect(first, 1), one);
  EXPECT_EQ(second.drain([](ByteView, Instant) {}), 0);
}

TEST_F(Udp, TrafficUsesTheChosenInterface) {
  UdpReceiver on_first({group, "lo"});
  UdpReceiver on_second({group, "192.0.2.1"});
  UdpSender({{group}, "second"}).send(another);
  EXPECT_EQ(collect(on_second, 1), another);
  UdpSender({{group}, "lo"}).send(one);
  EXPECT_EQ(collect(on_first, 1), one);
}

TEST_F(Udp, AWrongInterfaceListsTheRealOnes) {
  const auto lists_them = ThrowsMessage<InputError>(AllOf(HasSubstr("lo (127.0.0.1)"), HasSubstr("second")));
  EXPECT_THAT([&] { UdpReceiver({group, "sat0"}); }, lists_them);
  EXPECT_THAT([&] { UdpSender({{group}, "sat0"}); }, lists_them);
  EXPECT_THAT([&] { UdpReceiver({group, ""}); }, lists_them);  // No route leads to the group.
}

TEST_F(Udp, WithNoRouteTheCureIsToNameTheInterface) {
  EXPECT_THAT(
      [&] {
        UdpReceiver({group, ""});
      },
      ThrowsMessage<InputError>(
          AllOf(HasSubstr("no route"), HasSubstr("Name the interface"), HasSubstr("far"))));
}

TEST_F(Udp, BothEndsOutlastTheirInterface) {
  UdpReceiver receiver({group, "second"});
  UdpSender sender({{group}, "second"});
  run("ip link delete second");
  EXPECT_THAT(await_warning(receiver), HasSubstr("there is no interface 'second'"));
  EXPECT_FALSE(sender.send(one));
  plug_in();
  EXPECT_TRUE(gets_through(sender, receiver));
  EXPECT_FALSE(receiver.silence_warning());
}

TEST_F(Udp, AnInterfaceMayComeBackUnnoticedWithItsOldIndex) {
  UdpReceiver receiver({.address = group, .interface = "second", .sources = {"192.0.2.1"}});
  UdpSender sender({{group}, "second"});
  const int index = find_interface("second").imr_ifindex;
  run("ip link delete second");
  plug_in("index " + std::to_string(index));
  EXPECT_TRUE(gets_through(sender, receiver));
}

TEST_F(Udp, TheInterfaceThatTheRoutesChoseIsNamedAndKept) {
  run("ip route add default dev second");
  UdpReceiver receiver({group, ""});
  EXPECT_THAT(await_warning(receiver), HasSubstr("routing table chose second"));
  run("ip link delete second && ip route add default dev lo");
  plug_in();
  UdpSender sender({{group}, "second"});
  EXPECT_TRUE(gets_through(sender, receiver));
}

TEST_F(Udp, ASourceSpecificJoinHearsOnlyItsSenders) {
  run("for host in 2 3; do ip address add 192.0.2.$host/24 dev second; done");
  UdpReceiver receiver({.address = group, .interface = "second", .sources = {"192.0.2.2", "192.0.2.3"}});
  UdpSender({{group}, "192.0.2.1"}).send(another);
  for (const char* source : {"192.0.2.2", "192.0.2.3"}) {
    UdpSender({{group}, source}).send(one);
    EXPECT_EQ(collect(receiver, 1), one);
  }
  EXPECT_THROW(UdpReceiver({.address = group, .interface = "lo", .sources = {"239.0.0.1"}}), InputError);
}

TEST_F(Udp, AQueuedDatagramDoesNotLookFresh) {
  const Instant before = local_now();
  UdpReceiver receiver({group, "lo"});
  UdpSender({{group}, "lo"}).send(one);
  receiver.wait(20s);
  const Instant queued = local_now();
  sleep_until(queued + 300ms);
  Instant arrival;
  ASSERT_EQ(receiver.drain([&](ByteView, Instant time) { arrival = time; }), 1);
  EXPECT_GT(arrival, before - 1ms);
  EXPECT_LE(arrival, queued);
}

TEST_F(Udp, ASmallBufferIsReportedAndItsDropsAreCounted) {
  EXPECT_THAT(UdpReceiver({group, "lo", 4'000'000'000}).buffer_warning().value_or(""),
              AllOf(HasSubstr("4000000000"), HasSubstr("granted"), HasSubstr("net.core.rmem_max")));
  UdpReceiver receiver({group, "lo", 8192});
  EXPECT_FALSE(receiver.buffer_warning());
  UdpSender sender({{group}, "lo"});
  for (int count = 0; count < 200; ++count) sender.send(one);
  for (const Instant deadline = local_now() + 20s; local_now() < deadline;) {
    collect(receiver, 1);
    if (receiver.counters().datagrams + receiver.counters().kernel_drops == 200) break;
  }
  EXPECT_GT(receiver.counters().kernel_drops, 0);
  EXPECT_EQ(receiver.counters().datagrams + receiver.counters().kernel_drops, 200);
}

TEST_F(Udp, FailedSendsAreCountedAndSpareOtherDestinations) {
  UdpReceiver receiver({group, "lo"});
  UdpSender sender(
      {{UdpAddress::parse("198.51.100.1:7700"), group}, "lo"});  // This network has no such route.
  EXPECT_FALSE(sender.send(one));
  EXPECT_EQ(sender.counters().failed, 1);
  EXPECT_THAT(sender.counters().last_error, HasSubstr("198.51.100.1:7700"));
  EXPECT_EQ(collect(receiver, 1), one);
}

TEST_F(Udp, WhatTheInterfacesQueueDropsIsCounted) {
  run("tc qdisc add dev second root pfifo limit 0");
  UdpSender sender({{group}, "second"});
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(sender.send(one));
  EXPECT_EQ(sender.counters().failed, 10);
  EXPECT_EQ(sender.counters().datagrams, 0);
}

TEST_F(Udp, ADestinationThatWasClosedGetsTheFirstDatagramAfterItOpens) {
  const UdpAddress relay = UdpAddress::parse("127.0.0.1:7700");
  UdpSender sender({{relay}});
  for (int count = 0; count < 5; ++count) EXPECT_TRUE(sender.send(another));
  UdpReceiver receiver({relay});
  EXPECT_TRUE(sender.send(one));
  EXPECT_EQ(collect(receiver, 1), one);
}

TEST_F(Udp, FindsTheInterfaceWhoseCableIsOut) {
  const UdpAddress relay = UdpAddress::parse("192.0.2.7:7700");
  EXPECT_EQ(unplugged_interface(relay, "") + unplugged_interface(group, "second"), "");
  run("ip link set far down");
  EXPECT_EQ(unplugged_interface(relay, ""), "second");
  EXPECT_EQ(unplugged_interface(group, "192.0.2.1"), "second");
  for (const char* other : {"192.0.2.1:7700", "127.0.0.1:7700", "198.51.100.1:7700"})
    EXPECT_EQ(unplugged_interface(UdpAddress::parse(other), ""), "") << other;
  EXPECT_EQ(unplugged_interface(group, "gone"), "");
}

TEST(UdpAddress, NeedsAHostAndAPort) {
  EXPECT_EQ(UdpAddress::parse("239.1.2.3:80").text(), "239.1.2.3:80");
  for (const char* text : {"", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:8x"}) {
    EXPECT_THROW(UdpAddress::parse(text), InputError) << text;
  }
}

}  // namespace
}  // namespace kestrel::os
