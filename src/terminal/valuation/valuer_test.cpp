#include "terminal/valuation/valuer.h"

#include "terminal/core/test_traffic.h"
#include "terminal/runtime/test_feed.h"
#include "terminal/runtime/translate.h"

namespace kestrel::valuation {
namespace {

using namespace terminal_testing;

TEST(PinnedValuation, GivesUpItsNamesBeforeItsSnapshotEndsThoughTheClockIsInDoubt) {
  Rig rig(loaded_store(100));
  rig.loss = 0;
  rig.run(20s);
  ASSERT_LT(rig.status().oldest_allowed, oldest_snapshot(rig.status().cycle) * 7 / 8);
  const core::Query query{.keys = {numbered_key(0)}, .pin = rig.pin({})};
  ASSERT_TRUE(rig.read(query, 10s)) << rig.pending.reason;
  rig.run(latest_for_names(runtime::to_status(rig.status())));
  EXPECT_TRUE(rig.read(query, 0s)) << rig.pending.reason;
}

TEST(LiveValuation, IsMadeAgainIfItsPricesLapsedWhileTheFileWasRead) {
  client_testing::TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const auto lose_the_lineage = [&](FileReader&, const Layout& base, const Choices&) {
    ++feed.lineage;
    client_testing::wait_until([&] { return terminal.status().stamp.lineage == feed.lineage; });
    return Proposal{.layout = base};
  };
  Valuer valuer(terminal,
                {.sheet = read_holdings(csv::whole_text("symbol,quantity\n" + numbered_key(0) + ",3\n"), "")},
                lose_the_lineage, {.prices = {"bid"}});
  const Valuation valuation = valuer.value(client_testing::kPatience);
  ASSERT_GT(feed.lineage, 1U);
  EXPECT_EQ(valuation.stamp.lineage, feed.lineage);
}

TEST(LiveValuation, IsRightWhetherItsRecordsAreAwaitedReadOnceOrKeptInHand) {
  client_testing::TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const auto keep_layout = [](FileReader&, const Layout& base, const Choices&) {
    return Proposal{.layout = base};
  };
  for (const std::size_t key : {100, 100, 200}) {
    const std::string file = "symbol,quantity\n" + numbered_key(key) + ",3\n";
    Valuer valuer(terminal, {.sheet = read_holdings(csv::whole_text(file), "")}, keep_layout,
                  {.prices = {"bid"}});
    for (int call = 0; call < 3; ++call) {
      const Valuation valuation = valuer.value(client_testing::kPatience);
      const std::uint8_t scale = store_testing::loaded_store(1).schema().fields[store_testing::kBid].scale;
      ASSERT_FALSE(valuation.partial());
      EXPECT_EQ(valuation.totals.at(0).value,
                Amount(Decimal{3 * static_cast<std::int64_t>(valuation.stamp.version), scale}));
      client_testing::wait_for_version(terminal, valuation.stamp.version + 1);
    }
    EXPECT_TRUE(valuer.next(client_testing::kPatience).value().valuation);
  }
}

}  // namespace
}  // namespace kestrel::valuation
