#include "server/uplink/owed_air.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/record/keys_channel.h"
#include "format/wire/packet.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;
using wire::Flow;

/// The relay is one round away, and `passes` stands for the way to it.
class AirForARelay : public testing::Test {
 protected:
  AirForARelay() { owed.configure({.most_loss = 0.15, .turn_of_keys = 2s, .releases_lost_pages = true}); }

  std::shared_ptr<Parcel> send(Flow flow, ChannelIndex channel = 0) {
    Bytes body(100);
    Writer(body).fixed(key.value_or(0));
    const std::uint8_t flag = key && flow != Flow::kKeys ? wire::kEncipheredFlag : 0;
    const wire::PacketId id{static_cast<Flow>(static_cast<std::uint8_t>(flow) | flag), 1, ++number};
    Bytes datagram = wire::write_packet({id, body, channel});
    const auto parcel = std::make_shared<Parcel>(Parcel{wire::name_of(datagram).value(), datagram, 1});
    owed.sent(parcel, true, now);
    carry(datagram);
    return parcel;
  }
  void carry(const Bytes& datagram) {
    const auto flow = static_cast<Flow>(datagram[wire::kFlowOffset] % wire::kEncipheredFlag);
    if (passes(flow, wire::channel_of(datagram).value())) repeated.insert(wire::name_of(datagram).value());
  }
  Parcels answer() {
    wire::RelayAnswer said;
    for (const wire::PacketName name : repeated) said.repeated.push_back({name, name + 1});
    return owed.answered(said, now += 20ms);
  }
  void air_for(Duration span) {
    for (const Instant end = now + span; now < end;) {
      for (const Bytes& datagram : owed.take_due(SIZE_MAX, now)) carry(datagram);
      for (const ChannelIndex channel : ChannelSet::first(2)) {
        for (const Flow flow : {Flow::kSeals, Flow::kReportRows, Flow::kLongSums, Flow::kBulk})
          send(flow, channel);
      }
      for (const ChannelIndex carrier : {ChannelIndex{0}, kKeysChannel}) {
        if (key) send(Flow::kKeys, carrier);
      }
      answer();
    }
  }
  void drop(Flow dropped) {
    passes = [dropped](Flow flow, ChannelIndex) { return flow != dropped; };
  }
  void drop_nothing() { drop(Flow::kManifests); }
  [[nodiscard]] bool is_up_to_date(ChannelIndex channel = 0) const {
    return owed.vouched_until(channel) == now - 20ms;
  }

  OwedAir owed;
  Instant now{1h};
  std::uint32_t number = 0;
  std::optional<std::uint16_t> key;
  std::function<bool(Flow, ChannelIndex)> passes = [](Flow, ChannelIndex) { return true; };
  std::set<wire::PacketName> repeated;
};

TEST_F(AirForARelay, IsNotVouchedForPastARowThatIsOwedHoweverManySumsCome) {
  air_for(1s);
  EXPECT_TRUE(is_up_to_date());
  drop(Flow::kReportRows);
  const Instant first = now;
  air_for(1900ms);
  EXPECT_LT(owed.vouched_until(0), first);
  EXPECT_TRUE(owed.is_behind(0, now));
  air_for(200ms);
  EXPECT_GE(owed.lost_until(0), first);
}

TEST_F(AirForARelay, NeedsNoSumOrPage) {
  passes = [](Flow flow, ChannelIndex) { return flow < Flow::kShortSums; };
  air_for(3s);
  EXPECT_TRUE(is_up_to_date());
  EXPECT_EQ(owed.lost_until(0), Instant());
}

TEST_F(AirForARelay, IsSentAgainOnlyWhileATerminalCouldUseIt) {
  for (const Duration fade : {900ms, 1100ms}) {
    const Instant first = now;
    drop(Flow::kSeals);
    air_for(fade);
    drop_nothing();
    air_for(2s);
    EXPECT_EQ(owed.lost_until(0) >= first, fade > OwedAir::kWorthSendingAgain);
    EXPECT_TRUE(is_up_to_date());
  }
}

TEST_F(AirForARelay, ComesTooLateIfItIsOvertakenByMoreThanATerminalWaits) {
  for (const Duration delay : {400ms, 600ms}) {
    drop(Flow::kReportRows);
    const std::shared_ptr<Parcel> row = send(Flow::kReportRows);
    for (const Instant end = now + delay; now < end; answer()) send(Flow::kSeals);
    repeated.insert(row->name);
    answer();
    EXPECT_EQ(owed.vouch(0, {}, now).came_too_late == now, delay == 600ms);
  }
}

TEST_F(AirForARelay, DoesNotComeTooLateForBeingTheSpareOfASealThatIsSentAgain) {
  drop(Flow::kSeals);
  const std::shared_ptr<Parcel> seal = send(Flow::kSeals);
  owed.sent(seal, true, now);
  drop_nothing();
  for (const Instant end = now + 600ms; now < end; answer()) send(Flow::kSeals);
  carry(owed.take_due(1, now).at(0));
  answer();
  EXPECT_EQ(owed.vouch(0, {}, now).came_too_late, Instant());
}

TEST_F(AirForARelay, IsNotSentAgainToOneThatIsDown) {
  passes = [](Flow, ChannelIndex) { return false; };
  air_for(500ms);
  EXPECT_TRUE(owed.take_due(SIZE_MAX, now + 200ms).empty());
  EXPECT_TRUE(owed.is_held_up(now));
}

TEST_F(AirForARelay, IsVouchedForOnEachChannelSeparately) {
  passes = [](Flow, ChannelIndex channel) { return channel == 0; };
  air_for(3s);
  EXPECT_TRUE(is_up_to_date(0) && !owed.drops(0));
  EXPECT_TRUE(!is_up_to_date(1) && owed.drops(1));
  drop_nothing();
  air_for(20ms);
  EXPECT_FALSE(owed.drops(1));
}

TEST_F(AirForARelay, ReachesTheMonitorsAsItIsNamedButForAFewLostPages) {
  passes = [](Flow, ChannelIndex channel) { return channel == 0; };
  send(Flow::kBulk, 1);
  now += 1s;
  for (const Flow flow : {Flow::kSeals, Flow::kReportRows, Flow::kShortSums, Flow::kKeys}) send(flow, 1);
  const Parcels wanted{send(Flow::kBulk, 1), send(Flow::kSeals, 0)};
  EXPECT_EQ(answer(), wanted);
}

TEST_F(AirForARelay, HasThePagesOfAShortHoleSentAgainIfTheMonitorsCannotMissThem) {
  struct Case {
    Duration hole;
    std::size_t awaited;  ///< By the monitors.
    bool goes_again;
  };
  for (const auto& [hole, awaited, goes_again] :
       {Case{40ms, 0, false}, {600ms, 0, true}, {600ms, 1, false}, {1500ms, 0, false}}) {
    air_for(3s);
    passes = [](Flow, ChannelIndex) { return false; };
    const std::shared_ptr<Parcel> first = send(Flow::kBulk);
    first->awaited = awaited;
    air_for(hole);
    const std::shared_ptr<Parcel> last = send(Flow::kBulk);
    drop_nothing();
    air_for(200ms);
    EXPECT_EQ(repeated.contains(first->name), goes_again) << seconds(hole);
    EXPECT_EQ(repeated.contains(last->name), goes_again || awaited > 0) << seconds(hole);
  }
}

TEST_F(AirForARelay, HasItsReportsSentAgainBeforeAnyPage) {
  air_for(1s);
  passes = [](Flow, ChannelIndex) { return false; };
  send(Flow::kBulk)->awaited = 0;
  now += 300ms;
  const std::shared_ptr<Parcel> row = send(Flow::kReportRows);
  now += 100ms;
  drop_nothing();
  send(Flow::kSeals);
  answer();
  EXPECT_EQ(owed.take_due(1, now), std::vector<Bytes>{row->datagram});
  EXPECT_EQ(owed.take_due(1, now).size(), 1);
}

TEST_F(AirForARelay, IsNotTakenToBeFarAwayForAPageThatTheMonitorsHadSentAgain) {
  air_for(1s);
  drop(Flow::kBulk);
  const std::shared_ptr<Parcel> page = send(Flow::kBulk);
  drop_nothing();
  air_for(800ms);
  owed.sent(std::make_shared<Parcel>(*page), true, now);
  carry(page->datagram);
  answer();
  drop(Flow::kSeals);
  air_for(100ms);
  EXPECT_TRUE(owed.is_behind(0, now));
}

TEST_F(AirForARelay, IsReleasedOnceAsManyHaveNamedItAsAreAwaited) {
  const std::shared_ptr<Parcel> parcel = send(Flow::kSeals);
  parcel->awaited = 2;
  EXPECT_TRUE(answer().empty());
  for (const std::size_t released : {1, 0}) {
    OwedAir other;
    other.sent(parcel, true, now);
    EXPECT_EQ(other.answered({.repeated = {{parcel->name, parcel->name + 1}}}, now).size(), released);
  }
}

TEST_F(AirForARelay, KeepsLosingThroughMoreLossThanPagesBearButNotForOneOutage) {
  const auto lose_one_in = [&](int count) {
    passes = [count, sent = 0](Flow, ChannelIndex) mutable { return ++sent % count != 0; };
  };
  lose_one_in(11);
  air_for(3s);
  passes = [](Flow, ChannelIndex) { return false; };
  air_for(500ms);
  for (drop_nothing(); now < Instant(1h + 6s); air_for(20ms)) ASSERT_FALSE(owed.keeps_losing());
  lose_one_in(5);
  air_for(2500ms);
  EXPECT_TRUE(owed.keeps_losing());
}

TEST_F(AirForARelay, IsVouchedForAtOnceThroughAChangeOfKeyWhileTheKeysPass) {
  key = 1;
  air_for(40ms);
  for (key = 2; key < 4; ++*key) {
    air_for(20ms);
    EXPECT_TRUE(is_up_to_date());
  }
}

TEST_F(AirForARelay, IsNotVouchedForUnderANewKeyWhileKeysAreOwed) {
  key = 1;
  air_for(1s);
  drop(Flow::kKeys);
  air_for(100ms);
  EXPECT_TRUE(is_up_to_date());
  key = 2;
  const Instant changed = now;
  air_for(500ms);
  EXPECT_LT(owed.vouched_until(0), changed);
}

TEST_F(AirForARelay, IsLostUnderANewKeyUntilAWholeTurnOfKeysHasFollowedTheirLoss) {
  key = 1;
  air_for(1s);
  drop(Flow::kKeys);
  air_for(3s);
  EXPECT_TRUE(owed.drops_keys());
  key = 2;
  const Instant changed = now;
  drop_nothing();
  air_for(2s);
  EXPECT_LT(owed.vouched_until(0), changed);
  air_for(2s);
  EXPECT_TRUE(is_up_to_date() && !owed.drops_keys());
  EXPECT_GT(owed.lost_until(0), changed + 2s);
}

TEST_F(AirForARelay, IsNotVouchedForUnderANewKeyByAnotherCarriersKeys) {
  key = 1;
  air_for(1s);
  passes = [](Flow flow, ChannelIndex carrier) { return flow != Flow::kKeys || carrier != 0; };
  air_for(100ms);
  key = 2;
  const Instant changed = now;
  for (air_for(20ms); now < changed + 6s; air_for(20ms)) ASSERT_LT(owed.vouched_until(0), changed);
  EXPECT_TRUE(owed.drops_keys());
}

TEST_F(AirForARelay, IsHardlyHeldUpByOrdinaryLoss) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  passes = [&](Flow, ChannelIndex) { return random() % 20 != 0; };
  constexpr int kAnswers = 1000;
  Duration waited{};
  for (int answers = 0; answers < kAnswers; ++answers) {
    air_for(20ms);
    waited += now - 20ms - owed.vouched_until(0);
    ASSERT_FALSE(owed.drops(0) || owed.keeps_losing());
  }
  EXPECT_LT(waited / kAnswers, 10ms);
}

TEST_F(AirForARelay, IsNotVouchedForANewSenderOfWhichItHasRepeatedNoKeys) {
  key = 1;
  drop(Flow::kKeys);
  const Instant first = now;
  air_for(1s);
  EXPECT_LT(owed.vouched_until(0), first);
  const std::shared_ptr<Parcel> seal = send(Flow::kSeals);
  EXPECT_EQ(std::ranges::count(answer(), seal), 0) << "the monitors must not hear it either";
}

TEST(RelayAnswer, IsNewsOnlyIfItIsLaterThanTheLast) {
  OwedAir owed;
  EXPECT_TRUE(owed.is_news({.start = 5, .serial = 9}));
  EXPECT_FALSE(owed.is_news({.start = 5, .serial = 9}) || owed.is_news({.start = 5, .serial = 8}));
  EXPECT_TRUE(owed.is_news({.start = 2, .serial = 1}));
  owed.is_news({.start = 1, .serial = 7});
  EXPECT_TRUE(owed.is_news({.start = 2, .serial = 2})) << "a late answer from before must not silence it";
}

TEST(RelayAnswer, IsReadAsItWasWrittenAndIsNoneIfCutShort) {
  const wire::RelayAnswer answer{9,
                                 300,
                                 ChannelSet::first(3),
                                 ChannelSet::only(5),
                                 {7, 2},
                                 {{0, 4}, {6, 7}, {1ULL << 55U, 1ULL << 56U}}};
  Bytes datagram = wire::write_relay_answer(answer);
  EXPECT_EQ(wire::read_relay_answer(datagram), answer);
  EXPECT_TRUE(answer.names(3) && !answer.names(4) && !answer.names(5) && answer.names(6) && !answer.names(7));
  while (!datagram.empty()) {
    datagram.pop_back();
    EXPECT_FALSE(wire::read_relay_answer(datagram));
  }
}

}  // namespace
}  // namespace kestrel::uplink
