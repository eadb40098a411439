// What a read says of its wait is held against the wait that follows.
#include <gmock/gmock.h>

#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

/// A warm terminal that holds few of the names.
class ExpectedWait : public testing::Test {
 public:
  /// The wait that a new read expects, as a share of the one that it has.
  double forecast_share() {
    const core::ReadId read = rig.terminal->open({.keys = rig.some_keys(500, kRecords)});
    EXPECT_FALSE(rig.await(read, 0s));
    first = rig.pending;
    const Instant asked = rig.now;
    EXPECT_TRUE(rig.await(read, 600s)) << rig.pending.reason;
    rig.terminal->close(read);
    return seconds(first.expected_wait) / seconds(rig.now - asked);
  }

  Rig rig{noisy_store(kRecords, 150), 1'500'000};
  core::Pending first;
};

TEST_F(ExpectedWait, IsAboutRightInClearSky) {
  rig.run(30s);
  for (int read = 0; read < 3; ++read) EXPECT_NEAR(forecast_share(), 1, 0.35);
  EXPECT_THAT(first.reason, testing::Not(testing::HasSubstr("loss")));
}

TEST_F(ExpectedWait, AllowsForLossAndNamesIt) {
  rig.loss = 0.15;
  rig.run(120s);
  EXPECT_THAT(forecast_share(), testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
  EXPECT_THAT(first.reason, testing::HasSubstr("packet loss"));
}

TEST_F(ExpectedWait, ShrinksAsRecordsCome) {
  rig.run(30s);
  const core::ReadId read = rig.terminal->open({.keys = rig.some_keys(500, kRecords)});
  ASSERT_FALSE(rig.await(read, 0s));
  const core::Pending before = rig.pending;
  ASSERT_FALSE(rig.await(read, before.expected_wait / 2));
  EXPECT_EQ(rig.pending.records_wanted, 500U);
  EXPECT_GT(rig.pending.records_held, before.records_held);
  EXPECT_LT(rig.pending.expected_wait, before.expected_wait);
}

}  // namespace
}  // namespace kestrel::terminal_testing
