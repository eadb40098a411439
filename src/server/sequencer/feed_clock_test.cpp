#include "server/sequencer/feed_clock.h"

#include <gmock/gmock.h>

#include <random>

#include "server/sequencer/simulated_clocks.h"

namespace kestrel::sequencer {
namespace {

using namespace std::chrono_literals;
using Errors = std::vector<Duration>;
using testing::HasSubstr;

constexpr Instant kStart{50h};
constexpr FeedTime kTrue{500'000h};

/// A feed whose clocks have been right for so long.
SimulatedClocks right_for(Duration span, std::size_t servers = 3) {
  SimulatedClocks feed{Errors(servers)};
  feed.run(span);
  return feed;
}

TEST(FeedClock, AMinorityThatGoesWrongMovesNothingAndStopsNobodyEvenThroughRestarts) {
  for (const Errors& errors : std::vector<Errors>{{1h, 0s, 0s}, {0s, -1h, 0s}, {0s, 8s, 0s, 8s, 0s}}) {
    SimulatedClocks feed = right_for(1s, errors.size());
    feed.set(errors);
    EXPECT_EQ(feed.run(5min), 0s);
    EXPECT_EQ(feed.doubt, "");
    feed.restart_all(3s);
    EXPECT_EQ(feed.run(1s), 0s);
    EXPECT_EQ(feed.doubt, "");
  }
}

TEST(FeedClock, OneWrongClockOfTheTwoInTouchMovesNothing) {
  for (const Duration error : {1h, -1h}) {
    SimulatedClocks feed = right_for(1s);
    feed.servers[2].up = false;
    feed.set({error, 0s, 0s});
    EXPECT_EQ(feed.run(5min), 0s);
    EXPECT_EQ(feed.doubt, "");
  }
}

TEST(FeedClock, SlewsTowardsANearMedianAtAHundredPartsPerMillion) {
  for (const int sign : {1, -1}) {
    SimulatedClocks feed = right_for(1s);
    feed.set({sign * 1h, sign * 20ms, 0s});
    EXPECT_EQ(feed.run(100s), sign * 10ms);
    EXPECT_EQ(feed.run(300s), sign * 20ms);
  }
}

TEST(FeedClock, DoesNotFollowClocksThatAreAheadForLessLongThanTheyWereRight) {
  for (const std::size_t servers : {1, 3, 5}) {
    for (const auto& [right, wrong] : {std::pair(1s, 6s), {60s, 55s}, {1h, 115s}}) {
      SimulatedClocks feed = right_for(right, servers);
      feed.set(Errors(servers, 8s));
      EXPECT_EQ(feed.run(wrong), 0s);
      EXPECT_THAT(feed.doubt, HasSubstr("8 s ahead"));
      feed.set(Errors(servers));
      EXPECT_EQ(feed.run(100ms), 0s);
      EXPECT_EQ(feed.doubt, "");
    }
  }
}

TEST(FeedClock, NeverFollowsAMajorityAheadPastAClockThatStays) {
  SimulatedClocks feed = right_for(1s);
  feed.set({1h, 1h, 0s});
  EXPECT_EQ(feed.run(1h), 0s);
  EXPECT_NE(feed.doubt, "");
}

TEST(FeedClock, StepsForwardOnceSlowClocksHaveBeenCorrected) {
  for (const std::size_t servers : {1, 3, 5}) {
    SimulatedClocks feed{Errors(servers, -12s)};
    EXPECT_EQ(feed.run(2s), -12s);
    feed.set(Errors(servers));
    EXPECT_EQ(feed.run(6s), -12s);
    EXPECT_NE(feed.doubt, "");
    EXPECT_EQ(feed.run(2s), 0s);
    EXPECT_EQ(feed.doubt, "");
  }
}

TEST(FeedClock, StepsToACorrectedMajorityUnlessAnEarlierClockStaysAndThenPublishesNothing) {
  for (const Errors& errors : std::vector<Errors>{{0s, 1h, 0s}, {0s, -12s, 100ms}, {0s, -12s, 0s, 1h, 0s}}) {
    SimulatedClocks feed{Errors(errors.size(), -12s)};
    feed.run(2s);
    feed.set(errors);
    EXPECT_EQ(feed.run(10s), std::ranges::min(errors));
    EXPECT_NE(feed.doubt, "");
  }
}

TEST(FeedClock, AServerThatTookOverASlowFeedStepsItToo) {
  SimulatedClocks feed({-12s, -12s, -12s});
  feed.run(2s);
  feed.servers[0].up = false;
  feed.set({0s, 0s, 0s});
  EXPECT_EQ(feed.run(8s), 0s);
  EXPECT_EQ(feed.doubt, "");
}

TEST(FeedClock, SpellsOfClocksThatAreAheadDoNotAddUpToATrial) {
  SimulatedClocks feed = right_for(1s);
  for (int spell = 0; spell < 100; ++spell) {
    feed.set({1h, 1h, 1h});
    ASSERT_EQ(feed.run(5s), 0s);
    feed.set({0s, 0s, 0s});
    ASSERT_EQ(feed.run(200ms), 0s);
  }
}

TEST(FeedClock, AMinorityNeverStartsIt) {
  FeedClock clock(3);
  EXPECT_FALSE(clock.may_lead(1, {}, kStart));
  EXPECT_FALSE(clock.may_lead(1, {}, kStart + 1h));
}

TEST(FeedClock, AServerThatLosesTheFirstTakeoverFollowsTheWinner) {
  FeedClock clock(3);
  const Duration offset = kTrue.time_since_epoch() - kStart.time_since_epoch() + 200ms;
  const std::vector<ServerClock> clocks{{"s0", offset}, {"s1", offset}, {"s2", offset}};
  ASSERT_TRUE(clock.may_lead(clocks.size(), {}, kStart));
  clock.review(clocks, {}, {}, kStart);
  EXPECT_FALSE(clock.read(kStart));
  clock.observe({.time = kTrue}, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(FeedClock, ComesBackFromAheadWhileStampsStillRise) {
  for (const bool restarted : {false, true}) {
    SimulatedClocks feed({1h, 1h, 1h});
    ASSERT_EQ(feed.run(5s), 1h);
    const Commit ahead = feed.last;
    feed.set({0s, 0s, 0s});
    if (restarted) feed.restart_all(1s);
    EXPECT_EQ(feed.run(3s), 0s);
    EXPECT_GT(feed.last.time, ahead.time);
    EXPECT_GT(feed.last.set_back, 59min);
    EXPECT_THAT(feed.doubt, HasSubstr("gone back"));
    feed.hand_over();
    EXPECT_EQ(feed.run(8s), 0s);
    EXPECT_EQ(feed.doubt, "");
    feed.run(1h);
    EXPECT_EQ(feed.last.time, feed.true_time());
  }
}

TEST(FeedClock, ClocksThatDisagreeAtAStartGiveTheEarliestTimeAndStopPublishing) {
  for (const Errors& errors : std::vector<Errors>{{-12s, -12s, 0s}, {12s, 12s, 0s}, {0s, 0s, -1h}}) {
    SimulatedClocks feed(errors);
    EXPECT_EQ(feed.run(100ms), std::ranges::min(errors));
    EXPECT_EQ(feed.run(1h), std::ranges::min(errors));
    EXPECT_NE(feed.doubt, "");
    feed.set({0s, 0s, 0s});
    EXPECT_EQ(feed.run(FeedClock::kMostTrial + 1s), 0s);
    EXPECT_EQ(feed.doubt, "");
  }
}

TEST(FeedClock, ASynchronisedMajorityOutranksTheRest) {
  SimulatedClocks feed({0s, 0s, -1h});
  feed.servers[0].synchronised = feed.servers[1].synchronised = true;
  EXPECT_EQ(feed.run(1min), 0s);
  EXPECT_EQ(feed.doubt, "");
}

TEST(FeedClock, AStartWaitsForTheLastClockWhichHasASayHoweverLateItComes) {
  for (const Duration late : {10s, 200s}) {
    SimulatedClocks feed({0s, 0s, -1h});
    feed.servers[2].up = false;
    feed.run(FeedClock::kStartWait - 100ms);
    EXPECT_EQ(feed.last.time, FeedTime());
    EXPECT_EQ(feed.run(late), 0s);
    feed.restart(2);
    EXPECT_EQ(feed.run(3s), -1h);
    EXPECT_NE(feed.doubt, "");
  }
}

TEST(FeedClock, AClockThatJoinsLateStopsNothingIfItCannotBeRight) {
  for (const bool others_have_ntp : {false, true}) {
    SimulatedClocks feed({0s, 0s, others_have_ntp ? -1h : -500'000h});
    feed.servers[0].synchronised = feed.servers[1].synchronised = others_have_ntp;
    feed.servers[2].up = false;
    feed.run(200s);
    feed.restart(2);
    EXPECT_EQ(feed.run(5min), 0s);
    EXPECT_EQ(feed.doubt, "");
  }
}

TEST(FeedClock, AFlatBatteryAtARestartOfAllStopsNoPublishing) {
  SimulatedClocks feed = right_for(5min);
  feed.set({0s, 0s, -24h});
  feed.restart_all(3s);
  feed.run(5min);
  EXPECT_EQ(feed.doubt, "");
  EXPECT_EQ(feed.error(), 0s);
}

TEST(FeedClock, AStampThatHasStalledAheadExcusesNoClockAtARestartOfAll) {
  SimulatedClocks feed({1h, 1h, 1h});
  feed.run(5s);
  feed.set({0s, 0s, 0s});
  ASSERT_EQ(feed.run(1min), 0s);
  feed.set({1h, 1h, 0s});
  feed.restart_all(3s);
  EXPECT_EQ(feed.run(5min), 0s);
}

TEST(FeedClock, TheOnlySynchronisedClockIsHeardHoweverLateItJoinsOrIsSet) {
  for (const bool joins : {true, false}) {
    SimulatedClocks feed({1h, 1h, 1h});
    feed.servers[2].up = !joins;
    ASSERT_EQ(feed.run(200s), 1h);
    feed.set({1h, 1h, 0s});
    feed.servers[2].synchronised = true;
    if (joins) feed.restart(2);
    EXPECT_EQ(feed.run(5s), 0s);
    EXPECT_EQ(feed.run(5min), 0s);
    EXPECT_NE(feed.doubt, "");
  }
}

TEST(FeedClock, TheOnlyRightClockIsHeardWhenItJoinsASettledFeed) {
  SimulatedClocks feed({1h, 1h, 0s});
  feed.servers[2].up = false;
  feed.run(200s);
  feed.restart(2);
  EXPECT_EQ(feed.run(5min), 0s);
  EXPECT_NE(feed.doubt, "");
}

TEST(FeedClock, AStandbyIgnoresEntriesThatArriveLate) {
  FeedClock clock(3);
  clock.note_wall_clock(kTrue, kStart);
  clock.observe({.time = kTrue}, kStart + 2ms);
  clock.observe({.time = kTrue + 25ms}, kStart + 10s);
  EXPECT_NEAR(seconds(clock.read(kStart + 10s).value_or(FeedTime()) - kTrue), 10, 0.006);
}

TEST(FeedClock, AStandbyKeepsNothingThatItsLocalTimeGainsInASlew) {
  FeedClock clock(3);
  Instant local = kStart;
  for (Duration since{}; since < 72s; since += 24ms, local += 26ms) {
    clock.note_wall_clock(kTrue - 6s + (local - kStart), local);
    clock.observe({.time = kTrue + since}, local);
    ASSERT_EQ(clock.read(local), kTrue + since);
  }
}

TEST(FeedClock, KeepsUpWithTheLatestReadingButNoneFromBeforeAStepBack) {
  FeedClock clock(3);
  clock.observe({.time = kTrue + 1h}, kStart);
  clock.observe({.time = kTrue + 1h, .lead = 1h, .set_back = 1h}, kStart);
  clock.keep_up_with(kTrue + 1h, {}, kStart);
  clock.keep_up_with(kTrue - 1s, 1h, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
  clock.keep_up_with(kTrue + 3s, 1h, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue + 3s);
  EXPECT_FALSE(clock.may_lead(2, {.set_back = 2h}, kStart)) << "it has missed a step back";
}

/// Sets any of the clocks to any error, and stops, restarts and deposes servers.
class ClockHistory {
 public:
  explicit ClockHistory(std::uint64_t seed) : feed(Errors(seed % 3 * 2 + 1)), random_(seed) {}

  /// With `spared`, the first server stays up and keeps the right time.
  void disturb(bool spared) {
    const std::size_t count = feed.servers.size();
    const std::size_t one = random_() % count;
    const std::uint64_t choice = random_() % 10;
    if (choice < 5) {
      const Duration error = kErrors.at(random_() % kErrors.size());
      for (auto& server : feed.servers)
        server.error = choice < 2 || random_() % 2 == 0 ? error : server.error;
    }
    if (choice == 5) feed.servers[one].up = false;
    if (choice == 6) feed.restart(one);
    if (choice == 7) feed.restart_all(1s * (random_() % 30));
    if (choice == 8) feed.hand_over();
    if (choice == 9) feed.set(Errors(count));
    if (!spared) return;
    feed.servers[0].error = {};
    if (!feed.servers[0].up) feed.restart(0);
  }

  void run(const std::function<void()>& check) {
    for (auto left = random_() % 8 == 0 ? random_() % 2000 : random_() % 150; left > 0; --left) {
      const Commit before = feed.last;
      if (!feed.tick(random_() % 50 == 0)) continue;
      ASSERT_GT(feed.last.time, before.time);
      ASSERT_GE(std::pair(feed.last.set_back, feed.last.reading()),
                std::pair(before.set_back, before.reading()));
      ASSERT_NO_FATAL_FAILURE(check());
    }
  }

  SimulatedClocks feed;

 private:
  static constexpr std::array<Duration, 9> kErrors{0s, 3s, -3s, 8s, -8s, 12s, -12s, 1h, -1h};
  std::mt19937_64 random_;
};

TEST(FeedClock, WhileOneClockIsRightNoHistoryPutsItAheadAndNoneThatItKnowsOfIsPublishedBehind) {
  std::size_t published = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ClockHistory history(seed);
    const SimulatedClocks& feed = history.feed;
    for (int event = 0; event < 30; ++event) {
      history.disturb(true);
      ASSERT_NO_FATAL_FAILURE(history.run([&] {
        ASSERT_LE(feed.error(), 1ms);
        if (!feed.doubt.empty()) return;
        ++published;
        ASSERT_GE(feed.error(), -kMostClockSkew);
      })) << "seed "
          << seed << ", event " << event;
    }
  }
  EXPECT_GT(published, 100'000U);
}

TEST(FeedClock, AfterAnyHistoryItHealsOnceTheClocksAreRight) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ClockHistory history(seed);
    SimulatedClocks& feed = history.feed;
    for (int event = 0; event < 30; ++event) {
      history.disturb(false);
      ASSERT_NO_FATAL_FAILURE(history.run([&] {
        const auto backs_it = [&](const SimulatedClocks::Server& server) {
          return server.up && std::chrono::abs(server.error - feed.error()) <= kMostClockSkew + 1ms;
        };
        ASSERT_TRUE(!feed.doubt.empty() || std::ranges::any_of(feed.servers, backs_it));
      })) << "seed "
          << seed << ", event " << event;
    }
    feed.set(Errors(feed.servers.size()));
    for (std::size_t server = 0; server < feed.servers.size(); ++server) {
      if (!feed.servers[server].up) feed.restart(server);
    }
    // A step that was already on trial may come first.
    ASSERT_LE(feed.run(2 * FeedClock::kBackWait + 1s), FeedClock::kAgreement) << "seed " << seed;
    ASSERT_NEAR(seconds(feed.run(FeedClock::kMostTrial + 10s)), 0, 0.001) << "seed " << seed;
    ASSERT_EQ(feed.doubt, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::sequencer
