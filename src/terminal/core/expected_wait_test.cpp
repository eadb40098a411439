// What a read says of its wait is held against the wait that follows.
#include "terminal/core/expected_wait.h"

#include <gmock/gmock.h>

#include "terminal/core/test_traffic.h"
#include "terminal/reads/current_read.h"

namespace kestrel::terminal_testing {
namespace {

/// A warm terminal that holds few of the names.
class ExpectedWait : public testing::Test {
 public:
  /// The wait that a new read expects, as a share of the one that it has.
  double forecast_share() { return forecast_share(rig.some_keys(500, kRecords)); }
  double forecast_share(const std::vector<std::string>& keys) {
    const core::ReadId read = rig.terminal->open({.keys = keys});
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

TEST(LiveCodeOfAnOldServer, IsNamedToTheReadsOfItsFields) {
  repair::ReportReceiver reports;
  core::LocalCache cache(quote_schema(), reports, {.cache_bytes = 256'000});
  const wire::BeaconFrame beacon{.disks = {{.kind = wire::DiskPlan::Kind::kLive, .groups = only(kNames)}}};
  const auto wait_for = [&](const char* field) {
    core::CurrentRead read({.keys = {numbered_key(1)}, .fields = {{field}}});
    read.work(cache);
    const core::Pending pending = core::describe_wait(read, cache, beacon, {}, std::nullopt);
    read.detach(&cache);
    return pending;
  };
  EXPECT_EQ(wait_for("bid").condition, core::Condition::kCollecting);
  EXPECT_EQ(wait_for("name").condition, core::Condition::kUnknownFormat);
  EXPECT_THAT(wait_for("name").reason, testing::HasSubstr("upgrade the servers"));
}

TEST_F(ExpectedWait, IsAboutRightInClearSky) {
  rig.run(30s);
  for (int read = 0; read < 3; ++read) EXPECT_NEAR(forecast_share(), 1, 0.35);
  EXPECT_THAT(first.reason, testing::Not(testing::HasSubstr("loss")));
}

TEST_F(ExpectedWait, AllowsForLossAndNamesIt) {
  rig.loss = 0.22;
  rig.run(120s);
  // One unlucky page can double a wait.
  std::array<double, 7> shares{};
  std::ranges::generate(shares, [this] { return forecast_share(); });
  std::ranges::sort(shares);
  EXPECT_THAT(shares[shares.size() / 2], testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
  EXPECT_THAT(first.reason, testing::HasSubstr("packet loss"));
  EXPECT_THAT(first.reason, testing::HasSubstr("a higher design_loss"));
}

TEST_F(ExpectedWait, EndsAboutWhenItSaysWithAQuarterOfThePacketsLost) {
  rig.loss = 0.25;
  rig.run(120s);
  const Instant asked = rig.now;
  EXPECT_THAT(forecast_share(), testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
  EXPECT_LT(rig.now - asked, 200s);
  EXPECT_THAT(first.reason, testing::HasSubstr("packet loss"));
}

TEST_F(ExpectedWait, IsNoShorterForTheRecordsThatWereAlreadyCached) {
  rig.loss = 0;
  rig.run(30s);
  std::vector<std::string> keys = rig.some_keys(100, kRecords);
  for (std::size_t absent = kRecords; keys.size() < 500; ++absent) keys.push_back(numbered_key(absent));
  EXPECT_NEAR(forecast_share(keys), 1, 0.35);
  EXPECT_GE(first.records_held, 400U);
}

TEST_F(ExpectedWait, DoesNotTakeTuningInForLoss) {
  rig.loss = 0;
  rig.run(30s);
  for (int start = 0; start < 5; ++start) {
    rig.power_on();
    rig.run(5130ms);
    EXPECT_EQ(rig.status().page_loss, 0);
  }
}

TEST_F(ExpectedWait, KnowsOfLossSoonAfterPowerOn) {
  rig.loss = 0.22;
  rig.run(120s);
  const double settled = rig.status().page_loss;
  // Ten seconds have few blocks, so one start's figure is rough.
  constexpr int kStarts = 12;
  double mean = 0;
  int near = 0;
  for (int start = 0; start < kStarts; ++start) {
    rig.power_on();
    rig.run(10s);
    EXPECT_GT(rig.status().page_loss, 0);
    mean += rig.status().page_loss / kStarts;
    near += std::abs(rig.status().page_loss / settled - 1) <= 0.35 ? 1 : 0;
  }
  EXPECT_GT(near, kStarts / 2);
  EXPECT_NEAR(mean / settled, 1, 0.25);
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
