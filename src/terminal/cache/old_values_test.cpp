#include "terminal/cache/old_values.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

constexpr Version kSnapshot = 10;
constexpr GroupSet kAll = ~GroupSet{0};

TEST(Coverage, ReachesOnlyAsFarAsTheFirstHole) {
  OldValues old;
  old.take({15, 20, kAll});
  old.take({5, 14, kAll});
  EXPECT_EQ(old.coverage(1).reach(4), 4);
  EXPECT_EQ(old.coverage(1).reach(kSnapshot), 14);
  old.take({14, 15, groups_of(kFirstSection)});
  EXPECT_EQ(old.coverage(1).reach(kSnapshot), 20);
  EXPECT_EQ(old.coverage(2).reach(kSnapshot), 14);
}

TEST(Coverage, CountsALargeVersionOnceAllItsPartsHaveCome) {
  OldValues old;
  for (const std::uint32_t part : {2, 0, 2, 1}) {
    EXPECT_EQ(old.coverage(1).reach(kSnapshot), kSnapshot);
    old.take({.after = kSnapshot, .through = kSnapshot + 1, .groups = kAll, .part = part, .parts = 3});
  }
  EXPECT_EQ(old.coverage(1).reach(kSnapshot), kSnapshot + 1);
}

TEST(OldValues, KeepACompleteRepeatOnlyOfVersionsThatTheRingLacks) {
  OldValues old;
  old.take({0, 20, kAll});
  EXPECT_EQ(old.coverage(1, true).reach(0), 0);
  for (const Version after : {0, 10})
    old.take({.after = after, .through = after + 10, .groups = kAll, .complete = true}, 5);
  EXPECT_EQ(old.coverage(1, true).reach(0), 10);
  EXPECT_EQ(old.coverage(1).reach(0), 20);
}

TEST(OldValues, TakeNoMemoryForVersionsThatHaveNone) {
  OldValues old;
  old.take({0, 10, kAll});
  const std::size_t bytes = old.memory_bytes();
  for (const Version after : {10, 20}) old.take({after, after + 10, kAll});
  EXPECT_EQ(old.memory_bytes(), bytes);
  old.take({30, 40, only(kKeyGroup)});
  old.take({41, 50, only(kKeyGroup)});
  EXPECT_EQ(old.coverage(1).reach(0), 30);
  EXPECT_EQ(old.coverage(kKeyGroup).reach(0), 40);
}

TEST(OldValues, KeepNoRepeatAndCoverNothingThatHasBeenLetGo) {
  OldValues old;
  for (Version after = 0; after < 40; after += 10)
    old.take({.after = after, .through = after + 10, .groups = kAll, .entries = {{after + 1}}});
  const std::size_t bytes = old.memory_bytes();
  old.take({5, 25, kAll});
  EXPECT_EQ(old.memory_bytes(), bytes);
  old.drop_through(15);
  EXPECT_EQ(old.coverage(1).reach(5), 5);
  EXPECT_EQ(old.coverage(1).reach(15), 40);
  old.shrink_to(old.memory_bytes() - 1);
  EXPECT_EQ(old.coverage(1).reach(15), 15);
  EXPECT_EQ(old.coverage(1).reach(20), 40);
}

}  // namespace
}  // namespace kestrel::core
