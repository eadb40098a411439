#include "server/uplink/transmitter.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/store/test_support.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

Changes megabyte_of_noise(const store::Store& store) {
  std::mt19937 random(1);  // NOLINT(cert-*): tests must repeat
  Batch batch;
  while (batch.commands.size() < 100) {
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
    for (int turn = 0; turn < 10; ++turn)
      transmitter.take_turn([&](std::vector<Bytes> due) { std::ranges::move(due, back_inserter(air)); });
  }

  void send_in(Epoch epoch) {
    transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
      const Replaced replaced = store.apply({});
      broadcaster.committed({.version = store.version()}, {}, replaced, time + 1h);
      broadcaster.take_over(epoch, store.version() - 1, time);
    });
    take_turns();
    transmitter.with_broadcaster([](broadcast::Broadcaster& broadcaster) {
      EXPECT_GT(broadcaster.status().bytes_sent.at(0).second, 0);
      broadcaster.stand_down();
    });
    take_turns();
  }

  Instant time{1h};
  Duration step = 1ms;
  std::vector<Bytes> air;
  store::Store store = store_testing::loaded_store(10);
  Transmitter transmitter{1,
                          {wire::certify(wire::KeySeed{1}, 1, wire::KeySeed{2}, 1)},
                          [](const std::function<void()>& job) { job(); },
                          [this] { return time += step; }};
};

TEST_F(TransmitterTest, DropsWhatItMadeBeforeALongPause) {
  transmitter.attach(1, store);
  step = 2 * kTakeoverTimeout;
  send_in(1);
  step = 1ms;
  send_in(2);
  EXPECT_EQ(wire::epoch_of(std::get<wire::AirPacket>(wire::read_packet(air.at(0))).block), 2);
}

TEST_F(TransmitterTest, StartsWithoutABurstAndStopsAtOnce) {
  step = 0ms;
  transmitter.attach(1, store);
  transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    const Changes large = megabyte_of_noise(store);
    const Replaced replaced = store.apply(large);
    broadcaster.committed({.version = store.version()}, large, replaced, time);
  });
  transmitter.take_over(1, store.version() - 1);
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
  step = 0ms;
  transmitter.attach(1, store);
  transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    const Changes large = megabyte_of_noise(store);
    const Replaced replaced = store.apply(large);
    broadcaster.committed({.version = store.version()}, large, replaced, time);
    broadcaster.take_over(1, store.version() - 1, time);
  });
  time += 100ms;
  const auto slow_commit = [&](broadcast::Broadcaster&) {
    for (int tick = 0; tick < 8; ++tick) {
      time += 1ms;
      std::jthread([&] { take_turns(); }).join();
      if (tick == 0) air.clear();
    }
  };
  for (int count = 0; count < 3; ++count) transmitter.commit(slow_commit);
  EXPECT_NEAR(air.size(), 23, 1);  // 7 ms of air.
}

}  // namespace
}  // namespace kestrel::uplink
