#include "server/uplink/unrepeated_air.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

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

/// Each 20 ms has a report on channel 0, with rows, sums and pages, a small one on channel 1, and a frame of
/// keys.
class FilteredRelay : public testing::Test {
 protected:
  using Filter = std::function<bool(const UnrepeatedAir::Sent&)>;

  FilteredRelay() {
    air.bear(0.15);
    air.set_turn_of_keys(std::chrono::seconds(2));
    carry(100, none);
  }

  static bool none(const UnrepeatedAir::Sent& /*sent*/) { return false; }
  static bool keys(const UnrepeatedAir::Sent& sent) { return sent.kind == wire::kVitalKeys; }
  /// Whether it vouches for any of channel 0's air after then, and does not call it lost.
  [[nodiscard]] bool vouches_past(Instant time) const {
    return air.vouched_until(0) > std::max(time, air.lost_until(0));
  }

  void carry(int answers, const Filter& drops) {
    const auto send = [&](ChannelIndex channel, std::size_t size, wire::Vital kind) {
      const UnrepeatedAir::Sent sent{++name,
                                     size,
                                     now,
                                     std::make_shared<Bytes>(1, channel),
                                     channel,
                                     kind,
                                     kind == wire::kVitalKeys ? std::nullopt : key};
      air.sent(sent);
      if (drops(sent)) return;
      answer.repeated += size;
      answer.last = name;
      if (kind != wire::kNotVital) ++answer.vital[channel][kind];
    };
    for (; answers > 0; --answers) {
      now += std::chrono::milliseconds(20);
      for (int page = 0; page < pages; ++page) send(0, 1500, wire::kNotVital);
      send(1, 200, wire::kVitalSeals);
      for (const ChannelIndex carrier : carriers) send(carrier, 200, wire::kVitalKeys);
      for (int row = 0; row < rows; ++row) send(0, 1500, wire::kVitalRows);
      for (int sum = 0; sum < sums; ++sum) send(0, sum_size, wire::kVitalSums);
      send(0, seal_size, wire::kVitalSeals);
      for (const Bytes& datagram :
           air.answered(wire::read_relay_answer(wire::write_relay_answer(answer)).value()))
        ++shown[datagram.front()];
    }
  }

  UnrepeatedAir air;
  wire::RelayAnswer answer;
  int pages = 30;
  int rows = 2;
  int sums = 1;
  std::vector<ChannelIndex> carriers{kKeysChannel};
  std::optional<std::uint16_t> key;
  std::size_t sum_size = 1500;
  std::size_t seal_size = 200;
  std::uint32_t name = 0;
  Instant now{std::chrono::hours(1)};
  wire::ByChannelAndKeys<int> shown{};
};

TEST_F(FilteredRelay, DoesNotVouchForTheFirstReportThatItDrops) {
  const Instant sound = now;
  const int shown_before = shown[0];
  carry(1, [](const auto& sent) { return sent.kind != wire::kNotVital && sent.size > 1400; });
  for (int answers = 0; answers < 100; ++answers) {
    ASSERT_LE(air.vouched_until(0), std::max(sound, air.lost_until(0))) << answers;
    carry(1, [](const auto& sent) { return sent.size > 1400; });
  }
  EXPECT_EQ(shown[0], shown_before);
}

TEST_F(FilteredRelay, NorForRowsOnAQuietLinkWhoseSmallPacketsPass) {
  const Filter large = [](const auto& sent) { return sent.size > 1400; };
  const int shown_before = shown[0];
  pages = 0;
  carry(1, large);
  rows = sums = 0;
  for (int second = 0; second < 30; ++second) {
    carry(49, large);
    pages = 1;
    carry(1, large);
    pages = 0;
    ASSERT_LE(air.vouched_until(0),
              std::max(Instant(std::chrono::hours(1) + std::chrono::seconds(2)), air.lost_until(0)));
  }
  EXPECT_EQ(shown[0], shown_before);
  sum_size = 1200;
  sums = 1;
  carry(300, large);
  EXPECT_EQ(air.vouched_until(0), now) << "packets have been made smaller";
}

TEST_F(FilteredRelay, NorOnAQuietLinkWhoseSmallPacketsPass) {
  const Filter large = [](const auto& sent) { return sent.size > 1400; };
  pages = rows = sums = 0;
  seal_size = 1500;
  carry(1, large);
  const Instant dropped = now;
  seal_size = 200;
  for (int answers = 0; answers < 100; ++answers) {
    carry(1, large);
    ASSERT_FALSE(vouches_past(dropped)) << answers;
  }
}

TEST_F(FilteredRelay, NorWhenItDropsOnlyTheRowsOfReportsAndTheirSums) {
  const Filter rows_and_sums = [](const auto& sent) {
    return sent.kind == wire::kVitalRows || sent.kind == wire::kVitalSums;
  };
  const Instant sound = now;
  const int shown_before = shown[0];
  carry(1, rows_and_sums);
  rows = 0;
  for (int answers = 0; answers < 1000; ++answers) {
    carry(1, rows_and_sums);
    ASSERT_FALSE(vouches_past(sound)) << answers;
  }
  EXPECT_EQ(shown[0], shown_before);
  EXPECT_TRUE(air.drops(0));
  const Instant ended = now;
  carry(2, none);
  EXPECT_EQ(air.vouched_until(0), now);
  EXPECT_EQ(air.lost_until(0), ended) << "no repair came before";
}

TEST_F(FilteredRelay, NorForOneLostRowWhileItDropsTheSums) {
  const Instant sound = now;
  const std::uint32_t first_row = name + pages + 3;
  rows = 20;
  for (int answers = 0; answers < 1000; ++answers) {
    carry(1, [&](const auto& sent) { return sent.kind == wire::kVitalSums || sent.name == first_row; });
    ASSERT_FALSE(vouches_past(sound)) << answers;
  }
}

TEST_F(FilteredRelay, NorForRowsThatItDropsUntilEnoughSumsHaveCome) {
  const Instant sound = now;
  pages = 1000;
  rows = 100;
  carry(1, [](const auto& sent) { return sent.kind == wire::kVitalRows; });
  rows = 0;
  carry(80, none);
  EXPECT_FALSE(vouches_past(sound));
  carry(20, none);
  EXPECT_EQ(air.vouched_until(0), now);
}

TEST_F(FilteredRelay, NorWhenItDropsOnlyTheSeals) {
  const Filter seals = [](const auto& sent) { return sent.kind == wire::kVitalSeals; };
  carry(1, seals);
  const Instant first_dropped = now;
  for (int answers = 0; answers < 100; ++answers) {
    carry(1, seals);
    ASSERT_FALSE(vouches_past(first_dropped)) << answers;
  }
}

TEST_F(FilteredRelay, VouchesForEachChannelAndTheKeysSeparately) {
  for (const ChannelIndex dropped : {ChannelIndex{1}, kKeysChannel}) {
    const bool is_keys = dropped == kKeysChannel;
    const auto drops = [&] { return is_keys ? air.keys().are_dropped() : air.drops(dropped); };
    const auto vouched = [&] {
      return is_keys ? std::min(now, air.keys().sure_until()) : air.vouched_until(dropped);
    };
    const Instant sound = now;
    const int shown_before = shown[dropped];
    for (int answers = 0; answers < 100; ++answers) {
      carry(1, [&](const auto& sent) { return sent.channel == dropped; });
      ASSERT_LE(vouched(), std::max(sound, is_keys ? air.keys().lost_until() : air.lost_until(dropped)))
          << answers;
    }
    EXPECT_TRUE(drops());
    EXPECT_EQ(shown[dropped], shown_before);
    EXPECT_GE(air.vouched_until(0), now - std::chrono::milliseconds(20));
    carry(40, none);
    EXPECT_FALSE(drops());
    EXPECT_EQ(vouched(), now);
  }
}

TEST_F(FilteredRelay, VouchesAtOnceThroughAChangeOfKeyWhileTheKeysPass) {
  for (key = 1; key < 4; ++*key) {
    carry(1, none);
    EXPECT_EQ(air.vouched_until(0), now);
  }
}

TEST_F(FilteredRelay, VouchesForNothingUnderANewKeyWhileTheKeysAreInDoubt) {
  carriers = {0, 1, kKeysChannel};
  key = 1;
  carry(200, none);
  const Filter of_one_carrier = [](const auto& sent) { return keys(sent) && sent.channel == 0; };
  carry(2, of_one_carrier);
  EXPECT_EQ(air.vouched_until(0), now) << "terminals have this key";
  key = 2;
  carry(1, of_one_carrier);
  const Instant changed = now;
  for (int answers = 0; answers < 100; ++answers) {
    carry(1, of_one_carrier);
    ASSERT_LT(air.vouched_until(0), changed) << answers;
  }
}

TEST_F(FilteredRelay, NorUntilAWholeTurnOfThemHasFollowedTheirLoss) {
  key = 1;
  carry(1, none);
  carry(100, keys);
  carry(10, none);
  key = 2;
  carry(1, none);
  const Instant changed = now;
  carry(80, none);
  EXPECT_LT(air.vouched_until(0), changed);
  carry(30, none);
  EXPECT_EQ(air.vouched_until(0), now);
}

TEST_F(FilteredRelay, NorForANewSenderOfWhichItHasRepeatedNoKeys) {
  key = 1;
  carry(1, none);
  const Instant sound = now;
  now += std::chrono::minutes(1);
  carry(2, keys);
  EXPECT_LT(air.vouched_until(0), now - std::chrono::milliseconds(20));
  EXPECT_GE(air.vouched_until(0), sound);
}

TEST_F(FilteredRelay, IsHardlyHeldUpByOrdinaryLoss) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  Duration waited{};
  for (int answers = 0; answers < 100'000; ++answers) {
    carry(1, [&](const auto&) { return random() % 20 == 0; });
    waited += now - std::min(air.vouched_until(0), air.vouched_until(1));
    ASSERT_FALSE(air.drops(0) || air.drops(1) || air.keys().are_dropped());
  }
  EXPECT_EQ(air.lost_until(0), Instant());
  EXPECT_LT(waited / 100'000, std::chrono::milliseconds(10));
}

TEST(RelayAnswer, CountsEveryKindOnEveryChannel) {
  wire::RelayAnswer answer;
  for (std::uint16_t count = 0; auto& kinds : answer.vital)
    std::ranges::generate(kinds, [&] { return ++count; });
  EXPECT_EQ(wire::read_relay_answer(wire::write_relay_answer(answer)).value().vital, answer.vital);
}

TEST(RelayAnswer, ThatIsCutShortIsNone) {
  Bytes datagram = wire::write_relay_answer({.vital = {{{1, 2}}}});
  for (datagram.pop_back(); !datagram.empty(); datagram.pop_back())
    EXPECT_FALSE(wire::read_relay_answer(datagram));
}

}  // namespace
}  // namespace kestrel::uplink
