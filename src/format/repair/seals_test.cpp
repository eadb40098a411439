#include <gmock/gmock.h>

#include <random>

#include "expected_failure.h"
#include "format/repair/air_receiver.h"

namespace kestrel::repair {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using wire::AirPacket;
using wire::Flow;
using wire::KeySeed;
using wire::SealWriter;
using Air = std::vector<Bytes>;

constexpr FeedId kFeed = 0x1122'3344'5566'7788;
constexpr KeySeed kRoot{1};
constexpr wire::BlockLabel kLabel{wire::Traffic::kReport, 3, 9, 2, true};
constexpr wire::BlockLabel kNamedLabel{wire::Traffic::kReport, 3, 9, 2, true, true, 4, 5, 6};

wire::SigningKey key_with(std::uint8_t serial) {
  return wire::certify(kRoot, kFeed, KeySeed{2, serial}, serial);
}

/// Changes a packet and mends its checksum.
template <typename Change>
Bytes forge(const Bytes& datagram, Change change) {
  AirPacket packet = wire::peek_packet(datagram).value();
  Bytes body(packet.body.begin(), packet.body.end());
  change(packet, body);
  packet.body = body;
  return wire::write_packet(packet);
}

Bytes altered(const Bytes& datagram) {
  return forge(datagram, [](AirPacket&, Bytes& body) { body.back() ^= 1U; });
}

class Seals : public testing::Test {
 public:
  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
    return bytes;
  }

  Air with_sums(const Air& seals, std::size_t count) {
    Air air = seals;
    while (count-- > 0) {
      const wire::PacketId id{Flow::kSealSums, wire::peek_packet(seals.front()).value().id.sender, sums++};
      air.push_back(wire::write_packet({id, sum_of_seals(id, seals)}));
    }
    return air;
  }

  std::vector<Bytes> hear(std::span<const Bytes> datagrams) {
    given.clear();
    for (const Bytes& datagram : datagrams) receiver.receive(datagram, now += 1us, note);
    return given;
  }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  Instant now;
  std::uint32_t sums = 0;
  SealWriter writer{kFeed, key_with(1), 1500};
  AirReceiver receiver{kFeed, wire::public_key_of(kRoot)};
  std::vector<Bytes> given;
  wire::BlockLabel last_label;
  const AirReceiver::OnBlock note = [this](const wire::Block& block) {
    given.emplace_back(block.payload.begin(), block.payload.end());
    last_label = block.label;
  };
};

TEST_F(Seals, GiveTheirPayloadOnceInAnyOrder) {
  for (const std::size_t size : {0, 1, 1280, 1282, 1283, 2600, 2630, 9000, 80'000}) {
    const Bytes payload = noise(size);
    Air air = writer.write(kLabel, payload);
    ASSERT_EQ(air.size(), writer.seals_for(kLabel, size));
    std::shuffle(air.begin() + 1, air.end(), random);
    EXPECT_THAT(hear(std::span(air).first(air.size() - 1)), IsEmpty());
    EXPECT_THAT(hear(std::span(air).last(1)), ElementsAre(payload));
    EXPECT_THAT(hear(with_sums(air, 2)), IsEmpty());
  }
  EXPECT_THROW(writer.write(kLabel, noise(90'000)), std::length_error);
}

TEST_F(Seals, AreMendedByTheirSums) {
  hear(writer.write(kLabel, {}));
  for (int trial = 0; trial < 100; ++trial) {
    const Bytes payload = noise(1500 + random() % 20'000);
    const Air seals = writer.write(kLabel, payload);
    Air air = with_sums(seals, 2 + random() % 20);
    std::ranges::shuffle(air, random);
    // Random sums say the same thing twice about once in 256 times.
    ASSERT_THAT(hear(std::span(air).first(seals.size() + 1)), ElementsAre(payload)) << trial;
    ASSERT_THAT(hear(air), IsEmpty());
  }
  EXPECT_GT(receiver.counters().blocks_repaired, 100);
}

TEST_F(Seals, AreMendedThoughAnEarlierLineageUsedTheirTagAndNumbers) {
  for (int block = 0; block < 5; ++block) hear(writer.write(kLabel, noise(10)));
  wire::BlockLabel later = kLabel;
  ++later.lineage;
  SealWriter successor(kFeed, key_with(1), 1500);
  hear(successor.write(later, noise(10)));
  const Bytes payload = noise(10);
  const Air air = with_sums(successor.write(later, payload), 1);
  EXPECT_THAT(hear(std::span(air).last(1)), ElementsAre(payload));
}

TEST_F(Seals, AreJoinedInAFullCacheAndCountedIfLostThoughAnEarlierLineageWithTheirTagGotFurther) {
  for (int block = 0; block < 50; ++block) hear(writer.write(kLabel, noise(10)));
  wire::BlockLabel later = kLabel;
  ++later.lineage;
  SealWriter successor(kFeed, key_with(1), 1500);
  const Bytes payload = noise(2000);
  const Air air = successor.write(later, payload);
  hear(std::span(air).first(1));
  receiver.shrink(0);
  EXPECT_THAT(hear(std::span(air).subspan(1)), ElementsAre(payload));
  std::ignore = successor.write(later, noise(10));
  hear(successor.write(later, noise(10)));
  EXPECT_EQ(receiver.counters().blocks_lost, 1U);
}

TEST_F(Seals, ThatAreHeldAreTakenBeforeAMendedManifestRetiresTheirKey) {
  const Bytes payload = noise(10);
  receiver.receive(writer.write(kLabel, payload).front(), now, note, nullptr, true);
  ASSERT_THAT(given, IsEmpty());
  wire::BlockLabel bulk = kLabel;
  bulk.traffic = wire::Traffic::kBulk;
  const Air manifest = SealWriter(kFeed, key_with(2), 1500).write(bulk, {});
  const wire::PacketId sum{Flow::kManifestSums, bulk.sender(), 0};
  receiver.receive(wire::write_packet({sum, sum_of_seals(sum, manifest)}), now, note, nullptr, true);
  ASSERT_EQ(receiver.key_serial(), 2U);
  receiver.flush(note, nullptr);
  EXPECT_THAT(given, testing::Contains(payload));
}

TEST_F(Seals, FitTheLinkWithTheirSumsAndKeepTheLabel) {
  for (const wire::BlockLabel& label : {kLabel, kNamedLabel}) {
    for (std::size_t size = 1200; size < 2800; ++size) {
      const Air air = with_sums(writer.write(label, Bytes(size)), 1);
      ASSERT_THAT(air, testing::Each(testing::SizeIs(testing::Le(1500 - wire::kIpAndUdpHeaderBytes))));
      if (size % 500 == 0) hear(air);
    }
    EXPECT_EQ(last_label, label);
  }
  EXPECT_THROW(writer.change_packet_bytes(575 - wire::kCipherBytes), InputError);
}

TEST_F(Seals, CountEveryFlippedBitAndTruncationAsDamage) {
  const Bytes good = writer.write(kLabel, noise(10)).front();
  Air bad;
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) bad.emplace_back(good)[bit / 8] ^= 1U << (bit % 8);
  for (std::size_t size = 0; size < good.size(); ++size) bad.emplace_back(good).resize(size);
  EXPECT_THAT(hear(bad), IsEmpty());
  EXPECT_EQ(receiver.counters().damaged, bad.size());
}

TEST_F(Seals, OfOtherFeedsChannelsFormatsAndRootsAreToldApart) {
  hear(with_sums(SealWriter(kFeed + 1, key_with(1), 1500).write(kLabel, {}), 1));
  hear(SealWriter(kFeed, wire::certify(KeySeed{5}, kFeed, KeySeed{6}, 1), 1500).write(kLabel, {}));
  hear(writer.write({.with_certificate = true, .channel = 1}, {}));
  hear(writer.write({.channel = wire::kProbeChannel}, {}));
  Bytes future = writer.write(kLabel, {}).front();
  future[wire::kFormatOffset] = wire::kAirFormat + 1;
  const wire::Checksum checksum = wire::checksum_of(ByteView(future).subspan(sizeof checksum));
  std::memcpy(future.data(), &checksum, sizeof checksum);
  hear({&future, 1});
  const wire::ReceiverCounters counted = receiver.counters();
  EXPECT_THAT((std::array{counted.other_feed, counted.bad_signature, counted.other_channel,
                          counted.unknown_format, counted.blocks, counted.datagrams}),
              ElementsAre(2, 1, 1, 1, 0, 5));
}

TEST_F(Seals, OfAnotherFeedWithTheSendersTagCostNoRow) {
  std::size_t rows = 0;
  const auto hear_row = [&](const wire::BlockLabel& label) {
    const AirReceiver::OnRow count = [&](const wire::RowPacket&, Instant) { ++rows; };
    receiver.receive(wire::write_packet({{Flow::kReportRows, label.sender(), 0}, noise(9)}), now, note, count,
                     true);
    receiver.flush(note, count);
  };
  SealWriter foreign(kFeed + 1, key_with(1), 1500);
  wire::BlockLabel earlier = kLabel;
  --earlier.epoch;
  hear(writer.write(earlier, {}));
  hear(foreign.write(kLabel, {}));
  receiver.receive(writer.write(kLabel, {}).front(), now, note, nullptr, true);
  hear_row(kLabel);
  EXPECT_EQ(rows, 1) << "the true seal was held";

  hear(foreign.write(kLabel, {}));
  hear(writer.write(earlier, {}));
  hear_row(kLabel);
  EXPECT_EQ(rows, 2) << "the last sender's seal came late";
}

TEST_F(Seals, HaveASignatureOverTheHeaderAndEveryByte) {
  const Bytes good = writer.write(kNamedLabel, noise(10)).front();
  Air bad;
  for (std::size_t byte = 0; byte < good.size() - wire::kPacketHeaderBytes; ++byte) {
    for (const unsigned bit : {1U, 4U})
      bad.push_back(forge(good, [&](AirPacket&, Bytes& body) { body[byte] ^= bit; }));
  }
  bad.push_back(forge(good, [](AirPacket& packet, Bytes&) { ++packet.id.number; }));
  bad.push_back(forge(good, [](AirPacket& packet, Bytes&) { ++packet.id.sender; }));
  bad.push_back(forge(good, [](AirPacket& packet, Bytes&) { packet.id.flow = Flow::kManifests; }));
  EXPECT_THAT(hear(bad), IsEmpty());
  hear(writer.write(kLabel, {}));  // A known key takes another path.
  EXPECT_THAT(hear(bad), IsEmpty());
  const wire::ReceiverCounters counted = receiver.counters();
  EXPECT_EQ(counted.bad_signature + counted.before_key + counted.other_feed, 2 * bad.size());
  EXPECT_EQ(hear({&good, 1}).size(), 1);
}

TEST_F(Seals, DoNotPassForAnotherChannels) {
  const Bytes moved = forge(writer.write({.with_certificate = true, .channel = 1}, {}).front(),
                            [](AirPacket& packet, Bytes&) { packet.channel = 0; });
  EXPECT_THAT(hear({&moved, 1}), IsEmpty());
  EXPECT_EQ(receiver.counters().bad_signature, 1);
}

TEST_F(Seals, LoseAtMostOneBlockToAForgedPacket) {
  hear(writer.write(kLabel, {}));
  for (int trial = 0; trial < 600; ++trial) {
    // Either each block lacks a packet, or all four are shuffled together.
    Air air;
    for (int block = 0; block < 4; ++block) {
      Air packets = with_sums(writer.write(kLabel, noise(6000)), 2);
      std::ranges::shuffle(packets, random);
      air.insert(air.end(), packets.begin() + trial % 2, packets.end());
    }
    if (trial % 2 == 0) std::ranges::shuffle(air, random);
    const Bytes forged = forge(air[random() % air.size()], [&](AirPacket& packet, Bytes& body) {
      if (random() % 2 == 0) packet.id.number ^= 1U << (random() % 32);
      if (random() % 2 == 0) body = noise(1 + random() % 2000);
      body.back() ^= 1U;
    });
    air.insert(air.begin() + static_cast<std::ptrdiff_t>(random() % air.size()), forged);
    ASSERT_GE(hear(air).size(), 3);
    receiver.expire(now += 5s);
  }
}

TEST_F(Seals, ThatAllComeGiveTheirBlockWhateverIsForged) {
  for (int trial = 0; trial < 1000; ++trial) {
    const Bytes payload = noise(random() % 9000);
    Air air = with_sums(writer.write(kLabel, payload), random() % 7);
    if (trial % 2 == 1) std::ranges::shuffle(air, random);
    for (int left = trial % 5; left >= 0; --left) {
      const Bytes forged = forge(air[random() % air.size()], [&](AirPacket&, Bytes& body) {
        if (trial % 3 == 0) body = noise(body.size());
        body[random() % body.size()] ^= 1U;
      });
      air.insert(air.begin() + static_cast<std::ptrdiff_t>(random() % air.size()), forged);
    }
    ASSERT_THAT(hear(air), ElementsAre(payload)) << trial;
    ASSERT_THAT(hear(air), IsEmpty()) << trial;
  }
}

TEST_F(Seals, AreMendedThoughASumIsForged) {
  for (const std::size_t forged : {3, 4, 5}) {
    for (const std::ptrdiff_t place : {1, 2}) {
      const Air air = with_sums(writer.write(kLabel, noise(3000)), 3);
      Air heard{air[0], air[3], air[4]};
      heard.insert(heard.begin() + place, altered(air[forged]));
      EXPECT_EQ(hear(heard).size(), 1) << forged << ' ' << place;
    }
  }
}

TEST_F(Seals, AreMendedThoughTwoSumsAreForged) {
  const Air air = with_sums(writer.write(kLabel, noise(3000)), 4);
  ASSERT_EQ(air.size(), 7);
  hear(Air{air[0], altered(air[3]), altered(air[4]), air[5], air[6]});
  expect_failure("is lost", [&] { EXPECT_EQ(given.size(), 1) << "the block is lost"; });
}

TEST_F(Seals, AreMendedThoughALaterBlocksSumComesBetweenTheirOwnAndThem) {
  hear(writer.write(kLabel, {}));
  const auto is_mended_past = [&](int later_blocks) {
    const Air air = with_sums(writer.write(kLabel, noise(6000)), 1);
    hear(std::span(air).last(1));
    for (; later_blocks > 0; --later_blocks)
      hear(Air{with_sums(writer.write(kLabel, noise(6000)), 1).back()});
    return hear(std::span(air).subspan(1, air.size() - 2)).size() == 1;
  };
  EXPECT_TRUE(is_mended_past(2));
  expect_failure("is lost", [&] { EXPECT_TRUE(is_mended_past(3)) << "the block is lost"; });
}

TEST_F(Seals, ThatAreForgedCostABoundedNumberOfChecks) {
  hear(writer.write(kLabel, {}));
  const Air air = with_sums(writer.write(kLabel, noise(10)), 1);
  for (int forged = 0; forged < 10'000; ++forged) hear(Air{altered(air[0]), altered(air[1])});
  EXPECT_LT(receiver.counters().signatures_checked, wire::SealChecker::kMostFailedChecks * 11 / 10);
  now += 1ms;
  EXPECT_EQ(hear(air).size(), 1);
}

TEST_F(Seals, FromTwoLinesMergePacketByPacket) {
  const Bytes payload = noise(13'000);
  const Air air = writer.write(kLabel, payload);
  EXPECT_THAT(hear(std::span(air).first(6)), IsEmpty());
  receiver.expire(now += 300ms);
  EXPECT_THAT(hear(std::span(air).subspan(4)), ElementsAre(payload));
  EXPECT_EQ(receiver.counters().blocks_lost, 0);
}

TEST_F(Seals, OfTwoSendersWithEqualNumbersNeverMix) {
  hear(SealWriter(writer).write({.with_certificate = true}, {}));
  for (const Epoch epoch : {2, 3}) {
    wire::BlockLabel other = kLabel;
    other.epoch = epoch;
    const std::vector payloads{noise(5000), noise(5000)};
    Air air = SealWriter(writer).write(other, payloads[0]);
    std::ranges::move(writer.write(kLabel, payloads[1]), back_inserter(air));
    std::ranges::shuffle(air, random);
    EXPECT_THAT(hear(air), testing::IsSubsetOf(payloads));
    EXPECT_TRUE(given.size() == 2 || other == kLabel);
  }
}

TEST_F(Seals, UnderANewKeyRetireTheOld) {
  wire::BlockLabel plain = kLabel;
  plain.with_certificate = false;
  EXPECT_THAT(hear(writer.write(plain, {})), IsEmpty());
  EXPECT_EQ(receiver.counters().before_key, 1);
  EXPECT_EQ(receiver.counters().bad_signature, 0);
  EXPECT_EQ(hear(writer.write(kLabel, {})).size(), 1);
  writer.change_key(key_with(4));
  EXPECT_EQ(hear(writer.write(kLabel, {})).size(), 1);
  EXPECT_EQ(hear(writer.write(plain, {})).size(), 1);
  writer.change_key(key_with(1));
  EXPECT_THAT(hear(writer.write(kLabel, {})), IsEmpty());
  receiver = AirReceiver(kFeed, wire::public_key_of(kRoot), receiver.key_serial());
  EXPECT_THAT(hear(writer.write(kLabel, {})), IsEmpty());
}

TEST_F(Seals, TakeBoundedMemoryThatComesBack) {
  hear(writer.write(kLabel, {}));
  const Bytes payload = noise(80'000);
  for (int block = 0; block < 10; ++block) {
    const Air air = with_sums(writer.write(kLabel, payload), 9);
    hear(std::span(air).subspan(10));
    EXPECT_LT(receiver.memory_bytes(), 250'000);
  }
  receiver.expire(now + wire::kPacketPatience + 1ms);
  EXPECT_EQ(receiver.memory_bytes(), 0);
  EXPECT_EQ(receiver.counters().blocks_lost, 100);
}

TEST_F(Seals, OfOneRunOfManifestsNeedOneCheckAndOneMoreAfterALoss) {
  const std::vector payloads(6, noise(100));
  Air air = writer.write_manifests(kLabel, payloads);
  EXPECT_EQ(hear(air), payloads);
  EXPECT_EQ(receiver.counters().signatures_checked, 1);
  air = writer.write_manifests(kLabel, payloads);
  air[2] = altered(air[2]);
  EXPECT_EQ(hear(air), std::vector(5, payloads[0]));
  EXPECT_EQ(receiver.counters().signatures_checked, 4);
}

/// Seals of reports, which the receiver may hold so as to check many with one signature.
class Chain : public Seals {
 public:
  Chain() {
    hear(next());
    given.clear();
  }

  Air next() { return with_sums(writer.write(label, sent.emplace_back(noise(2000))), 1); }
  void hold(const Air& datagrams) {
    for (const Bytes& datagram : datagrams) receiver.receive(datagram, now += 1us, note, note_row, true);
  }
  void flush() { receiver.flush(note, note_row); }

  wire::BlockLabel label{wire::Traffic::kReport, 3, 9, 2, true, true};
  std::vector<Bytes> sent;
  const AirReceiver::OnRow note_row = [this](const wire::RowPacket& packet, Instant) {
    given.emplace_back(packet.row.begin(), packet.row.end());
  };
};

TEST_F(Chain, OneSignatureVouchesForADrainFromTwoLines) {
  for (int block = 0; block < 10; ++block) {
    const Air datagrams = next();
    hold(datagrams);
    hold(datagrams);
    hold({wire::write_packet({{Flow::kReportRows}, sent.emplace_back(noise(100))})});
  }
  EXPECT_THAT(given, IsEmpty());
  flush();
  EXPECT_TRUE(std::ranges::equal(given, std::span(sent).subspan(1)));
  EXPECT_EQ(receiver.counters().signatures_checked, 3);
  EXPECT_EQ(receiver.memory_bytes(), 0);
}

TEST_F(Chain, ALongSumGoesUnreadOnlyOnceTheReportsBeforeItNeedNoRepair) {
  const Bytes sum = noise(100);
  const Bytes datagram = wire::write_packet({{Flow::kLongSums}, sum});
  hold({datagram});
  flush();
  EXPECT_THAT(given, IsEmpty());
  hold(next());
  receiver.receive(datagram, now - 100ms, note, note_row, true);
  EXPECT_EQ(given, (std::vector{sent.back(), sum}));
}

TEST_F(Chain, NoAlteredBlockIsGivenWhereverItLies) {
  for (std::size_t false_one = 0; false_one < 5; ++false_one) {
    given.clear();
    std::vector<Bytes> expected;
    for (std::size_t block = 0; block < 5; ++block) {
      Air datagrams = next();
      if (block == false_one) datagrams = {datagrams[0], altered(datagrams[1])};
      if (block != false_one) expected.push_back(sent.back());
      hold(datagrams);
    }
    flush();
    EXPECT_EQ(given, expected) << false_one;
  }
}

TEST_F(Chain, AFalseSealThatIsHeldDoesNotShutOutTheOtherLine) {
  const Air datagrams = next();
  hold({datagrams[0], altered(datagrams[1])});
  hold(datagrams);
  flush();
  EXPECT_THAT(given, ElementsAre(sent[1]));
}

TEST_F(Chain, AForgedPacketCostsNoBlockThatIsHeld) {
  for (int block = 0; block < 200; ++block) {
    Air air = next();
    const Bytes forged = forge(air[random() % air.size()],
                               [&](AirPacket&, Bytes& body) { body[random() % body.size()] ^= 1U; });
    if (block % 3 == 0) air.insert(air.begin() + static_cast<std::ptrdiff_t>(random() % air.size()), forged);
    hold(air);
  }
  flush();
  EXPECT_TRUE(std::ranges::equal(given, std::span(sent).subspan(1)));
}

TEST_F(Chain, AFalseSealVouchesForNoOther) {
  SealWriter forger = writer;
  forger.change_key({KeySeed{8}, 1});
  label.with_certificate = false;
  for (int block = 0; block < 3; ++block) hold(forger.write(label, noise(100)));
  ASSERT_GT(receiver.memory_bytes(), 0);
  flush();
  EXPECT_THAT(given, IsEmpty());
  EXPECT_EQ(receiver.counters().bad_signature, 3);
}

TEST_F(Chain, AFalseSealIsNotCoveredByATrueOneAfterIt) {
  SealWriter forger = writer;
  forger.change_key({KeySeed{8}, 1});
  label.with_certificate = false;
  hold(forger.write(label, noise(100)));
  writer.write(label, {});
  hold(next());
  flush();
  EXPECT_THAT(given, ElementsAre(sent[1]));
}

TEST_F(Chain, BlocksOnBothSidesOfAGapAreGivenInOrder) {
  hold(next());
  next();
  hold(next());
  flush();
  EXPECT_THAT(given, ElementsAre(sent[1], sent[3]));
}

TEST_F(Chain, ANewKeyDoesNotCostTheBlocksHeldUnderTheOld) {
  hold(next());
  writer.change_key(key_with(2));
  hold(writer.write({.with_certificate = true}, {}));
  flush();
  EXPECT_THAT(given, ElementsAre(sent[1], IsEmpty()));
}

}  // namespace
}  // namespace kestrel::repair
