// What a terminal blames when the servers stop committing, and when its own link fails.
#include <gmock/gmock.h>

#include "terminal/core/test_rig.h"
#include "terminal/reception/loss_meter.h"
#include "terminal/reception/signal_watch.h"

namespace kestrel::terminal_testing {
namespace {

using testing::HasSubstr;
using testing::Not;

class Causes : public testing::Test {
 protected:
  Causes() { rig.run(20s); }

  /// As when the log loses its majority: nothing commits, and so the sender falls silent in mid-block. Gives
  /// each reason that the terminal gave meanwhile.
  std::set<std::string> stop_servers(Duration span) {
    std::set<std::string> reasons;
    for (const Instant end = rig.now + span; rig.now < end;) {
      rig.now += 5ms;
      std::vector<Bytes> datagrams;
      rig.broadcaster.poll(rig.now, datagrams);
      for (const Bytes& datagram : datagrams) rig.terminal->receive(datagram, rig.now);
      rig.terminal->advance(rig.now);
      reasons.insert(reason());
    }
    rig.broadcaster.take_over(2, rig.store.version(), rig.now);
    return reasons;
  }

  std::string reason() { return rig.read({.keys = {numbered_key(1)}}, 0s) ? "" : rig.pending.reason; }

  double worst_page_loss(Duration span) {
    double worst = 0;
    for (const Instant end = rig.now + span; rig.now < end; rig.run(50ms))
      worst = std::max(worst, rig.status().page_loss);
    return worst;
  }

  Rig rig{noisy_store(20'000, 100)};
};

TEST_F(Causes, StoppedServersAreNotCalledPacketLoss) {
  const std::set<std::string> reasons = stop_servers(8s);
  EXPECT_THAT(reasons, testing::Each(Not(HasSubstr("packet loss"))));
  EXPECT_THAT(reasons, testing::Contains(HasSubstr("the servers have stopped")));
  EXPECT_LT(worst_page_loss(10s), 0.01);
}

TEST_F(Causes, AFadeOfTheSameLengthCountsAsLoss) {
  rig.black_out(8s);
  EXPECT_GT(worst_page_loss(10s), 0.2);
}

// A log that starts again makes several versions at once.
TEST(LossMeter, TakesTheSilenceBeforeANewLineageForAnOutage) {
  for (const bool has_restarted : {false, true}) {
    core::LossMeter meter;
    wire::ReceiverCounters counters;
    wire::BeaconFrame beacon{.cycle = 5s, .report_interval = 100ms};
    Instant now(1000s);
    const auto hear = [&](Duration later, Version versions) {
      counters.datagrams = ++counters.blocks;
      beacon.version += versions;
      beacon.latest += later;
      meter.observe(counters, beacon, now += later);
    };
    for (int step = 0; step < 200; ++step) hear(100ms, 1);
    if (has_restarted) beacon.ancestors = {{.lineage = 1, .last = beacon.version}};
    hear(5s, 10);
    EXPECT_EQ(meter.loss().total > 0.05, !has_restarted) << meter.loss().total;
  }
}

TEST(SignalWatch, CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock) {
  for (const Duration packets_go_on : {Duration(200ms), Duration(3s)}) {
    core::SignalWatch watch;
    wire::ReceiverCounters counters;
    const Instant last_block(1000s);
    counters.datagrams = counters.blocks = 1;
    watch.observe(counters, 0, last_block);
    ++counters.blocks_lost;
    for (Duration since = 200ms; since <= packets_go_on; since += 1400ms) {
      ++counters.datagrams;
      watch.observe(counters, 0, last_block + since);
    }
    const std::string reason = watch.trouble(last_block + 3100ms).value_or(core::Pending()).reason;
    EXPECT_EQ(reason.starts_with("the signal is too weak"), packets_go_on == 3s) << reason;
  }
}

TEST(SignalWatch, CallsASignalWeakThoughItsPacketsComeSecondsApart) {
  core::SignalWatch watch;
  wire::ReceiverCounters counters{.datagrams = 1, .blocks = 1};
  Instant now(1000s);
  watch.observe(counters, 0, now);
  for (int packet = 0; packet < 4; ++packet) {
    ++counters.datagrams;
    ++counters.blocks_lost;
    watch.observe(counters, 0, now += 2500ms);
    EXPECT_EQ(watch.trouble(now).value_or(core::Pending()).reason.starts_with("the signal is too weak"),
              packet > 0);
  }
}

TEST(SignalWatch, DoesNotCallTheFirstPacketsAfterACrashAWeakSignal) {
  core::SignalWatch watch;
  wire::ReceiverCounters counters;
  const Instant crash(1000s);
  counters.datagrams = counters.blocks = counters.report_blocks = 1;
  watch.observe(counters, 0, crash);
  ++counters.blocks_lost;  // The one that the sender left unfinished.
  watch.observe(counters, 0, crash + 1s);
  const Instant back = crash + 3500ms;
  const auto reason = [&] { return watch.trouble(back).value_or(core::Pending()).reason; };
  ASSERT_THAT(reason(), HasSubstr("the servers have stopped"));
  ++counters.datagrams;
  watch.observe(counters, 0, back);
  EXPECT_THAT(reason(), Not(HasSubstr("too weak")));
}

}  // namespace
}  // namespace kestrel::terminal_testing
