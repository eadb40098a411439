// Open faults that only a seed shows. Seeds shift with the air, so such a change may need new ones here.
// A seed plays another story under Clang, and these were found with GCC.
#ifndef __clang__

#include "expected_failure.h"
#include "lab/simulate/simulation.h"

namespace kestrel::lab::simulate {
namespace {

void expect_seed_to_fail(std::uint64_t seed, const char* words) {
  expect_failure(words, [&] { EXPECT_EQ(simulate(seed).failure.value_or(""), ""); });
}

TEST(KnownSeeds, AcknowledgesOnlyWhatHasAiredAfterAKeyRotation) {
  expect_seed_to_fail(5'000'629, "before the air has had report");
}

TEST(KnownSeeds, AcknowledgesOnlyWhatHasAiredAfterAStallOfTheLog) {
  expect_seed_to_fail(5'001'878, "before the air has had report");
}

TEST(KnownSeeds, NoSecondPassesTheRateOfASlowLink) { expect_seed_to_fail(5'002'614, "pass the rate"); }

TEST(KnownSeeds, NoAnswerTrailsAReportThatWasHeard) {
  expect_seed_to_fail(5'003'864, "P5: an answer at version");
}

TEST(KnownSeeds, WhatIsServedAfterAGapHasBeenVouchedFor) {
  expect_seed_to_fail(5'007'264, "neither repaired");
}

TEST(KnownSeeds, NoCacheIsDroppedWithinALineage) { expect_seed_to_fail(5'008'274, "the cache was dropped"); }

TEST(KnownSeeds, AFullLinkTakesBatchesAgainAfterTheFaults) {
  expect_seed_to_fail(5'005'269, "the air is full");
}

TEST(KnownSeeds, ABacklogAirsInTimeThoughItsSenderIsStarved) {
  expect_seed_to_fail(5'002'595, "is not on air after 10 s");
}

}  // namespace
}  // namespace kestrel::lab::simulate

#endif
