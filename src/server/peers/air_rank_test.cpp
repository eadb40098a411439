#include "server/peers/air_rank.h"

#include <gmock/gmock.h>

namespace kestrel::peers {
namespace {

using testing::HasSubstr;

constexpr AirRank kCommitted{.key_serial = 2, .lineage = 50, .latest = {50, 50}};

TEST(AirRank, AServerWithTheCurrentKeyOrALaterOneIsFollowed) {
  for (const AirRank heard : {AirRank{}, kCommitted, AirRank{2, 49}}) {
    EXPECT_EQ(why_ignored(2, kCommitted, heard), "");
    EXPECT_EQ(why_ignored(3, kCommitted, heard), "");
  }
}

TEST(AirRank, AKeyIsRetiredByTheLogOrByTheAir) {
  EXPECT_THAT(why_ignored(1, kCommitted, {}), HasSubstr("key 1 is retired: install key 2"));
  EXPECT_THAT(why_ignored(2, kCommitted, {3, 1}), HasSubstr("key 2 is retired: install key 3"));
}

TEST(AirRank, AnAbandonedSiteGivesWayHoweverHighItsNumberIs) {
  const AirRank abandoned = rank_of(2, {10, 90});
  const AirRank successor = rank_of(2, {50, 60});
  EXPECT_THAT(why_ignored(2, abandoned, successor), testing::HasSubstr("lineage 60 has been heard"));
  // If it has sent all the same, terminals that heard it alone follow nothing below its number.
  const AirRank both = highest_of(abandoned, successor);
  EXPECT_THAT(why_ignored(2, successor, both), testing::HasSubstr("lineage 90 of an earlier site"));
  EXPECT_EQ(why_ignored(2, rank_of(2, {50, 91}), both), "");
}

AirRank read_from(const Bytes& saved) {
  Reader in(saved);
  return read_air_rank(in);
}

TEST(AirRank, AsAnEarlierReleaseSavedItIsASiteOfItsOwnUntilANamedSiteReachesItsNumber) {
  Bytes passed_on;
  Writer out(passed_on);
  write_air_rank(out, read_from({2, 50}));
  for (const AirRank& saved : {read_from({2, 50}), read_from(passed_on)}) {
    EXPECT_EQ(saved.lineage, 50);
    EXPECT_EQ(saved.latest, (LineageRank{50, 50}));
    const AirRank below = rank_of(2, {10, 49});
    EXPECT_THAT(why_ignored(2, below, highest_of(below, saved)), HasSubstr("use the other site"));
    const AirRank same = rank_of(2, {10, 50});
    EXPECT_EQ(highest_of(same, saved), same);
    EXPECT_EQ(highest_of(saved, same), same);
  }
}

TEST(AirRank, AHigherLineageCountsOnlyUnderAKeyThatIsNotRetired) {
  EXPECT_THAT(why_ignored(2, kCommitted, {2, 51}), HasSubstr("lineage 51 has been heard"));
  EXPECT_THAT(why_ignored(3, kCommitted, {3, 51}), HasSubstr("lineage 51 has been heard"));
  EXPECT_EQ(why_ignored(2, kCommitted, {1, 51}), "");
}

}  // namespace
}  // namespace kestrel::peers
