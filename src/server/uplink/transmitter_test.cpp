#include "server/uplink/transmitter.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/store/test_support.h"
#include "server/uplink/uplink_watch.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

Changes megabytes_of_noise(const store::ChannelStores& store) {
  std::mt19937 random(1);  // NOLINT(cert-*): tests must repeat
  Batch batch;
  while (batch.commands.size() < 300) {
    std::string name(10'000, ' ');
    for (char& character : name) character = static_cast<char>(random());
    batch.commands.push_back({Command::Kind::kSet,
                              store_testing::numbered_key(batch.commands.size()),
                              {{store_testing::kName, name}}});
  }
  store::Planner planner(store);
  planner.add(batch);
  return planner.plan().changes;
}

/// The transmitter's clock moves on by `step` each time that it is read.
class TransmitterTest : public testing::Test {
 protected:
  void take_turns() {
    for (int turn = 0; turn < 10; ++turn) {
      transmitter.make_packets();
      send();
    }
  }

  Duration send() {
    return transmitter.send_packets(
        [&](std::vector<Bytes> due) { std::ranges::move(due, back_inserter(air)); });
  }

  /// Gives the share of the link that was used. No packets are made meanwhile.
  double send_for(Duration span) {
    air.clear();
    for (const Instant end = time + span; time < end; send()) time += SendQueue::kTick;
    double bits = 0;
    for (const Bytes& datagram : air) bits += 8 * static_cast<double>(wire::air_bytes(datagram));
    return bits / seconds(span) / static_cast<double>(transmitter.rate_bits_per_second());
  }

  /// Another thread runs `meanwhile` in the midst of applying.
  void commit_nothing(const std::function<void()>& meanwhile = [] {}) {
    const Transmitter::Committed version{{{.version = store.version() + 1}}, {{}}, time};
    transmitter.announce(version);
    transmitter.apply(version, std::array<FlatChanges, 1>(), [&] {
      std::jthread(meanwhile).join();
      store.apply(0, Changes());
    });
  }

  /// Keeps sending for a while after the last commit. The pages then have far more to air.
  void air_pages_until(Duration since_commit) {
    step = 0ms;
    store.apply(0, megabytes_of_noise(store));
    transmitter.attach(1, store);
    commit_nothing();
    transmitter.take_over(1, {store.version() - 1});
    for (const Instant end = time + since_commit; time < end; send_for(1ms)) transmitter.make_packets();
  }

  void send_in(Epoch epoch) {
    transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) {
      const Replaced replaced = store.apply(0, {});
      multiplex[0].committed({.version = store.version()}, {}, replaced, time + 1h);
      multiplex[0].take_over(epoch, store.version() - 1, time);
    });
    take_turns();
    transmitter.with_multiplex([](broadcast::Multiplex& multiplex) {
      EXPECT_GT(multiplex[0].status().bytes_sent.at(0).second, 0);
      multiplex[0].stand_down();
    });
    take_turns();
  }

  Instant time{1h};
  Duration step = 1ms;
  std::function<void()> on_reading_clock;  ///< Another thread runs it, once.
  std::size_t shared_tasks = 0;            ///< The most at once.
  std::vector<Bytes> air;
  store::ChannelStores store = store_testing::loaded_store(10);
  Transmitter transmitter{1,
                          {wire::certify(wire::KeySeed{1}, 1, wire::KeySeed{2}, 1)},
                          [](const std::function<void()>& job) { job(); },
                          [this] {
                            if (on_reading_clock)
                              std::jthread(std::exchange(on_reading_clock, nullptr)).join();
                            return time += step;
                          },
                          [this](std::size_t count, const auto& task) {
                            shared_tasks = std::max(shared_tasks, count);
                            for (std::vector<std::jthread> threads; threads.size() < count;)
                              threads.emplace_back(task, threads.size());
                          }};
};

TEST_F(TransmitterTest, DropsWhatItMadeBeforeALongPause) {
  transmitter.attach(1, store);
  step = 2 * kTakeoverTimeout;
  send_in(1);
  step = 1ms;
  send_in(2);
  EXPECT_EQ(wire::peek_packet(air.at(0)).value().id.sender, 2);
}

TEST_F(TransmitterTest, StartsWithoutABurstAndStopsAtOnce) {
  step = 0ms;
  transmitter.attach(1, store);
  transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) {
    const Changes large = megabytes_of_noise(store);
    const Replaced replaced = store.apply(0, large);
    multiplex[0].committed({.version = store.version()}, large, replaced, time);
  });
  transmitter.take_over(1, {store.version() - 1});
  take_turns();
  EXPECT_EQ(air.size(), 0);
  time += 2ms;
  take_turns();
  EXPECT_GT(std::exchange(air, {}).size(), 0);
  transmitter.stand_down();
  time += 2ms;
  take_turns();
  EXPECT_EQ(air.size(), 0);
}

TEST_F(TransmitterTest, GoesOnSendingDuringASlowCommit) {
  air_pages_until(50ms);
  double share = 0;
  commit_nothing([&] { share = send_for(25ms); });
  EXPECT_GT(share, 0.98);
}

TEST_F(TransmitterTest, WakesForItsNextPacketAfterASlowTurn) {
  air_pages_until(50ms);
  step = 700us;
  for (int turn = 0; turn < 20; ++turn) {
    transmitter.make_packets();
    EXPECT_LE(send(), SendQueue::kTick);
  }
}

TEST_F(TransmitterTest, SendsAReportAheadOfThePagesThatAreQueued) {
  air_pages_until(50ms);
  commit_nothing();
  transmitter.make_packets();
  send_for(SendQueue::kTick);
  EXPECT_TRUE(wire::is_report_packet(air.at(0)));
}

TEST_F(TransmitterTest, AirsAReportWhileItsVersionIsBeingApplied) {
  air_pages_until(50ms);
  transmitter.making_wakeup().take();
  commit_nothing([&] {
    EXPECT_TRUE(transmitter.making_wakeup().take());
    EXPECT_GT(transmitter.make_packets(), 0ms);
    send_for(SendQueue::kTick);
  });
  EXPECT_TRUE(wire::is_for_second_port(air.at(0)));
}

TEST_F(TransmitterTest, CommitsWhilePacketsAreBeingMadeAndCountsTheReportsThatWait) {
  air_pages_until(50ms);
  const Transmitter::Room before = transmitter.room_for_entry({});
  transmitter.with_multiplex([&](const broadcast::Multiplex& multiplex) {
    EXPECT_EQ(before.reports.link.room, multiplex[0].report_room());
    EXPECT_EQ(before.bookmarks[0], multiplex[0].bookmark());
  });
  Transmitter::Room after = before;
  on_reading_clock = [&] {
    commit_nothing();
    after = transmitter.room_for_entry({});
  };
  transmitter.make_packets();
  EXPECT_LT(after.reports.link.room, before.reports.link.room);
}

TEST_F(TransmitterTest, SharesTheMakingOfPacketsOnlyOnAFastLink) {
  air_pages_until(200ms);
  EXPECT_EQ(shared_tasks, 0);
  transmitter.reload({transmitter.key(), {.rate_bits_per_second = 1'000'000'000}});
  commit_nothing();
  for (int turn = 0; turn < 20; ++turn, send_for(1ms)) transmitter.make_packets();
  EXPECT_GT(shared_tasks, 1);
}

TEST_F(TransmitterTest, HoldsItsQueueOnceItsLeaseHasEnded) {
  air_pages_until(kTakeoverTimeout);
  EXPECT_EQ(send_for(20ms), 0);
  commit_nothing();
  transmitter.make_packets();
  EXPECT_GT(send_for(20ms), 0.98);
}

TEST_F(TransmitterTest, LeavesRoomAtTheQuickPaceWhileAnyOtherServerMayProbeSo) {
  settings::ServerConfig config;
  config.servers.resize(3);
  UplinkWatch watch(config, transmitter);
  const ProbePace pace(transmitter.rate_bits_per_second());
  failover::Survey other;
  other.asked = true;
  Instant now = time;
  int own_probes = 0;
  for (const Instant end = now + 10s; now < end; now += pace.quick) {
    watch.take(other, now);
    own_probes += watch.take_probe(now) ? 1 : 0;
    ASSERT_LE(watch.next_probe(), now + pace.quick);
  }
  EXPECT_LE(own_probes, 10s / pace.idle + 1);
  watch.take_probe(now += 5s);
  EXPECT_EQ(watch.next_probe(), now + pace.idle);
}

}  // namespace
}  // namespace kestrel::uplink
