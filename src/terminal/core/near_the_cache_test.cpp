// Markets that only just fit the cache, or only just do not, in heavy loss and in fades.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

class NearTheCache : public testing::Test {
 protected:
  static constexpr std::size_t kNameBytes = 450;

  NearTheCache() {
    rename_too(rig, 4, kNameBytes);
    rig.run(40s);
  }

  [[nodiscard]] Duration planned_wait() const { return rig.broadcaster.status().outlook.record_wait; }

  Rig rig{noisy_store(kRecords, kNameBytes), 9'400'000};
};

TEST_F(NearTheCache, AReadBesideASnapshotTakesNoSecondTurnThoughAFifthIsLost) {
  rig.loss = 0.19;
  rig.run(10s);
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = rig.pin()}, 5s));
  for (int read = 0; read < 3; ++read)
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(300, kRecords)}, planned_wait() + 10s)) << read;
}

TEST_F(NearTheCache, EvictsNoPageThatItHasJustFailedToHear) {
  rig.settings.cache_bytes = 10'600'000;
  rig.power_on();
  rig.run(40s);
  ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air);
  rig.drops = [](ByteView datagram) {
    return wire::peek_packet(datagram).value().id.flow >= wire::Flow::kManifests;
  };
  rig.run(4s);
  rig.terminal->open({.keys = rig.some_keys(1500, kRecords), .watch = true});
  rig.run(200ms);
  ASSERT_LT(rig.status().pages_held, rig.status().pages_on_air);
  rig.drops = [](ByteView) { return false; };
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(300, kRecords)}, 10s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
