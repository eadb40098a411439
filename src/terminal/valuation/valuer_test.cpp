#include "terminal/valuation/valuer.h"

#include "terminal/core/test_traffic.h"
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

}  // namespace
}  // namespace kestrel::valuation
