#include "server/uplink/unrepeated_air.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace kestrel::uplink
