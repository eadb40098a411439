// A forecast is held against what a terminal on a lossy link really waits.
#include "tools/sizing/forecast.h"

#include "terminal/core/test_rig.h"
#include "tools/sizing/wording.h"

namespace kestrel::sizing {
namespace {

using namespace terminal_testing;

constexpr std::size_t kRecords = 40'000;
constexpr std::size_t kNameBytes = 150;
constexpr std::uint64_t kRate = 8'000'000;
constexpr double kUpdatesPerSecond = 800;

Traffic renamings(double updates_per_second) {
  Traffic traffic{updates_per_second};
  std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
  for (std::size_t line = 0; line < 1000; ++line)
    traffic.sample.add({numbered_key(random() % kRecords), Value(), Value(), noise(random, kNameBytes)},
                       line);
  return traffic;
}

Forecast forecast_for(std::size_t cache_bytes, const Traffic& traffic) {
  return forecast(noisy_store(kRecords, kNameBytes),
                  {.rate_bits_per_second = kRate, .terminal_cache_bytes = cache_bytes}, traffic);
}

void start_renaming(Rig& rig) {
  rig.traffic = [&rig] {
    std::vector<Command> commands;
    while (static_cast<double>(commands.size()) <
           kUpdatesPerSecond * seconds(rig.broadcaster.report_interval())) {
      const std::string name = noise(rig.random, kNameBytes);
      commands.push_back(set_name(numbered_key(rig.random() % kRecords), name));
    }
    return commands;
  };
  rig.run(30s);
}

double wait_for_records(Rig& rig) {
  const Instant start = rig.now;
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 60s));
  return seconds(rig.now - start);
}

TEST(Forecast, SaysFirstWhatAValuationCannotKeepAndNamesItsLargestField) {
  const auto first_words = [](const char* rules, std::size_t cache_bytes) {
    store::Store store = noisy_store(kRecords / 4, kNameBytes);
    Schema schema = store.schema();
    ++schema.version;
    schema.valuation = rules;
    store.extend_schema(std::move(schema));
    return in_two_lines(forecast(std::move(store),
                                 {.rate_bits_per_second = kRate, .terminal_cache_bytes = cache_bytes}, {},
                                 Detail::kTwoLines));
  };
  const std::string unnamed = first_words(R"({"price": "bid", "name": "name"})", 1'000'000);
  EXPECT_TRUE(unnamed.starts_with("A valuation will go without names")) << unnamed;
  EXPECT_NE(unnamed.find("largest field is 'name', with about 1.5 MB"), std::string::npos) << unnamed;
  EXPECT_TRUE(
      first_words(R"({"price": "bid", "currency": "name"})", 1'000'000).starts_with("A valuation will wait"));
  EXPECT_TRUE(first_words(R"({"price": "bid", "name": "name"})", 3'000'000).starts_with("The market"));
}

TEST(Forecast, IsWithinAQuarterOfTheWaitsBeyondTheCache) {
  const Forecast expected = forecast_for(4'000'000, renamings(kUpdatesPerSecond));
  EXPECT_LT(expected.outlook.headroom, 0);
  Rig rig(noisy_store(kRecords, kNameBytes), 4'000'000, kRate);
  start_renaming(rig);
  const auto expect_near = [](Duration planned, double real) {
    EXPECT_NEAR(seconds(planned), real, real / 4);
  };
  expect_near(expected.outlook.record_wait, wait_for_records(rig));
  expect_near(expected.cycle, seconds(rig.broadcaster.status().cycle));
  rig.power_on();
  expect_near(expected.outlook.record_start, wait_for_records(rig));
}

TEST(Forecast, GivesTheWaitOnEachLinkThatCouldBeDeclared) {
  const Forecast expected = forecast_for(4'000'000, renamings(kUpdatesPerSecond));
  ASSERT_EQ(expected.weathers.size(), 4);
  const auto wait_on = [&](std::size_t link) { return seconds(expected.weathers[link].outlook.record_wait); };
  for (const std::size_t worse : {1, 2, 3}) EXPECT_GT(wait_on(worse), wait_on(0) * 1.05);
  EXPECT_GT(wait_on(3), wait_on(1) * 1.05);
  EXPECT_NEAR(wait_on(2), seconds(expected.outlook.record_wait), wait_on(2) / 10)
      << "it is the forecast's own";
  EXPECT_TRUE(forecast_for(16'000'000, renamings(kUpdatesPerSecond)).weathers.empty());
}

TEST(Forecast, IsWithinAQuarterOfEveryStartThroughoutACycle) {
  constexpr int kStarts = 8;
  const Forecast expected = forecast_for(4'000'000, renamings(kUpdatesPerSecond));
  Rig rig(noisy_store(kRecords, kNameBytes), 4'000'000, kRate);
  start_renaming(rig);
  const Instant first = rig.now;
  for (int start = 0; start < kStarts; ++start) {
    rig.run(first + start * (2 * expected.cycle + expected.cycle / kStarts) - rig.now);
    rig.power_on();
    const double real = wait_for_records(rig);
    EXPECT_NEAR(seconds(expected.outlook.record_start), real, real / 4) << "start " << start;
  }
}

TEST(Forecast, NamesACacheInWhichNoReadWaits) {
  const std::size_t cache = forecast_for(4'000'000, renamings(kUpdatesPerSecond)).cache_to_fit;
  EXPECT_LT(cache, 2 * kRecords * kNameBytes);
  Rig rig(noisy_store(kRecords, kNameBytes), cache, kRate);
  start_renaming(rig);
  EXPECT_EQ(wait_for_records(rig), 0);
}

TEST(Forecast, GoesOnChangingRecordsOnceAShortSampleHasRunOut) {
  const Forecast expected = forecast_for(4'000'000, renamings(kUpdatesPerSecond));
  EXPECT_GT(expected.change_bits_per_second, 0.9 * 8 * kUpdatesPerSecond * kNameBytes);
  EXPECT_FALSE(expected.overloaded);
}

TEST(Forecast, MakesUpUpdatesForAMarketWithNoNumbers) {
  Schema schema = quote_schema();
  std::swap(schema.groups[kFirstGroup], schema.groups[kNames]);
  store::StoreBuilder builder(schema);
  std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < 5000; ++number)
    builder.add({numbered_key(number), Value(), Value(), noise(random, kNameBytes)});
  EXPECT_GT(
      forecast(builder.finish(), {.rate_bits_per_second = kRate}, {kUpdatesPerSecond}).change_bits_per_second,
      0.9 * 8 * kUpdatesPerSecond * kNameBytes);
}

TEST(Forecast, RefusesASampleThatIsShorterThanAVersion) {
  EXPECT_THROW(forecast_for(4'000'000, renamings(100'000)), InputError);
}

TEST(Forecast, SaysThatUpdatesJustPassTheLink) {
  EXPECT_TRUE(forecast_for(4'000'000, renamings(static_cast<double>(kRate) / 8 / kNameBytes)).overloaded);
}

}  // namespace
}  // namespace kestrel::sizing
