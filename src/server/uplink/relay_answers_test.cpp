#include "server/uplink/relay_answers.h"

#include <gtest/gtest.h>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

class ARelay : public testing::Test {
 protected:
  /// Of the ten packets that are sent between two reviews.
  void repeat_for(Duration span, unsigned packets) {
    for (const Instant end = now + span; now < end;) {
      answers.review();
      answers.answered({.start = start}, repeated += packets, sent += 10, now += 100ms);
    }
  }
  void hear_nothing_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 100ms, sent += 10) answers.review();
  }

  Instant now{1h};
  std::uint64_t start = 0;
  std::uint64_t repeated = 0;
  std::uint64_t sent = 0;
  RelayAnswers answers;
};

TEST_F(ARelay, ThatHasNeverAnsweredIsSilentIfAnswersAreDemanded) {
  hear_nothing_for(60s);
  EXPECT_FALSE(answers.silent());
  answers = RelayAnswers(true);
  hear_nothing_for(2s);
  EXPECT_TRUE(answers.silent());
}

TEST_F(ARelay, StaysSilentUntilItAnswers) {
  repeat_for(1s, 10);
  hear_nothing_for(500ms);
  EXPECT_FALSE(answers.silent() || answers.steady(now));
  hear_nothing_for(1h);
  EXPECT_TRUE(answers.silent());
  repeat_for(100ms, 10);
  EXPECT_FALSE(answers.silent() || answers.lossy(now) || answers.steady(now));
  repeat_for(500ms, 10);
  EXPECT_TRUE(answers.steady(now));
}

TEST_F(ARelay, IsLossyWithoutABreakWhileItRepeatsUnderHalf) {
  repeat_for(10s, 7);
  EXPECT_FALSE(answers.lossy(now));
  repeat_for(4s, 3);
  for (int step = 0; step < 100; ++step, repeat_for(100ms, 3)) ASSERT_TRUE(answers.lossy(now));
  repeat_for(4s, 10);
  EXPECT_FALSE(answers.lossy(now));
}

TEST_F(ARelay, ThatLostAnothersAirIsSuspectUntilItRepeatsThisOnes) {
  repeat_for(100ms, 3);
  answers.compare_with_others(true, false);
  for (int step = 0; step < 60; ++step, repeat_for(100ms, 3)) ASSERT_TRUE(answers.suspect(now));
  repeat_for(4s, 10);
  EXPECT_FALSE(answers.suspect(now));
}

TEST_F(ARelay, IsSuspectFromTheStartUntilItRepeatsSomeServersAir) {
  answers = RelayAnswers(true);
  RelayAnswers standbys(true);
  repeat_for(1s, 10);
  EXPECT_TRUE(answers.suspect(now) && standbys.suspect(now));
  repeat_for(2s, 10);
  standbys.compare_with_others(false, answers.repeats_air());
  EXPECT_FALSE(answers.suspect(now) || standbys.suspect(now));
}

TEST_F(ARelay, StaysSuspectHoweverLongAgoItWasLossy) {
  answers = RelayAnswers(true);
  repeat_for(3s, 10);
  repeat_for(5s, 3);
  EXPECT_TRUE(answers.suspect(now + 1h));
}

TEST_F(ARelay, ThatLostThisServersAirIsNoReasonToGiveItTheAirAgain) {
  repeat_for(5s, 3);
  const auto is_probed_for = [&](Duration span) {
    for (const Instant end = now + span; now < end;) answers.answered({}, repeated, sent, now += 100ms);
    return answers.steady(now);
  };
  EXPECT_FALSE(is_probed_for(50s));
  EXPECT_TRUE(is_probed_for(10s)) << "its way may have been mended";
  repeat_for(5s, 3);
  answers.compare_with_others(false, true);
  EXPECT_FALSE(is_probed_for(1s));
  for (int reviews = 0; reviews < 100; ++reviews) answers.compare_with_others(false, true);
  EXPECT_TRUE(is_probed_for(1s)) << "the loss may have been everybody's, and have ended";
}

TEST_F(ARelay, IsCountedThoughItsChannelIsOftenIdle) {
  for (int step = 0; step < 30; ++step) {
    sent += step % 3 == 0 ? 10 : 0;
    answers.answered({}, sent, sent, now += 100ms);
  }
  EXPECT_TRUE(answers.repeats_air());
}

TEST_F(ARelay, IsNamedToTheStandbysBeforeItFails) {
  repeat_for(3s, 10);
  hear_nothing_for(400ms);
  answers.carried_air(now);
  EXPECT_TRUE(answers.was_lossy(now) && !answers.silent());
  repeat_for(5s, 10);
  ASSERT_FALSE(answers.was_lossy(now));
  while (!answers.was_lossy(now)) repeat_for(100ms, 3);
  repeat_for(700ms, 3);
  EXPECT_FALSE(answers.lossy(now));
}

TEST_F(ARelay, IsLossyThoughItAnswersOnlyNowAndThen) {
  repeat_for(3s, 10);
  for (int round = 0; round < 8; ++round, repeat_for(100ms, 1)) hear_nothing_for(600ms);
  EXPECT_TRUE(answers.lossy(now));
}

TEST_F(ARelay, IsNotLossyForHavingRestarted) {
  repeat_for(11s, 10);
  ++start;
  sent += 200;
  for (int step = 0; step < 50; ++step, repeat_for(100ms, 10)) ASSERT_FALSE(answers.lossy(now));
}

TEST_F(ARelay, IsNotLossyForHavingRestartedInItsFirstSeconds) {
  repeat_for(1600ms, 10);
  ++start;
  sent += 200;
  for (int step = 0; step < 50; ++step, repeat_for(100ms, 10)) ASSERT_FALSE(answers.was_lossy(now));
}

TEST_F(ARelay, CarriesNothingAfterARestartUntilItsFurtherRelaysHaveAnswered) {
  answers.answered({.further = {7, 2}}, 0, 0, now);
  answers.answered({.further = {7, 1}}, 0, 0, now + 1h);
  EXPECT_TRUE(answers.channels().empty());
  RelayAnswers of_a_new_server;
  of_a_new_server.answered({.further = {7, 1}}, 0, 0, now + 1h);
  of_a_new_server.remember(answers.further());
  EXPECT_TRUE(of_a_new_server.channels().empty());
  answers.answered({.further = {7, 2}}, 0, 0, now + 1h);
  EXPECT_FALSE(answers.channels().empty());
}

TEST_F(ARelay, IsExcusedFromAChannelOnlyByAPresentAnswerOrTheSettings) {
  EXPECT_TRUE(answers.left_out().empty());
  answers.answered({.left_out = ChannelSet::only(2)}, 0, 0, now);
  EXPECT_EQ(answers.left_out(), ChannelSet::only(2));
  hear_nothing_for(2s);
  EXPECT_TRUE(answers.left_out().empty());
  EXPECT_EQ(RelayAnswers(true, ChannelSet::only(2)).left_out(), ChannelSet::every() - ChannelSet::only(2));
}

TEST_F(ARelay, WithOtherOutputsNeedsNoAnswerFromTheOldOnes) {
  answers.answered({.further = {7, 2}}, 0, 0, now);
  answers.answered({.further = {8, 0}}, 0, 0, now);
  answers.remember(wire::FurtherRelays{7, 2});
  EXPECT_FALSE(answers.channels().empty());
}

}  // namespace
}  // namespace kestrel::uplink
