// A broadcaster that goes on committing, while none of its reports reaches the air.
#include <gtest/gtest.h>

#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

// The exchange throws if a version is not on air within 10 s.
TEST(MuteBroadcaster, OneWhoseWorkOutlastsEachLeaseHandsOver) {
  for (const Duration work : {310ms, 400ms, 500ms, 900ms}) {
    SCOPED_TRACE(seconds(work));
    NoisyFeed feed({.records = 50, .record_bytes = 8, .updates_per_batch = 1, .bits_per_second = 1'000'000});
    feed.run(10s);
    const std::uint64_t before = feed.exchange.takeovers();
    feed.exchange.senders_troubles().work = work;
    ASSERT_NO_THROW(feed.run(20s));
    EXPECT_EQ(feed.exchange.takeovers(), before + 1);
  }
}

TEST(MuteBroadcaster, KeepsTheAirIfEveryServerIsAsOverloaded) {
  NoisyFeed feed({.records = 50, .record_bytes = 8, .updates_per_batch = 1, .bits_per_second = 1'000'000});
  feed.run(10s);
  const std::uint64_t before = feed.exchange.takeovers();
  for (Troubles& machine : feed.exchange.cluster().machines) machine.work = 310ms;
  feed.run(8s);
  EXPECT_EQ(feed.exchange.takeovers(), before);
}

// Between two such versions it sends for a moment, so each lease is renewed only after it has run out.
TEST(MuteBroadcaster, OneWhoseLeaseKeepsLapsingHandsOverIfItIsCutFromTheAir) {
  for (const Duration monitor_delay : {0ms, 270ms}) {
    for (const Duration work : {150ms, 180ms, 200ms}) {
      SCOPED_TRACE(fmt::format("{} s of work, {} s away", seconds(work), seconds(monitor_delay)));
      NoisyFeed feed({.records = 50,
                      .record_bytes = 8,
                      .updates_per_batch = 1,
                      .bits_per_second = 1'000'000,
                      .monitor_delay = monitor_delay});
      feed.run(6s);
      const std::uint64_t before = feed.exchange.takeovers();
      feed.exchange.senders_troubles().work = work;
      feed.run(12s);
      EXPECT_EQ(feed.exchange.takeovers(), before) << "its reports were heard in time";
      feed.exchange.senders_troubles().cut_from_air_until = kForEver;
      ASSERT_NO_THROW(feed.run(12s));
      EXPECT_EQ(feed.exchange.takeovers(), before + 1);
    }
  }
}

// At some of these speeds a report is missed and needs a replay. At others the reports fall ever further
// behind.
// The monitors hear it often enough, so only the growth of its queue gives it away in time.
TEST(MuteBroadcaster, OneWhoseSmallReportsFallBehindHandsOverWithinTheDeadline) {
  NoisyFeed feed({.records = 100,
                  .record_bytes = 400,
                  .updates_per_batch = 2,
                  .bits_per_second = 1'000'000,
                  .monitor_delay = 100ms});
  feed.run(6s);
  const std::uint64_t before = feed.exchange.takeovers();
  feed.exchange.senders_troubles().work = 290ms;
  feed.run(10s);
  EXPECT_EQ(feed.exchange.takeovers(), before + 1);
}

TEST(MuteBroadcaster, OneThatSendsLessThanItCommitsHandsOver) {
  for (const Duration work : {160ms, 180ms, 230ms, 290ms}) {
    SCOPED_TRACE(seconds(work));
    NoisyFeed feed({.records = 100,
                    .record_bytes = 400,
                    .updates_per_batch = 8,
                    .bits_per_second = 1'000'000,
                    .monitor_delay = 270ms});
    feed.run(6s);
    const std::uint64_t before = feed.exchange.takeovers();
    feed.exchange.senders_troubles().work = work;
    ASSERT_NO_THROW(feed.run(20s));
    EXPECT_EQ(feed.exchange.takeovers(), before + 1);
  }
}

// Six updates in each batch fill the link, and its backlog makes nearby monitors seem distant.
TEST(MuteBroadcaster, OneWhoseReplaysAreLostHandsOverWhileThereIsTime) {
  for (const auto& [monitor_delay, updates] : {std::pair{0ms, 6U}, {270ms, 2U}, {270ms, 6U}}) {
    for (const double loss : {0.3, 0.4, 0.5}) {
      SCOPED_TRACE(fmt::format("{} updates, loss {}, {} s away", updates, loss, seconds(monitor_delay)));
      NoisyFeed feed({.records = 300,
                      .record_bytes = 750,
                      .updates_per_batch = updates,
                      .bits_per_second = 400'000,
                      .cache_bytes = 8'000'000,
                      .monitor_delay = monitor_delay});
      feed.run(10s);
      const std::uint64_t before = feed.exchange.takeovers();
      feed.exchange.senders_troubles().uplink_loss = loss;
      EXPECT_NO_THROW(feed.run(25s));
      EXPECT_EQ(feed.exchange.takeovers(), before + 1);
    }
  }
}

TEST(MuteBroadcaster, LapsesThatEveryServersLogWouldCauseBringNoHandover) {
  NoisyFeed feed({.records = 50, .record_bytes = 8, .updates_per_batch = 1, .bits_per_second = 1'000'000});
  feed.run(10s);
  Machines& machines = feed.exchange.cluster().machines;
  for (Troubles& machine : machines) machine.disk = 400ms;
  feed.run(10s);
  const std::uint64_t before = feed.exchange.takeovers();
  for (Troubles& machine : machines) machine.monitor_starved_until = feed.now + 6s;
  feed.run(10s);
  EXPECT_EQ(feed.exchange.takeovers(), before);
}

TEST(MuteBroadcaster, ASpellOfSuchWorkThatEndsCausesNoHandover) {
  NoisyFeed feed({.records = 50, .record_bytes = 8, .updates_per_batch = 1, .bits_per_second = 1'000'000});
  feed.run(10s);
  const std::uint64_t before = feed.exchange.takeovers();
  Troubles& machine = feed.exchange.senders_troubles();
  for (int spell = 0; spell < 5; ++spell) {
    machine.work = 400ms;
    feed.run(2s);
    machine = {};
    feed.run(2s);
  }
  EXPECT_EQ(feed.exchange.takeovers(), before);
}

Duration handover_amid_large_reports(Duration before_cut) {
  NoisyFeed feed({.records = 700,
                  .record_bytes = 1900,
                  .updates_per_batch = 20,
                  .bits_per_second = 1'000'000,
                  .cache_bytes = 8'000'000,
                  .may_probe = false});
  feed.run(before_cut);
  feed.exchange.senders_troubles().cut_from_air_until = kForEver;
  const Time cut = feed.now;
  for (const std::uint64_t before = feed.exchange.takeovers(); feed.exchange.takeovers() == before;)
    feed.step();
  return feed.now - cut;
}

// Probes would move the air first. Without them, one handover takes 2.6 to 3.9 s, by where in a report the
// cut falls.
TEST(MuteBroadcaster, LargeReportsThatWereHeardLongAgoDoNotPutOffItsHandover) {
  constexpr int kCuts = 8;
  Duration all{};
  for (int cut = 0; cut < kCuts; ++cut) {
    const Duration took = handover_amid_large_reports(20s + cut * 130ms);
    EXPECT_LT(seconds(took), 4) << cut;
    all += took;
  }
  EXPECT_LT(seconds(all) / kCuts, 3.2);
}

}  // namespace
}  // namespace kestrel::lab::simulate
