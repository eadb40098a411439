#include "terminal/reads/collection_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// When each record comes, in turns and in order, if every airing may be lost.
std::vector<double> arrivals(std::size_t records, double loss, std::mt19937& random) {
  std::vector<double> turns(records);
  for (double& turn : turns) {
    turn = std::uniform_real_distribution()(random);
    turn += std::geometric_distribution(1 - loss)(random);
  }
  std::ranges::sort(turns);
  return turns;
}

TEST(CollectionPace, ExpectsWhatADiskTakesOnAverage) {
  std::mt19937 random(1);
  for (const std::size_t records : {5, 500}) {
    for (const double loss : {1e-9, 0.02, 0.2, 0.5}) {
      for (const std::size_t come : {std::size_t{0}, records / 2}) {
        constexpr int kTries = 400;
        double mean = 0;
        for (int attempt = 0; attempt < kTries; ++attempt) {
          const std::vector<double> turns = arrivals(records, loss, random);
          mean += (turns.back() - (come > 0 ? turns[come - 1] : 0)) / kTries;
        }
        CollectionPace pace;
        pace.note(records, {});
        pace.note(records - come, {});
        EXPECT_NEAR(pace.turns_left(loss) / mean, 1, 0.25) << records << " " << loss << " " << come;
      }
    }
  }
}

TEST(CollectionPace, TellsAFastDiskFromASlowOneAndFromAMixture) {
  const auto seems_fast = [](std::size_t fast_records, Duration after) {
    CollectionPace pace;
    for (Duration now{}; now <= after; now += 250ms) {
      const double fast = static_cast<double>(fast_records) * std::min(seconds(now) / 4, 1.0);
      const double slow = static_cast<double>(500 - fast_records) * seconds(now) / 30;
      pace.note(500 - static_cast<std::size_t>(fast + slow), FeedTime(now));
    }
    return pace.keeps_up_with(4s, 0);
  };
  EXPECT_FALSE(seems_fast(500, 250ms)) << "too early to say";
  EXPECT_TRUE(seems_fast(500, 1s));
  EXPECT_FALSE(seems_fast(0, 1s));
  EXPECT_FALSE(seems_fast(250, 2s));
  EXPECT_FALSE(seems_fast(450, 7s)) << "the fast disk has brought all that it has";
}

}  // namespace
}  // namespace kestrel::core
