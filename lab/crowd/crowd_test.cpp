#include "lab/crowd/crowd.h"

#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

/// By how many terminals run the shipped repair.
class Crowd : public testing::TestWithParam<std::size_t> {};

TEST_P(Crowd, AgreesWithFullTerminalsThroughShortAndLongFades) {
  simulate::Story story;
  story.run(55s);
  const RecordedAir air{{simulate::kFeed, wire::public_key_of(simulate::kRootSeed)}, story.aired};
  const workload::LinkProfile link{
      .terminals = 40,
      .terminal_cache_bytes = simulate::Story::kCacheBytes,
      .loss = {{.loss_good = 0.01}},
      .fades = {
          {12s, 700ms, 0, 0.25}, {12s, 5s, 0.25, 0.25}, {12s, 25s, 0.5, 0.25}, {20s, 400ms, 0.75, 0.25}}};
  const auto figures = run_crowd(air, {.link = link,
                                       .portfolios = {story.query.keys},
                                       .warm_up = 10s,
                                       .asking = 10s,
                                       .sample = 16,
                                       .decoding = GetParam(),
                                       .threads = 2})
                           .figures;

  EXPECT_EQ(figures["unnoticed"], 0);
  EXPECT_EQ(figures["terminals_decoding"], GetParam());
  EXPECT_GE(figures["gaps"], 40);
  EXPECT_EQ(figures["gaps_abandoned"], 10);
  EXPECT_EQ(figures["terminals_in_a_gap"]["most"], 30);
  EXPECT_GT(figures["terminals_that_cannot_answer"]["mean"], figures["terminals_in_a_gap"]["mean"]);
  EXPECT_EQ(figures["wait_s"]["new_records"]["p50"], 0);
  EXPECT_GT(figures["wait_s"]["new_records"]["max"], 2);
  for (const auto& sample : figures["full_terminals"]) EXPECT_EQ(sample["same_gaps"], 8) << sample;
}

TEST_P(Crowd, AgreesWithFullTerminalsOnTheRowsOfLargeReports) {
  simulate::Story story;
  story.run(16s);
  story.updates_per_version = 300;
  story.run(25s);
  ASSERT_GT(story.exchange.tap().report_rows(), 500);
  const RecordedAir air{{simulate::kFeed, wire::public_key_of(simulate::kRootSeed)}, story.aired};
  const workload::LinkProfile link{.terminals = 40,
                                   .terminal_cache_bytes = simulate::Story::kCacheBytes,
                                   .loss = {{.loss_good = 0.05}},
                                   .fades = {{25s, 300ms, 0, 0.5}}};
  const auto figures = run_crowd(air, {.link = link,
                                       .portfolios = {story.query.keys},
                                       .warm_up = 15s,
                                       .asking = 3s,
                                       .sample = 16,
                                       .decoding = GetParam(),
                                       .threads = 2})
                           .figures;

  EXPECT_EQ(figures["unnoticed"], 0);
  EXPECT_EQ(figures["gaps_abandoned"], 0);
  const auto& sample = figures["full_terminals"]["evenly_spread"];
  const double gaps = sample["gaps"]["count"];
  EXPECT_GE(gaps, 4);
  EXPECT_NEAR(sample["modelled_gaps"]["count"], gaps, gaps / 4) << sample;
}

INSTANTIATE_TEST_SUITE_P(CountingOrDecoding, Crowd, testing::Values(0, 40));

}  // namespace
}  // namespace kestrel::lab::crowd
