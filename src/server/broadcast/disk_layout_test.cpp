#include "server/broadcast/disk_layout.h"

#include <gmock/gmock.h>

#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using Kind = wire::DiskPlan::Kind;
using testing::ElementsAre;

constexpr GroupIndex kNames = 2;

/// A hundred pages, of which keys take 100 KB, prices 200 KB and names 2 MB.
class Disks : public testing::Test {
 public:
  static constexpr PageNumber kPages = 100;

  Disks() {
    while (models.count() < demand.order.size()) models.maintain({}, true, {}, 4000);
    ledger.take_stock({});
    for (const GroupIndex group : demand.order) {
      const Bytes coded(std::array{1000, 2000, 20'000}.at(group));
      for (PageNumber page = 0; page < kPages; ++page)
        ledger.measure({.page = page, .group = group, .coded = coded}, coded.size());
    }
    ledger.take_stock({});
    for (const GroupIndex group : demand.order)
      demand.groups.push_back({ledger.bytes(group), ledger.cached_bytes(group)});
  }

  void lay_out(double room) {
    demand.room = room;
    periods = choose_periods(demand);
    layout = lay_out_disks(ledger, demand, periods);
  }

  [[nodiscard]] std::vector<wire::DiskPlan> disks_with(GroupIndex group, PageNumber page) const {
    std::vector<wire::DiskPlan> found;
    std::ranges::copy_if(layout.disks, std::back_inserter(found), [&](const wire::DiskPlan& disk) {
      return disk.group == group && page >= disk.first_page && page < disk.end_page;
    });
    return found;
  }

  const store::Store store = store_testing::loaded_store(kPages * kLoadedSlotsPerPage);
  Models models{store, [](const auto& job) { job(); }};
  PageLedger ledger{store, models};
  Demand demand{
      .order = {kKeyGroup, kFirstGroup, kNames}, .air = 1e5, .first_read_weight = 20, .warm_up = 60};
  Periods periods;
  DiskLayout layout;
};

TEST_F(Disks, HoldEveryPageOnceAndCountOnNoMoreCacheThanThereIs) {
  for (const double room : {0.0, 5e4, 2e5, 1e6, 2.3e6, 2.4e6, 1e7}) {
    SCOPED_TRACE(room);
    lay_out(room);
    double cached = 0;
    bool full = false;
    for (const GroupIndex group : demand.order) {
      for (PageNumber page = 0; page < kPages; ++page) {
        const std::vector<wire::DiskPlan> disks = disks_with(group, page);
        ASSERT_EQ(disks.size(), 1U);
        ASSERT_GE(seconds(disks[0].period), kShortestPeriod);
        ASSERT_GE(disks[0].kind == Kind::kUncachedPages, full) << "terminals keep pages in order";
        full = disks[0].kind == Kind::kUncachedPages;
        cached += full ? 0 : ledger.cached_bytes({group, page});
      }
    }
    EXPECT_LE(cached, room);
    EXPECT_TRUE(!full || cached > room - ledger.cached_bytes({kNames, 0}));
  }
}

TEST_F(Disks, TurnFasterTowardsTheEdgeOfTheCacheAndStateTheCost) {
  lay_out(2.31e6);
  Duration previous = Duration::max();
  double extra_air = 0;
  for (PageNumber page = 0; page < kPages; ++page) {
    const wire::DiskPlan disk = disks_with(kNames, page).at(0);
    if (disk.kind != Kind::kCachedPages) break;
    EXPECT_LE(disk.period, std::exchange(previous, disk.period));
    extra_air += ledger.bytes({kNames, page}) * (1 / seconds(disk.period) - 1 / periods.cached[kNames]);
  }
  EXPECT_LT(previous, disks_with(kNames, 0).at(0).period);
  EXPECT_NEAR(layout.fringe_air, extra_air, 1);
}

TEST_F(Disks, LeaveOutAGroupThatAirsAsRows) {
  demand.groups[kNames].cacheable = false;
  lay_out(1e7);
  EXPECT_THAT(layout.disks, testing::Each(testing::Field(&wire::DiskPlan::group, testing::Ne(kNames))));
}

std::vector<GroupIndex> settled_order(const std::vector<double>& change_rates) {
  std::vector<GroupLoad> groups;
  for (const double rate : change_rates) groups.push_back({.bytes = 1e6, .change_rate = rate});
  std::vector<GroupIndex> order;
  for (std::size_t round = 0; round < groups.size(); ++round) order = cache_order(groups, order);
  return order;
}

TEST(CacheOrder, IsKeysAndPricesAndThenTheQuietestGroups) {
  EXPECT_THAT(settled_order({1e6, 1e6, 1e5, 1e4, 0}), ElementsAre(0, 1, 4, 3, 2));
}

TEST(CacheOrder, DoesNotChangeForASmallDifference) {
  EXPECT_THAT(settled_order({0, 0, 1.1e4, 1e4}), ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace kestrel::broadcast
