#include "server/uplink/transmitter.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "base/os/scratch_folder.h"
#include "base/os/udp_receiver.h"
#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/settings/key_files.h"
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
  [[nodiscard]] settings::ServerConfig config() const {
    const wire::KeySeed root = wire::random_seed();
    settings::ServerConfig settings{
        .feed = 1, .root_key = wire::public_key_of(root), .signing_key_file = folder.path() / "signing.key"};
    std::ofstream(settings.signing_key_file)
        << settings::signing_key_text(wire::certify(root, 1, wire::random_seed(), 1));
    settings.air.destinations.push_back({"127.0.0.1", air.address().port});
    return settings;
  }

  Instant read_clock() {
    ++readings;
    return advance(step);
  }

  Instant advance(Duration span) {
    const std::scoped_lock lock(advancing);
    return time = time.load() + span;
  }

  /// Returns once the broadcaster has given out a report in that epoch.
  void send_in(Epoch epoch) {
    const std::uint64_t before = report_bytes();
    transmitter.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
      const Replaced replaced = store.apply({});
      broadcaster.committed({.version = store.version()}, {}, replaced, time.load() + 1h);
      broadcaster.take_over(epoch, store.version() - 1, time);
    });
    while (report_bytes() == before) std::this_thread::sleep_for(1ms);
  }

  /// Returns once the last batch has been sent or dropped.
  void stand_down() {
    transmitter.with_broadcaster([](broadcast::Broadcaster& broadcaster) { broadcaster.stand_down(); });
    for (const int before = readings; readings < before + 10;) std::this_thread::sleep_for(1ms);
  }

  std::uint64_t report_bytes() {
    std::uint64_t bytes = 0;
    transmitter.with_broadcaster([&](const broadcast::Broadcaster& broadcaster) {
      bytes = broadcaster.status().bytes_sent.at(0).second;
    });
    return bytes;
  }

  Epoch first_epoch_on_air() {
    std::vector<Epoch> epochs;
    for (; epochs.empty(); air.wait(10ms)) {
      air.drain([&](ByteView datagram, Instant) {
        epochs.push_back(wire::epoch_of(std::get<wire::AirPacket>(wire::read_packet(datagram)).block));
      });
    }
    return epochs.front();
  }

  os::ScratchFolder folder;
  os::UdpReceiver air{{os::UdpAddress::parse("127.0.0.1:0")}};
  std::mutex advancing;
  std::atomic<Instant> time{Instant(1h)};
  std::atomic<Duration> step{1ms};
  std::atomic<int> readings = 0;
  peers::FoldedLog warnings;
  store::Store store = store_testing::loaded_store(10);
  Transmitter transmitter{config(), warnings, [this] { return read_clock(); }};
};

TEST_F(TransmitterTest, DropsWhatItMadeBeforeALongPause) {
  transmitter.attach(1, store);
  step = 2 * kTakeoverTimeout;
  send_in(1);
  stand_down();
  step = 1ms;
  send_in(2);
  EXPECT_EQ(first_epoch_on_air(), 2);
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
  advance(100ms);
  std::size_t packets = 0;
  const auto slow_commit = [&](broadcast::Broadcaster&) {
    packets = 0;
    for (int tick = 0; tick < 8; ++tick) {
      advance(1ms);
      for (const int before = readings; readings < before + 10;) std::this_thread::sleep_for(1ms);
      const std::size_t arrived = air.drain([](ByteView, Instant) {});
      if (tick > 0) packets += arrived;
    }
  };
  for (int count = 0; count < 3; ++count) transmitter.commit(slow_commit);
  EXPECT_NEAR(packets, 23, 1);  // 7 ms of air.
}

}  // namespace
}  // namespace kestrel::uplink
