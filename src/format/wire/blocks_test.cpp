#include <gmock/gmock.h>
#include <isa-l/crc.h>

#include <numeric>
#include <random>

#include "format/wire/block_receiver.h"
#include "format/wire/frames.h"

namespace kestrel::wire {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr FeedId kFeed = 0x1122'3344'5566'7788;
constexpr KeySeed kRoot{1};
constexpr BlockLabel kLabel{.epoch = 3, .lineage = 9, .schema_version = 2, .with_certificate = true};

SigningKey key_with(std::uint8_t serial) { return certify(kRoot, kFeed, KeySeed{2, serial}, serial); }

std::size_t index_of(const Bytes& datagram) { return std::get<AirPacket>(read_packet(datagram)).index; }

/// Changes a packet and mends its checksum.
template <typename Change>
Bytes forge(const Bytes& datagram, Change change) {
  AirPacket packet = std::get<AirPacket>(read_packet(datagram));
  Bytes shard(packet.shard.begin(), packet.shard.end());
  change(packet, shard);
  packet.shard = shard;
  return write_packet(packet);
}

class Blocks : public testing::Test {
 public:
  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
    return bytes;
  }

  std::vector<Bytes> hear(std::span<const Bytes> datagrams) {
    std::vector<Bytes> payloads;
    for (const Bytes& datagram : datagrams) {
      now += 1us;
      const Received received = receiver.receive(datagram, now);
      if (const auto* block = std::get_if<Block>(&received))
        payloads.emplace_back(block->payload.begin(), block->payload.end());
    }
    return payloads;
  }

  [[nodiscard]] std::size_t capacity(std::size_t data_packets) const {
    return encoder.capacity(encoder.shape_of(kLabel.channel, data_packets));
  }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  Instant now;
  BlockEncoder encoder{kFeed, key_with(1), 1500};
  BlockReceiver receiver{kFeed, public_key_of(kRoot), 0};
};

TEST_F(Blocks, AnyShardsAsManyAsTheDataGiveThePayloadOnce) {
  for (const std::size_t size : {0, 1, 1269, 1270, 2720, 2721, 9000, 330'000}) {
    for (const std::size_t parity : {0, 1, 4, 17}) {
      const Bytes payload = noise(size);
      auto datagrams = encoder.encode(kLabel, payload, parity);
      const BlockShape shape = encoder.shape_for(kLabel, size);
      const std::size_t needed = shape.data;
      ASSERT_EQ(datagrams.size(), needed + parity + shape.head_parity());
      std::erase_if(datagrams, [&](const Bytes& datagram) { return index_of(datagram) >= needed + parity; });
      std::ranges::shuffle(datagrams, random);
      EXPECT_THAT(hear(std::span(datagrams).first(needed - 1)), IsEmpty());
      EXPECT_THAT(hear(std::span(datagrams).subspan(needed - 1, 1)), ElementsAre(payload));
      EXPECT_THAT(hear(datagrams), IsEmpty());
    }
  }
}

TEST_F(Blocks, ParityAloneIsEnough) {
  const Bytes payload = noise(capacity(125));
  auto datagrams = encoder.encode(kLabel, payload, 127);
  std::erase_if(datagrams, [](const Bytes& datagram) { return index_of(datagram) < 127; });
  EXPECT_THAT(hear(datagrams), ElementsAre(payload));
  EXPECT_EQ(receiver.counters().blocks_repaired, 1);
  EXPECT_THROW(encoder.encode(kLabel, payload, 128), std::length_error);
}

TEST_F(Blocks, PacketsFitTheLinkAndKeepTheLabel) {
  const auto datagrams = encoder.encode(kLabel, noise(capacity(2) + 1), 2);
  EXPECT_THAT(datagrams, testing::Each(testing::SizeIs(1500 - kIpAndUdpHeaderBytes)));
  hear(std::span(datagrams).first(2));
  EXPECT_EQ(std::get<Block>(receiver.receive(datagrams[4], now)).label, kLabel);
  EXPECT_THROW(encoder.change_packet_bytes(575), InputError);
}

TEST_F(Blocks, EveryFlippedBitAndTruncationIsCountedAsDamage) {
  const Bytes good = encoder.encode(kLabel, noise(10), 0).front();
  std::vector<Bytes> bad;
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) bad.emplace_back(good)[bit / 8] ^= 1U << (bit % 8);
  for (std::size_t size = 0; size < good.size(); ++size) bad.emplace_back(good).resize(size);
  EXPECT_THAT(hear(bad), IsEmpty());
  EXPECT_EQ(receiver.counters().damaged, bad.size());
}

TEST_F(Blocks, OtherFeedsFormatsAndRootsAreToldApart) {
  hear(BlockEncoder(kFeed + 1, key_with(1), 1500).encode(kLabel, {}, 0));
  hear(BlockEncoder(kFeed, certify(KeySeed{5}, kFeed, KeySeed{6}, 1), 1500).encode(kLabel, {}, 0));
  Bytes future = encoder.encode(kLabel, {}, 0).front();
  future[4] = kAirFormat + 1;
  const std::uint32_t checksum = ~crc32_iscsi(future.data() + 4, static_cast<int>(future.size() - 4), ~0U);
  std::memcpy(future.data(), &checksum, sizeof checksum);
  hear({&future, 1});
  const ReceiverCounters& counted = receiver.counters();
  EXPECT_THAT((std::array{counted.other_feed, counted.bad_signature, counted.unknown_format, counted.blocks}),
              ElementsAre(1, 1, 1, 0));
}

TEST_F(Blocks, TheSignatureCoversTheLabelAndEveryByte) {
  const Bytes good = encoder.encode(kLabel, noise(10), 0).front();
  std::vector<Bytes> bad;
  for (std::size_t byte = 0; byte < good.size() - kPacketHeaderBytes; ++byte) {
    bad.push_back(forge(good, [&](AirPacket&, Bytes& shard) { shard[byte] ^= 1U; }));
  }
  for (const unsigned bit : {0, 32, 56}) {
    bad.push_back(forge(good, [&](AirPacket& packet, Bytes&) { packet.block ^= BlockId{1} << bit; }));
  }
  EXPECT_THAT(hear(bad), IsEmpty());
  hear(encoder.encode(kLabel, {}, 0));  // A known key takes another path.
  EXPECT_THAT(hear(bad), IsEmpty());
  EXPECT_EQ(receiver.counters().bad_signature, 2 * bad.size());
  EXPECT_EQ(hear({&good, 1}).size(), 1);
}

TEST_F(Blocks, AForgedPacketCostsAtMostOneBlock) {
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<Bytes> air;
    for (int block = 0; block < 4; ++block)
      std::ranges::move(encoder.encode(kLabel, noise(6000), 2), back_inserter(air));
    air.push_back(forge(air[random() % air.size()], [&](AirPacket& packet, Bytes& shard) {
      if (random() % 2 == 0) packet.block ^= BlockId{1} << (random() % 57);
      if (random() % 2 == 0) packet.shape.data = static_cast<std::uint8_t>(random());
      shard = noise(random() % 2 == 0 ? shard.size() : 1 + random() % 2000);
    }));
    std::ranges::shuffle(air, random);
    ASSERT_GE(hear(air).size(), 3);
    receiver.expire(now += 5s);
  }
}

TEST_F(Blocks, TwoLinesMergePacketByPacket) {
  const Bytes payload = noise(capacity(10));
  const auto datagrams = encoder.encode(kLabel, payload, 2);
  EXPECT_THAT(hear(std::span(datagrams).first(6)), IsEmpty());
  receiver.expire(now += 300ms);
  EXPECT_THAT(hear(std::span(datagrams).subspan(4)), ElementsAre(payload));
  receiver.expire(now += 1min);
  EXPECT_EQ(receiver.counters().blocks_lost, 0);
}

TEST_F(Blocks, TwoSendersWithEqualNumbersNeverMix) {
  BlockLabel deposed = kLabel;
  --deposed.epoch;
  const Bytes first = noise(5000);
  const Bytes second = noise(5000);
  auto air = encoder.encode(kLabel, first, 1);
  std::ranges::move(BlockEncoder(kFeed, key_with(1), 1500).encode(deposed, second, 1), back_inserter(air));
  std::ranges::shuffle(air, random);
  EXPECT_THAT(hear(air), testing::UnorderedElementsAre(first, second));
}

TEST_F(Blocks, ANewKeyRetiresTheOld) {
  BlockLabel plain = kLabel;
  plain.with_certificate = false;
  EXPECT_THAT(hear(encoder.encode(plain, {}, 0)), IsEmpty());
  EXPECT_EQ(receiver.counters().before_key, 1);
  EXPECT_EQ(hear(encoder.encode(kLabel, {}, 0)).size(), 1);
  encoder.change_key(key_with(4));
  EXPECT_EQ(hear(encoder.encode(kLabel, {}, 0)).size(), 1);
  EXPECT_EQ(hear(encoder.encode(plain, {}, 0)).size(), 1);
  encoder.change_key(key_with(1));
  EXPECT_THAT(hear(encoder.encode(kLabel, {}, 0)), IsEmpty());
  receiver = BlockReceiver(kFeed, public_key_of(kRoot), receiver.key_serial());
  EXPECT_THAT(hear(encoder.encode(kLabel, {}, 0)), IsEmpty());
}

TEST_F(Blocks, MemoryIsBoundedAndComesBack) {
  const Bytes payload = noise(capacity(250));
  for (int block = 0; block < 20; ++block) {
    const auto datagrams = encoder.encode(kLabel, payload, 0);
    hear(std::span(datagrams).subspan(1));
    EXPECT_LT(receiver.memory_bytes(), ShardCollector::kMaxHeldShards * 1550);
  }
  receiver.expire(now + ShardCollector::kPatience + 1ms);
  EXPECT_LT(receiver.memory_bytes(), 4096);
  EXPECT_EQ(receiver.counters().blocks_lost, 20);
}

/// Large bulk blocks of frames, each of which is known by its bytes.
class Salvage : public Blocks {
 public:
  std::vector<Bytes> send(std::size_t data_packets, std::size_t parity, std::size_t largest_frame) {
    payload.clear();
    frames.clear();
    while (payload.size() + largest_frame + 8 < capacity(data_packets)) {
      const std::size_t start = payload.size();
      write_frame(payload, ModelFrame{.model = noise(random() % largest_frame)});
      frames.emplace_back(start, payload.size());
    }
    return encoder.encode(kLabel, payload, parity);
  }

  /// The frames that touch none of the `lost` shards past the head.
  Bytes untouched(const Bytes& datagram, const ShardFlags& lost) {
    const auto packet = std::get<AirPacket>(read_packet(datagram));
    const std::size_t base = seal_bytes(true) + (packet.shape.data - packet.shape.head) * kManifestEntryBytes;
    Bytes kept;
    for (const auto& [start, end] : frames) {
      bool whole = true;
      for (auto shard = (base + start) / packet.shard.size(); shard * packet.shard.size() < base + end;
           ++shard)
        whole = whole && (shard < packet.shape.head || !lost[shard]);
      if (whole) Writer(kept).raw(ByteView(payload).subspan(start, end - start));
    }
    return kept;
  }

  std::vector<Bytes> salvage(Duration later) {
    now += later;
    std::vector<Bytes> payloads;
    while (const auto block = receiver.salvage(now))
      payloads.emplace_back(block->payload.begin(), block->payload.end());
    return payloads;
  }

  Bytes payload;
  std::vector<std::pair<std::size_t, std::size_t>> frames;
};

TEST_F(Salvage, GivesExactlyTheFramesThatLostNoByte) {
  for (int trial = 0; trial < 150; ++trial) {
    encoder.change_packet_bytes(std::array{576, 1500, 9000}[trial % 3]);
    auto datagrams = send(60 + random() % 160, 4, std::array{40, 900, 9000, 2500}[trial % 4]);
    const BlockShape shape = std::get<AirPacket>(read_packet(datagrams.front())).shape;
    ShardFlags lost;
    for (std::size_t shard = 0; shard < shape.head; ++shard) lost[shard] = random() % 2 == 0;
    for (int burst = 0; burst < 4; ++burst) {
      const std::size_t first = shape.head + random() % (shape.data - shape.head - 4);
      for (std::size_t shard = first; shard < first + (burst == 0 ? 5 : 1); ++shard) lost.set(shard);
    }
    std::erase_if(datagrams, [&](const Bytes& datagram) { return lost[index_of(datagram)]; });
    ASSERT_THAT(hear(datagrams), IsEmpty());
    ASSERT_THAT(salvage(10ms), IsEmpty());
    ASSERT_TRUE(salvage(2s) == std::vector(1, untouched(datagrams.front(), lost))) << trial;
    ASSERT_THAT(salvage(1s), IsEmpty());
    receiver.expire(now += 5s);
  }
}

TEST_F(Salvage, TheHeadOutlivesTheLossOfEitherHalf) {
  for (const std::size_t data : {32, 70, 100, 150, 220}) {
    for (const bool first : {true, false}) {
      const auto datagrams = send(data, 10, 300);
      hear(first ? std::span(datagrams).first(datagrams.size() / 2)
                 : std::span(datagrams).last(datagrams.size() / 2 + 1));
      EXPECT_THAT(salvage(2s), ElementsAre(testing::SizeIs(testing::Gt(payload.size() / 5))))
          << data << first;
    }
  }
}

TEST_F(Salvage, AForgedShardCostsOnlyItsOwnFrames) {
  auto datagrams = send(100, 0, 900);
  ShardFlags forged;
  forged.set(index_of(datagrams[50]));
  datagrams[50] = forge(datagrams[50], [](AirPacket&, Bytes& shard) { shard[7] ^= 1U; });
  EXPECT_THAT(hear(datagrams), ElementsAre(untouched(datagrams.front(), forged)));
}

TEST_F(Salvage, AForgedOrMissingHeadGivesNothing) {
  auto datagrams = send(100, 0, 900);
  datagrams[0] = forge(datagrams[0], [](AirPacket&, Bytes& shard) { shard.back() ^= 1U; });
  hear(std::span(datagrams).first(80));
  const auto headless = send(100, 0, 900);
  hear(std::span(headless).subspan(2, 20));
  EXPECT_THAT(salvage(2s), IsEmpty());
  EXPECT_EQ(receiver.counters().bad_signature, 1);
}

TEST_F(Salvage, ASlowerLineStillCompletesTheBlock) {
  const auto datagrams = send(100, 5, 900);
  hear(std::span(datagrams).first(60));
  EXPECT_EQ(salvage(300ms).size(), 1);
  EXPECT_THAT(hear(std::span(datagrams).subspan(60)), ElementsAre(payload));
  EXPECT_THAT(salvage(2s), IsEmpty());
}

TEST(Parity, IsTheLeastThatMeetsTheResidual) {
  EXPECT_EQ(parity_for(1, 0.01, 1.1e-6), 2);
  EXPECT_EQ(parity_for(1, 0.01, 0.9e-6), 3);
  EXPECT_EQ(parity_for(6, 0.01, 1e-7), 4);  // Five of ten are lost with the chance 2.4e-8.
  EXPECT_EQ(parity_for(100, 0, 1e-9), 0);
  EXPECT_EQ(parity_for(250, 0.5, 1e-9), 5);
}

}  // namespace
}  // namespace kestrel::wire
