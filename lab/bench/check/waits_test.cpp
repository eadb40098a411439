#include "lab/bench/check/waits.h"

#include <gtest/gtest.h>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;
using recording::Answered;
using recording::Time;

Deafness deaf_from_2_to_5_and_from_10() {
  Deafness deafness;
  for (int second = 0; second < 12; ++second)
    deafness.note(Time(second * 1s), (second >= 2 && second < 5) || second >= 10);
  return deafness;
}

TEST(ListeningWait, LeavesOutOnlyTheDeafTimeWithinTheWait) {
  const Answered answer{.at = Time(13s)};
  const Wait wait = wait_of(std::array{&answer}, Time(4s), deaf_from_2_to_5_and_from_10());
  EXPECT_EQ(wait.whole, 9s);
  EXPECT_EQ(wait.listening, 5s);
}

TEST(ListeningWait, DeafTimeInACallersPauseIsNotTakenOffTwice) {
  const Answered first{.at = Time(1s)};
  const Answered second{.at = Time(7s), .paused = 3s};
  const Wait wait = wait_of(std::array{&first, &second}, Time(0s), deaf_from_2_to_5_and_from_10());
  EXPECT_EQ(wait.whole, 4s);
  EXPECT_EQ(wait.listening, 3s);
}

TEST(ListeningWait, IsReportedBesideTheWaitAndIsEndlessWithIt) {
  Waits waits;
  for (int read = 1; read < 100; ++read) waits.add({}, {}, true, false, Wait{read * 1s, read * 1ms});
  waits.add({}, {}, true, false, std::nullopt);
  Result result;
  waits.describe(result);
  const Result& listening = result["listening_wait_s"]["new_records"];
  EXPECT_NEAR(listening["p90"], 0.09, 1e-4);
  EXPECT_NEAR(listening["p95"], 0.095, 1e-4);
  EXPECT_EQ(listening["max"], 1e9);
  EXPECT_EQ(result["wait_s"]["new_records"]["p99"], 99);
}

}  // namespace
}  // namespace kestrel::lab::check
