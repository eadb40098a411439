// Faults that users of other multicast feeds have met. Each answer here is also audited against every
// promise.
#include <gmock/gmock.h>
#include <isa-l/crc.h>

#include "format/repair/stream_record.h"
#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::optional<Duration> kLost;
constexpr std::optional<Duration> kOnTime = 0s;

Version report_version(const wire::Frame& frame) {
  const auto* report = std::get_if<wire::ReportFrame>(&frame);
  return report != nullptr ? report->version : 0;
}

class ColdTerminal : public testing::Test, public Story {
 public:
  void run_until(const std::function<bool()>& done) {
    for (const Time end = now + 10min; !done(); run(kStep)) {
      if (now >= end) throw std::runtime_error("the condition did not come true in ten minutes");
    }
  }
};

class WarmTerminal : public ColdTerminal {
 public:
  void SetUp() override { await_answer(15s); }

  [[nodiscard]] Version head() const { return exchange.chronicle().head(); }

  /// The place in the standing read of a key that is listed now.
  std::size_t listed_key() {
    const core::CoreAnswer answer = await_answer(1s);
    std::size_t row = 0;
    while (row < answer.table.rows() && !answer.table.present(row)) ++row;
    return row;
  }

  void run_until_heard(Version version) {
    run_until([&] { return exchange.tap().has_report(version); });
  }
};

TEST_F(WarmTerminal, ServesNothingUntilEveryMissedVersionIsCovered) {
  const Version base = head();
  const Time last_comes = now + 2s;
  without_repair = true;
  fate = [&](const wire::Frame& frame) -> std::optional<Duration> {
    if (report_version(frame) == base + 4) return last_comes - now;
    return report_version(frame) == base + 3 ? last_comes - 500ms - now : 0ms;
  };
  run_until_heard(base + 5);
  EXPECT_EQ(run(last_comes - kStep - now), 0);
  EXPECT_EQ(condition(), core::Condition::kGap);
  EXPECT_GT(await_answer(300ms).version, base + 5);
  EXPECT_EQ(desk.status(now).gaps_abandoned, 0);
}

TEST_F(WarmTerminal, ServesTheFirstGroupWhileOnlyTheOtherSectionIsMissing) {
  const Schema& schema = exchange.chronicle().schema();
  const core::ReadId prices =
      desk.open({.keys = query.keys, .fields = {{schema.fields_of(kFirstGroup).front().name}}});
  const Version lost = head() + 2;
  without_repair = true;
  fate = [&](const wire::Frame& frame) {
    return report_version(frame) == lost && std::get<wire::ReportFrame>(frame).section == kOtherSection
               ? kLost
               : kOnTime;
  };
  run_until_heard(lost + 1);
  EXPECT_EQ(run(1s), 0);
  EXPECT_GT(std::get<core::CoreAnswer>(desk.ask(prices, now)).version, lost + 5);
  without_repair = false;
  EXPECT_GT(await_answer(2s).version, lost + 5);
  EXPECT_EQ(desk.status(now).gaps_abandoned, 0);
}

TEST_F(WarmTerminal, AFloodOfForgedPacketsCostsPagesButNoRightAnswerAndNoMemory) {
  run(15s);
  const std::size_t held = desk.status(now).pages_held;
  const Bytes body(wire::body_bytes_in(kMaxPacketBytes), 40);
  for (std::uint8_t index = 0; index < 200; ++index) {
    for (std::uint32_t number = 0; number < 20; ++number) {
      const wire::PacketId id{static_cast<wire::Flow>(number % 8), 99, index * 20U + number};
      in_flight.emplace(now, wire::write_packet({id, body}));
    }
    run(kStep);
    ASSERT_LE(desk.status(now).cache_bytes, kCacheBytes);
  }
  run(15s);
  EXPECT_GE(desk.status(now).pages_held, held);
  EXPECT_EQ(run(250ms), 250ms / kStep);
}

TEST_F(WarmTerminal, RepairsAFadeThoughEachRepairPacketHasAForgeryAheadOfIt) {
  AirLine forger({3, 3}, {}, {});
  forger.forge_repair(now + 1h);
  deaf = true;
  run(2s);
  for (const Time end = now + 5s; now < end;) {
    const std::size_t before = aired.size();
    run(kStep);
    for (const auto& [sent, datagram] : std::span(aired).subspan(before))
      forger.carry({datagram}, sent, in_flight);
  }
  EXPECT_EQ(run(250ms), 250ms / kStep);
  EXPECT_GT(desk.status(now).gaps, 0);
  EXPECT_EQ(desk.status(now).gaps_abandoned, 0);
}

TEST_F(WarmTerminal, KeepsItsCacheThroughFramesAndModelsOfALaterRelease) {
  // The count of pages stands still only once the cache has filled, and while no page splits.
  updates_per_version = 0;
  run(15s);
  const std::size_t held = desk.status(now).pages_held;
  for (Bytes& packet : exchange.frames_of_a_later_release()) in_flight.emplace(now, std::move(packet));
  EXPECT_EQ(run(1s), 1s / kStep);
  EXPECT_EQ(desk.status(now).pages_held, held);
}

TEST_F(WarmTerminal, KeepsItsCacheThroughFramesAndModelsOfALaterReleaseUnderLoad) {
  const std::size_t held = desk.status(now).pages_held;
  for (Bytes& packet : exchange.frames_of_a_later_release()) in_flight.emplace(now, std::move(packet));
  EXPECT_EQ(run(1s), 1s / kStep);
  EXPECT_EQ(desk.status(now).pages_held, held);
}

TEST_F(WarmTerminal, KeepsItsCacheThroughReportsInALaterCodingAndNamesThem) {
  updates_per_version = 0;
  run(6s);
  const core::CoreStatus before = desk.status(now);
  Bytes record;
  fate = [](const wire::Frame&) { return kOnTime; };
  alter = [&](wire::Frame& frame) {
    auto* report = std::get_if<wire::ReportFrame>(&frame);
    if (report == nullptr) return;
    const ByteView body = repair::open_record(report->bytes).second;
    Bytes later(body.begin(), body.end());
    ++later.front();
    report->bytes = record = repair::make_record(report->version, later);
  };
  run_until([&] { return !record.empty(); });
  EXPECT_EQ(run(3s), 0);
  EXPECT_EQ(condition(), core::Condition::kUnknownFormat);
  const core::CoreStatus after = desk.status(now);
  EXPECT_EQ(after.pages_held + after.pages_suspect, before.pages_held);
  alter = nullptr;
  await_answer(6s);
  EXPECT_EQ(desk.status(now).contradictions, 0);
}

TEST_F(ColdTerminal, JoinsAtEveryPacketOffsetOfACycle) {
  run(20s);
  std::size_t joins = 0;
  for (std::size_t offset = 0; aired[offset].first < 7s; ++offset) {
    if (aired[offset].first < 2s) continue;
    SimulatedTerminal joiner({offset, 0}, exchange.truth(), desk_settings(kCacheBytes, {}), {},
                             aired[offset].first);
    const core::ReadId its_read = joiner.open(query);
    EXPECT_TRUE(std::ranges::any_of(std::span(aired).subspan(offset),
                                    [&](const auto& packet) {
                                      joiner.receive(packet.second, packet.first);
                                      joiner.advance(packet.first);
                                      return std::holds_alternative<core::CoreAnswer>(
                                          joiner.ask(its_read, packet.first));
                                    }))
        << "joining at packet " << offset;
    ++joins;
  }
  EXPECT_GT(joins, 100);
}

TEST_F(ColdTerminal, TakesChangesBeforeTheirPagesAndPagesBeforeTheirChanges) {
  for (const auto& [pages_late, reports_late] : {std::pair{300ms, 0ms}, {0ms, 900ms}}) {
    fate = [pages = pages_late, reports = reports_late](const wire::Frame& frame) -> std::optional<Duration> {
      return std::holds_alternative<wire::PageFrame>(frame) || std::holds_alternative<wire::RowsFrame>(frame)
                 ? pages
                 : reports;
    };
    desk.restart(Disk::kEmpty, now);
    reopen();
    EXPECT_GT(run(20s), 0);
  }
}

TEST_F(WarmTerminal, IgnoresOldPagesAfterNewerChanges) {
  fate = [](const wire::Frame& frame) -> std::optional<Duration> {
    return std::holds_alternative<wire::PageFrame>(frame) ? 8s : 0s;
  };
  run(10s);
  EXPECT_EQ(run(10s), 10s / kStep);
}

TEST_F(WarmTerminal, ARecordDeletedWhileDeafIsAbsentAfterARestartFromTheSavedCache) {
  updates_per_version = 0;
  const std::size_t place = listed_key();
  deaf = true;
  next_batch.commands.push_back({Command::Kind::kDelete, query.keys[place]});
  run(5s);
  desk.save_cache();
  desk.restart(Disk::kCurrent, now);
  reopen();
  deaf = false;
  EXPECT_FALSE(await_answer(15s).table.present(place));
}

TEST_F(WarmTerminal, NoticesTheLossOfTheLastUpdateBeforeAQuietSpell) {
  updates_per_version = 0;
  const std::size_t place = listed_key();
  const Version last = head() + 1;
  next_batch.commands.push_back({Command::Kind::kDelete, query.keys[place]});
  fate = [&](const wire::Frame& frame) {
    return report_version(frame) == last || std::holds_alternative<wire::RepairFrame>(frame) ? kLost
                                                                                             : kOnTime;
  };
  run_until_heard(last + 1);
  EXPECT_EQ(condition(), core::Condition::kGap);
  EXPECT_FALSE(await_answer(15s).table.present(place));
}

TEST_F(WarmTerminal, CarriesOnWhenAPausedOldSenderWakes) {
  exchange.pause_sender_midway(3s);
  run(1s);
  EXPECT_EQ(run(5s), 5s / kStep);
  EXPECT_EQ(exchange.takeovers(), 2);
  EXPECT_EQ(desk.status(now).gaps_abandoned, 0);
  std::map<wire::PacketId, Bytes> by_id;
  for (const auto& [time, datagram] : aired) {
    const auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
    EXPECT_EQ(by_id.try_emplace(packet.id, datagram).first->second, datagram);
  }
}

TEST_F(WarmTerminal, AFadeThatSpansATakeoverIsRepairedByTheNewSender) {
  deaf = true;
  run(1500ms);
  exchange.senders_troubles().paused_until = now + 1h;
  run(1500ms);
  ASSERT_EQ(exchange.takeovers(), 2);
  deaf = false;
  await_answer(5s);
  EXPECT_GT(desk.status(now).gaps, 0);
  EXPECT_EQ(desk.status(now).gaps_abandoned, 0);
}

TEST_F(WarmTerminal, SendersStayWithinTheRateThroughPausesAndCuts) {
  exchange.senders_troubles().paused_until = now + 150ms;  // Too short for a takeover.
  EXPECT_NO_THROW(run(3s));
  EXPECT_EQ(exchange.takeovers(), 1);
  exchange.senders_troubles().cut_from_log_until = now + 5s;
  EXPECT_NO_THROW(run(7s));
  EXPECT_EQ(exchange.takeovers(), 2);
  EXPECT_EQ(condition(), core::Condition::kLive);
}

TEST_F(WarmTerminal, IgnoresAndReportsAnotherFeedWithHigherVersions) {
  Bytes payload;
  wire::write_frame(payload, wire::ReportFrame{.version = 1'000'000});
  wire::SealWriter other(kFeed + 1, signing_key(1), 1500);
  in_flight.emplace(now, other.write({.lineage = 9, .with_certificate = true}, payload).front());
  EXPECT_EQ(run(1s), 1s / kStep);
  EXPECT_EQ(desk.status(now).receiver.other_feed, 1);
}

TEST_F(WarmTerminal, PacketsQueuedThroughThreeCyclesDoNotPassAsFresh) {
  const Time paused_at = now;
  paused = true;
  run(3 * exchange.tap().cycle());
  for (const auto& [arrival, datagram] : std::exchange(in_flight, {})) {
    if (arrival > paused_at + 2s) break;  // The socket overflowed.
    desk.receive(datagram, arrival);
    EXPECT_TRUE(std::holds_alternative<core::Pending>(desk.ask(read, now)));
  }
  paused = false;
  EXPECT_LT(await_answer(15s).age, 1s);
}

TEST_F(WarmTerminal, RecoversUnaidedFromABlackoutLongerThanAllHistory) {
  deaf = true;
  run(1s);
  EXPECT_EQ(run(200s), 0);
  EXPECT_EQ(condition(), core::Condition::kNoSignal);
  deaf = false;
  EXPECT_LT(await_answer(15s).age, 1s);
}

TEST_F(ColdTerminal, LosingEachKindOfFrameCostsABoundedWait) {
  for (std::size_t kind = 0; kind < std::variant_size_v<wire::Frame>; ++kind) {
    fate = [&, until = now + 6s](const wire::Frame& frame) {
      return frame.index() == kind && now < until ? kLost : kOnTime;
    };
    desk.restart(Disk::kEmpty, now);
    reopen();
    EXPECT_NO_THROW(await_answer(6s + 10s)) << "frame kind " << kind + 1;
  }
}

TEST_F(ColdTerminal, TellsSilenceAnUnknownFormatAWrongKeyAndAnotherFeedApart) {
  const auto condition_after = [&](const std::function<std::vector<Bytes>()>& packets) {
    desk.restart(Disk::kEmpty, now);
    reopen();
    for (int turn = 0; turn < 60; ++turn) {
      for (Bytes& packet : packets()) in_flight.emplace(now, std::move(packet));
      run(100ms);
    }
    return condition();
  };
  deaf = true;
  wire::SealWriter wrong_key(kFeed, wire::certify(wire::KeySeed{9}, kFeed, wire::KeySeed{8}, 1), 1500);
  wire::SealWriter other_feed(kFeed + 1, signing_key(1), 1500);
  Bytes future(100, wire::kAirFormat + 1);
  const std::uint32_t checksum = ~crc32_iscsi(future.data() + 4, 96, ~0U);
  std::memcpy(future.data(), &checksum, sizeof checksum);
  EXPECT_EQ(condition_after([] { return std::vector<Bytes>{}; }), core::Condition::kNoSignal);
  EXPECT_EQ(condition_after([] { return std::vector<Bytes>{Bytes(1316, 0x47)}; }),
            core::Condition::kNoSignal);
  EXPECT_EQ(condition_after([&] { return std::vector<Bytes>{future}; }), core::Condition::kUnknownFormat);
  EXPECT_EQ(condition_after([&] { return wrong_key.write({.with_certificate = true}, {}); }),
            core::Condition::kWrongKey);
  EXPECT_EQ(condition_after([&] { return other_feed.write({}, {}); }), core::Condition::kOtherFeed);
}

// To keep the test short, the whole world sleeps between visits. The clocks do not.
TEST_F(ColdTerminal, WithASlowClockIsNeitherStaleNorFooledAfterNinetyDays) {
  desk.clocks.drift = -1e-4;
  while (now < 90 * 24h) {
    ASSERT_LT(await_answer(15s).age, 1s) << "on day " << now / 24h;
    run(2s);
    run_until([&] { return exchange.tap().has_report(exchange.chronicle().head()); });
    now += 72h;
  }
  run(10s);
  desk.restart(Disk::kCurrent, now);  // The wall clock is now 13 minutes out.
  reopen();
  EXPECT_LT(await_answer(15s).age, 1s);
  fate = [](const wire::Frame&) { return 30s; };
  run(1s);
  EXPECT_EQ(run(40s), 0);
}

// A clock that has gained in a silence looks exactly like a link that has become late.
TEST_F(WarmTerminal, WithAFastClockAnswersAfterASleepOnlyWhileAgeAndDoubtFitTwoCycles) {
  desk.clocks.drift = 1e-4;
  const auto sleep = [&](Duration span) {
    run_until_heard(head());
    now += span;
  };
  sleep(14h);
  EXPECT_NEAR(seconds(await_answer(15s).age), 5, 0.5);
  sleep(72h);
  EXPECT_EQ(run(40s), 0);
  EXPECT_EQ(condition(), core::Condition::kTooOld);
}

TEST_F(WarmTerminal, NeverMixesHistoriesAcrossARestore) {
  run(20s);
  desk.save_cache();
  exchange.restore(now + 1s);
  run(2s);
  EXPECT_EQ(await_answer(15s).lineage, 2);
  run(20s);
  desk.restart(Disk::kOld, now);  // As one that was switched off throughout, with its cache from before.
  reopen();
  EXPECT_EQ(await_answer(15s).lineage, 2);
}

TEST_F(WarmTerminal, APinnedSnapshotEndsWithItsLineage) {
  query.pin = desk.pin({}, now);
  reopen();
  await_answer(15s);
  exchange.restore(now + 1s);
  run_until([&] { return desk.status(now).lineage != 1; });
  ASSERT_EQ(run(kStep), 0);
  EXPECT_EQ(std::get<core::Pending>(outcome).condition, core::Condition::kAborted);
}

TEST_F(WarmTerminal, KeepsItsCacheWhenOldVersionsNameAFieldThatItHasNotHeardOf) {
  updates_per_version = 0;
  const std::string key = query.keys[listed_key()];
  query.pin = desk.pin({}, now);
  reopen();
  const Version pinned = await_answer(15s).version;
  const Time history_returns = now + 1500ms;
  fate = [&](const wire::Frame& frame) {
    const bool withheld = std::holds_alternative<wire::HistoryFrame>(frame) && now < history_returns;
    return withheld || std::holds_alternative<wire::BeaconFrame>(frame) ? kLost : kOnTime;
  };
  run(300ms);
  reopen();  // This step needs old versions.
  Schema wider = traffic.extended(exchange.chronicle().schema());
  wider.fields.back() = {.name = "added", .type = FieldType::kInt};
  exchange.extend_schema(wider);
  run(200ms);
  next_batch.commands.push_back({.key = key, .fields = {{wider.fields.size() - 1, 1}}});
  run(3s);
  fate = nullptr;
  EXPECT_EQ(await_answer(5s).version, pinned);
}

TEST_F(ColdTerminal, ShowsItsProgressAndTheExpectedWait) {
  fate = [](const wire::Frame& frame) { return frame.index() == 1 || frame.index() == 2 ? kLost : kOnTime; };
  run(5s);
  const core::Pending pending = std::get<core::Pending>(outcome);
  EXPECT_EQ(pending.condition, core::Condition::kCollecting);
  EXPECT_EQ(pending.records_held, 0);
  EXPECT_EQ(pending.records_wanted, query.keys.size());
  EXPECT_GT(pending.expected_wait, 0s);
}

}  // namespace
}  // namespace kestrel::lab::simulate
