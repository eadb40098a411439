#include "lab/simulate/simulation.h"

#include <gmock/gmock.h>

#include "lab/simulate/real_cycles.h"

namespace kestrel::lab::simulate {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class QuickSeeds : public testing::TestWithParam<int> {};

TEST_P(QuickSeeds, KeepEveryPromise) {
  const RunResult result = simulate(GetParam());
  EXPECT_EQ(result.failure.value_or(""), "");
  EXPECT_GT(result.tally.at("declared answers"), 0);
  EXPECT_GT(result.tally.at("runs opened"), 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, QuickSeeds, testing::Range(1, 7));
// In each of these, a terminal is asked for a channel that has fallen behind its others.
INSTANTIATE_TEST_SUITE_P(Channels, QuickSeeds, testing::Values(48, 53, 74, 84));
// A small cache fills: with reports behind a hole in the first, and with rows that lie among pages in the
// others.
INSTANTIATE_TEST_SUITE_P(FullCaches, QuickSeeds, testing::Values(7'100'094, 7'100'114, 7'100'838));
// Deletions close a channel's last pages, which must not lengthen the announced cycle.
INSTANTIATE_TEST_SUITE_P(ClosedPages, QuickSeeds, testing::Values(7'102'530));

TEST(Simulation, ASeedReplaysExactly) { EXPECT_TRUE(simulate(7) == simulate(7)); }

/// Plants each kind of wrong answer, to show that the auditor can fail.
class Audit : public testing::Test {
 public:
  Audit() {
    Chronicle& chronicle = truth.emplace(1, Chronicle(*schema, {})).first->second;
    for (std::int64_t version = 1; version <= 3; ++version) {
      chronicle.commit(
          {.commands = {{.key = "A", .fields = {{1, version}}}, {.key = "B", .fields = {{1, version}}}}},
          kBeginning + version * 100ms);
    }
    hear(wire::BeaconFrame{.schema = wire::whole_schema(*schema), .cycle = 5s});
  }

  void hear(const wire::Frame& frame) {
    Bytes payload;
    wire::write_frame(payload, frame);
    auditor.received(encoder.write({.lineage = 1, .with_certificate = true}, payload).front(), 300ms);
  }

  core::CoreAnswer answer_at(std::int64_t version) const {
    RecordTable table(2, 1);
    for (const std::size_t row : {0, 1}) {
      table.set_key(row, query.keys[row]);
      table.set_status(row, KeyStatus::kPresent);
      table.set_number(row, 0, version);
    }
    return {.lineage = 1,
            .version = static_cast<Version>(version),
            .time = kBeginning + version * 100ms,
            .schema = schema,
            .fields = {1},
            .table = table};
  }

  void expect_caught(const core::CoreAnswer& answer, Time now, const std::string& promise) {
    EXPECT_THAT([&] { auditor.check(query, answer, now); }, ThrowsMessage<Violation>(HasSubstr(promise)));
  }

  std::shared_ptr<const Schema> schema = std::make_shared<Schema>(
      Schema{.fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}}, .groups = {{0}, {1}}});
  core::Query query{.keys = {"A", "B"}, .fields = std::vector<std::string>{"bid"}};
  Truth truth;
  wire::SealWriter encoder{kFeed, signing_key(1), 1500};
  Auditor auditor{truth, desk_settings(1'000'000, {})};
};

TEST_F(Audit, CatchesAMixedSnapshotAndAFalseAbsence) {
  core::CoreAnswer answer = answer_at(2);
  answer.table.set_number(1, 0, 1);
  expect_caught(answer, 300ms, "P2");
  answer.table.set_status(1, KeyStatus::kAbsent);
  expect_caught(answer, 300ms, "P2");
}

TEST_F(Audit, CatchesARewindAcrossARestart) {
  auditor.check(query, answer_at(3), 300ms);
  auditor.started({});
  expect_caught(answer_at(2), 300ms, "P3");
}

TEST_F(Audit, CatchesAStaleAnswer) { expect_caught(answer_at(3), 11s, "P4"); }

TEST_F(Audit, FollowsTheCycleAfterTheFeedsClockIsSetBack) {
  hear(wire::BeaconFrame{.cycle = 60s, .latest = kBeginning + 1h});
  hear(wire::BeaconFrame{.cycle = 5s, .latest = kBeginning, .set_back = 1h});
  expect_caught(answer_at(3), 11s, "with a cycle of 5");
}

TEST_F(Audit, CatchesAnAnswerThatOnlyTheAnnouncedCycleAllows) {
  RealCycles cycles;
  for (Time now{}; now < 60s; now += 250ms) {
    Bytes payload;
    wire::write_frame(payload, wire::BeaconFrame{.cycle = 20s, .page_count = 100});
    if (now % 6s == 0s) wire::write_frame(payload, wire::PageFrame{});
    cycles.hear({.label = {.lineage = 1}, .payload = payload}, now);
  }
  const Time made = truth.at(1).made(3);
  EXPECT_NO_THROW(cycles.check_ages({{{1, 3, 1}, made + 12s}}, truth));
  EXPECT_THROW(cycles.check_ages({{{1, 3, 1}, made + 13s}}, truth), Violation);
  EXPECT_THROW(cycles.check_announcements(), Violation);
}

TEST_F(Audit, TakesNoTerminalsWordThatABlockNeverCame) {
  Bytes payload;
  wire::write_frame(payload, wire::BeaconFrame{.cycle = 5s});
  for (const Section section : kSections) {
    wire::write_frame(payload, wire::ReportFrame{.stream = {.row_bytes = 1000},
                                                 .section = section,
                                                 .version = 3,
                                                 .size = 1,
                                                 .bytes = as_bytes("x")});
  }
  auditor.received(encoder.write({.lineage = 1, .with_certificate = true}, payload).front(), 300ms, false);
  expect_caught(answer_at(2), 300ms, "after report 3");
}

/// It hears two channels, and every key is on the first.
class ChannelsAudit : public Audit {
 public:
  static core::CoreSettings settings() {
    core::CoreSettings settings = desk_settings(1'000'000, {});
    settings.channels = ChannelSet::first(2);
    return settings;
  }

  /// A beacon that names a later version each time, so that the channel is not silent, and a report.
  void hear(ChannelIndex channel, Version version, Time now, Duration cycle = 5s) {
    Bytes payload;
    wire::write_frame(payload, wire::BeaconFrame{.version = ++named, .cycle = cycle});
    for (const Section section : kSections)
      wire::write_frame(payload,
                        wire::ReportFrame{{.row_bytes = 1000}, section, version, 0, 1, 0, as_bytes("x")});
    both.received(
        encoder.write({.lineage = 1, .with_certificate = true, .channel = channel}, payload).front(), now);
    both.advance(now);
  }

  /// What is wrong with an answer at that version, if anything.
  std::string verdict(std::int64_t version, Time now) {
    core::CoreAnswer answer = answer_at(version);
    answer.age = now;
    try {
      both.check(query, answer, now);
    } catch (const Violation& violation) {
      return violation.what();
    }
    return "";
  }

  void pin(Time now) {
    query.pin = 1;
    both.pinned(1, {}, now);
  }

  Version named = 100;
  Auditor both{truth, settings()};
};

TEST_F(ChannelsAudit, WaitsForALateChannelOnlyUntilItFallsSilent) {
  hear(1, 1, 300ms);
  hear(0, 3, 800ms);
  EXPECT_EQ(verdict(1, 800ms), "");
  EXPECT_THAT(verdict(1, 1s), HasSubstr("P5: an answer at version 1 after report 3"));
  pin(1s);
  EXPECT_THAT(verdict(1, 1s), HasSubstr("P5: version 1 was pinned after report 3"));
}

TEST_F(ChannelsAudit, WaitsForNoChannelThatHasAGap) {
  hear(1, 1, 300ms);
  hear(0, 3, 300ms);
  both.told({.kind = core::CoreEvent::Kind::kGapOpened, .channel = 1});
  EXPECT_THAT(verdict(1, 300ms), HasSubstr("after report 3"));
}

TEST_F(ChannelsAudit, WaitsForALateChannelForFiveSecondsAtMost) {
  for (Time now = 300ms; now <= 5300ms; now += 500ms) {
    hear(1, 1, now);
    hear(0, 3, now);
    EXPECT_EQ(verdict(1, now), "");
  }
  both.advance(5400ms);
  EXPECT_THAT(verdict(1, 5400ms), HasSubstr("after report 3"));
}

TEST_F(ChannelsAudit, LetsASlowChannelAgeOnlyASnapshot) {
  hear(1, 3, 11s, 60s);
  hear(0, 3, 11s);
  EXPECT_THAT(verdict(3, 11s), HasSubstr("with a cycle of 5"));
  pin(11s);
  EXPECT_THAT(verdict(3, 11s), testing::Not(HasSubstr("with a cycle")));
}

TEST_F(ChannelsAudit, GoesByTheRealCyclesOfAnAnswersOwnChannels) {
  RealCycles cycles;
  for (Time now{}; now < 70s; now += 250ms) {
    for (const auto& [channel, cycle] : {std::pair<ChannelIndex, Duration>(0, 6s), {1, 30s}}) {
      Bytes payload;
      if (now % cycle == 0s) wire::write_frame(payload, wire::PageFrame{});
      cycles.hear({.label = {.lineage = 1, .channel = channel}, .payload = payload}, now);
    }
  }
  const Time late = truth.at(1).made(3) + 13s;
  EXPECT_NO_THROW(cycles.check_ages({{{1, 3, 0b11}, late}}, truth));
  EXPECT_THROW(cycles.check_ages({{{1, 3, 0b01}, late}}, truth), Violation);
}

/// Its cache cannot hold the blocks that are arriving.
class TinyCacheAudit : public Audit {
 public:
  TinyCacheAudit() { hear(beacon(5s), 300ms, false); }

  std::vector<Bytes> beacon(Duration cycle) {
    Bytes payload;
    wire::write_frame(payload, wire::BeaconFrame{.cycle = cycle});
    return encoder.write({.traffic = wire::Traffic::kReport, .lineage = 1, .with_certificate = true},
                         payload);
  }
  /// In several packets.
  std::vector<Bytes> report(Version version) {
    const Bytes bytes(2000);
    Bytes payload;
    for (const Section section : kSections)
      wire::write_frame(payload, wire::ReportFrame{{.row_bytes = 1000}, section, version, 0, 2000, 0, bytes});
    return encoder.write({.traffic = wire::Traffic::kReport, .lineage = 1}, payload);
  }
  void hear(std::span<const Bytes> packets, Time now, bool admitted) {
    for (const Bytes& packet : packets) tiny.received(packet, now, admitted);
  }

  Auditor tiny{truth, desk_settings(100'000, {})};
};

TEST_F(TinyCacheAudit, ExcusesABlockOnlyIfAnotherCameBetweenItsPackets) {
  const std::vector<Bytes> parted = report(2);
  hear(std::span(parted).first(1), 300ms, false);
  hear(beacon(5s), 300ms, false);
  hear(std::span(parted).subspan(1), 300ms, false);
  EXPECT_NO_THROW(tiny.check(query, answer_at(1), 300ms));
  hear(report(3), 300ms, false);
  EXPECT_THAT([&] { tiny.check(query, answer_at(2), 300ms); },
              ThrowsMessage<Violation>(HasSubstr("after report 3")));
}

TEST_F(TinyCacheAudit, LetsNoSecondCopyOfABlockEndASilence) {
  const std::vector<Bytes> packets = report(3);
  hear(packets, 300ms, false);
  hear(packets, 2s, true);
  EXPECT_THAT([&] { tiny.check(query, answer_at(3), 2s); }, ThrowsMessage<Violation>(HasSubstr("silence")));
}

TEST_F(TinyCacheAudit, HoldsAnAnswerToTheLastCycleThatWasSureToBeHeard) {
  hear(beacon(60s), 300ms, false);
  hear(beacon(5s), 11s, false);
  EXPECT_THAT([&] { tiny.check(query, answer_at(3), 11s); },
              ThrowsMessage<Violation>(HasSubstr("with a cycle")));
}

TEST(Tap, CountsAsNewestNoReportThatCameBeforeTheFirstBeacon) {
  Tap tap;
  wire::SealWriter encoder{kFeed, signing_key(1), 1500};
  const auto hear = [&](Version version, bool with_beacon) {
    Bytes payload;
    if (with_beacon) wire::write_frame(payload, wire::BeaconFrame{.cycle = 5s});
    for (const Section section : kSections)
      wire::write_frame(payload,
                        wire::ReportFrame{{.row_bytes = 1000}, section, version, 0, 1, 0, as_bytes("x")});
    tap.hear(encoder.write({.lineage = 1, .with_certificate = true}, payload).front(), 1s);
    return tap.newest_report();
  };
  EXPECT_EQ(hear(8, false), 0);
  EXPECT_EQ(hear(7, true), 7);
  EXPECT_EQ(hear(8, false), 8);
}

TEST(Tap, TakesAPartOfAReportForNewsOnlyIfItHasNewBytes) {
  Tap tap;
  wire::SealWriter encoder{kFeed, signing_key(1), 1500};
  const auto hear = [&](std::uint32_t at, std::size_t size, Time now) {
    Bytes payload;
    const Bytes bytes(size);
    wire::write_frame(payload, wire::BeaconFrame{.cycle = 5s});
    wire::write_frame(payload, wire::ReportFrame{{.row_bytes = 1000}, kFirstSection, 1, 0, 900, at, bytes});
    tap.hear(encoder.write({.lineage = 1, .with_certificate = true}, payload).front(), now);
    return tap.last_news();
  };
  EXPECT_EQ(hear(0, 500, 1s), 1s);
  EXPECT_EQ(hear(0, 500, 2s), 1s);
  EXPECT_EQ(hear(200, 300, 3s), 1s);
  EXPECT_EQ(hear(0, 600, 4s), 4s);
}

TEST(ReloadEvidence, CountsAVersionFromBeforeAStartAsLostUnlessTheSavedCacheHadIt) {
  const auto heard = [](Version first, Version last, std::shared_ptr<const ReloadEvidence> saved) {
    auto evidence = std::make_shared<ReloadEvidence>(std::move(saved));
    for (Version version = first; version <= last; ++version)
      evidence->note(wire::ReportFrame{.version = version});
    return evidence;
  };
  EXPECT_EQ(heard(92, 99, nullptr)->last_lost(kFirstSection, 99), 91);
  EXPECT_EQ(heard(92, 99, heard(5, 90, nullptr))->last_lost(kFirstSection, 99), 91);
  EXPECT_EQ(heard(92, 99, heard(5, 91, nullptr))->last_lost(kFirstSection, 99), 4);
}

TEST_F(Audit, BelievesOnlyAPageThatReallyAiredToHaveBeenSolved) {
  Chronicle& chronicle = truth.at(1);
  for (const auto& [key, id] : {std::pair("A", 0), std::pair("B", 1)}) chronicle.place(key, id);
  chronicle.commit({}, kBeginning + 400ms);
  for (const Section section : kSections)
    hear(wire::ReportFrame{{.row_bytes = 1000}, section, 4, 0, 1, 0, as_bytes("x")});
  core::CoreAnswer answer = answer_at(4);
  answer.table = answer_at(3).table;
  std::array<Bytes, 2> pages;
  for (const GroupIndex group : {kKeyGroup, kFirstGroup})
    wire::write_frame(pages[group], wire::PageFrame{.version = 3, .group = group});

  for (const Bytes& page : pages) auditor.showed({{.lineage = 1}, page, {}, true});
  for (const Bytes& page : pages) chronicle.note_aired(page);
  expect_caught(answer, 400ms, "nor reloaded");
  for (const Bytes& page : pages) auditor.showed({{.lineage = 1}, page, {}, true});
  EXPECT_NO_THROW(auditor.check(query, answer, 400ms));
}

TEST_F(Audit, CatchesAnAnswerInAGap) {
  expect_caught(answer_at(1), 2s, "P5");
  for (const Section section : kSections)
    hear(wire::ReportFrame{
        .stream = {.row_bytes = 1000}, .section = section, .version = 3, .size = 1, .bytes = as_bytes("x")});
  expect_caught(answer_at(1), 300ms, "P5");
}

}  // namespace
}  // namespace kestrel::lab::simulate
