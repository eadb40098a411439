// A small cache keeps its limit, whatever its watches hold and whatever the link loses.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kCacheBytes = 256'000;

/// The most that the terminal takes after any step of the span.
std::size_t most_held(Rig& rig, Duration span) {
  std::size_t most = 0;
  for (const Instant end = rig.now + span; rig.now < end; rig.run(5ms))
    most = std::max(most, rig.status().cache_bytes);
  return most;
}

wire::Channel channel_of(ByteView datagram) {
  return wire::channel_of(std::get<wire::AirPacket>(wire::read_packet(datagram)).block);
}

core::Query watch_of(std::size_t count) {
  core::Query query{.watch = true};
  while (query.keys.size() < count) query.keys.push_back(numbered_key(query.keys.size()));
  return query;
}

TEST(SmallCache, KeepsAWatchThatFitsAndRefusesOneThatWouldTakeItPastItsLimit) {
  Rig rig(loaded_store(2000), kCacheBytes);
  rig.run(10s);
  for (const std::size_t count : {300, 1000}) {
    const core::ReadId watch = rig.terminal->open(watch_of(count));
    rig.await(watch, 0s);
    EXPECT_LE(most_held(rig, 15s), kCacheBytes) << count;
    EXPECT_EQ(rig.await(watch, 1s).has_value(), count == 300) << count;
    rig.terminal->close(watch);
  }
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
}

TEST(SmallCache, GivesUpTheReserveOfAWatchThoughItLacksThePagesOfItsKeys) {
  Rig rig(noisy_store(3000, 700), 1'000'000);
  rig.loss = 0;
  tick_prices(rig);
  const core::ReadId range = rig.terminal->open({.prefix = "K", .limit = 3, .watch = true});
  ASSERT_TRUE(rig.await(range, 30s));
  rig.run(20s);
  rig.black_out(60s);
  rig.drops = [](ByteView datagram) { return channel_of(datagram) == wire::Channel::kBulk; };
  rig.run(5s);
  ASSERT_FALSE(rig.await(range, 0s));
  const core::ReadId keys = rig.terminal->open(watch_of(1600));
  rig.await(keys, 2s);
  EXPECT_NE(rig.pending.condition, core::Condition::kRefused);
}

TEST(SmallCache, RefusesNoPinnedRangeForTheKeysPastItsLimitOnTheSamePage) {
  Rig rig(noisy_store(300, 8000), kCacheBytes, 40'000'000);
  rig.loss = 0;
  rig.drops = [](ByteView datagram) { return channel_of(datagram) == wire::Channel::kBulk; };
  rig.run(5s);
  const core::PinId pin = rig.pin();
  rig.commit_now({delete_key(numbered_key(0))});
  rig.run(3s);
  rig.drops = [](ByteView) { return false; };
  rig.read({.prefix = "K", .limit = 3, .pin = pin}, 10s);
  EXPECT_NE(rig.pending.condition, core::Condition::kRefused);
}

// The other section's reports are whole, and wait for those of the first.
TEST(SmallCache, KeepsItsLimitWhileNoReportOfTheFirstSectionArrives) {
  Rig rig(loaded_store(2000), kCacheBytes);
  rig.loss = 0;
  rename_too(rig, 8, 200, 2000);
  wire::BlockReceiver relay(Rig::kFeed, rig.settings.root_key, 0);
  wire::BlockEncoder encoder(Rig::kFeed, wire::certify(rig.root, Rig::kFeed, wire::KeySeed{2}, 1), 1500);
  bool withholds = false;
  rig.drops = [](ByteView datagram) { return channel_of(datagram) != wire::Channel::kBulk; };
  rig.tap = [&](ByteView datagram) {
    const wire::Received received = relay.receive(datagram, rig.now);
    const auto* block = std::get_if<wire::Block>(&received);
    if (block == nullptr || block->label.channel != wire::Channel::kReport) return;
    Bytes payload;
    for (Reader in(block->payload); !in.done();) {
      const wire::Frame frame = wire::read_frame(in).value();
      const auto* report = std::get_if<wire::ReportFrame>(&frame);
      if (!withholds || report == nullptr || report->section != kFirstSection)
        wire::write_frame(payload, frame);
    }
    for (const Bytes& packet : encoder.encode(block->label, payload, 0))
      rig.terminal->receive(packet, rig.now);
  };
  rig.run(5s);
  withholds = true;
  EXPECT_LE(most_held(rig, 30s), kCacheBytes);
  withholds = false;
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(10, 2000)}, 30s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
