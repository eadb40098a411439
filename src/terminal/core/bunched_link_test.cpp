// A link that loses nothing, and delivers what it has gathered every half second.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

TEST(BunchedLink, AHoleThatNothingWillFillIsGivenUp) {
  Rig rig(loaded_store(kRecords));
  rig.loss = 0;
  tick_prices(rig, 30);
  rig.run(20s);
  rig.black_out(40s);
  std::vector<Bytes> bunch;
  rig.drops = [&](ByteView datagram) {
    bunch.emplace_back(datagram.begin(), datagram.end());
    return true;
  };
  for (const Instant end = rig.now + 30s; rig.now < end;) {
    rig.run(500ms);
    for (const Bytes& datagram : std::exchange(bunch, {})) rig.terminal->receive(datagram, rig.now);
  }
  rig.terminal->advance(rig.now);
  EXPECT_EQ(rig.status().gaps_abandoned, 1);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(100, kRecords), .fields = {{"bid"}}}, 0s))
      << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
