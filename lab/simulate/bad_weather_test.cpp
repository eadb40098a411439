// Reads that end in a clear sky, and have not ended after several times as long in bad weather.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

struct Weather {
  double loss = 0.01;
  Duration fade{};
  Duration every = 1s;
};

/// How long a first read of 100 records takes, if it ends within `most`.
std::optional<Duration> first_read(const FeedSizes& sizes, const Weather& weather, Duration most) {
  NoisyFeed feed(sizes);
  feed.loses = [&, sky = Dice(2, 0)]() mutable {
    return sky.chance(weather.loss) || feed.now % weather.every < weather.fade;
  };
  feed.run(20s);
  core::Query query;
  for (std::size_t number = 0; number < sizes.records; number += sizes.records / 100)
    query.keys.push_back(NoisyFeed::key_of(number));
  const core::ReadId read = feed.desk.open(query);
  for (const Time began = feed.now; feed.now - began < most; feed.run(50ms)) {
    if (std::holds_alternative<core::CoreAnswer>(feed.desk.ask(read, feed.now))) return feed.now - began;
  }
  return std::nullopt;
}

void expect_no_end(const FeedSizes& sizes, const Weather& weather) {
  const std::optional<Duration> usual = first_read(sizes, {}, 2min);
  ASSERT_TRUE(usual);
  expect_failure("has not ended",
                 [&] { EXPECT_TRUE(first_read(sizes, weather, 8 * *usual)) << "the read has not ended"; });
}

/// Far beyond the cache, with reports that take most of the link.
constexpr FeedSizes kBusy{
    .records = 5000, .record_bytes = 200, .updates_per_batch = 30, .bits_per_second = 1'000'000};

TEST(BadWeather, AReadEndsThoughFadesOutlastRepairInEveryTurn) {
  expect_no_end(kBusy, {.fade = 3s, .every = 15s});
}

TEST(BadWeather, AReadOfABusyFeedEndsThroughShortBursts) {
  expect_no_end(kBusy, {.fade = 200ms, .every = 5s});
}

TEST(BadWeather, AReadEndsUnderHeavySteadyLoss) { expect_no_end(kBusy, {.loss = 0.15}); }

TEST(BadWeather, AReadEndsOnAFullLinkWithShortFades) {
  expect_no_end(
      {.records = 1000, .record_bytes = 200, .updates_per_batch = 100, .bits_per_second = 1'000'000},
      {.fade = 200ms, .every = 3100ms});
}

}  // namespace
}  // namespace kestrel::lab::simulate
