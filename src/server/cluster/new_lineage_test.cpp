#include "server/cluster/new_lineage.h"

#include <gtest/gtest.h>

#include <set>

#include "base/record/version_pace.h"

namespace kestrel::cluster {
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

etcd_log::LogState log_of(Lineage origin) { return {.head = {.lineage = origin, .origin = origin}}; }

TEST(Lineage, DiffersBetweenCopiesOfADiskWhateverTheClockReads) {
  std::set<LineageName> names{0};
  for (int start = 0; start < 1000; ++start) {
    etcd_log::LogState log = log_of(1);
    branch(log, lineage_of_next_generation(log, {}, FeedTime(1000s)));
    EXPECT_TRUE(names.insert(log.head.name).second);
  }
}

TEST(Lineage, OfAGenerationIsAboveThoseThatItsDiskHasForgotten) {
  const etcd_log::LogState copy = log_of(1);
  etcd_log::LogState log = copy;
  for (const auto now : {1000s, 1001s, 1002s})
    branch(log, lineage_of_next_generation(log, {}, FeedTime(now)));
  EXPECT_EQ(log.head.ancestors.size(), 3);
  EXPECT_GT(lineage_of_next_generation(copy, {}, FeedTime(1003s)), log.head.lineage);
}

/// Seeds a generation by `clock`, and has it commit as fast as a feed can.
void run_generation(etcd_log::LogState& log, FeedTime clock, Duration span) {
  branch(log, lineage_of_next_generation(log, {}, clock));
  log.head.version += most_versions_in(span);
}

TEST(Lineage, OfAnOldDiskIsAboveAllThatASlowClockHasGiven) {
  for (const Duration span : {Duration(200ms), Duration(10s), Duration(48h)}) {
    FeedTime now(500'000h);
    const etcd_log::LogState copy = log_of(lineage_after(1, now));
    etcd_log::LogState log = copy;
    for (const Duration behind : {1s, 0s, 60s, 86'400s, 86'400s, 1'700'000'000s, 0s, 3s, 3s}) {
      run_generation(log, now - behind, span);
      now += span;
      EXPECT_GT(lineage_of_next_generation(copy, {}, now), log.head.lineage);
    }
  }
}

TEST(Lineage, OfAGenerationDiffersBetweenCopiesOfADiskWhenTheClockIsBehind) {
  etcd_log::LogState log = log_of(1);
  run_generation(log, FeedTime(1000s), 24h);
  std::set<Lineage> chosen;
  for (int start = 0; start < 10; ++start) chosen.insert(lineage_of_next_generation(log, {}, FeedTime(5s)));
  EXPECT_GT(chosen.size(), 5);
}

/// About how many numbers a start under a slow clock draws from, after so many versions of a new feed.
Lineage numbers_drawn_from(Version versions) {
  etcd_log::LogState log = log_of(1);
  branch(log, lineage_of_next_generation(log, {}, FeedTime(500'000h)));
  log.head.version += versions;
  Lineage highest = 0;
  for (int start = 0; start < 100; ++start)
    highest = std::max(highest, lineage_of_next_generation(log, {}, FeedTime(5s)));
  return highest - log.head.lineage;
}

TEST(Lineage, OfAFeedThatWasNeverRestoredHasHalfAMillionNumbersToDrawFromAfterTenSeconds) {
  EXPECT_GT(numbers_drawn_from(most_versions_in(10s)), 400'000);
}

TEST(Lineage, OfSuchAFeedHasFortyThousandIfItWasIdle) { EXPECT_GT(numbers_drawn_from(10s / 25ms), 32'000); }

TEST(Lineage, OfACopyFromAfterAFastClockWasSetIsAboveThoseThatItHasForgotten) {
  for (const Lineage site : {kFirstLineage, lineage_after(1, FeedTime(500'024h))}) {
    FeedTime now(500'000h);
    etcd_log::LogState log = log_of(site);
    run_generation(log, now + 24h, 1s);
    const etcd_log::LogState copy = log;
    const FeedTime copied = now;
    for (const Duration span : {Duration(1s), Duration(1h), Duration(1s), Duration(72h)}) {
      const FeedTime stopped = std::exchange(now, now + 1s);
      branch(log, lineage_of_next_generation(log, {}, now, stopped));
      log.head.version += most_versions_in(span);
      now += span;
      const Lineage from_copy = lineage_of_next_generation(copy, {}, now, copied);
      EXPECT_GT(from_copy, log.head.lineage);
      EXPECT_GT(lineage_of_next_generation(copy, {}, now + 1s, copied), from_copy);
    }
    EXPECT_EQ(lineage_of_next_generation(log, {}, now, now),
              lineage_of_next_generation(log_of(site), {}, now))
        << "the clock has caught up";
  }
}

TEST(Lineage, StaysBelowARightClockAfterASlowOneThatIsPartlySet) {
  const FeedTime now(500'000h);
  etcd_log::LogState log = log_of(1);
  run_generation(log, now, 1s);
  EXPECT_LT(lineage_of_next_generation(log, {}, now - 1h, FeedTime(5s)),
            lineage_of_next_generation(log_of(1), {}, now + 2s));
}

TEST(Lineage, FollowsAClockThatWasSlowAndHasBeenSet) {
  const FeedTime now(500'000h);
  etcd_log::LogState log = log_of(1);
  run_generation(log, now, 1s);
  EXPECT_EQ(lineage_of_next_generation(log, {}, now + 2s, now - 1h),
            lineage_of_next_generation(log_of(1), {}, now + 2s));
}

// Half a million numbers are 14 hours of a restored feed's clock, which a slow clock must not pass. So the
// numbers may be equal, and terminals go by the names.
TEST(Lineage, IsNamedDifferentlyInCopiesOfAShortRunAfterTheClockHasGoneBack) {
  const FeedTime now(500'000h);
  etcd_log::LogState log = log_of(lineage_after(1, now));
  run_generation(log, now + 1h, 1s);
  std::set<std::uint64_t> names;
  for (int start = 0; start < 10; ++start) {
    etcd_log::LogState copy = log;
    branch(copy, lineage_of_next_generation(copy, {}, now, now + 1h));
    names.insert(copy.head.name);
  }
  EXPECT_EQ(names.size(), 10);
}

TEST(Lineage, DiffersBetweenCopiesOfARestoreThatIsAheadOfTheClock) {
  const etcd_log::LogState log = log_of(lineage_after(1, FeedTime(500'024h)));
  std::set<Lineage> chosen;
  for (int start = 0; start < 10; ++start)
    chosen.insert(lineage_of_next_generation(log, {}, FeedTime(500'000h)));
  EXPECT_GT(chosen.size(), 5);
}

TEST(Lineage, GoesByAClockThatNoMinorityMoves) {
  const auto reading = [](Duration time) { return MemberStatus{.clock = FeedTime(time)}; };
  const MemberStatus excused{.excused = true};
  EXPECT_EQ(middle_clock({reading(900h), reading(5h), reading(5h)}), FeedTime(5h));
  EXPECT_EQ(middle_clock({reading(0h), reading(900h), reading(5h)}), FeedTime(5h));
  EXPECT_EQ(middle_clock({reading(900h), excused, reading(5h)}), FeedTime(5h));
  EXPECT_EQ(middle_clock({reading(900h), std::nullopt, reading(5h), reading(5h), std::nullopt}),
            FeedTime(5h));
}

// A start with every clock a day ahead is, to its disks, a start a day later. Old disks cannot know of it.
TEST(Lineage, OfAnOldDiskPassesOneThatAFastClockHasGivenOnceThatIsHeardOrItsTimeHasCome) {
  const FeedTime now(500'000h);
  const etcd_log::LogState copy = log_of(1);
  etcd_log::LogState log = copy;
  run_generation(log, now + 24h, 1h);
  const Lineage forgotten = log.head.lineage;
  EXPECT_GT(lineage_of_next_generation(copy, {forgotten, {1, forgotten}}, now + 1h), forgotten);
  EXPECT_GT(lineage_of_next_generation(copy, {}, now + 25h), forgotten);
  EXPECT_GT(lineage_after(copy.head.lineage, now + 1h), forgotten) << "a recovery cures it at once";
}

TEST(Lineage, OfAnAbandonedSiteStaysBelowItsSuccessor) {
  const FeedTime began(500'000h);
  const Lineage successor = lineage_after(1, began + 24h);
  EXPECT_LT(lineage_of_next_generation(log_of(1), {}, began + 100'000h), successor);
  const etcd_log::LogState restored = log_of(lineage_after(1, began));
  EXPECT_LT(lineage_of_next_generation(restored, {}, began + 2000h), successor);
  const Lineage much_later =
      lineage_of_next_generation(restored, {successor, {successor, successor}}, began + 100'000h);
  EXPECT_LT(much_later, successor);
  EXPECT_GT(much_later, restored.head.origin);
}

TEST(Lineage, OfAGenerationPassesAnEarlierSiteThatHasBeenHeard) {
  const Lineage origin = lineage_after(1, FeedTime(500'000h));
  const Lineage of_earlier_site = origin + 1'000'000'000;
  EXPECT_GT(
      lineage_of_next_generation(log_of(origin), {of_earlier_site, {origin, origin}}, FeedTime(500'001h)),
      of_earlier_site);
}

bool stays_below_successor(Duration between_restores, Duration switched_on_after) {
  const FeedTime began(500'000h);
  const etcd_log::LogState abandoned = log_of(lineage_after(1, began));
  return lineage_of_next_generation(abandoned, {}, began + switched_on_after) <
         lineage_after(1, began + between_restores);
}

TEST(Lineage, OfASiteThatWasAbandonedAfterAnHourStaysBelowForTenYears) {
  EXPECT_TRUE(stays_below_successor(1h, std::chrono::years(10)));
}

TEST(Lineage, OfAnAbandonedSiteStaysBelowHoweverSoonItWasReplaced) {
  const FeedTime began(500'000h);
  etcd_log::LogState abandoned = log_of(lineage_after(1, began));
  branch(abandoned, lineage_of_next_generation(abandoned, {}, began + 24h * 30));
  EXPECT_LT(abandoned.head.descent().rank, log_of(lineage_after(1, began + 10s)).head.descent().rank);
}

TEST(Lineage, ContinuesAnAncestorOnlyUpToTheBranch) {
  etcd_log::LogState log = log_of(1);
  log.head.version = 10;
  branch(log, 2);
  EXPECT_TRUE(log.head.continues(1, 10));
  EXPECT_FALSE(log.head.continues(1, 11));
  EXPECT_FALSE(log.head.continues(3, 10));
  log.head.version = 20;
  log.head.epoch = 4;
  log.trimmed = 11;
  const LineageName name = log.head.name;
  branch(log, 3);
  EXPECT_EQ(log.head.ancestors, std::vector<Ancestor>({{2, 20, name, 4}}));
}

}  // namespace
}  // namespace kestrel::cluster
