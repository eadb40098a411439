#include "server/broadcast/bulk_channel.h"

#include <gtest/gtest.h>

#include "format/wire/block_receiver.h"
#include "format/wire/frames.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeed = 3;
constexpr wire::KeySeed kRoot{1};

/// Numbered frames of many sizes go in, and what a receiver makes of the packets is counted.
class Bulk : public testing::Test {
 public:
  void send(double packets_per_second, Duration span, bool heard = true) {
    channel.set_rate(packets_per_second, maker);
    for (const Instant end = now + span; now < end; now += from_seconds(1 / packets_per_second)) {
      const std::optional<Bytes> packet = channel.take_packet(
          maker, [this](Bytes& frame) { return next_frame(frame); }, now);
      if (!packet) continue;
      air_bytes += wire::air_bytes(*packet);
      const wire::Received received = heard ? receiver.receive(*packet, now) : wire::Received();
      if (const auto* block = std::get_if<wire::Block>(&received)) count(*block);
    }
  }

  void expect_every_frame_once(double packets_per_second) {
    most_frames = arrivals.size();
    send(packets_per_second, 5s);
    EXPECT_EQ(std::ranges::count(arrivals, 1), arrivals.size());
  }

  BlockMaker maker{kFeed, 1, wire::certify(kRoot, kFeed, wire::KeySeed{2}, 1), {}};
  BulkChannel channel;
  wire::BlockReceiver receiver{kFeed, wire::public_key_of(kRoot), 0};
  Instant now{1h};
  std::size_t most_frames = SIZE_MAX;
  std::size_t frame_bytes = 3000;  ///< The most.
  std::vector<int> arrivals;       ///< By frame.
  std::size_t payload_bytes = 0;
  std::size_t air_bytes = 0;

 private:
  bool next_frame(Bytes& frame) {
    if (arrivals.size() >= most_frames) return false;
    const Bytes coded(frame_bytes - arrivals.size() * 997 % frame_bytes);
    wire::write_frame(frame, wire::PageFrame{.version = arrivals.size(), .coded = coded});
    arrivals.push_back(0);
    return true;
  }

  void count(const wire::Block& block) {
    payload_bytes += block.payload.size();
    for (Reader in(block.payload); !in.done();)
      ++arrivals.at(std::get<wire::PageFrame>(wire::read_frame(in).value()).version);
  }
};

TEST_F(Bulk, CarriesEveryFrameOnceAsTheRateChanges) {
  for (const double rate : {3000, 60, 20'000, 400}) send(rate, 2s);
  expect_every_frame_once(3000);
}

TEST_F(Bulk, CarriesFramesLargerThanItsBlocks) {
  frame_bytes = kMaxCodedPageBytes;
  send(40, 10s);
  ASSERT_LT(channel.capacity(), frame_bytes);
  expect_every_frame_once(40);
}

TEST_F(Bulk, DoesNotHoldALoneFrameForOthers) {
  most_frames = 1;
  send(3000, 1s);
  EXPECT_EQ(arrivals, std::vector{1});
}

TEST_F(Bulk, StatesItsEfficiencyTruly) {
  send(3000, 20s);
  expect_every_frame_once(3000);
  EXPECT_NEAR(static_cast<double>(payload_bytes) / static_cast<double>(air_bytes), channel.efficiency(),
              0.02);
}

TEST_F(Bulk, InterleavesSoThatAShortBurstLosesNothing) {
  for (int burst = 0; burst < 10; ++burst) {
    send(3000, 3 * kInterleaveSpan + 7ms);
    send(3000, kInterleaveSpan / 20, false);
  }
  expect_every_frame_once(3000);
  EXPECT_GT(receiver.counters().blocks_repaired, 10U);
}

TEST_F(Bulk, SendsNothingThatItHeldWhenCleared) {
  send(3000, 1s);
  channel.clear();
  most_frames = 0;
  air_bytes = 0;
  send(3000, 1s);
  EXPECT_EQ(air_bytes, 0);
}

}  // namespace
}  // namespace kestrel::broadcast
