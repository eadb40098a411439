#include <gmock/gmock.h>
#include <isa-l/crc.h>

#include <numeric>
#include <random>

#include "expected_failure.h"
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
constexpr BlockLabel kNamedLabel{.epoch = 3,
                                 .lineage = 9,
                                 .schema_version = 2,
                                 .with_certificate = true,
                                 .name = 4,
                                 .origin = 5,
                                 .reach = 6};

SigningKey key_with(std::uint8_t serial) { return certify(kRoot, kFeed, KeySeed{2, serial}, serial); }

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
    return encoder.capacity(data_packets, kLabel.name);
  }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  Instant now;
  BlockEncoder encoder{kFeed, key_with(1), 1500};
  BlockReceiver receiver{kFeed, public_key_of(kRoot), 0};
};

TEST_F(Blocks, AnyShardsAsManyAsTheDataGiveThePayloadOnce) {
  for (const std::size_t size : {0, 1, 1270, 1271, 2722, 2723, 9000, 330'000}) {
    for (const std::size_t parity : {0, 1, 4, 17}) {
      const Bytes payload = noise(size);
      auto datagrams = encoder.encode(kLabel, payload, parity);
      const std::size_t needed = encoder.data_packets(kLabel, size);
      ASSERT_EQ(datagrams.size(), needed + parity);
      std::ranges::shuffle(datagrams, random);
      EXPECT_THAT(hear(std::span(datagrams).first(needed - 1)), IsEmpty());
      EXPECT_THAT(hear(std::span(datagrams).subspan(needed - 1, 1)), ElementsAre(payload));
      EXPECT_THAT(hear(datagrams), IsEmpty());
    }
  }
}

TEST_F(Blocks, ParityAloneIsEnough) {
  const Bytes payload = noise(capacity(125));
  const auto datagrams = encoder.encode(kLabel, payload, 130);
  EXPECT_THAT(hear(std::span(datagrams).last(125)), ElementsAre(payload));
  EXPECT_EQ(receiver.counters().blocks_repaired, 1);
  EXPECT_THROW(encoder.encode(kLabel, payload, 131), std::length_error);
}

TEST_F(Blocks, PacketsFitTheLinkAndKeepTheLabel) {
  for (const BlockLabel& label : {kLabel, kNamedLabel}) {
    const auto datagrams =
        encoder.encode(label, noise(encoder.capacity(2, label.name) + sizeof(ShortDigest) + 1), 2);
    EXPECT_THAT(datagrams, testing::Each(testing::SizeIs(1500 - kIpAndUdpHeaderBytes)));
    hear(std::span(datagrams).first(2));
    EXPECT_EQ(std::get<Block>(receiver.receive(datagrams[4], now)).label, label);
  }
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
  EXPECT_EQ(receiver.counters().bad_signature + receiver.counters().before_key, 2 * bad.size());
  EXPECT_EQ(hear({&good, 1}).size(), 1);
}

TEST_F(Blocks, TheSignatureCoversWhatFollowsThePayloadToo) {
  const Bytes good = encoder.encode(kNamedLabel, noise(10), 0).front();
  std::vector<Bytes> bad;
  for (std::size_t byte = 0; byte < good.size() - kPacketHeaderBytes; ++byte)
    bad.push_back(forge(good, [&](AirPacket&, Bytes& shard) { shard[byte] ^= 4U; }));
  EXPECT_THAT(hear(bad), IsEmpty());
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

TEST_F(Blocks, AForgedPacketCostsNoBlockWhoseOwnPacketsAllCome) {
  for (int trial = 0; trial < 1000; ++trial) {
    const Bytes payload = noise(random() % 9000);
    std::vector<Bytes> air = encoder.encode(kLabel, payload, random() % 7);
    if (trial % 2 == 0) std::ranges::shuffle(air, random);
    const Bytes forged = forge(air[random() % air.size()], [&](AirPacket&, Bytes& shard) {
      if (trial % 3 == 0) shard = noise(shard.size());
      shard[random() % shard.size()] ^= 1U;
    });
    air.insert(air.begin() + static_cast<std::ptrdiff_t>(random() % air.size()), forged);
    ASSERT_THAT(hear(air), ElementsAre(payload)) << trial;
    ASSERT_THAT(hear(air), IsEmpty()) << trial;
  }
  receiver.expire(now += 5s);
  EXPECT_EQ(receiver.counters().blocks_lost, 0);
}

TEST_F(Blocks, SeveralForgedPacketsCostNoBlockWhoseOwnPacketsAllCome) {
  std::vector<Bytes> air = encoder.encode(kLabel, noise(6000), 0);
  for (std::size_t forged = 0; forged < 3; ++forged) {
    air.insert(air.begin(),
               forge(air[2 * forged], [&](AirPacket&, Bytes& shard) { shard = noise(shard.size()); }));
  }
  expect_failure("the block is lost", [&] { EXPECT_EQ(hear(air).size(), 1) << "the block is lost"; });
}

TEST_F(Blocks, ForgedPacketsCostFewChecksOfALargeBlock) {
  const std::vector<Bytes> air = encoder.encode(kLabel, noise(capacity(100)), 0);
  const auto forged = [&] {
    return forge(air[50], [&](AirPacket&, Bytes& shard) { shard = noise(shard.size()); });
  };
  std::vector<Bytes> spoilt = air;
  spoilt[50] = forged();
  while (spoilt.size() < 1000) spoilt.push_back(forged());
  EXPECT_THAT(hear(spoilt), IsEmpty());
  EXPECT_LE(receiver.counters().signatures_checked, 3);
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
  EXPECT_EQ(receiver.counters().bad_signature, 0);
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

/// Report blocks, which the receiver may hold so as to check many with one signature.
class Chain : public Blocks {
 public:
  Chain() { hear(next()); }

  std::vector<Bytes> next() { return encoder.encode(label, sent.emplace_back(noise(2000)), 1); }
  void hold(const std::vector<Bytes>& datagrams) {
    for (const Bytes& datagram : datagrams) {
      const Received received = receiver.receive(datagram, now += 1us, true);
      if (const auto* block = std::get_if<Block>(&received)) {
        if (block->label.traffic == Traffic::kReport) flush();
        given.emplace_back(block->payload.begin(), block->payload.end());
      }
    }
  }
  void flush() {
    while (const auto block = receiver.take_held())
      given.emplace_back(block->payload.begin(), block->payload.end());
  }
  [[nodiscard]] std::uint64_t checks() const { return receiver.counters().signatures_checked; }

  BlockLabel label{Traffic::kReport, 3, 9, 2, true, true};
  std::vector<Bytes> sent;
  std::vector<Bytes> given;
};

TEST_F(Chain, OneSignatureVouchesForADrainFromTwoLines) {
  for (int block = 0; block < 10; ++block) {
    const auto datagrams = next();
    hold(datagrams);
    hold(datagrams);
  }
  EXPECT_THAT(given, IsEmpty());
  flush();
  EXPECT_TRUE(std::ranges::equal(given, std::span(sent).subspan(1)));
  EXPECT_EQ(checks(), 2);
  EXPECT_EQ(receiver.held_bytes(), 0);
}

TEST_F(Chain, NoAlteredBlockIsGivenWhereverItLies) {
  for (std::size_t altered = 0; altered < 5; ++altered) {
    given.clear();
    std::vector<Bytes> expected;
    for (std::size_t block = 0; block < 5; ++block) {
      auto datagrams = next();
      if (block == altered)
        datagrams[1] = forge(datagrams[1], [](AirPacket&, Bytes& shard) { shard[7] ^= 1U; });
      if (block != altered) expected.push_back(sent.back());
      hold(datagrams);
    }
    flush();
    EXPECT_EQ(given, expected) << altered;
    hear(next());
  }
}

TEST_F(Chain, AFalseBlockThatIsHeldDoesNotShutOutTheOtherLine) {
  const auto datagrams = next();
  auto altered = datagrams;
  altered[1] = forge(altered[1], [](AirPacket&, Bytes& shard) { shard[7] ^= 1U; });
  hold(altered);
  hold(datagrams);
  flush();
  EXPECT_THAT(given, ElementsAre(sent[1]));
  EXPECT_EQ(receiver.held_bytes(), 0);
}

TEST_F(Chain, AForgedPacketCostsNoBlockThatIsHeld) {
  for (int block = 0; block < 200; ++block) {
    std::vector<Bytes> air = next();
    const Bytes forged = forge(air[random() % air.size()],
                               [&](AirPacket&, Bytes& shard) { shard[random() % shard.size()] ^= 1U; });
    if (block % 3 == 0) air.insert(air.begin() + static_cast<std::ptrdiff_t>(random() % air.size()), forged);
    hold(air);
  }
  flush();
  EXPECT_TRUE(std::ranges::equal(given, std::span(sent).subspan(1)));
  EXPECT_EQ(receiver.held_bytes(), 0);
}

TEST_F(Chain, AFalseBlockVouchesForNoOther) {
  BlockEncoder forger = encoder;
  forger.change_key({KeySeed{8}, 1});
  label.with_certificate = false;
  for (int block = 0; block < 3; ++block) hold(forger.encode(label, noise(100), 0));
  ASSERT_GT(receiver.held_bytes(), 0);
  flush();
  EXPECT_THAT(given, IsEmpty());
  EXPECT_EQ(receiver.counters().bad_signature, 3);
}

TEST_F(Chain, AFalseBlockIsNotCoveredByATrueOneAfterIt) {
  BlockEncoder forger = encoder;
  forger.change_key({KeySeed{8}, 1});
  label.with_certificate = false;
  hold(forger.encode(label, noise(100), 0));
  hear(next());  // Checked at once, so that the true block after it follows on from the last.
  hold(next());
  flush();
  EXPECT_THAT(given, ElementsAre(sent[2]));
}

TEST_F(Chain, ABlockAfterAGapIsGivenAtOnceAndInOrder) {
  hold(next());
  next();
  hold(next());
  EXPECT_THAT(given, ElementsAre(sent[1], sent[3]));
}

TEST_F(Chain, ANewKeyDoesNotCostTheBlocksHeldUnderTheOld) {
  hold(next());
  encoder.change_key(key_with(2));
  hold(encoder.encode(kLabel, {}, 0));
  flush();
  EXPECT_THAT(given, ElementsAre(IsEmpty(), sent[1]));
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
