#include "server/engine/checkpoint_plan.h"

#include <gmock/gmock.h>

#include "server/store/test_support.h"

namespace kestrel::engine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// The seconds at which a server of a new feed begins its checkpoints, with one entry in each.
std::vector<int> checkpoint_seconds(double first_share, std::size_t entry_bytes) {
  Gauges gauges{.now = Instant(1h)};
  uplink::Transmitter transmitter(
      1, {wire::certify(wire::random_seed(), 1, wire::random_seed(), 1)}, [](const auto& /*slow_job*/) {},
      [&] { return gauges.now; });
  StateMachine state(transmitter, nullptr);
  state.install({.store = store_testing::loaded_store(10)});
  CheckpointPlan plan(60s, first_share, gauges.now);
  plan.installed(state);
  std::atomic<bool> wanted = false;
  std::vector<int> begun;
  for (int second = 1; begun.size() < 3; ++second) {
    gauges.now += 1s;
    state.apply({.commit = {.version = state.version() + 1, .time = FeedTime(gauges.now.time_since_epoch())}},
                gauges.now);
    if (plan.applied(state, entry_bytes, state.version(), wanted, gauges)) begun.push_back(second);
  }
  return begun;
}

TEST(CheckpointPlan, ServersTakeTurnsByTime) {
  EXPECT_THAT(checkpoint_seconds(1, 0), ElementsAre(60, 120, 180));
  EXPECT_THAT(checkpoint_seconds(0.25, 0), ElementsAre(15, 75, 135));
}

TEST(CheckpointPlan, ServersTakeTurnsByTheGrowthOfTheLog) {
  constexpr std::size_t kEntryBytes = std::size_t{4} << 20U;
  EXPECT_THAT(checkpoint_seconds(1, kEntryBytes), ElementsAre(12, 24, 36));
  EXPECT_THAT(checkpoint_seconds(0.25, kEntryBytes), ElementsAre(3, 15, 27));
}

}  // namespace
}  // namespace kestrel::engine
