#include "lab/bench/check/tail_figures.h"

#include <gtest/gtest.h>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;
using recording::Time;

TEST(Tails, CountOnlyWhatHappenedDuringTheRead) {
  Life life{.on = {Time(0s)}, .usage = {.at = Time(100s), .processor = 2s}};
  life.gaps = {{.open = {Time(1s), Time(2s)}}, {.open = {Time(9s), Time(12s)}}, {.open = {Time(19s)}}};
  const std::array snapshots{Spell{Time(0s), Time(10s)}};
  const std::array faults{recording::FaultMade{.at = Time(15s)}};
  const Circumstances during = circumstances_of({Time(10s), Time(20s)}, life, snapshots, faults);
  EXPECT_EQ(during.in_gaps, 3s);
  EXPECT_TRUE(during.met_fault);
  EXPECT_FALSE(during.beside_snapshot);
  EXPECT_DOUBLE_EQ(during.processor_share, 0.02);
  const Circumstances before = circumstances_of({Time(3s), Time(4s)}, life, snapshots, faults);
  EXPECT_FALSE(before.met_fault);
  EXPECT_TRUE(before.beside_snapshot);
}

TEST(Tails, PutAReadThatNeverEndedAmongTheSlowest) {
  TailFigures tails;
  tails.add("new_records", std::nullopt, {.met_fault = true, .terminal = 7});
  for (int read = 1; read < 20; ++read) tails.add("new_records", read * 1s, {.beside_snapshot = read == 19});
  Result result;
  tails.describe(result);
  const Result& tail = result["tails"]["new_records"];
  EXPECT_NEAR(tail["wait_s"]["p90"], 18, 0.02);
  EXPECT_EQ(tail["slowest_tenth"]["met_fault"], 0.5);
  EXPECT_EQ(tail["slowest_tenth"]["beside_snapshot"], 0.5);
  EXPECT_EQ(tail["slowest"][0]["terminal"], 7);
  EXPECT_EQ(tail["slowest"][1]["wait_s"], 19);
  EXPECT_EQ(tail["rest"]["beside_snapshot"], 0);
}

}  // namespace
}  // namespace kestrel::lab::check
