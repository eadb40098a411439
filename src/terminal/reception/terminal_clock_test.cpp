#include "terminal/reception/terminal_clock.h"

#include <gtest/gtest.h>

#include <random>

#include "expected_failure.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOldest = 10s;
constexpr Duration kBound = 2s;

/// A terminal's clocks and a link, around a feed that keeps true time.
class Machine {
 public:
  explicit Machine(Duration error = {}, bool is_synchronised = false)
      : synchronised(is_synchronised), wall_offset_(kTrueOffset + error) {
    restart();
  }

  void restart() {
    clock.emplace(settings, remembered, local_, wall());
    started = now;
  }

  void wait(Duration span) {
    now += span;
    local_ += span + (synchronised ? Duration::zero() : span / 1'000'000 * parts_per_million);
  }

  void listen(Duration span) {
    for (const FeedTime end = now + span; now < end;) {
      wait(1s);
      clock->observe_wall(local_, wall(), synchronised ? std::optional<Duration>(20ms) : std::nullopt);
      head = now - lag;
      clock->observe_air(head, local_, kOldest);
      if (!answers()) continue;
      remembered.lineage = 1;
      remembered.floor = head;
      clock->remember(remembered, local_, wall());
    }
  }

  /// As for a virtual machine whose boot clock stands still.
  void pause(Duration span) {
    now += span;
    step_wall(span);
    clock->observe_wall(local_, wall(), std::nullopt);
  }

  void step_wall(Duration step) { wall_offset_ += step; }
  [[nodiscard]] FeedTime wall() const { return FeedTime(local_.time_since_epoch() + wall_offset_); }
  [[nodiscard]] double age() const { return seconds(clock->age(head, local_)); }
  [[nodiscard]] bool answers() const {
    return clock->agreed() && clock->age(head, local_) + clock->doubt() <= kOldest &&
           head > clock->earliest_answer();
  }

  static constexpr Duration kTrueOffset = 500'000h;
  CoreSettings settings;
  Remembered remembered;
  bool synchronised;
  std::int64_t parts_per_million = 0;
  Duration lag{};
  FeedTime now{kTrueOffset};
  FeedTime started;
  FeedTime head;
  std::optional<TerminalClock> clock;

 private:
  Instant local_;
  Duration wall_offset_;
};

class ExactClock : public testing::TestWithParam<bool> {
 protected:
  Machine machine{0s, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Terminal, ExactClock, testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Synchronised" : "FreeRunning"; });

TEST_P(ExactClock, ForgivesNothingThroughRestarts) {
  for (int restart = 1; restart <= 8; ++restart) {
    machine.lag = restart * 1500ms;
    machine.restart();
    machine.listen(30s);
    EXPECT_NEAR(machine.age(), seconds(machine.lag), 0.01);
    EXPECT_EQ(machine.answers(), machine.lag + kBound <= kOldest);
  }
  machine.lag = {};
  machine.listen(1s);
  EXPECT_TRUE(machine.answers());
}

TEST_P(ExactClock, ForgivesNothingThroughASilenceAndNeverALineThatIsTooLate) {
  machine.listen(10s);
  machine.wait(14h);
  machine.lag = 14s;
  machine.listen(24h);
  EXPECT_NEAR(machine.age(), 14, 0.01);
  EXPECT_FALSE(machine.answers());
}

TEST_P(ExactClock, NeverForgivesADelayThatCameSuddenly) {
  machine.listen(5min);
  machine.lag = 6s;
  for (int day = 0; day < 3; ++day) {
    machine.listen(24h);
    machine.restart();
  }
  machine.listen(1min);
  EXPECT_NEAR(machine.age(), 6, 0.2);
  EXPECT_TRUE(machine.answers());
}

TEST_P(ExactClock, AWideBoundHidesNoLag) {
  machine.settings.clock_bound = 30s;
  machine.lag = 25s;
  machine.restart();
  machine.listen(5min);
  EXPECT_NEAR(machine.age(), 25, 0.01);
  EXPECT_EQ(machine.clock->doubt(), GetParam() ? kBound : 30s);
}

TEST_P(ExactClock, FollowsAFeedThatStepsForwardToTheRightTime) {
  machine.lag = 12s;
  machine.listen(20s);
  EXPECT_FALSE(machine.answers());
  machine.lag = {};
  machine.listen(1s);
  EXPECT_TRUE(machine.answers());
}

TEST_P(ExactClock, StartsAfreshAndChecksAgainInEachLineage) {
  machine.listen(10s);
  machine.lag = -1h;
  machine.listen(2h);
  for (const Duration lag : {0h, -1h, 0h, 1h, 0h}) {
    machine.clock->begin_lineage();
    machine.lag = lag;
    machine.listen(1s);
    EXPECT_EQ(machine.answers(), lag == 0h);
  }
  EXPECT_NEAR(machine.age(), 0, 0.05);
}

TEST(TerminalClock, AnswersOnceAWrongClockHasBeenCorrected) {
  for (const bool by_ntp : {false, true}) {
    for (const Duration error : {-10s, -3600s, -5s, 5s, 10s, 3600s}) {
      Machine machine(error);
      machine.listen(3s);
      machine.step_wall(-error);
      machine.synchronised = by_ntp;
      machine.listen(1s);
      EXPECT_TRUE(machine.answers()) << seconds(error);
      EXPECT_NEAR(machine.age(), 0, 0.01);
      EXPECT_NEAR(seconds(machine.remembered.clock_correction), 0, 0.01);
    }
  }
}

TEST(TerminalClock, ACorrectionRevealsTheLagThatASlowClockHid) {
  Machine machine(-14s);
  machine.lag = 14s;
  machine.listen(10s);
  machine.step_wall(14s);
  machine.listen(1s);
  EXPECT_FALSE(machine.answers());
}

TEST(TerminalClock, AWrongStepForwardStopsATerminalOnlyUntilItIsPutBack) {
  for (const Duration error : {0s, 3s, 30s, -3s, -30s, -780s}) {
    for (const Duration step : {12s, 100s, 170s, 500s, 36'000s}) {
      for (const int steps : {1, 2}) {
        SCOPED_TRACE(testing::Message() << seconds(error) << ' ' << seconds(step) << ' ' << steps);
        Machine machine(error);
        machine.remembered.clock_correction = -error;
        machine.restart();
        machine.listen(10s);
        for (int taken = 0; taken < steps; ++taken) {
          machine.step_wall(step);
          machine.listen(5min);
          EXPECT_GE(machine.age(), seconds(step + std::min(error, Duration::zero())) - 0.1);
        }
        machine.step_wall(-steps * step);
        machine.listen(1s);
        EXPECT_TRUE(machine.answers());
        EXPECT_NEAR(machine.age(), 0, 0.2);
      }
    }
  }
}

TEST(TerminalClock, AStepForwardNeedNotBePutBackExactlyAndThenHidesNoLag) {
  for (const Duration too_far : {1s, 5s, 3600s}) {
    Machine machine;
    machine.listen(10s);
    machine.step_wall(1h);
    machine.listen(10s);
    EXPECT_FALSE(machine.answers());
    machine.step_wall(-1h - too_far);
    machine.listen(1s);
    EXPECT_TRUE(machine.answers()) << seconds(too_far);
    machine.lag = 14s;
    machine.listen(1s);
    EXPECT_NEAR(machine.age(), 14, 0.01) << seconds(too_far);
  }
}

TEST(TerminalClock, APauseThatOnlyTheWallClockCountsShowsAsAgeAtOnce) {
  for (const Duration correction : {0s, 600s}) {
    for (const Duration pause : {100s, 170s, 400s, 36'000s}) {
      Machine machine(-correction);
      machine.remembered.clock_correction = correction;
      machine.restart();
      machine.listen(10s);
      machine.pause(pause);
      EXPECT_FALSE(machine.answers()) << seconds(correction) << ' ' << seconds(pause);
      machine.listen(1s);
      EXPECT_TRUE(machine.answers()) << seconds(correction) << ' ' << seconds(pause);
    }
  }
}

TEST(TerminalClock, AStepThatComesJustBeforeASaveIsNoCorrection) {
  TerminalClock clock({}, {}, Instant(), FeedTime());
  Remembered remembered;
  clock.remember(remembered, Instant(), FeedTime(170s));
  EXPECT_EQ(remembered.clock_correction, 0s);
}

TEST(TerminalClock, AWrongStepBackNeitherStopsARunningTerminalNorHidesALag) {
  Machine machine;
  machine.listen(10s);
  for (const Duration step : {-1h, -1h, 2h}) {
    machine.step_wall(step);
    machine.listen(1s);
    EXPECT_TRUE(machine.answers());
  }
  machine.step_wall(-14s);
  machine.listen(1s);
  machine.lag = 14s;
  machine.listen(5min);
  EXPECT_FALSE(machine.answers());
  machine.restart();
  machine.listen(5min);
  EXPECT_FALSE(machine.answers());
}

TEST(TerminalClock, AnswersAfterAWeekendOfDriftAndForgivesItGradually) {
  for (const bool switched_off : {false, true}) {
    for (const int drift : {30, -30, -200}) {
      Machine machine;
      machine.parts_per_million = drift;
      for (int week = 0; week < 4; ++week) {
        machine.listen(12h);
        EXPECT_LT(machine.age(), 0.05);
        machine.wait(64h);
        if (switched_off) machine.restart();
        machine.listen(2min);
        EXPECT_TRUE(machine.answers());
        EXPECT_NEAR(machine.age(), drift > 0 ? 6.9 : 0, 0.1);
      }
    }
  }
}

TEST(TerminalClock, IsNeitherStaleNorFooledAfterNinetyDaysOfDriftAndNightlySilence) {
  for (const int drift : {100, -100}) {
    Machine machine;
    machine.parts_per_million = drift;
    for (int day = 0; day < 90; ++day) {
      machine.wait(14h);
      if (day % 2 == 1) machine.restart();
      machine.listen(10s);
      ASSERT_TRUE(machine.answers()) << "on day " << day;
      machine.listen(10h);
      ASSERT_LT(machine.age(), 0.05) << "on day " << day;
    }
    machine.lag = 30s;
    machine.listen(1s);
    EXPECT_FALSE(machine.answers());
  }
}

TEST(TerminalClock, ASlowClockDoesNotWearALagAway) {
  Machine machine;
  machine.parts_per_million = -200;
  machine.listen(5min);
  machine.lag = 14s;
  machine.listen(24h);
  EXPECT_NEAR(machine.age(), 14, 0.1);
}

TEST(TerminalClock, KeepsItsCorrectionThroughALeapSecondAndANewLineageButNotOnceSynchronised) {
  Machine machine;
  machine.parts_per_million = 200;
  machine.listen(72h);
  machine.step_wall(-1s);
  machine.listen(1s);
  machine.clock->begin_lineage();
  machine.listen(1s);
  EXPECT_LT(machine.age(), 0.05);

  machine.remembered.clock_correction = -14s;
  machine.step_wall(machine.now - machine.wall());
  machine.synchronised = true;
  machine.lag = 14s;
  machine.restart();
  machine.listen(1s);
  EXPECT_NEAR(machine.age(), 14, 0.01);
}

TEST(TerminalClock, GivesBackWhatItLearntFromAFeedThatWasAhead) {
  for (const Duration error : {0s, 30s, -30s}) {
    for (const bool restarted : {false, true}) {
      Machine machine(error);
      machine.remembered.clock_correction = -error;
      machine.restart();
      machine.clock->follow({});
      machine.listen(1min);
      machine.lag = -9s;
      machine.listen(12h);
      if (restarted) machine.restart();
      machine.lag = {};
      machine.clock->follow(9s);
      machine.listen(3s);
      EXPECT_TRUE(machine.answers()) << seconds(error);
      EXPECT_NEAR(machine.age(), 0, 0.01) << seconds(error);
    }
  }
}

TEST(TerminalClock, AnswersAgainOnceAFeedThatWasAheadWithItIsSetBack) {
  Machine machine(30s);
  machine.remembered.clock_correction = -30s;
  machine.remembered.lineage = 1;
  machine.remembered.floor = machine.now;
  machine.lag = -20s;
  machine.restart();
  machine.clock->follow({});
  machine.listen(1min);
  machine.lag = {};
  machine.clock->follow(20s);
  machine.listen(10min);
  expect_failure("stale until it is set", [&] { EXPECT_TRUE(machine.answers()) << "stale until it is set"; });
}

TEST(TerminalClock, AClockThatIsSetRightShowsALagOfAnyLength) {
  const auto answers_once_set = [](Duration lag) {
    Machine machine(-lag);
    machine.lag = lag;
    machine.listen(1min);
    machine.step_wall(lag);
    machine.listen(20s);
    return machine.answers();
  };
  for (const Duration lag : {100s, 170s, 36'000s}) EXPECT_FALSE(answers_once_set(lag)) << seconds(lag);
}

TEST(TerminalClock, DoesNotTakeAnIgnoredStepForTimeLearntFromTheFeed) {
  Machine machine;
  machine.clock->follow({});
  machine.listen(1min);
  machine.step_wall(-5h);
  machine.listen(1min);
  machine.restart();
  machine.lag = 20s;
  for (const SetBack set_back : {6s, 12s}) {
    machine.clock->follow(set_back);
    machine.listen(3s);
    EXPECT_NEAR(machine.age(), 20, 0.01);
  }
}

TEST(TerminalClock, AnIgnoredStepHidesNoLagAfterARestartWhetherOrNotItWasUndone) {
  for (const Duration step : {170s, -170s}) {
    for (const bool undone : {false, true}) {
      for (const Duration lag : {20s, 90s, 168s}) {
        Machine machine;
        machine.listen(10s);
        machine.step_wall(step);
        machine.listen(10s);
        if (undone) machine.step_wall(-step);
        machine.wait(5min);
        machine.lag = lag;
        machine.restart();
        machine.listen(5min);
        EXPECT_FALSE(machine.answers()) << seconds(step) << ' ' << undone << ' ' << seconds(lag);
      }
    }
  }
}

TEST(TerminalClock, CountsTheKernelsErrorAndDisbelievesALargeOne) {
  TerminalClock clock({.clock_bound = 100ms}, {}, Instant(), FeedTime());
  clock.observe_wall(Instant(), FeedTime(), 700ms);
  EXPECT_EQ(clock.doubt(), 700ms);
  clock.observe_wall(Instant(), FeedTime(), 15s);
  EXPECT_FALSE(clock.synchronised());
}

/// Lags, silences, restarts from any folder and new lineages, in any order.
class RandomHistory {
 public:
  RandomHistory(std::uint64_t seed, Machine& machine) : random_(seed), machine_(machine) {}

  Duration up_to(Duration most) {
    return Duration(std::uniform_int_distribution<Duration::rep>(0, most.count())(random_));
  }

  void disturb() {
    folders_.push_back(machine_.remembered);
    const std::uint64_t choice = random_() % 8;
    if (choice == 0) machine_.lag = {};
    if (choice == 1) machine_.lag = up_to(20s);
    if (choice == 2) machine_.lag += up_to(2s);
    if (choice == 3 || choice == 4) machine_.wait(up_to(72h));
    if (choice == 5) machine_.remembered = folders_[random_() % folders_.size()];
    if (choice >= 4 && choice <= 6) machine_.restart();
    if (choice == 7) machine_.clock->begin_lineage();
  }

 private:
  std::mt19937_64 random_;
  Machine& machine_;
  std::vector<Remembered> folders_;
};

TEST(TerminalClock, NoHistoryMakesAnAnswerOlderThanItsAgeAndDoubtOrEarlierThanTheStart) {
  std::size_t answers = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    Machine machine({}, seed % 3 == 0);
    RandomHistory history(seed, machine);
    if (seed % 3 == 1) machine.step_wall(history.up_to(6s) - 1s);
    if (seed % 3 == 2) machine.parts_per_million = static_cast<std::int64_t>(seed % 31);
    machine.restart();
    const Duration slow = std::max(machine.now - machine.wall(), Duration::zero());
    Duration listened{};
    for (int event = 0; event < 40; ++event) {
      history.disturb();
      for (const FeedTime end = machine.now + history.up_to(150s); machine.now < end; listened += 1s) {
        machine.listen(1s);
        if (!machine.answers()) continue;
        ++answers;
        const Duration forgiven = machine.synchronised ? Duration::zero() : listened / 1'000'000 * 300;
        ASSERT_LE(seconds(machine.lag), machine.age() + seconds(slow + forgiven + 1ms)) << "seed " << seed;
        ASSERT_LE(machine.lag, kOldest) << "seed " << seed;
        ASSERT_GT(machine.head, machine.started) << "seed " << seed;
      }
    }
    if (machine.parts_per_million != 0) continue;
    machine.lag = {};
    machine.listen(10s);
    ASSERT_TRUE(machine.answers()) << "seed " << seed;
  }
  EXPECT_GT(answers, 300'000U);
}

}  // namespace
}  // namespace kestrel::core
