#include "server/broadcast/bulk_plan.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

AirSettings declaring(double loss, Duration burst) { return {.design_loss = loss, .design_burst = burst}; }

StreamPlan plan_of(wire::BulkStream stream, const AirSettings& settings, double caches) {
  const auto cache = static_cast<double>(settings.terminal_cache_bytes);
  const std::array<wire::DiskPlan, 2> disks{
      {{.groups = only(kFirstGroup), .bytes = 5'000'000},
       {.groups = only(2), .bytes = static_cast<std::uint64_t>(caches * cache) - 5'000'000}}};
  return plan_streams(settings, disks, 0.8 * cache).streams[stream];
}

int rows_for_each_sum(const AirSettings& settings, double caches) {
  return sum_spacing(plan_of(wire::kFlatStream, settings, caches).loss, 5000);
}

TEST(BulkPlan, SizesTheFlatDisksSumsForTheDeclaredLink) {
  EXPECT_EQ(rows_for_each_sum(declaring(0.01, kUsualBurst), 3), 15);
  EXPECT_EQ(rows_for_each_sum(declaring(0.1, kUsualBurst), 3), 6);
  EXPECT_EQ(rows_for_each_sum(declaring(0.01, 200ms), 3), 3);
  EXPECT_EQ(rows_for_each_sum(declaring(0.2, kUsualBurst), 3), 3);
}

TEST(BulkPlan, ShortensTheWindowForSteadyLossAndNotForBursts) {
  EXPECT_LT(plan_of(wire::kFlatStream, declaring(0.1, kUsualBurst), 3).window, 4500ms);
  EXPECT_EQ(plan_of(wire::kFlatStream, declaring(0.05, 200ms), 3).window, 16s);
}

TEST(BulkPlan, AFeedThatHasDeclaredNoBurstsKeepsItsStrongSums) {
  EXPECT_EQ(rows_for_each_sum({}, 3), 4);
  EXPECT_EQ(rows_for_each_sum({}, 1.2), 3);
}

TEST(BulkPlan, LeavesOutShortSumsOnlyWhereDeclaredBurstsCallForTheShare) {
  const auto short_sums = [](const AirSettings& settings, double caches = 3) {
    return plan_of(wire::kFlatStream, settings, caches).short_sums;
  };
  EXPECT_EQ(short_sums(declaring(0.01, 200ms)), 3.0 / 15);
  EXPECT_EQ(short_sums(declaring(0.03, 200ms)), 2.0 / 11);
  for (const double loss : {0.0, 0.01, 0.1, 0.2, 0.3}) EXPECT_EQ(short_sums(declaring(loss, kUsualBurst)), 1);
  EXPECT_EQ(short_sums({}), 1);
  EXPECT_EQ(short_sums(declaring(0.01, 200ms), 1.2), 1);
  EXPECT_EQ(plan_of(wire::kQuickStream, declaring(0.01, 200ms), 3).short_sums, 1);
}

TEST(BulkPlan, AMarketThatFitsKeepsItsStrongSumsAndLosesThemWithoutAStep) {
  const AirSettings mild = declaring(0, 0ms);
  EXPECT_EQ(rows_for_each_sum(mild, 0.5), 6);
  double before = plan_of(wire::kFlatStream, mild, 0.9).loss;
  for (int percent = 91; percent < 120; ++percent) {
    const double loss = plan_of(wire::kFlatStream, mild, percent / 100.0).loss;
    EXPECT_NEAR(loss, std::exchange(before, loss), 0.01) << percent;
  }
}

TEST(BulkPlan, PricesGetStrongSumsWhateverIsDeclared) {
  for (const double caches : {0.5, 1.2, 3.0})
    EXPECT_EQ(sum_spacing(plan_of(wire::kQuickStream, declaring(0, 0ms), caches).loss, 1000), 2);
}

}  // namespace
}  // namespace kestrel::broadcast
