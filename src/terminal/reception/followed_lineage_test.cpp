#include "terminal/reception/followed_lineage.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

/// It has heard lineage 20 up to version 100, and then hears lineage 50 at `reach`.
FollowedLineage after_hearing(const std::vector<Ancestor>& ancestors, Version reach = 500,
                              Lineage origin = 1) {
  FollowedLineage lineage({1, 20}, 7);
  lineage.note(100, 0);
  lineage.move_to({origin, 50}, 8, true);
  lineage.note(reach, 0);
  if (lineage.cache_in_doubt()) lineage.inherits(ancestors);
  return lineage;
}

TEST(FollowedLineage, CountsTheVersionsThatALaterLineageLacks) {
  EXPECT_EQ(after_hearing({{20, 90, 7}}).versions_lost(), 10U);
  EXPECT_EQ(after_hearing({{10, 60, 6}}).versions_lost(), 40U);
  EXPECT_EQ(after_hearing({{5, 30, 5}, {10, 60, 6}, {30, 400, 9}}).versions_lost(), 40U);
  EXPECT_EQ(after_hearing({}, 3).versions_lost(), 97U);
}

TEST(FollowedLineage, CountsNoLossThatItCannotProve) {
  EXPECT_EQ(after_hearing({{20, 100, 7}}).versions_lost(), 0U);
  EXPECT_EQ(after_hearing({{30, 400, 9}}).versions_lost(), 0U);
  EXPECT_EQ(after_hearing({{10, 60, 6}, {30, 400, 9}}).versions_lost(), 0U);
  EXPECT_EQ(after_hearing({}).versions_lost(), 0U);
}

TEST(FollowedLineage, TakesARestoreForTheOperatorsWord) {
  EXPECT_EQ(after_hearing({}, 3, 40).versions_lost(), 0U);
  FollowedLineage lineage = after_hearing({{20, 90, 7}});
  lineage.move_to({60, 61}, 9, true);
  EXPECT_EQ(lineage.versions_lost(), 0U);
}

}  // namespace
}  // namespace kestrel::core
