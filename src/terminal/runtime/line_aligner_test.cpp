#include "terminal/runtime/line_aligner.h"

#include "terminal/core/test_traffic.h"
#include "terminal/runtime/packet_queue.h"

namespace kestrel::runtime {
namespace {

using namespace terminal_testing;

/// The market does not fit the cache, and the slower line loses nothing. The parameter is the quicker line.
class SkewedLines : public testing::TestWithParam<std::uint8_t> {
 public:
  SkewedLines() {
    rig.loss = 0;
    rig.drops = [](ByteView) { return true; };
    rig.tap = [this](ByteView datagram) {
      if (!std::bernoulli_distribution(quick_loss)(rig.random)) arrive(datagram, GetParam());
      if (!slow_fades) on_slow_line_.emplace_back(rig.now + skew, Bytes(datagram.begin(), datagram.end()));
      for (; !on_slow_line_.empty() && on_slow_line_.front().first <= rig.now; on_slow_line_.pop_front())
        arrive(on_slow_line_.front().second, 1 - GetParam());
      aligner_.release(to_queue_);
      merged_.empty_into([&](ByteView bytes, Instant arrival) { rig.terminal->receive(bytes, arrival); });
    };
    tick_prices(rig, 200);
    rig.run(10s);
  }

  /// How many come out again, of packets that come on the quicker line all at once.
  std::size_t passed_of_a_flood(std::size_t packets) {
    const Bytes page(1400);
    std::size_t passed = 0;
    const PacketSink count = [&](const Packet& packet) {
      passed += packet.bytes.size() == page.size() && std::ranges::equal(packet.bytes, page) ? 1 : 0;
    };
    for (; packets > 0; --packets) aligner_.take({page, to_boot_time(rig.now), GetParam()}, count);
    return passed;
  }

  /// How long the terminal is without an answer in that span.
  Duration stale_within(Duration span) {
    Duration stale{};
    for (const Instant end = rig.now + span; rig.now < end; rig.run(50ms))
      stale += rig.status().condition == core::Condition::kLive ? 0ms : 50ms;
    return stale;
  }

  Rig rig{noisy_store(kRecords, 40), 700'000};
  Duration skew = 1s;
  double quick_loss = 0;
  bool slow_fades = false;

 private:
  void arrive(ByteView datagram, std::uint8_t line) {
    aligner_.take({datagram, to_boot_time(rig.now), line}, to_queue_);
  }

  LineAligner aligner_;
  PacketQueue merged_;
  PacketSink to_queue_ = [this](const Packet& packet) { merged_.push(packet); };
  std::deque<std::pair<Instant, Bytes>> on_slow_line_;
};

TEST_P(SkewedLines, MakeOneWholeWhileTheQuickerLosesHalf) {
  quick_loss = 0.5;
  rig.run(5s);
  const std::uint64_t gaps = rig.status().gaps;
  for (int round = 0; round < 4; ++round)
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(100, kRecords)}, 2 * rig.status().cycle))
        << rig.pending.reason;
  EXPECT_EQ(rig.status().gaps, gaps);
  EXPECT_GE(rig.status().age, skew);
}

TEST_P(SkewedLines, AreAsQuickAsTheQuickerUnlessItHasLatelyLostMuch) {
  quick_loss = 0.01;
  rig.run(10s);
  EXPECT_LT(rig.status().age, skew / 2);
  quick_loss = 0.5;
  rig.run(5s);
  quick_loss = 0;
  const std::uint64_t abandoned = rig.status().gaps_abandoned;
  rig.run(LineAligner::kHoldFor + 10s);
  EXPECT_LT(rig.status().age, skew / 2);
  EXPECT_EQ(rig.status().gaps_abandoned, abandoned);
}

TEST_P(SkewedLines, BeginAHoldWithoutASilence) {
  skew = 3500ms;
  rig.run(10s);
  quick_loss = 1;
  rig.run(1s);
  quick_loss = 0;
  rig.run_until([&] { return rig.status().condition == core::Condition::kLive; });
  EXPECT_EQ(stale_within(15s), 0s);
  EXPECT_GE(rig.status().age, skew);
}

TEST_P(SkewedLines, ResumeAHoldWithoutASilenceAfterTheSlowerHasFaded) {
  skew = 3s;
  rig.run(10s);
  quick_loss = 1;
  rig.run(1s);
  quick_loss = 0;
  rig.run(9s);
  slow_fades = true;
  rig.run(5s);
  // The slower line comes back with packets that match none.
  slow_fades = false;
  quick_loss = 1;
  rig.run(100ms);
  quick_loss = 0;
  EXPECT_LT(stale_within(15s), 500ms);
  EXPECT_GE(rig.status().age, skew);
}

TEST_P(SkewedLines, HoldNothingForALineThatFallsTooFarBehindToBeMatched) {
  skew = 3s;
  rig.run(10s);
  for (const Duration later : {6s, 20s}) {
    skew = later;
    EXPECT_EQ(stale_within(later + 5s), 0s);
    EXPECT_LT(rig.status().age, 500ms);
  }
}

TEST_P(SkewedLines, LoseNoPacketForWantOfRoomToHoldIt) {
  quick_loss = 0.5;
  rig.run(5s);
  EXPECT_EQ(passed_of_a_flood(100), 0);
  EXPECT_EQ(passed_of_a_flood(16'000), 16'100);
}

TEST_P(SkewedLines, HaveRoomForFourSecondsOfAFastLink) {
  quick_loss = 0.5;
  rig.run(5s);
  EXPECT_EQ(passed_of_a_flood(40'000'000 / 8 * 4 / 1428), 0);
}

INSTANTIATE_TEST_SUITE_P(EitherOrder, SkewedLines, testing::Values(0, 1));

}  // namespace
}  // namespace kestrel::runtime
