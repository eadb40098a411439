// First reads in bad weather: they end where repair can keep up, and elsewhere say promptly why they do not.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

struct Forecast {
  double loss = 0.01;
  Duration fade{};
  Duration every = 1s;
  std::uint64_t seed = 2;
};

/// Each is counted from the start of the read.
struct Course {
  std::optional<Duration> ended;
  std::optional<Duration> told;  ///< When the weather was first named as the cause of its wait.
};

/// Follows a first read of 100 records for at most that long.
Course first_read(const FeedSizes& sizes, const Forecast& weather, Duration most) {
  NoisyFeed feed(sizes);
  feed.run(20s);
  feed.loses = [&, sky = Dice(weather.seed, 0)]() mutable {
    return sky.chance(weather.loss) || feed.now % weather.every < weather.fade;
  };
  core::Query query;
  for (std::size_t number = 0; number < sizes.records; number += sizes.records / 100)
    query.keys.push_back(NoisyFeed::key_of(number));
  const core::ReadId read = feed.desk.open(query);
  Course course;
  for (const Time began = feed.now; !course.ended && feed.now - began < most; feed.run(50ms)) {
    const core::Outcome outcome = feed.desk.ask(read, feed.now);
    const auto* pending = std::get_if<core::Pending>(&outcome);
    if (pending == nullptr) {
      course.ended = feed.now - began;
    } else if (!course.told && pending->reason.find("outlast") != std::string::npos) {
      course.told = feed.now - began;
    }
  }
  return course;
}

/// The manual allows two more turns of the disks.
void expect_end(const FeedSizes& sizes, const Forecast& weather) {
  const std::optional<Duration> usual = first_read(sizes, {}, 2min).ended;
  ASSERT_TRUE(usual);
  EXPECT_TRUE(first_read(sizes, weather, 3 * *usual).ended);
}

void expect_no_end(const FeedSizes& sizes, const Forecast& weather) {
  const std::optional<Duration> usual = first_read(sizes, {}, 2min).ended;
  ASSERT_TRUE(usual);
  const Course course = first_read(sizes, weather, 8 * *usual);
  ASSERT_TRUE(course.told);
  EXPECT_LE(*course.told, weather.every + 5s) << "the cause came late";
  expect_failure("has not ended", [&] { EXPECT_TRUE(course.ended) << "the read has not ended"; });
}

/// Far beyond the cache, with reports that take most of the link.
constexpr FeedSizes kBusy{
    .records = 5000, .record_bytes = 200, .updates_per_batch = 30, .bits_per_second = 1'000'000};

TEST(BadWeather, AReadEndsThoughFadesOutlastRepairInEveryTurn) {
  expect_no_end(kBusy, {.fade = 3s, .every = 15s});
}

TEST(BadWeather, AReadOfABusyFeedEndsThroughShortBursts) { expect_end(kBusy, {.fade = 200ms, .every = 5s}); }

TEST(BadWeather, AReadEndsAtTheMostSteadyLossThatTheManualAllows) { expect_end(kBusy, {.loss = 0.07}); }

TEST(BadWeather, AReadEndsLateAtTwiceThatLoss) {
  const std::optional<Duration> usual = first_read(kBusy, {}, 2min).ended;
  ASSERT_TRUE(usual);
  EXPECT_TRUE(first_read(kBusy, {.loss = 0.15}, 8 * *usual).ended);
}

// One read can end by luck, between two reports that are given up.
TEST(BadWeather, AReadEndsAtTwiceThatLossWhicheverPacketsItTakes) {
  const std::optional<Duration> usual = first_read(kBusy, {}, 2min).ended;
  ASSERT_TRUE(usual);
  for (std::uint64_t seed = 3; seed < 9; ++seed)
    EXPECT_TRUE(first_read(kBusy, {.loss = 0.15, .seed = seed}, 8 * *usual).ended) << seed;
}

TEST(BadWeather, AReadEndsUnderHeavySteadyLoss) { expect_no_end(kBusy, {.loss = 0.3}); }

TEST(BadWeather, AReadEndsOnAFullLinkWithShortFades) {
  expect_end({.records = 1000, .record_bytes = 200, .updates_per_batch = 100, .bits_per_second = 1'000'000},
             {.fade = 200ms, .every = 3100ms});
}

/// Whether a first read ends within several turns of a slow link, while only the monitors fade in each
/// second.
bool read_ends_though_monitors_fade(Duration fade) {
  NoisyFeed feed({.records = 6000, .record_bytes = 200, .updates_per_batch = 2, .bits_per_second = 750'000});
  feed.run(20s);
  core::Query query;
  for (std::size_t number = 0; number < 6000; number += 300) query.keys.push_back(NoisyFeed::key_of(number));
  const core::ReadId read = feed.desk.open(query);
  for (const Time end = feed.now + 90s; feed.now < end; feed.run(1s)) {
    feed.exchange.cluster().storm(1, feed.now + fade);
    if (std::holds_alternative<core::CoreAnswer>(feed.desk.ask(read, feed.now))) return true;
  }
  return false;
}

TEST(BadWeather, AReadEndsThoughTheMonitorsOfASlowLinkFadeEverySecond) {
  ASSERT_TRUE(read_ends_though_monitors_fade(0s));
  EXPECT_TRUE(read_ends_though_monitors_fade(300ms));
}

// A handover would take the disks back. None is made while the monitors hear no server's probes.
TEST(BadWeather, AReadEndsThoughTheMonitorsAreDeaf) { EXPECT_TRUE(read_ends_though_monitors_fade(2s)); }

// Repair's window is sized for the planned cache. This one cannot hold it, so light loss is past repair.
TEST(BadWeather, AReadEndsInACacheFarBelowThePlanOnAFullLink) {
  const FeedSizes planned{.records = 1000,
                          .record_bytes = 200,
                          .updates_per_batch = 100,
                          .bits_per_second = 1'000'000,
                          .cache_bytes = 64'000'000};
  FeedSizes small = planned;
  small.cache_bytes = kLeastCacheBytes;
  const Forecast weather{.fade = 100ms, .every = 10s};
  const std::optional<Duration> usual = first_read(planned, weather, 5min).ended;
  ASSERT_TRUE(usual);
  const Course course = first_read(small, weather, 4 * *usual);
  EXPECT_LE(course.told.value_or(1h), *usual);
  expect_failure("has not ended", [&] { EXPECT_TRUE(course.ended) << "the read has not ended"; });
}

}  // namespace
}  // namespace kestrel::lab::simulate
