#include "server/uplink/unrepeated_air.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "expected_failure.h"

namespace kestrel::uplink {
namespace {

class AirForARelay : public testing::Test {
 protected:
  static Bytes packet(std::uint8_t number) {
    Bytes bytes(100, number);
    return bytes;
  }
  [[nodiscard]] UnrepeatedAir::Sent awaited(std::uint8_t number) const {
    return {wire::name_for_relays(packet(number)), 100, now, std::make_shared<Bytes>(packet(number))};
  }
  void send(std::initializer_list<std::uint8_t> numbers) {
    for (const std::uint8_t number : numbers) air.sent(awaited(number));
  }
  static wire::RelayAnswer answer(std::uint64_t packets, std::uint8_t last) {
    return {.repeated = 100 * packets, .last = wire::name_for_relays(packet(last))};
  }
  /// Sends ten packets in each 20 ms. Gives how many were vouched for.
  std::size_t carry(int answers, std::uint64_t repeated_of_ten) {
    std::size_t vouched = 0;
    for (; answers > 0; --answers, now += std::chrono::milliseconds(20)) {
      for (int count = 0; count < 10; ++count) send({++newest});
      vouched += air.answered(answer(repeated += repeated_of_ten, newest)).size();
    }
    return vouched;
  }

  std::uint8_t newest = 0;
  std::uint64_t repeated = 0;
  Instant now{std::chrono::hours(1)};
  UnrepeatedAir air;
};

TEST_F(AirForARelay, IsVouchedForUpToTheLastThatWasRepeated) {
  send({1, 2, 3});
  EXPECT_EQ(air.answered(answer(2, 2)), (std::vector{packet(1), packet(2)}));
  send({2});
  EXPECT_TRUE(air.answered(answer(2, 2)).empty()) << "an old answer passes for one to a copy";
  EXPECT_TRUE(air.answered(answer(3, 9)).empty()) << "another sender's packet vouches for it";
  EXPECT_TRUE(air.awaits_answer(now));
}

TEST_F(AirForARelay, IsNotVouchedForByWhatFollowsAnOutage) {
  send({1, 2, 3, 4, 5});
  EXPECT_TRUE(air.answered(answer(1, 4)).empty());
  EXPECT_EQ(air.answered(answer(2, 5)), std::vector<Bytes>{packet(5)});
  EXPECT_FALSE(air.awaits_answer(now));
}

TEST_F(AirForARelay, IsCountedAfreshAfterItsRestart) {
  air.answered(answer(1000, 9));
  send({1, 2, 3, 4});
  EXPECT_TRUE(air.answered(answer(1, 3)).empty());
  EXPECT_EQ(air.answered(answer(2, 4)), std::vector<Bytes>{packet(4)});
}

TEST_F(AirForARelay, IsGivenOutOnceThoughTwoRepeatIt) {
  UnrepeatedAir other;
  const UnrepeatedAir::Sent shared = awaited(1);
  air.sent(shared);
  other.sent(shared);
  EXPECT_EQ(other.answered(answer(1, 1)), std::vector<Bytes>{packet(1)});
  EXPECT_TRUE(air.answered(answer(1, 1)).empty());
}

TEST_F(AirForARelay, IsVouchedForThroughOrdinaryLossButNotThroughAnOutage) {
  send({1, 2, 3, 4, 5, 6, 7, 8});
  air.answered(answer(8, 8));
  send({9, 10, 11});
  EXPECT_EQ(air.answered(answer(9, 11)).size(), 3);
  send({12, 13});
  now += std::chrono::milliseconds(400);
  send({14});
  EXPECT_TRUE(air.answered(answer(10, 14)).empty());
}

TEST_F(AirForARelay, IsNotVouchedForThroughMoreLossThanTerminalsBear) {
  air.bear(0.15);
  EXPECT_EQ(carry(100, 9), 1000);
  EXPECT_EQ(carry(15, 7), 150) << "it may be chance";
  carry(25, 7);
  EXPECT_EQ(carry(100, 7), 0);
  EXPECT_TRUE(air.keeps_losing());
}

TEST_F(AirForARelay, DoesNotKeepLosingForOneOutage) {
  air.bear(0.15);
  carry(100, 10);
  carry(24, 0);
  for (int answers = 0; answers < 200; ++answers, carry(1, 10)) ASSERT_FALSE(air.keeps_losing());
}

TEST_F(AirForARelay, KeepsFadingThroughTheGoodSpellsBetweenItsOutages) {
  air.bear(0.15);
  for (int fades = 1; fades <= 12; ++fades) {
    carry(24, 0);
    carry(36, 10);
    if (fades == 1 || fades > 6) {
      EXPECT_EQ(air.keeps_fading(), fades > 1) << fades;
    }
  }
  carry(250, 10);
  air.expect_fades();
  EXPECT_FALSE(air.keeps_fading());
  carry(24, 0);
  carry(1, 10);
  EXPECT_TRUE(air.keeps_fading()) << "a handover begins the count afresh";
}

TEST_F(AirForARelay, IsVouchedForByALaterDatagramThatIsNotAwaited) {
  send({1});
  air.sent({.name = wire::name_for_relays(packet(2)), .time = now});
  EXPECT_EQ(air.answered(answer(2, 2)), std::vector<Bytes>{packet(1)});
}

TEST_F(AirForARelay, IsHeldUpWhileTheAnswersVouchForNoneOfIt) {
  for (std::uint8_t number = 1; number <= 3; ++number, now += std::chrono::milliseconds(100)) {
    send({number});
    air.answered(answer(0, 0));
  }
  EXPECT_TRUE(air.is_held_up(now));
  EXPECT_FALSE(air.is_held_up(now + std::chrono::seconds(1))) << "it is a standby by then";
  air.answered(answer(3, 3));
  EXPECT_FALSE(air.is_held_up(now));
}

/// Each 20 ms has a report on channel 0, with rows and pages, a small one on channel 1, and a frame of keys.
class FilteredRelay : public testing::Test {
 protected:
  using Filter = std::function<bool(const UnrepeatedAir::Sent&)>;

  FilteredRelay() {
    air.bear(0.15);
    carry(100, [](const auto&) { return false; });
  }

  void carry(int answers, const Filter& drops) {
    const auto send = [&](ChannelIndex channel, std::size_t size, bool is_vital) {
      const UnrepeatedAir::Sent sent{++name,  size,    now, std::make_shared<Bytes>(1, channel),
                                     channel, is_vital};
      air.sent(sent);
      if (drops(sent)) return;
      answer.repeated += size;
      answer.last = name;
      if (is_vital) ++answer.vital[channel];
    };
    for (; answers > 0; --answers) {
      now += std::chrono::milliseconds(20);
      for (int page = 0; page < pages; ++page) send(0, 1500, false);
      send(1, 200, true);
      send(kKeysChannel, 200, true);
      for (int row = 0; row < rows; ++row) send(0, 1500, true);
      send(0, 200, true);
      for (const Bytes& datagram :
           air.answered(wire::read_relay_answer(wire::write_relay_answer(answer)).value()))
        ++shown[datagram.front()];
    }
  }

  UnrepeatedAir air;
  wire::RelayAnswer answer;
  int pages = 30;
  int rows = 2;
  std::uint32_t name = 0;
  Instant now{std::chrono::hours(1)};
  wire::ByChannelAndKeys<int> shown{};
};

TEST_F(FilteredRelay, DoesNotVouchForTheFirstReportThatItDrops) {
  const Instant sound = now;
  const int shown_before = shown[0];
  carry(1, [](const auto& sent) { return sent.is_vital && sent.size > 1400; });
  for (int answers = 0; answers < 100; ++answers) {
    ASSERT_LE(air.vouched_until(0), std::max(sound, air.lost_until(0))) << answers;
    carry(1, [](const auto& sent) { return sent.size > 1400; });
  }
  EXPECT_EQ(shown[0], shown_before);
}

TEST_F(FilteredRelay, NorOnAQuietLinkWhoseSmallPacketsPass) {
  const Filter large = [](const auto& sent) { return sent.size > 1400; };
  const int shown_before = shown[0];
  pages = 0;
  carry(1, large);
  rows = 0;
  for (int second = 0; second < 30; ++second) {
    carry(49, large);
    pages = 1;
    carry(1, large);
    pages = 0;
    ASSERT_LE(air.vouched_until(0),
              std::max(Instant(std::chrono::hours(1) + std::chrono::seconds(2)), air.lost_until(0)));
  }
  EXPECT_EQ(shown[0], shown_before);
  carry(300, large);
  EXPECT_EQ(air.vouched_until(0), now) << "packets have been made smaller";
}

TEST_F(FilteredRelay, NorWhenItDropsOnlyTheRowsOfReportsAndTheirSums) {
  const Filter rows_and_sums = [](const auto& sent) { return sent.is_vital && sent.size > 1400; };
  const Instant sound = now;
  carry(1, rows_and_sums);
  rows = 0;
  carry(100, rows_and_sums);
  expect_failure("no repair has come", [&] {
    EXPECT_LE(air.vouched_until(0), std::max(sound, air.lost_until(0))) << "no repair has come";
  });
}

TEST_F(FilteredRelay, VouchesForEachChannelAndTheKeysSeparately) {
  for (const ChannelIndex dropped : {ChannelIndex{1}, kKeysChannel}) {
    const Instant sound = now;
    const int shown_before = shown[dropped];
    for (int answers = 0; answers < 100; ++answers) {
      carry(1, [&](const auto& sent) { return sent.channel == dropped; });
      ASSERT_LE(air.vouched_until(dropped), std::max(sound, air.lost_until(dropped))) << answers;
    }
    EXPECT_TRUE(air.drops(dropped));
    EXPECT_EQ(shown[dropped], shown_before);
    EXPECT_GE(air.vouched_until(0), now - std::chrono::milliseconds(20));
    carry(40, [](const auto&) { return false; });
    EXPECT_FALSE(air.drops(dropped));
    EXPECT_EQ(air.vouched_until(dropped), now);
  }
}

TEST_F(FilteredRelay, IsHardlyHeldUpByOrdinaryLoss) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  Duration waited{};
  for (int answers = 0; answers < 100'000; ++answers) {
    carry(1, [&](const auto&) { return random() % 20 == 0; });
    waited += now - std::min(air.vouched_until(0), air.vouched_until(1));
    ASSERT_FALSE(air.drops(0) || air.drops(1) || air.drops(kKeysChannel));
  }
  EXPECT_EQ(air.lost_until(0), Instant());
  EXPECT_LT(waited / 100'000, std::chrono::milliseconds(10));
}

TEST(RelayAnswer, ThatIsCutShortIsNone) {
  Bytes datagram = wire::write_relay_answer({.vital = {1, 2}});
  for (datagram.pop_back(); !datagram.empty(); datagram.pop_back())
    EXPECT_FALSE(wire::read_relay_answer(datagram));
}

}  // namespace
}  // namespace kestrel::uplink
