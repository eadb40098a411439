#include "lab/supervise/story.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace kestrel::lab::supervise {
namespace {

using Tally = std::map<std::string, std::uint64_t>;

/// KESTREL_SUPERVISOR_SEEDS plays so many in place of `seeds`. The first that fails is told in full.
Tally play_seeds(std::size_t servers, std::uint64_t seeds, decltype(&play_story) play = play_story) {
  if (const char* more = std::getenv("KESTREL_SUPERVISOR_SEEDS"))
    seeds = std::stoull(more);  // NOLINT(*-mt-unsafe)
  Tally tally;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const Outcome outcome = play(servers, seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed << "\n"
                                     << (testing::Test::HasFailure() ? "" : outcome.transcript);
    for (const auto& [event, count] : outcome.tally) tally[event] += count;
  }
  for (const auto& [event, count] : tally) std::cout << count << ' ' << event << '\n';
  return tally;
}

void expect_depth(Tally tally) {
  for (const char* event :
       {"crash", "reboot", "pause", "cut off", "old disk", "empty disk", "healed", "confirmed off",
        "its next run cannot keep a memory", "seeds without a silent server", "stops that need a recovery"})
    EXPECT_GT(tally[event], 0) << event;
}

TEST(SupervisorStories, OneServerLosesNothingAndGoesOn) { EXPECT_GT(play_seeds(1, 100)["healed"], 0); }

TEST(SupervisorStories, ThreeServersLoseNothingAndGoOn) { expect_depth(play_seeds(3, 1500)); }

TEST(SupervisorStories, FiveServersLoseNothingAndGoOn) { expect_depth(play_seeds(5, 800)); }

TEST(SupervisorStories, AMajorityThatIsBackFromCrashesGoesOnWithinFiveSeconds) {
  for (const std::size_t servers : {3, 5})
    EXPECT_GT(play_seeds(servers, 500, play_crashes)["seeds without a silent server"], 0);
}

TEST(SupervisorStories, ASeedTellsTheSameStoryAgain) {
  EXPECT_EQ(play_story(3, 1).transcript, play_story(3, 1).transcript);
}

}  // namespace
}  // namespace kestrel::lab::supervise
