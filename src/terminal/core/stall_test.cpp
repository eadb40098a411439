// A terminal that has not run for a while finds a backlog in its sockets, and the newest pages dropped.
#include "format/wire/packet.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

/// The reports' socket has room for the whole stall, and is drained first. The other has for `buffered`.
void stall_terminal(Rig& rig, Duration span, Duration buffered) {
  std::array<std::vector<std::pair<Bytes, Instant>>, 2> sockets;
  const Instant full = rig.now + buffered;
  rig.tap = [&](ByteView datagram) {
    const bool is_report = wire::is_for_second_port(datagram);
    if (is_report || rig.now < full)
      sockets[is_report ? 0 : 1].emplace_back(Bytes(datagram.begin(), datagram.end()), rig.now);
  };
  std::unique_ptr<core::TerminalCore> stalled = std::move(rig.terminal);
  rig.power_on();
  rig.black_out(span);
  rig.terminal = std::move(stalled);
  rig.tap = [](ByteView) {};
  for (const auto& socket : sockets) {
    for (const auto& [datagram, arrival] : socket) rig.terminal->receive(datagram, arrival);
    rig.terminal->advance(rig.now);
  }
}

TEST(Stall, ACacheThatNearlyHoldsTheMarketEvictsNoPageThatItsSocketDropped) {
  Rig rig(noisy_store(kRecords, 200), 4'400'000, 2'000'000);
  tick_prices(rig);
  rig.run(90s);
  stall_terminal(rig, 6s, 3s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 3s)) << rig.pending.reason;
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

/// Beyond the cache, on a link that loses nothing.
class Skimming : public testing::Test {
 public:
  Skimming() {
    rig.loss = 0;
    tick_prices(rig);
    rig.run(30s);
    rig.terminal->set_short_of_time(true);
    turn = rig.status().cycle;
  }

  Rig rig{noisy_store(kRecords, 200), 2'000'000};
  Duration turn{};
};

TEST_F(Skimming, AReadEndsInOneTurnThoughMostPagesGoUnread) {
  rig.terminal->set_skimming(true);
  const std::size_t before = rig.sent.size();
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(10, kRecords)}, turn * 11 / 10)) << rig.pending.reason;
  EXPECT_GT(rig.terminal->packets_skipped(), (rig.sent.size() - before) / 3);
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);

  rig.terminal->set_skimming(false);
  const std::uint64_t skipped = rig.terminal->packets_skipped();
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, turn * 11 / 10)) << rig.pending.reason;
  EXPECT_EQ(rig.terminal->packets_skipped(), skipped);
}

TEST_F(Skimming, FalsePacketsHideNoPage) {
  rig.terminal->set_skimming(true);
  rig.tap = [&](ByteView datagram) {
    if (wire::is_report_packet(datagram)) return;
    Bytes forged(datagram.begin(), datagram.end());
    const auto body = forged.begin() + wire::kPacketHeaderBytes;
    std::fill(body, forged.end(), 0);
    if (rig.random() % 2 == 0)
      std::ranges::generate(body, forged.end(), [&] { return static_cast<std::uint8_t>(rig.random() % 4); });
    rig.terminal->receive(forged, rig.now);
  };
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(10, kRecords)}, turn * 11 / 10)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
