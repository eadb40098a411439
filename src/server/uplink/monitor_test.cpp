#include "server/uplink/monitor.h"

#include <gtest/gtest.h>

#include <thread>

#include "format/report_codec/section_codec.h"
#include "server/broadcast/bulk_streams.h"
#include "server/broadcast/report_sender.h"
#include "server/uplink/monitors.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

TEST(Monitor, PassesOnNoRowsThatTheirSenderLeftWithoutSums) {
  const wire::KeySeed root{1};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(root)};
  config.servers.resize(3);
  HighestAir highest({}, [](peers::AirRank) { return true; });
  std::size_t passed_on = 0;
  Monitor monitor(config, highest,
                  {[] {}, [&](const wire::Block& block) { passed_on += block.payload.size(); }});
  monitor.listen_for(1);
  monitor.vouch(true);

  Bytes model;
  wire::write_frame(model, wire::ModelFrame{0, Bytes(900)});
  broadcast::BlockMaker maker(1, 1, wire::certify(root, 1, wire::KeySeed{2}, 1), {});
  maker.set_epoch(1);
  broadcast::BulkStreams streams;
  streams.plan(3000, broadcast::plan_streams({}, {}, 0), maker);
  const auto send = [&](int packets) {
    while (packets-- > 0)
      monitor.receive(streams
                          .take_packet(
                              maker, [&](Bytes& frame) { return !(frame = model).empty(); }, Instant(1h))
                          .value(),
                      Instant(1h));
  };

  send(100);
  for (Duration later{}; later < 5s; later += 50ms) monitor.advance(Instant(1h + later));
  EXPECT_EQ(monitor.view().counters.blocks, 2);
  EXPECT_EQ(passed_on, 0);

  send(100);  // Until the checks of these rows have come.
  EXPECT_GT(passed_on, 150 * model.size());
}

TEST(Monitors, HearLargeReportsOfSeveralChannelsOnSeveralThreads) {
  const wire::KeySeed root{1};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(root)};
  config.servers.resize(3);
  HighestAir highest({}, [](peers::AirRank) { return true; });
  int told = 0;
  Monitors monitors(config, highest, {[&] { ++told; }, [](const wire::Block&) {}},
                    [](std::size_t count, const auto& task) {
                      for (std::vector<std::jthread> threads; threads.size() < count;)
                        threads.emplace_back(task, threads.size());
                    });
  monitors.set_channels(ChannelSet::first(3));
  monitors.listen_for(1);
  monitors.vouch(true);

  const Instant now(1h);
  for (const ChannelIndex channel : monitors.channels()) {
    broadcast::BlockMaker maker(1, 1, wire::certify(root, 1, wire::KeySeed{2}, 1), {.channel = channel});
    maker.set_epoch(1);
    broadcast::ReportJournal journal;
    broadcast::ReportSender sender(journal, maker, 0, now);
    journal.add(1, {Bytes(10), Bytes(300'000, channel)}, now);
    while (const auto packet =
               sender.take_packet(now, {1e9, 25ms, 300'000}, [](Bytes&, Version) { return true; }))
      monitors.receive(packet->datagram, now);
  }
  EXPECT_EQ(monitors.view().heard_on_all, 0);
  monitors.advance(now);
  EXPECT_EQ(monitors.view().heard_on_all, 1);
  EXPECT_EQ(told, 1);
}

/// Reports of twenty rows each, with no repair beyond their short sums.
class LargeReports : public testing::Test {
 public:
  LargeReports() {
    config.servers.resize(3);
    monitor.emplace(config, highest, Monitor::Listeners{[] {}, [](const wire::Block&) {}});
    monitor->listen_for(1);
    monitor->vouch(true);
    maker.set_epoch(1);
    streams.emplace(journal, maker, 0, now);
  }

  /// Airs the next version, less so many of the packets that follow its block.
  void air(std::size_t lost = 0) { air({Bytes(10), Bytes(29'000, version + 1)}, lost); }
  void air(const BySection<Bytes>& bodies, std::size_t lost) {
    journal.add(++version, bodies, now);
    const broadcast::RepairPlan repair{10s, 1'000'000};
    for (const Instant end = now + 25ms; now < end; now += 1ms) {
      while (const auto packet = streams->take_packet(now, {1e9, 25ms, 300'000, {repair, repair}},
                                                      [](Bytes&, Version) { return true; })) {
        const bool is_row = wire::peek_packet(packet->datagram).value().id.flow >= wire::Flow::kReportRows;
        if (is_row && loses && loses()) continue;
        if (lost > 0 && is_row) {
          --lost;
        } else {
          monitor->receive(packet->datagram, now);
        }
      }
    }
  }
  void replay() {
    maker.set_epoch(maker.epoch() + 1);
    streams.emplace(journal, maker, heard(), now);
  }
  [[nodiscard]] Version heard() const { return monitor->view().watermark.heard; }

  const wire::KeySeed root{1};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(root)};
  HighestAir highest{{}, [](peers::AirRank) { return true; }};
  std::optional<Monitor> monitor;
  broadcast::BlockMaker maker{1, 1, wire::certify(root, 1, wire::KeySeed{2}, 1), {}};
  broadcast::ReportJournal journal;
  std::optional<broadcast::ReportSender> streams;
  Instant now{1h};
  Version version = 0;
  std::function<bool()> loses;
};

TEST_F(LargeReports, ThatTerminalsCannotHoldBehindAHoleAreHeardOnlyInTheReplay) {
  config.air.settings.terminal_cache_bytes = 200'000;
  monitor.emplace(config, highest, Monitor::Listeners{[] {}, [](const wire::Block&) {}});
  monitor->listen_for(1);
  monitor->vouch(true);
  air();
  air(1000);
  while (version < 12) air();
  replay();
  loses = [passed = 0]() mutable { return ++passed > 30; };
  air();
  EXPECT_EQ(heard(), 2);
  loses = nullptr;
  replay();
  air();
  EXPECT_EQ(heard(), version);
}

TEST_F(LargeReports, AreHeardOnlyOnceEveryRowHasComeOrBeenSolvedFor) {
  air();
  air(1);
  EXPECT_EQ(heard(), 2);
  air(15);
  EXPECT_EQ(heard(), 2);
}

TEST_F(LargeReports, CountBehindAHoleThatAnotherMonitorHasHeard) {
  air();
  air(20);
  air();
  monitor->merge(1, {.heard = 2});
  air();
  EXPECT_EQ(heard(), 4);
}

TEST_F(LargeReports, AreHeardFromAReplayThatLosesARowThoughTheMonitorBeganPastThem) {
  air(100);
  air(100);
  monitor->listen_for(2);
  monitor->listen_for(1);
  for (int later = 0; later < 40; ++later) air();
  ASSERT_EQ(heard(), 0);
  replay();
  air(1);
  EXPECT_EQ(heard(), version);
}

TEST_F(LargeReports, AreHeardFromTwoReplaysThatEachBringHalf) {
  air();
  air(100);
  for (int later = 0; later < 80; ++later) air();
  for (const std::size_t lost_half : {0, 1}) {
    EXPECT_EQ(heard(), 1);
    replay();
    loses = [&, rows = std::size_t{0}]() mutable {
      return rows++ / 10 == lost_half || (rows > 20 && rows < 500 && lost_half == 0);
    };
    air();
  }
  EXPECT_EQ(heard(), version);
}

TEST_F(LargeReports, CountNoMoreOnceTheirSenderHasAiredAVersionThatIsNotTheLogs) {
  const auto air_stamped = [&](FeedTime stamp) {
    const Commit commit{.version = version + 1, .time = stamp};
    monitor->logged(commit.version, FeedTime(1s * commit.version));
    const Schema schema = schema_from_json(
        R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "n", "type": "int"}]})");
    air(report_codec::encode_sections(schema, {}, commit, {}, {}), 0);
  };
  air_stamped(FeedTime(1s));
  EXPECT_EQ(heard(), 1);
  air_stamped(FeedTime(2s + 1ns));
  air_stamped(FeedTime(3s));
  EXPECT_EQ(heard(), 1);
}

}  // namespace
}  // namespace kestrel::uplink
