#include "server/broadcast/link_sharing.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

/// How many times as fast the first of two channels turns. One kind of terminal hears it alone, and another
/// hears both.
double speed_of_first(std::size_t small_cache, std::size_t large_cache) {
  const ChannelTable table{{"shares", "options"}, {{"O", 1}}};
  const AirSettings link{.terminal_kinds = {{{"shares"}, small_cache}, {{}, large_cache}}};
  const std::array<AirNeed, 2> needs{{{1e5, 2e5, 10e6, 1e5}, {1e4, 2e4, 30e6, 1e4}}};
  const std::vector<LinkShare> shares = share_link(link, table, 5e6, needs);
  EXPECT_NEAR(shares[0].page_rate + shares[1].page_rate, 5e6 - 2.2e5, 1);
  return shares[0].page_rate / needs[0].market_bytes / (shares[1].page_rate / needs[1].market_bytes);
}

TEST(LinkSharing, TurnsFasterWhatTheTerminalsThatWaitLongestHear) {
  EXPECT_NEAR(speed_of_first(1'000'000, 64'000'000), 3, 0.1);
}

TEST(LinkSharing, GivesOneCycleIfNoKindWaitsOrAllWaitAlike) {
  EXPECT_NEAR(speed_of_first(16'000'000, 64'000'000), 1, 0.1);
  EXPECT_NEAR(speed_of_first(1'000'000, 1'000'000), 1, 0.1);
}

}  // namespace
}  // namespace kestrel::broadcast
