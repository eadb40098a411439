#include "server/peers/air_rank.h"

#include <gmock/gmock.h>

namespace kestrel::peers {
namespace {

using testing::HasSubstr;

constexpr AirRank kCommitted{.key_serial = 2, .lineage = 50};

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

TEST(AirRank, AHigherLineageCountsOnlyUnderAKeyThatIsNotRetired) {
  EXPECT_THAT(why_ignored(2, kCommitted, {2, 51}), HasSubstr("lineage 51 has been heard"));
  EXPECT_THAT(why_ignored(3, kCommitted, {3, 51}), HasSubstr("lineage 51 has been heard"));
  EXPECT_EQ(why_ignored(2, kCommitted, {1, 51}), "");
}

}  // namespace
}  // namespace kestrel::peers
