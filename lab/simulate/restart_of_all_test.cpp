// Starts of all the servers, from their own disks or from copies. Each answer is audited against every
// promise.
#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

class RestartOfAll : public testing::TestWithParam<std::uint64_t>, public Story {
 public:
  void SetUp() override {
    await_answer(15s);
    run(dice.span(1s, 15s));
  }

  /// Runs until the terminal answers under the present lineage.
  void await_lineage(Duration patience) {
    const Time end = now + patience;
    while (await_answer(end - now).lineage != exchange.lineage()) continue;
  }

  Dice dice{GetParam(), 9};
};

INSTANTIATE_TEST_SUITE_P(Seeds, RestartOfAll, testing::Range<std::uint64_t>(0, 6));

TEST_P(RestartOfAll, CostsATerminalNeitherAPageNorAReport) {
  for (int restart = 0; restart < 4; ++restart) {
    const core::CoreStatus before = desk.status(now);
    exchange.restart_all(now + dice.span(20ms, 3s));
    // A start may be cut short before it has aired anything.
    if (dice.chance(0.5)) exchange.restart_all(now + dice.span(20ms, 3s));
    await_lineage(10s);
    EXPECT_GE(desk.status(now).pages_held, before.pages_held);
    EXPECT_EQ(desk.status(now).gaps_abandoned, before.gaps_abandoned);
    run(dice.span(10ms, 8s));
  }
  exchange.check_stores();
}

TEST_P(RestartOfAll, CostsNoPageHoweverManyFallInOneBlackout) {
  const core::CoreStatus before = desk.status(now);
  for (int restart = 0; restart < 6; ++restart) {
    exchange.restart_all(now + dice.span(20ms, 200ms));
    for (Troubles& machine : exchange.cluster().machines) machine.cut_from_air_until = now + 3100ms;
    run(3s);
  }
  const Time end = now + 10s;
  for (; desk.status(now).lineage != exchange.lineage() || condition() != core::Condition::kLive;
       run(kStep)) {
    ASSERT_LT(now, end);
    ASSERT_GE(desk.status(now).pages_held, before.pages_held);
  }
}

TEST_P(RestartOfAll, FromCopiesOfEveryDiskMixesNoHistories) {
  for (int round = 0; round < 9; ++round) {
    Exchange::Disks copies = exchange.copy_disks();
    if (dice.chance(0.3)) exchange.extend_schema(traffic.extended(exchange.chronicle().schema()));
    // The shortest end within a version of the copy.
    run(dice.chance(0.5) ? dice.span(5ms, 300ms) : dice.span(1s, 10s));
    const Version lost_head = exchange.chronicle().head();
    desk.save_cache();
    exchange.restart_all_from(std::move(copies), now + dice.span(20ms, 3s));
    // It listens, or hears nothing until the new history has passed the old, or is off for that long.
    deaf = round % 3 != 0;
    while (deaf && exchange.chronicle().head() <= lost_head + dice.below(3)) run(kStep);
    deaf = false;
    if (round % 3 == 2) {
      desk.restart(Disk::kCurrent, now);
      reopen();
    }
    await_lineage(30s);
    EXPECT_GT(run(dice.span(1s, 8s)), 0);
  }
}

}  // namespace
}  // namespace kestrel::lab::simulate
