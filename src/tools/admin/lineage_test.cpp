#include "tools/admin/lineage.h"

#include <gtest/gtest.h>

#include <set>

namespace kestrel::admin {
namespace {

using namespace std::chrono_literals;

TEST(Lineage, FollowsTheClockWhateverTheDiskHasForgotten) {
  const Lineage first = lineage_after(1, FeedTime(1000s));
  const Lineage second = lineage_after(first, FeedTime(1001s));
  EXPECT_GT(second, first);
  EXPECT_GT(lineage_after(1, FeedTime(1002s)), second);
}

TEST(Lineage, DiffersBetweenCopiesOfADiskWhenTheClockIsBehind) {
  const Lineage known = lineage_after(1, FeedTime(1000s));
  std::set<Lineage> chosen;
  for (int start = 0; start < 10; ++start) chosen.insert(lineage_after(known, FeedTime(5s)));
  EXPECT_GT(*chosen.begin(), known);
  EXPECT_GT(chosen.size(), 5);
}

TEST(Lineage, NeverWrapsRound) { EXPECT_THROW(lineage_after(UINT64_MAX, FeedTime(5s)), InputError); }

}  // namespace
}  // namespace kestrel::admin
