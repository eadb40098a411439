#include "format/repair/report_receiver.h"

#include <gmock/gmock.h>

#include <random>

#include "format/repair/stream_record.h"

namespace kestrel::repair {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 25ms;
constexpr std::uint16_t kRowBytes = 200;
constexpr std::size_t kPartBytes = 700;
constexpr Version kWindowVersions = 200;

/// One version on air: its report's parts, the frame that describes repair, and that repair.
struct Aired {
  Epoch epoch = 0;
  std::vector<wire::Frame> frames;
  std::vector<std::pair<wire::PacketId, Bytes>> rows;
  std::vector<std::pair<wire::PacketId, Bytes>> repair;
};

/// Sends one section alone.
class Sender {
 public:
  explicit Sender(wire::StreamId id) : epoch(id.epoch), id_(id), buffer_(id.row_bytes, 0) {}

  /// `record` must outlive the result.
  Aired send(Version version, ByteView record) {
    Aired aired{.epoch = epoch};
    for (std::size_t at = 0; at < record.size(); at += kPartBytes) {
      wire::ReportFrame frame{id_,
                              section,
                              version,
                              end_,
                              static_cast<std::uint32_t>(record.size()),
                              static_cast<std::uint32_t>(at),
                              record.subspan(at, std::min(kPartBytes, record.size() - at))};
      if (in_rows) move_to_rows(frame, record, aired);
      aired.frames.emplace_back(frame);
    }
    starts_.push_back(end_);
    buffer_.write(buffer_.position_of(std::exchange(end_, end_ + record.size())), record);
    add_repair(aired);
    return aired;
  }

  Epoch epoch;
  Section section = kFirstSection;
  bool in_rows = false;
  std::size_t short_packets = 0;  ///< Over the last two versions.
  std::uint8_t classes = 2;
  std::size_t packets = 6;
  std::size_t window_versions = kWindowVersions;

 private:
  void move_to_rows(wire::ReportFrame& frame, ByteView record, Aired& aired) {
    frame.rows = {static_cast<std::uint32_t>(std::exchange(frame.bytes, {}).size()), rows_made_};
    Bytes& digests = digests_.emplace_back();
    for (std::size_t place = 0; place < frame.row_count(); ++place) {
      const ByteView row = record.subspan(frame.row(place).at, frame.row(place).size);
      aired.rows.emplace_back(
          wire::PacketId{wire::Flow::kReportRows, static_cast<std::uint8_t>(epoch), rows_made_++},
          Bytes(row.begin(), row.end()));
      Writer(digests).raw(wire::short_digest_of(row));
    }
    frame.rows.digests = digests;
  }

  [[nodiscard]] std::uint64_t first_row_of_last(std::size_t versions) const {
    return starts_[starts_.size() - std::min(starts_.size(), versions)] / id_.row_bytes;
  }

  void add_sums(Aired& aired, const wire::RepairFrame& frame, wire::RepairFrame::Sums& sums,
                std::size_t count, std::uint32_t& number) {
    sums.first_number = number;
    const wire::RepairWindow window = frame.window_of(sums, section);
    for (std::size_t place = 0; place < count; ++place, ++number) {
      const RowSum sum{window, static_cast<std::uint8_t>(number % window.classes),
                       sums.first({.epoch = epoch}) + place};
      const Bytes& row = aired.repair.emplace_back(sum.packet, sum_rows(buffer_, sum)).second;
      sums.packets.push_back({section, sum.row_class, wire::short_digest_of(row)});
    }
  }

  void add_repair(Aired& aired) {
    wire::RepairFrame frame{.stream = id_};
    frame.windows[section] = {first_row_of_last(window_versions), end_, classes};
    frame.short_from[section] = first_row_of_last(2);
    if (in_rows) add_sums(aired, frame, frame.short_sums, short_packets, short_made_);
    add_sums(aired, frame, frame.long_sums, packets, made_);
    aired.frames.emplace_back(std::move(frame));
  }

  wire::StreamId id_;
  StreamBuffer buffer_;
  std::vector<wire::StreamOffset> starts_;
  wire::StreamOffset end_ = 0;
  std::deque<Bytes> digests_;
  std::uint32_t rows_made_ = 0xFFFF'FF80;
  std::uint32_t short_made_ = 0;
  std::uint32_t made_ = 0xFFFF'FF00;  // Packet numbers wrap soon.
};

class Repair : public testing::Test {
 public:
  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
    return bytes;
  }
  bool chance(double of) { return std::bernoulli_distribution(of)(random); }

  Aired next() {
    now += kInterval;
    bodies.push_back(noise(least_body + random() % (most_body - least_body + 1)));
    return sender.send(bodies.size(), records.emplace_back(make_record(bodies.size(), bodies.back())));
  }

  void hear_frames(const Aired& aired) {
    for (const wire::Frame& frame : aired.frames)
      receiver.take(frame, {.label = {.epoch = aired.epoch}, .arrival = now});
  }
  void hear_rows(const Aired& aired, double loss = 0) {
    for (const auto& [id, row] : aired.rows) {
      if (!chance(loss)) receiver.take(wire::RowPacket{id, row}, now);
    }
  }
  void hear_repair(const Aired& aired, double loss = 0) {
    for (const auto& [id, row] : aired.repair) {
      if (!chance(loss)) receiver.take(wire::RowPacket{id, row}, now);
    }
  }
  void hear(const Aired& aired) {
    hear_frames(aired);
    hear_rows(aired);
    hear_repair(aired);
    deliver();
  }
  void run(std::size_t versions) {
    while (versions-- > 0) hear(next());
  }
  void fade(std::size_t versions) {
    while (versions-- > 0) next();
  }

  /// Takes what is ready, and keeps no more than a terminal must.
  void deliver() {
    do {
      while (const std::optional<StreamRecord> record = stream().next()) take(*record);
    } while (stream().give_up(patience, now));
    stream().discard_before(std::min(stream().cursor(), stream().window_start()));
  }
  void take(const StreamRecord& record) {
    Bytes scratch;
    EXPECT_GT(record.version, stream().taken());
    EXPECT_TRUE(std::ranges::equal(stream().body(record, scratch), bodies.at(record.version - 1)));
    stream().advance(record, now);
    ++delivered;
  }

  ReportStream& stream() { return receiver.stream(sender.section); }
  [[nodiscard]] std::size_t missing() const { return bodies.size() - delivered; }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  std::size_t least_body = 0;
  std::size_t most_body = 600;
  Instant now;
  std::deque<Bytes> bodies;
  std::deque<Bytes> records;
  Sender sender{{.epoch = 1, .serial = 1, .row_bytes = kRowBytes}};
  ReportReceiver receiver;
  Patience patience{.for_repair = 20s};
  std::size_t delivered = 0;
};

TEST_F(Repair, AClearSkyNeedsNoneAndKeepsOnlyTheWindow) {
  for (int version = 0; version < 2000; ++version) {
    run(1);
    ASSERT_EQ(missing(), 0);
    ASSERT_FALSE(stream().wants_repair());
    ASSERT_LE(receiver.own_bytes(), 40) << "more than the note of one arriving part";
  }
  EXPECT_LT(stream().memory_bytes(), kWindowVersions * 350 + 40'000);
}

TEST_F(Repair, MendsRandomLossWhateverTheSizeOfReports) {
  run(1);
  for (const std::size_t most : {0, 30, 600, 1500}) {
    most_body = most;
    for (int version = 0; version < 1000; ++version) {
      const Aired aired = next();
      if (!chance(0.2)) hear_frames(aired);
      hear_repair(aired, 0.2);
      deliver();
    }
    run(40);
    ASSERT_EQ(missing(), 0) << most;
  }
}

TEST_F(Repair, MendsLostPartsOfLargeReports) {
  most_body = 5000;
  run(1);
  for (int version = 0; version < 400; ++version) {
    Aired aired = next();
    std::erase_if(aired.frames, [&](const wire::Frame&) { return chance(0.1); });
    hear(aired);
  }
  run(40);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, AGapInsideTheWindowCostsAboutItsOwnRows) {
  least_body = most_body = 390;
  for (const std::size_t gap : {1, 2, 10, 60, 150, 190}) {
    run(kWindowVersions);
    fade(gap);
    const std::size_t rows = gap * records.back().size() / kRowBytes + 2;
    run(rows / sender.packets + 2);
    ASSERT_EQ(missing(), 0) << gap;
  }
}

TEST_F(Repair, SolvingAGapTakesLittleMoreMemoryThanItsReports) {
  sender = Sender({.epoch = 1, .serial = 1, .row_bytes = 1400});
  sender.classes = 8;
  least_body = most_body = 4000;
  run(kWindowVersions);
  const std::size_t usual = stream().memory_bytes();
  fade(kWindowVersions / 2);
  for (int version = 0; version < 100; ++version) {
    const Aired aired = next();
    hear_frames(aired);
    for (const auto& [id, row] : aired.repair) {
      receiver.take(wire::RowPacket{id, row}, now);
      deliver();
      ASSERT_LT(stream().memory_bytes(), usual * 6 / 5);
    }
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, MendsBurstsThatComeBeforeTheLastIsMended) {
  run(1);
  for (int burst = 0; burst < 100; ++burst) {
    fade(random() % 40);
    run(1 + random() % 40);
    sender.classes = 1U << (burst / 25);
  }
  run(100);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, LosesNoProgressWhenTheClassesGrow) {
  least_body = most_body = 990;
  run(10);
  fade(60);
  run(35);
  ASSERT_GT(missing(), 0);
  sender.classes = 4;
  run(30);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, AGapPastTheWindowIsGivenUpPromptlyAndLaterOnesAreMended) {
  run(10);
  fade(2 * kWindowVersions);
  run(22);
  EXPECT_EQ(stream().taken(), bodies.size());
  const std::size_t lost = missing();
  EXPECT_LE(lost, 2 * kWindowVersions);
  fade(20);
  run(100);
  EXPECT_EQ(missing(), lost);
}

TEST_F(Repair, ManyHolesThatArePastRepairCostOneSkip) {
  sender.packets = 0;
  run(1);
  for (std::size_t version = 0; version < 3 * kWindowVersions; ++version) {
    const Aired aired = next();
    if (version % 10 != 0 || version >= kWindowVersions) hear_frames(aired);
  }
  ASSERT_TRUE(stream().give_up(patience, now));
  while (const std::optional<StreamRecord> record = stream().next()) take(*record);
  EXPECT_EQ(stream().taken(), bodies.size());
}

TEST_F(Repair, WaitsForAPromisedReplayButNotWithoutMemory) {
  sender.packets = 0;
  sender.window_versions = 1;
  patience.replay_pending = true;
  run(10);
  const Aired replayed = next();
  run(200);
  EXPECT_EQ(stream().taken(), 10);
  hear(replayed);
  EXPECT_EQ(missing(), 0);
  fade(1);
  patience.out_of_memory = true;
  run(1);
  EXPECT_EQ(stream().taken(), bodies.size());
}

TEST_F(Repair, TakesBackFromAReplayWhatItDroppedThoughThePromiseHasEnded) {
  least_body = most_body = 4000;
  sender.packets = 0;
  sender.window_versions = 1;
  patience.replay_pending = true;
  run(10);
  std::vector<Aired> replay{next()};
  while (replay.size() < 100) {
    hear(replay.emplace_back(next()));
    while (receiver.waiting_bytes() > 40'000) ASSERT_TRUE(receiver.drop_for_replay(true, now));
    ASSERT_LT(stream().memory_bytes(), 120'000);
  }
  EXPECT_FALSE(receiver.drop_for_replay(false, now));
  for (const Aired& aired : replay) {
    now += kInterval;
    hear(aired);
    patience.replay_pending = false;
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, WaitsLongerForAPromisedReplayWhileReportsAreLostButNotForEver) {
  sender.packets = 0;
  sender.window_versions = 1;
  patience.replay_pending = true;
  run(10);
  const Instant began = now;
  while (stream().taken() == 10) {
    ASSERT_LT(now - began, 65s);
    fade(1);
    run(900ms / kInterval);
  }
  EXPECT_GT(now - began, 60s);
}

TEST_F(Repair, WaitsNoLongerForAPromisedReplayIfReportsAreLostOnlyNowAndThen) {
  sender.packets = 0;
  sender.window_versions = 1;
  patience.replay_pending = true;
  run(10);
  const Instant began = now;
  while (stream().taken() == 10) {
    ASSERT_LT(now - began, 13s);
    fade(1);
    run(99);
  }
  EXPECT_GT(now - began, 12s);
}

TEST_F(Repair, AReceiverThatJoinsMidstreamStartsAtOnceAndMendsAnEarlyLoss) {
  fade(1000);
  run(1);
  EXPECT_EQ(stream().taken(), 1001);
  fade(5);
  run(100);
  EXPECT_EQ(missing(), 1000);
}

TEST_F(Repair, BearsReorderingAndRepeats) {
  run(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Aired> air;
    for (int version = 0; version < 8; ++version) {
      const Aired aired = next();
      for (std::size_t copies = random() % 3; copies > 0; --copies) air.push_back(aired);
    }
    std::ranges::shuffle(air, random);
    for (const Aired& aired : air) hear(aired);
  }
  run(40);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, UsesPacketsThatComeBeforeTheirFrame) {
  run(10);
  fade(50);
  for (int version = 0; version < 20; ++version) {
    const Aired aired = next();
    hear_repair(aired);
    hear_frames(aired);
    deliver();
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, ForgedPacketsChangeNothing) {
  run(10);
  fade(50);
  for (int version = 0; version < 20; ++version) {
    const Aired aired = next();
    const auto forge = [&] {
      for (const auto& [id, row] : aired.repair) {
        receiver.take(wire::RowPacket{id, noise(row.size())}, now);
        receiver.take(wire::RowPacket{id, noise(1 + random() % 400)}, now);
        receiver.take(wire::RowPacket{id + 1, row}, now);
      }
    };
    forge();
    hear_frames(aired);
    forge();
    hear_repair(aired);
    deliver();
    ASSERT_LT(receiver.own_bytes(), 64'000);
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, LargeForgedPacketsTakeLittleMemory) {
  run(10);
  fade(50);
  hear_frames(next());
  for (std::uint32_t number = 0; number < 100; ++number)
    receiver.take(wire::RowPacket{{wire::Flow::kLongSums, 99, number}, noise(8900)}, now);
  EXPECT_LT(receiver.own_bytes(), 64'000);
}

TEST_F(Repair, GoesOnUnderANewSenderOfTheSameStream) {
  run(300);
  fade(150);
  run(20);
  ASSERT_GT(missing(), 0);
  ++sender.epoch;
  run(25);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, KeepsItsProgressWhenANewSendersWindowStartsEarlier) {
  run(400);
  fade(150);
  run(30);
  ASSERT_GT(missing(), 0);
  ++sender.epoch;
  sender.window_versions += 30;
  run(45);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, FollowsAChangeOfStreamAndIgnoresTheOldOne) {
  run(100);
  Sender deposed = std::exchange(sender, Sender({.epoch = 2, .serial = 1, .row_bytes = 128}));
  for (Version version = 96; version <= 100; ++version) hear(sender.send(version, records[version - 1]));
  run(5);
  const Bytes stale = make_record(106, noise(50));
  hear(deposed.send(106, stale));
  fade(10);
  run(20);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, MendsTheLostStartOfANewStream) {
  run(100);
  sender = Sender({.epoch = 2, .serial = 1, .row_bytes = 300});
  for (Version version = 96; version <= 100; ++version) sender.send(version, records[version - 1]);
  fade(30);
  run(20);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Repair, NeverDeliversAReportThatFailsItsChecksum) {
  run(10);
  const Aired aired = next();
  records.back().back() ^= 1U;
  hear(aired);
  run(22);
  EXPECT_EQ(stream().taken(), bodies.size());
  EXPECT_EQ(missing(), 1);
}

TEST_F(Repair, AHoleThatLeavesTheWindowUnsolvedIsGivenUpThoughLaterOnesKeepRepairBusy) {
  least_body = most_body = 1000;
  sender.packets = 1;
  run(kWindowVersions);
  fade(kWindowVersions / 2);
  const Version after_fade = bodies.size() + 1;
  for (int round = 0; round < 10; ++round, fade(1)) run(kWindowVersions / 10);
  EXPECT_GE(stream().taken(), after_fade);
}

class LargeReports : public Repair {
 public:
  LargeReports() {
    least_body = 5000;
    most_body = 7000;
    sender.section = kOtherSection;
    sender.in_rows = true;
    sender.short_packets = 2;
    sender.packets = 4;
    run(kWindowVersions);
  }
};

// Nine reports in ten lack a row, and the sums are a fifth of the rows.
TEST_F(LargeReports, CostNoMoreRepairThanTheRowsThatWereLost) {
  int behind = 0;
  for (int version = 0; version < 1000; ++version) {
    const Aired aired = next();
    hear_frames(aired);
    hear_rows(aired, 0.07);
    hear_repair(aired, 0.07);
    deliver();
    behind += missing() > 0 ? 1 : 0;
  }
  EXPECT_LT(behind, 500);
  run(5);
  EXPECT_EQ(missing(), 0);
}

TEST_F(LargeReports, AreMendedByBothKindsOfSumWhereNeitherWouldBeEnough) {
  sender.short_packets = 4;
  sender.classes = 16;
  run(2);
  int behind = 0;
  for (int version = 0; version < 500; ++version) {
    const Aired aired = next();
    hear_frames(aired);
    hear_rows(aired, 0.12);
    hear_repair(aired, 0.12);
    deliver();
    behind += missing() > 0 ? 1 : 0;
  }
  EXPECT_LT(behind, 350);
}

TEST_F(LargeReports, AreNotMissedUntilALaterBlockComes) {
  Aired lacking = next();
  lacking.rows.erase(lacking.rows.begin() + 3);
  hear_frames(lacking);
  hear_rows(lacking);
  EXPECT_EQ(receiver.latest_sent(), stream().taken());
  hear_frames(next());
  EXPECT_EQ(receiver.latest_sent(), stream().taken() + 1);
}

TEST_F(LargeReports, AreMissedEvenIfNoBlockIsHeardToEnd) {
  for (std::size_t report = 0; report <= wire::kMostRowsInPart; ++report) {
    Aired aired = next();
    std::erase_if(aired.frames,
                  [](const auto& frame) { return holds_alternative<wire::RepairFrame>(frame); });
    hear_frames(aired);
  }
  EXPECT_GT(receiver.latest_sent(), stream().taken());
}

TEST_F(LargeReports, CountAsSentOnceTheirLastRowOrASumHasCome) {
  for (const std::size_t lost : {0, 1}) {
    Aired aired = next();
    aired.rows.resize(aired.rows.size() - lost);
    hear(aired);
    EXPECT_EQ(receiver.latest_sent(), bodies.size());
    EXPECT_EQ(missing(), 0);
  }
}

TEST_F(LargeReports, CountAsSentWhenASuccessorSendsWholeWhatWasOnlyBegun) {
  Aired begun = next();
  begun.frames.resize(1);
  hear_frames(begun);
  auto& whole = std::get<wire::ReportFrame>(begun.frames.front());
  whole.rows = {whole.size};
  ++begun.epoch;
  begun.rows.clear();
  Bytes digests;
  for (std::uint32_t place = 0; place < whole.row_count(); ++place) {
    const ByteView row = ByteView(records.back()).subspan(whole.row(place).at, whole.row(place).size);
    begun.rows.emplace_back(
        wire::PacketId{wire::Flow::kReportRows, static_cast<std::uint8_t>(begun.epoch), place},
        Bytes(row.begin(), row.end()));
    Writer(digests).raw(wire::short_digest_of(row));
  }
  whole.rows.digests = digests;
  hear_frames(begun);
  hear_rows(begun);
  EXPECT_EQ(receiver.latest_sent(), bodies.size());
}

// A new broadcaster starts with the last reports of the old one.
TEST_F(LargeReports, AreMissedOnceALaterBlockGoesBeyondThoseThatItRepeats) {
  const Aired lacking = next();
  hear_frames(lacking);
  const Instant announced = std::exchange(now, now + 2s);
  hear_frames(lacking);
  EXPECT_EQ(receiver.last_news(), announced);
  Aired later = next();
  later.frames.insert(later.frames.begin(), lacking.frames.front());
  later.frames.resize(2);
  hear_frames(later);
  EXPECT_EQ(receiver.latest_sent(), stream().taken() + 1);
}

TEST_F(LargeReports, ThatCameWholeCountAsSentOnceOneBeforeThemIsKnownToBeMissed) {
  Aired block = next();
  block.frames.pop_back();
  const Aired whole = next();
  block.frames.insert(block.frames.end(), whole.frames.begin(), whole.frames.end());
  hear_frames(block);
  hear_rows(whole);
  ASSERT_EQ(receiver.latest_sent(), bodies.size() - 2);
  hear_frames(whole);
  EXPECT_EQ(receiver.latest_sent(), bodies.size());
}

TEST_F(LargeReports, EndNoSilenceByRowsThatComeLongAfterTheirBlock) {
  const Aired aired = next();
  hear_frames(aired);
  const Instant announced = std::exchange(now, now + 2s);
  hear_rows(aired);
  EXPECT_EQ(receiver.latest_sent(), bodies.size());
  EXPECT_EQ(receiver.last_news(), announced);
}

TEST_F(LargeReports, AreMendedByTheShortSumsWhereTheWindowIsNotKept) {
  for (int version = 0; version < 100; ++version) {
    const Position before = stream().cursor();
    Aired aired = next();
    aired.rows.erase(aired.rows.begin() + version % 20);
    hear(aired);
    ASSERT_EQ(missing(), 0);
    stream().discard_before(before - kRowBytes);
  }
}

TEST_F(LargeReports, MayComeBeforeTheirBlock) {
  const Aired aired = next();
  hear_rows(aired);
  deliver();
  EXPECT_EQ(missing(), 1);
  hear_frames(aired);
  deliver();
  EXPECT_EQ(missing(), 0);
}

TEST_F(LargeReports, TheDigestsOfRowsThatWereLostLongAgoGiveWayInAFullCache) {
  for (const Instant end = now + 3s; now < end;) hear_frames(next());
  now += 900ms;
  hear_frames(next());
  receiver.shed();
  EXPECT_LT(receiver.own_bytes(), 32'000);
}

TEST_F(LargeReports, TakeNoForgedRow) {
  for (int version = 0; version < 50; ++version) {
    const Aired aired = next();
    const auto forge = [&] {
      for (const auto& [id, row] : aired.rows) {
        receiver.take(wire::RowPacket{id, noise(row.size())}, now);
        receiver.take(wire::RowPacket{id + 1, row}, now);
        receiver.take(wire::RowPacket{id + 1, noise(8900)}, now);
      }
    };
    forge();
    hear_frames(aired);
    forge();
    hear_rows(aired);
    deliver();
    ASSERT_EQ(missing(), 0);
    ASSERT_LT(receiver.own_bytes(), 128'000);
  }
}

TEST_F(LargeReports, AreKnownToBeWholeBehindAHole) {
  sender.packets = sender.short_packets = 0;
  fade(1);
  const Aired aired = next();
  hear_frames(aired);
  EXPECT_FALSE(stream().waiting(bodies.size()));
  hear_rows(aired);
  EXPECT_TRUE(stream().waiting(bodies.size()));
}

TEST(WindowCode, CoefficientsAreAsDocumented) {
  EXPECT_THAT((std::array{coefficient(0, 0), coefficient(0x0200'0001'0000'0007, 2)}),
              testing::ElementsAre(1, 210));
}

TEST_F(Repair, ABeaconRevealsALostLastReport) {
  run(10);
  fade(1);
  receiver.take(wire::BeaconFrame{.version = 11}, {.arrival = now});
  EXPECT_EQ(receiver.latest_sent(), 11);
  EXPECT_EQ(stream().taken(), 10);
}

TEST_F(Repair, AReportThatABeaconHasToldOfIsNoNews) {
  const Aired late = next();
  receiver.take(wire::BeaconFrame{.version = bodies.size()}, {.arrival = now});
  const Instant told = std::exchange(now, now + 1s);
  hear(late);
  EXPECT_EQ(receiver.last_news(), told);
}

TEST_F(Repair, OldReportsAndBeaconsAreNoNews) {
  const Aired old = next();
  hear(old);
  run(10);
  const Instant last_news = now;
  now += 1s;
  hear(old);
  receiver.take(wire::BeaconFrame{.version = 5}, {.arrival = now});
  EXPECT_EQ(receiver.last_news(), last_news);
}

}  // namespace
}  // namespace kestrel::repair
