// A small run is written out by hand. It passes as it is, and each test plants one fault in it.
#include "lab/bench/check/check.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"
#include "lab/workload/valuation.h"

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr recording::Time kStart(1'800'000'000s);
constexpr std::uint64_t kVersions = 200;       // One a second. Version v airs at v seconds, in packet v.
constexpr std::uint32_t kApart = 500;          // A packet and block of no version's own.
constexpr std::uint32_t kFiller = 400;         // Blocks that only show the feed to be on air.
constexpr std::uint32_t kRepairPackets = 600;  // The first of them.
constexpr std::size_t kBid = 1;
constexpr std::size_t kParent = 2;

recording::Time at(double second) { return kStart + from_seconds(second); }

workload::Digest quote(std::string_view key, std::int64_t cents) {
  return workload::digest_listed(workload::digest_text(key)) +
         workload::digest_field(kBid, workload::digest_number(cents, 2));
}

workload::Digest whole(std::string_view key, std::int64_t cents, std::string_view parent = "") {
  return quote(key, cents) + workload::digest_field(0, workload::digest_text(key)) +
         workload::digest_field(kParent, parent.empty() ? workload::kNoValue : workload::digest_text(parent));
}

/// A and B stand at 1.00 and 2.00. Version 70 makes them 1.10 and 2.10, and version 80 deletes B.
class CheckTest : public testing::Test {
 protected:
  CheckTest() {
    write("schema.json",
          R"({"key": "symbol", "groups": [["bid"]], "fields": [{"name": "symbol", "type": "text"},
        {"name": "bid", "type": "decimal", "scale": 2}, {"name": "parent", "type": "text"}]})");
    write("records.csv", "symbol,bid,parent\nA,1,B\nB,2.00,\n");
    write("updates.jsonl", R"({"at_ms": 69900, "set": {"A": {"bid": "1.1"}, "B": {"bid": "21e-1"}}}
                              {"at_ms": 79900, "delete": ["B"]})");
    write("link.json", R"({"rate_bits_per_s": 8e5, "max_packet_bytes": 1500, "terminals": 1,
                           "terminal_cache_bytes": 1e6})");
    for (std::uint64_t version = 1; version <= kVersions; ++version) air(version, version);
    publisher = {acknowledgement(0, 70), acknowledgement(1, 80),
                 recording::ReadBack{0, "A", whole("A", 110, "B")},
                 recording::ReadBack{0, "B", workload::digest_absent(workload::digest_text("B"))}};
    plan = {recording::PowerOn{},
            recording::Portfolio{.id = 0, .keys = {"A", "B"}, .fields = {kBid}, .prices = true},
            recording::Portfolio{1, {"A"}, {0, kBid, kParent}, true, false, true, true, kParent}};
    terminal = {recording::Started{kStart}};
  }

  void write(const char* name, const char* text) const { std::ofstream(folder.path() / name) << text; }

  void air(std::uint64_t version, workload::Digest bytes) {
    const auto block = static_cast<std::uint32_t>(version);
    tap.insert(tap.end(), {recording::PacketAired{version, block},
                           recording::BlockAired{block, at(block), 1, 1, 1, version % 10 == 0},
                           recording::ReportAired{version, 0, 1, 0, 1, bytes},
                           recording::ReportAired{version, 1, 1, 0, 1, bytes}});
    if (version % 10 == 0) tap.emplace_back(recording::PageAired{0, 0, true});
    for (const double later : {0.3, 0.6})
      tap.emplace_back(recording::BlockAired{kFiller, at(block + later), 1, 1, 1});
  }

  /// Nothing airs after version 100 for a minute.
  void go_off_the_air() {
    const auto later = [](recording::Event& event) {
      auto* block = std::get_if<recording::BlockAired>(&event);
      if (block != nullptr && block->at >= at(101)) block->at += 60s;
    };
    std::ranges::for_each(tap, later);
  }

  void announce(std::uint32_t version, Duration cycle) {
    const auto report = std::ranges::find_if(tap, [&](const recording::Event& event) {
      return std::holds_alternative<recording::ReportAired>(event) &&
             std::get<recording::ReportAired>(event).version == version;
    });
    tap.insert(report, recording::BeaconAired{cycle});
  }

  /// Gives a cached answer after a gap that repair did not close, with packet `kApart` lost.
  void answer_after_an_unrepaired_gap() {
    terminal.insert(terminal.end(),
                    {recording::PacketsDropped{{kApart}}, recording::GapOpened{at(45), at(45)},
                     recording::GapClosed{at(46), false}});
    answer_prices(47.5, 47);
    tap.insert(tap.end(),
               {recording::PacketAired{kApart, kApart}, recording::PacketAired{kApart + 1, kApart}});
  }

  static recording::BatchEnded acknowledgement(std::uint64_t line, std::uint32_t version) {
    return {line,
            2,
            recording::BatchEnded::Outcome::kAcknowledged,
            "",
            at(version - 0.1),
            at(version - 0.1),
            at(version + 0.1),
            version};
  }

  recording::Ask ask(double due, std::uint32_t portfolio = 0,
                     recording::Purpose purpose = recording::Purpose::kWorkload) {
    return std::get<recording::Ask>(
        plan.emplace_back(recording::Ask{asks++, portfolio, from_seconds(due), purpose}));
  }

  void answer(const recording::Ask& asked, double second, std::uint64_t version,
              const std::vector<workload::Digest>& records, recording::Step step = recording::Step::kWhole) {
    recording::Answered answered{asked, step, kStart + asked.due, at(second), at(second), 1, version};
    for (const workload::Digest record : records) answered.add(record);
    terminal.emplace_back(answered);
  }

  void answer_prices(double second, std::uint64_t version) {
    const std::int64_t rise = version < 70 ? 0 : 10;
    answer(ask(second - 0.25), second, version, {quote("A", 100 + rise), quote("B", 200 + rise)});
  }

  /// One packet of repair, which the block of version `voucher` announces.
  void air_repair(double second, std::uint32_t section, std::uint32_t voucher) {
    const auto number = static_cast<std::uint32_t>(kRepairPackets + repairs++);
    tap.insert(
        tap.end(),
        {recording::BlockAired{voucher, at(voucher), 1, 1, 1}, recording::RepairAnnounced{number, {section}},
         recording::PacketAired{number, number}, recording::RepairAired{number, at(second), 1, 1, number}});
  }

  /// The terminal goes from version 40 to 42 with no word of a gap.
  void pass_over_41(std::vector<workload::Digest> dropped, double second = 42.1) {
    terminal.insert(terminal.end(),
                    {recording::Readable{at(40), 40}, recording::PacketsDropped{std::move(dropped)},
                     recording::Readable{at(second), 42}});
  }

  /// Gives the other section of version 41 a block of its own.
  void air_other_section_apart() {
    std::erase_if(tap, [](const recording::Event& event) {
      const auto* report = std::get_if<recording::ReportAired>(&event);
      return report != nullptr && report->version == 41 && report->section == 1;
    });
    tap.insert(tap.end(),
               {recording::PacketAired{kApart, kApart}, recording::BlockAired{kApart, at(41), 1, 1, 1},
                recording::ReportAired{41, 1, 1, 0, 1, 41}});
  }

  void answer_records(double second, std::uint64_t version) {
    answer(ask(second - 0.25, 1), second, version, {whole("A", 100, "B"), whole("B", 200)});
  }

  /// The signal is gone for `length` seconds, and portfolio 1 is read again. It may never end.
  void fade(double from, double length, recording::ProbeKind kind, std::optional<double> recovery) {
    const recording::Time opened = at(from + 0.25);
    terminal.insert(terminal.end(), {recording::SilenceBegan{at(from)}, recording::GapOpened{opened, opened},
                                     recording::ProbeBegan{opened, kind, true},
                                     recording::SilenceEnded{at(from + length + 0.02)},
                                     recording::GapClosed{at(from + length + 0.02), true}});
    if (!recovery) return;
    const double second = from + length + 0.02 + *recovery;
    answer({static_cast<std::uint32_t>(kind), 1, opened - kStart, recording::Purpose::kAfterGap}, second,
           static_cast<std::uint64_t>(second), followed_after_80());
  }

  static std::vector<workload::Digest> followed_after_80() {
    return {whole("A", 110, "B"), workload::digest_absent(workload::digest_text("B"))};
  }

  void make_every_version_readable() {
    for (std::uint64_t version = 1; version <= kVersions; ++version)
      terminal.emplace_back(recording::Readable{at(static_cast<double>(version)), version});
  }

  /// Portfolio 1 is read in a snapshot of two steps.
  void answer_in_steps(const recording::Ask& asked, double second, std::uint64_t version) {
    answer(asked, second - 0.1, version, {followed_after_80()[0]}, recording::Step::kFirst);
    answer(asked, second, version, {followed_after_80()[1]}, recording::Step::kSecond);
  }

  Result check() {
    const recording::RunFolder run{folder.path()};
    const auto save = [](const std::filesystem::path& file, const std::vector<recording::Event>& events) {
      std::filesystem::remove(file);
      recording::EventWriter log(file);
      for (const recording::Event& event : events) log.write(event);
    };
    save(run.run_log(), conduct);
    save(run.tap_log(), tap);
    save(run.publisher_log(), publisher);
    save(run.terminal(0, "plan"), plan);
    save(run.terminal(0, "log"), terminal);
    return check_run(folder.path(), run);
  }

  void expect_only(const char* promise) {
    const Result result = check();
    EXPECT_GE(result["violations"], 1) << result;
    EXPECT_EQ(result["violations_by_promise"][promise], result["violations"]) << result["violation_examples"];
  }

  os::ScratchFolder folder;
  std::vector<recording::Event> tap, publisher, plan, terminal;
  std::vector<recording::Event> conduct{recording::RunStarted{kStart}, recording::RunEnded{at(kVersions)}};
  std::uint32_t asks = 0;
  std::uint32_t repairs = 0;
};

TEST_F(CheckTest, PassesARightRunAndSortsItsWaits) {
  answer(ask(0, 0, recording::Purpose::kPowerOn), 4, 3, {quote("A", 100), quote("B", 200)});
  answer(ask(10, 1), 12, 11, {whole("A", 100, "B"), whole("B", 200)});
  terminal.insert(terminal.end(), {recording::Readable{at(69.01), 69}, recording::Readable{at(70.05), 70}});
  answer(ask(85, 1), 85.5, 85, {whole("A", 110, "B"), workload::digest_absent(workload::digest_text("B"))});
  ask(190);
  Result result = check();
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["answers_checked"], 3);
  EXPECT_EQ(result["wait_s"]["power_on_prices"]["max"], 4.0);
  EXPECT_EQ(result["wait_s"]["watched"]["max"], 0.5);
  EXPECT_EQ(result["wait_s"]["new_prices"]["p99"], 1e9);
  EXPECT_EQ(result["wait_s"]["all"]["count"], 2);
  EXPECT_NEAR(result["age_ms"]["p50"].get<double>(), 150, 1);
  EXPECT_NEAR(result["ack_ms"]["p50"].get<double>(), 200, 1);
  EXPECT_EQ(result["cycle_s"], 10.0);
}

TEST_F(CheckTest, TakesAwaitedAgesOnlyFromTerminalsThatWaitForEachVersion) {
  terminal.insert(terminal.end(), {recording::Readable{at(69.01), 69}, recording::Readable{at(70.05), 70}});
  EXPECT_NEAR(check()["awaited_age_ms"]["p50"].get<double>(), 150, 1);
  terminal.emplace_back(recording::Glancing{});
  const Result result = check();
  EXPECT_EQ(result["awaited_age_ms"]["count"], 0);
  EXPECT_NEAR(result["age_ms"]["p50"].get<double>(), 150, 1);
}

TEST_F(CheckTest, GivesRecoveryByTheLengthOfTheGapAndByWhatIsRead) {
  fade(90, 1, recording::ProbeKind::kPrices, 0.5);
  fade(100, 3, recording::ProbeKind::kPrices, 2);
  fade(110, 3, recording::ProbeKind::kRecords, 4);
  fade(130, 12, recording::ProbeKind::kRecords, std::nullopt);
  const Result result = check();
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  std::map<std::string, double> longest;
  for (const auto& [name, spread] : result["recovery_s"].items())
    longest[name] = std::round(spread["max"].get<double>() * 100) / 100;
  const std::map<std::string, double> expected = {
      {"prices_after_short_gap", 0.5},      {"prices_after_long_gap", 2},
      {"records_after_long_gap", 1e9},      {"prices_after_gap_up_to_1_s", 0.5},
      {"prices_after_gap_up_to_3_s", 2},    {"records_after_gap_up_to_3_s", 4},
      {"records_after_gap_up_to_15_s", 1e9}};
  EXPECT_EQ(longest, expected);
}

TEST_F(CheckTest, AWatchIsNotLiveInAFadeNorUntilItIsAnsweredAgain) {
  make_every_version_readable();
  answer(ask(10, 1), 12, 11, {whole("A", 100, "B"), whole("B", 200)});
  fade(90, 10, recording::ProbeKind::kWatched, 5);
  fade(180, 1, recording::ProbeKind::kWatched, std::nullopt);
  EXPECT_NEAR(check()["watched_fresh_share"].get<double>(), (140 - 14.75 - 19.75) / 140, 0.003);
}

TEST_F(CheckTest, ADependentReadInASnapshotCountsAsAFirstReadWithAllItsTries) {
  std::get<recording::Portfolio>(plan[2]).standing = false;
  make_every_version_readable();
  const recording::Ask retried = ask(90, 1);
  terminal.emplace_back(recording::PinAborted{at(95), retried.purpose});
  answer_in_steps(retried, 110, 96);
  answer_in_steps(ask(120, 1), 120.5, 120);
  const Result result = check();
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["wait_s"]["new_records"]["count"], 2);
  EXPECT_EQ(result["wait_s"]["new_records"]["max"], 20.0);
  EXPECT_EQ(result["wait_s"]["pinned"]["count"], 0);
  EXPECT_EQ(result["aborted_share"], 0.0);
  EXPECT_EQ(result["answers_from_old_versions"], 1);
  EXPECT_EQ(result["answer_age_s"]["count"], 1);
  EXPECT_EQ(result["answer_age_s"]["max"], 0.5);
}

TEST_F(CheckTest, ThePauseBetweenAPinsStepsIsNoWait) {
  answer_in_steps(ask(90, 1, recording::Purpose::kPinned), 100, 90);
  std::get<recording::Answered>(terminal.back()).paused = 8s;
  EXPECT_EQ(check()["wait_s"]["pinned"]["max"], 2.0);
}

TEST_F(CheckTest, CountsPinsByTheirRouteAndAbortsByTheirCause) {
  const recording::Ask retried = ask(90, 1, recording::Purpose::kPinned);
  for (const char* cause : {"too_old", "no_old_versions", "no_old_versions"})
    terminal.emplace_back(recording::PinAborted{at(95), retried.purpose, retried.id, cause});
  answer_in_steps(retried, 100, 96);
  std::get<recording::Answered>(terminal.back()).route = 2;
  const Result result = check();
  EXPECT_EQ(result["aborted_share"], 0.75);
  EXPECT_EQ(result["pins"]["ever_aborted"], 1);
  EXPECT_EQ(result["pins"]["aborts"]["too_old"], 1);
  EXPECT_EQ(result["pins"]["aborts"]["no_old_versions"], 2);
  EXPECT_EQ(result["pins"]["finished"]["history"], 1);
  EXPECT_EQ(result["pins"]["from_history_after_a_whole_cycle"], 0);
}

class ValuationTest : public CheckTest {
 protected:
  ValuationTest() {
    write("valuation.json", R"({"price": ["bid"], "default_currency": "USD"})");
    plan.emplace_back(recording::Portfolio{.id = 2, .keys = {"A", "B"}, .fields = {kBid}, .valued = true});
  }

  static std::int64_t cents(std::string_view key, std::int64_t price) {
    return workload::quantity_of(workload::digest_text(key)) * price;
  }
  static workload::Digest dollars(std::int64_t cents) {
    return workload::digest_worth(workload::digest_text("USD"),
                                  fmt::format("{:.2f}", static_cast<double>(cents) / 100));
  }
  void value(double second, const std::vector<workload::Digest>& lines_and_total, bool partial = false) {
    answer(ask(second - 0.25, 2), second, static_cast<std::uint64_t>(second), lines_and_total);
    std::get<recording::Answered>(terminal.back()).partial = partial;
  }

  const std::int64_t a = cents("A", 110);
  const std::int64_t b = cents("B", 210);
};

TEST_F(ValuationTest, PassesRightTotalsAndCountsThoseThatAreNeedlesslyPartial) {
  value(71.5, {dollars(a), dollars(b), dollars(a + b)});
  value(72.5, {dollars(a), dollars(b), dollars(a + b)}, true);
  value(81.5, {dollars(a), workload::kNoValue, dollars(a)}, true);
  const Result result = check();
  EXPECT_EQ(result["violations"], 0) << result;
  EXPECT_EQ(result["valuations"], (Result{{"checked", 3}, {"needlessly_partial", 1}}));
  EXPECT_EQ(result["wait_s"]["new_valuation"]["count"], 3);
}

TEST_F(ValuationTest, LetsOnlyAPartialTotalDoubtALine) {
  value(71.5, {dollars(a), workload::kNoValue, dollars(a)}, true);
  std::get<recording::Answered>(terminal.back()).unvalued = {1};
  EXPECT_EQ(check()["violations"], 0);
  EXPECT_EQ(check()["valuations"]["needlessly_partial"], 1);
  std::get<recording::Answered>(terminal.back()).partial = false;
  expect_only("P2");
}

TEST_F(ValuationTest, CatchesALineOfAnotherVersion) {
  value(71.5, {dollars(a), dollars(cents("B", 200)), dollars(a + cents("B", 200))});
  expect_only("P2");
}

TEST_F(ValuationTest, CatchesATotalThatIsOutByACent) {
  value(71.5, {dollars(a), dollars(b), dollars(a + b + 1)});
  expect_only("P2");
}

TEST_F(ValuationTest, CatchesACompleteTotalThatLacksALine) {
  value(81.5, {dollars(a), workload::kNoValue, dollars(a)});
  expect_only("P2");
}

TEST_F(CheckTest, CatchesAMixedSnapshot) {
  answer(ask(71), 71.5, 71, {quote("A", 110), quote("B", 200)});
  expect_only("P2");
}

TEST_F(CheckTest, CatchesADeletedRecordThatIsStillServed) {
  answer_prices(81.5, 81);
  expect_only("P2");
}

TEST_F(CheckTest, CatchesAFollowedKeyThatWasLeftOut) {
  answer(ask(10, 1), 12, 11, {whole("A", 100, "B")});
  expect_only("P2");
}

TEST_F(CheckTest, CatchesAPinThatMoves) {
  const recording::Ask pinned = ask(60, 0, recording::Purpose::kPinned);
  answer(pinned, 65, 65, {quote("A", 100)}, recording::Step::kFirst);
  answer(pinned, 75, 75, {quote("B", 210)}, recording::Step::kSecond);
  expect_only("P2");
}

TEST_F(CheckTest, LetsAPinStayBehindLaterAnswers) {
  const recording::Ask pinned = ask(60, 0, recording::Purpose::kPinned);
  answer_prices(72.5, 72);
  answer(pinned, 73, 65, {quote("A", 100)}, recording::Step::kFirst);
  answer(pinned, 75, 65, {quote("B", 200)}, recording::Step::kSecond);
  Result result = check();
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["wait_s"]["pinned"]["max"], 15.0);
}

TEST_F(CheckTest, CatchesAPinThatStartsBelowTheFloor) {
  answer_prices(72.5, 72);
  answer(ask(73, 0, recording::Purpose::kPinned), 74, 65, {quote("A", 100)}, recording::Step::kFirst);
  expect_only("P3");
}

TEST_F(CheckTest, CatchesARewindAcrossARestart) {
  answer_prices(71.5, 71);
  terminal.emplace_back(recording::Started{at(72)});
  answer_prices(73, 69);
  expect_only("P3");
}

TEST_F(CheckTest, CatchesAReadBelowASnapshotsAnswer) {
  answer(ask(60, 0, recording::Purpose::kPinned), 65, 65, {quote("A", 100)}, recording::Step::kFirst);
  answer(ask(60), 65.4, 64, {quote("A", 100), quote("B", 200)});
  expect_only("P3");
}

TEST_F(CheckTest, CatchesAStaleAnswerWhateverCycleIsAnnounced) {
  announce(50, 12s);
  answer_prices(49.5, 30);
  EXPECT_EQ(check()["violations"], 0);
  answer_prices(50.5, 30);
  expect_only("P4");
}

TEST_F(CheckTest, CatchesAnAnswerFromBeforeAnOutage) {
  go_off_the_air();
  EXPECT_NEAR(check()["cycle_s"].get<double>(), 10, 0.01);
  answer(ask(162, 1), 162, 100, followed_after_80());
  expect_only("P4");
}

TEST_F(CheckTest, CatchesACycleThatIsAnnouncedOverAQuarterTooLong) {
  go_off_the_air();
  announce(105, 11s);
  EXPECT_EQ(check()["violations"], 0);
  EXPECT_NEAR(check()["air"]["announced_over_real"].get<double>(), 1.1, 0.05);
  announce(106, 13s);
  expect_only("P4");
}

TEST_F(CheckTest, CatchesACachedAnswerWhileAGapIsOpen) {
  terminal.emplace_back(recording::GapOpened{at(42), at(42)});
  answer_prices(42.5, 40);
  terminal.emplace_back(recording::GapClosed{at(43), true});
  expect_only("P5");
}

TEST_F(CheckTest, CatchesACachedAnswerInAGapThatNeverCloses) {
  terminal.emplace_back(recording::GapOpened{at(42), at(42)});
  answer_prices(42.5, 40);
  terminal.emplace_back(recording::StillInGap{at(43)});
  expect_only("P5");
}

TEST_F(CheckTest, PassesAnAnswerWhoseTerminalWasStoppedBeforeItRecordedTheRepair) {
  terminal.insert(terminal.end(), {recording::GapOpened{at(42), at(42)}, recording::StillInGap{at(43)}});
  answer_prices(44.5, 44);
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, CatchesACachedAnswerBeforeAnythingCouldRevalidateIt) {
  terminal.insert(terminal.end(),
                  {recording::GapOpened{at(45), at(45)}, recording::GapClosed{at(46), false}});
  answer_prices(47.5, 47);
  expect_only("P5");
}

TEST_F(CheckTest, CatchesACachedAnswerInASilenceThatTheTerminalIgnored) {
  terminal.emplace_back(recording::SilenceBegan{at(40)});
  answer_prices(43, 40);
  expect_only("P5");
}

TEST_F(CheckTest, CatchesAGapThatTheTerminalNeverAdmitted) {
  pass_over_41({41});
  expect_only("P5");
}

TEST_F(CheckTest, PassesAVersionThatWasRepairedBeforeItCouldBeMissed) {
  air_repair(42.05, 0, 42);
  pass_over_41({41});
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, CatchesAVersionPassedOverBeforeItsRepairCame) {
  air_repair(42.15, 0, 42);
  pass_over_41({41});
  expect_only("P5");
}

TEST_F(CheckTest, CatchesAnUnadmittedWaitForRepair) {
  air_repair(42.5, 0, 42);
  pass_over_41({41}, 42.6);
  expect_only("P5");
}

TEST_F(CheckTest, CountsNoRepairThatWasLostOrUnannouncedOrOfTheOtherSection) {
  air_repair(42.01, 0, 42);
  air_repair(42.02, 0, 41);
  air_repair(42.03, 1, 42);
  pass_over_41({41, kRepairPackets});
  expect_only("P5");
}

TEST_F(CheckTest, CountsARowOnlyWithTheBlockThatVouchesForIt) {
  std::erase_if(tap, [](const recording::Event& event) {
    const auto* report = std::get_if<recording::ReportAired>(&event);
    return report != nullptr && report->version == 41 && report->section == 0;
  });
  tap.insert(tap.end(),
             {recording::PacketAired{kApart, kApart}, recording::BlockAired{kApart, at(41), 1, 1, 1},
              recording::ReportAired{41, 0, 1, 0, 1, 41, {}, 0, true, 41}});
  pass_over_41({});
  EXPECT_EQ(check()["violations"], 0);
  terminal.emplace_back(recording::PacketsDropped{{41}});
  expect_only("P5");
  terminal.back() = recording::PacketsDropped{{kApart}};
  expect_only("P5");
}

TEST_F(CheckTest, AllowsARowToWaitForItsSumOnlyWithinItsOwnBlock) {
  const auto violations_with = [&](std::uint32_t voucher_of_42) {
    for (recording::Event& event : tap) {
      auto* report = std::get_if<recording::ReportAired>(&event);
      if (report == nullptr || (report->version != 41 && report->version != 42)) continue;
      report->is_row = true;
      report->voucher = report->version == 41 ? 40 : voucher_of_42;
    }
    return check()["violations"];
  };
  air_repair(42.5, 0, 40);
  pass_over_41({41}, 42.6);
  EXPECT_EQ(violations_with(40), 0);
  EXPECT_EQ(violations_with(42), 1);
}

TEST_F(CheckTest, CountsRepairAgainstAllThatWasLost) {
  air_repair(42.01, 0, 42);
  terminal.insert(terminal.end(), {recording::Readable{at(39), 39}, recording::PacketsDropped{{40, 41}},
                                   recording::Readable{at(42.1), 42}});
  expect_only("P5");
  air_repair(42.02, 0, 42);
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, CountsNoLaterLossAgainstARepairThatCameBeforeIt) {
  air_repair(40.01, 0, 39);
  air_repair(43.01, 0, 43);
  terminal.insert(terminal.end(), {recording::Readable{at(39), 39}, recording::PacketsDropped{{40, 42}},
                                   recording::Readable{at(43.1), 43}});
  EXPECT_EQ(check()["violations"], 0);
  terminal.emplace_back(recording::PacketsDropped{{kRepairPackets}});
  expect_only("P5");
}

TEST_F(CheckTest, CatchesAnUnadmittedGapInTheOtherSectionAlone) {
  air_other_section_apart();
  answer_records(30.5, 30);
  pass_over_41({kApart});
  expect_only("P5");
}

TEST_F(CheckTest, LetsPricesGoOnThroughAnAdmittedGapInTheOtherSection) {
  air_other_section_apart();
  answer_records(30.5, 30);
  terminal.insert(terminal.end(), {recording::GapOpened{at(39), at(39)}, recording::PricesResumed{at(39)}});
  pass_over_41({kApart});
  answer_prices(42.5, 42);
  terminal.emplace_back(recording::GapClosed{at(43), true});
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, CatchesPricesThatPassOverAVersionInAGapOfTheOtherSection) {
  terminal.insert(terminal.end(), {recording::GapOpened{at(39), at(39)}, recording::PricesResumed{at(39)}});
  pass_over_41({41});
  expect_only("P5");
}

TEST_F(CheckTest, CatchesWholeRecordsWhileOnlyPricesHaveResumed) {
  terminal.insert(terminal.end(), {recording::GapOpened{at(41), at(41)}, recording::PricesResumed{at(42)}});
  answer_records(42.5, 42);
  terminal.emplace_back(recording::GapClosed{at(43), true});
  expect_only("P5");
}

TEST_F(CheckTest, CatchesPricesBeforeTheyResumeAndAfterTheGapWidensAgain) {
  terminal.insert(terminal.end(), {recording::GapOpened{at(41), at(41)}, recording::PricesResumed{at(42)},
                                   recording::GapOpened{at(43), at(43)}});
  for (const double second : {41.5, 42.5, 43.5}) answer_prices(second, 41);
  terminal.emplace_back(recording::GapClosed{at(44), true});
  expect_only("P5");
  EXPECT_EQ(check()["violations"], 2);
}

class RevalidationTest : public CheckTest {
 protected:
  static constexpr std::uint32_t kRows = 700;  // The first of the bulk streams' packets.

  RevalidationTest() { answer_after_an_unrepaired_gap(); }

  /// The block of version 46 vouches for it.
  recording::VouchedPacket air_packet(std::uint32_t place, double second) {
    tap.emplace_back(recording::PacketAired{kRows + place, kRows + place});
    return {kRows + place, 46, at(second)};
  }
  void air_page(double second) {
    tap.emplace_back(recording::ValuesAired{{air_packet(0, 47), air_packet(1, 47), air_packet(2, second)}});
  }
  void air_sum(std::uint32_t place, double second) {
    tap.emplace_back(recording::SumAired{air_packet(place, second)});
  }
  void drop(workload::Digest packet) { terminal.emplace_back(recording::PacketsDropped{{packet}}); }
};

TEST_F(RevalidationTest, NeedsEveryRowOfAFrame) {
  air_page(47);
  EXPECT_EQ(check()["violations"], 0);
  drop(kRows + 1);
  expect_only("P5");
}

TEST_F(RevalidationTest, NeedsTheFrameToHaveEnded) {
  air_page(48);
  expect_only("P5");
}

TEST_F(RevalidationTest, NeedsTheBlockThatVouchesForTheRows) {
  air_page(47);
  drop(46);
  expect_only("P5");
}

TEST_F(RevalidationTest, NeedsASumForEachManifestThatWasLost) {
  air_page(47);
  tap.insert(tap.end(), {recording::ManifestAired{45}, recording::ManifestAired{46}});
  const auto air_manifest_sum = [&](std::uint32_t place) {
    tap.emplace_back(recording::ManifestSumAired{air_packet(place, 47).block, 45, 46});
  };
  drop(46);
  air_manifest_sum(3);
  EXPECT_EQ(check()["violations"], 0);
  drop(45);
  expect_only("P5");
  air_manifest_sum(4);
  EXPECT_EQ(check()["violations"], 0);
  drop(kRows + 3);
  expect_only("P5");
}

TEST_F(RevalidationTest, NeedsALaterSumForEachRowThatWasLost) {
  air_sum(3, 46.9);
  air_page(47);
  drop(kRows);
  drop(kRows + 1);
  air_sum(4, 47.1);
  expect_only("P5");
  air_sum(5, 47.2);
  air_sum(6, 48);
  EXPECT_EQ(check()["violations"], 0);
  drop(kRows + 5);
  expect_only("P5");
}

TEST_F(RevalidationTest, IsNotDoneBySumsAlone) {
  air_sum(0, 47);
  expect_only("P5");
}

TEST_F(RevalidationTest, IsNotDoneByAPartOfABlock) {
  tap.emplace_back(recording::BlockAired{kApart, at(47), 2, 1, 1, true});
  expect_only("P5");
  std::get<recording::BlockAired>(tap.back()).packets_needed = 1;
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, PassesAGapThatWasAdmittedAndRevalidated) {
  terminal.insert(terminal.end(), {recording::Readable{at(40), 40}, recording::PacketsDropped{{41}},
                                   recording::GapOpened{at(42), at(42)}, recording::GapClosed{at(44), false},
                                   recording::Readable{at(44), 44}});
  answer_prices(50.5, 50);
  EXPECT_EQ(check()["violations"], 0);
}

/// All servers are killed after version 50, and lineage 5 begins with version 51.
class TwoLineages : public CheckTest {
 protected:
  TwoLineages() {
    for (recording::Event& event : tap) {
      auto* block = std::get_if<recording::BlockAired>(&event);
      if (block != nullptr && block->at >= at(51)) block->lineage = 5;
    }
    conduct.emplace_back(recording::FaultMade{at(50.7), "all are killed", false, true});
  }

  recording::FaultMade& stop() { return std::get<recording::FaultMade>(conduct.back()); }
  void under(std::uint64_t lineage) { std::get<recording::Answered>(terminal.back()).lineage = lineage; }
};

TEST_F(TwoLineages, PassAnswersFromEach) {
  answer_prices(51.5, 50);
  answer_prices(52.5, 52);
  under(5);
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(TwoLineages, NeedAStopOfAllServers) {
  stop().lost_all = false;
  expect_only("P6");
}

TEST_F(TwoLineages, AreNotExplainedByAStopThatTheFirstOutlived) {
  stop().at = at(40);
  expect_only("P6");
}

TEST_F(TwoLineages, AreFollowedByNoOtherWithoutAStop) {
  for (const std::uint64_t next : {1, 6}) {
    tap.emplace_back(recording::BlockAired{.block = kApart, .at = at(kVersions + 1), .lineage = next});
    expect_only("P6");
    tap.pop_back();
  }
}

TEST_F(TwoLineages, DoNotShareTheSecondsVersions) {
  answer_prices(51.5, 51);
  expect_only("P2");
}

TEST_F(TwoLineages, GiveNoAnswerBeforeTheyAir) {
  answer_prices(50.9, 50);
  under(5);
  expect_only("P2");
}

TEST_F(TwoLineages, LetNoTerminalGoBackToTheFirst) {
  answer_prices(51.2, 50);
  under(5);
  answer_prices(51.6, 50);
  expect_only("P3");
}

TEST_F(TwoLineages, LetNoPinMoveToTheSecond) {
  const recording::Ask pinned = ask(50, 0, recording::Purpose::kPinned);
  answer(pinned, 50.5, 50, {quote("A", 100)}, recording::Step::kFirst);
  answer(pinned, 52, 50, {quote("B", 200)}, recording::Step::kSecond);
  under(5);
  expect_only("P2");
}

TEST_F(CheckTest, CatchesAnUpdateThatAServerLost) {
  publisher.emplace_back(recording::ReadBack{1, "A", whole("A", 100, "B")});
  expect_only("P1");
}

TEST_F(CheckTest, CatchesAnUpdateThatNeverAired) {
  publisher[1] = acknowledgement(1, kVersions + 1);
  expect_only("P1");
}

TEST_F(CheckTest, AReportThatTheLinkLostHasAiredOnceBothSectionsAreRepairedInTime) {
  std::erase_if(tap, [](const recording::Event& event) {
    const auto* report = std::get_if<recording::ReportAired>(&event);
    return report != nullptr && report->version == 80;
  });
  tap.insert(tap.end(),
             {recording::ReportRepaired{80, 0, 1, at(80.1)}, recording::ReportRepaired{80, 1, 1, at(91)}});
  expect_only("P1");
  tap.emplace_back(recording::ReportRepaired{80, 1, 1, at(80.2)});
  EXPECT_EQ(check()["violations"], 0);
}

TEST_F(CheckTest, CatchesARefusedUpdateThatWasApplied) {
  std::get<recording::BatchEnded>(publisher[0]).outcome = recording::BatchEnded::Outcome::kGivenUp;
  publisher.resize(2);
  answer_prices(71.5, 71);
  expect_only("P2");
}

TEST_F(CheckTest, CatchesAVersionThatAirsInTwoForms) {
  air(kVersions, 1);
  expect_only("P6");
}

TEST_F(CheckTest, CatchesAVersionThatIsCutInTwoWays) {
  tap.insert(tap.end(), {recording::ReportAired{kVersions + 1, 0, 9, 0, 4, 1},
                         recording::ReportAired{kVersions + 1, 0, 9, 4, 9, 2}});
  EXPECT_EQ(check()["violations"], 0);
  tap.emplace_back(recording::ReportAired{kVersions + 1, 0, 9, 0, 9, 3});
  expect_only("P6");
}

TEST_F(CheckTest, ComparesAReportsRowsWithItsReplayByTheChecksum) {
  tap.insert(tap.end(), {recording::ReportAired{kVersions + 1, 0, 9, 0, 4, 1, {}, 0, true},
                         recording::ReportAired{kVersions + 1, 0, 9, 4, 9, 2, {}, 77, true},
                         recording::ReportAired{kVersions + 1, 0, 9, 0, 9, 3, {}, 77}});
  EXPECT_EQ(check()["violations"], 0);
  std::get<recording::ReportAired>(tap.back()).checksum = 78;
  expect_only("P6");
}

TEST_F(CheckTest, CatchesAnUpdateOfWhichOnlyOneSectionAired) {
  tap.emplace_back(recording::ReportAired{kVersions + 1, 0, 1, 0, 1, 1});
  publisher[1] = acknowledgement(1, kVersions + 1);
  expect_only("P1");
}

TEST_F(CheckTest, CatchesAcknowledgementsThatGoBack) {
  publisher[1] = acknowledgement(1, 60);
  publisher.resize(3);
  expect_only("P6");
}

/// The two batches come from two publishers, whose receipts lie in the log in the other order.
class TwoPublishers : public CheckTest {
 protected:
  TwoPublishers() {
    std::swap(publisher[0], publisher[1]);
    deletion().publisher = 1;
  }

  recording::BatchEnded& deletion() { return std::get<recording::BatchEnded>(publisher[0]); }
  recording::BatchEnded& quotes() { return std::get<recording::BatchEnded>(publisher[1]); }
};

TEST_F(TwoPublishers, AreReplayedInTheOrderOfTheirReceipts) {
  deletion() = acknowledgement(1, 70);
  deletion().publisher = 1;
  quotes().position = 1;
  publisher[3] = recording::ReadBack{0, "B", whole("B", 210)};
  answer_prices(75, 75);
  const Result result = check();
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["answers_checked"], 1);
  deletion().position = 2;
  EXPECT_EQ(check()["violations_by_promise"]["P2"], 1);
}

TEST_F(TwoPublishers, NeverShareAPlace) {
  deletion() = acknowledgement(1, 70);
  deletion().publisher = 1;
  publisher.resize(3);
  expect_only("P6");
}

TEST_F(TwoPublishers, NeverCommitBeforeABatchThatHadBeenAcknowledged) {
  quotes().at = at(70.1);
  quotes().version = 80;
  quotes().position = 1;
  publisher.resize(3);
  expect_only("P6");
}

TEST_F(TwoPublishers, LeaveUncheckedOnlyTheAnswersThatABatchOfUnknownOutcomeCouldBeIn) {
  publisher.emplace_back(recording::BatchEnded{.line = 2, .records = 1, .due = at(71), .at = at(72)});
  answer_prices(60, 60);
  answer_prices(75, 75);
  const Result result = check();
  EXPECT_EQ(result["answers_checked"], 1);
  EXPECT_EQ(result["answers_unchecked"], 1);
  EXPECT_EQ(result["healthy"], false);
}

TEST_F(TwoPublishers, AreAsFarBehindAsTheLatestBatchWhetherOrNotItWasSent) {
  quotes().left = quotes().due + 2s;
  EXPECT_EQ(check()["publishing"]["behind_s"], 2.0);
  publisher.emplace_back(recording::PublisherStopped{1, 396, 7s});
  const Result figures = check()["publishing"];
  EXPECT_EQ(figures["behind_s"], 7.0);
  EXPECT_EQ(figures["taken_per_s"], 0.02);
  EXPECT_EQ(figures["updates_never_sent"], 396);
  EXPECT_NEAR(figures["longest_ack_gap_s"].get<double>(), 10, 1e-6);
}

TEST_F(CheckTest, TakesEachKindOfWaitFromItsWorstGroup) {
  write("link.json", R"({"rate_bits_per_s": 8e5, "max_packet_bytes": 1500, "terminals": 2,
                         "terminal_cache_bytes": 1e6})");
  write("channels.json", R"({"channels": [{"name": "all", "prefixes": [""]}], "terminals": [
      {"share": 0.5, "channels": ["all"]}, {"share": 0.5, "channels": ["all"], "cache_bytes": 9e6}]})");
  answer(ask(0, 0, recording::Purpose::kPowerOn), 4, 3, {quote("A", 100), quote("B", 200)});
  answer_prices(65.25, 65);
  {
    const recording::RunFolder run{folder.path()};
    recording::EventWriter other_plan(run.terminal(1, "plan"));
    other_plan.write(plan[1]);
    other_plan.write(recording::Ask{0, 0, 70s});
  }
  const Result result = check();
  EXPECT_EQ(result["groups"][0]["wait_s"]["new_prices"]["max"], 0.25);
  EXPECT_EQ(result["groups"][1]["cache_bytes"], 9'000'000);
  EXPECT_EQ(result["worst_group_wait_s"]["new_prices"]["p50"], 1e9);
  EXPECT_EQ(result["worst_group_wait_s"]["power_on_prices"]["p99"], 4.0);
}

/// A and B are in channels of their own, and a third has nothing that is read.
class ChannelsCheckTest : public CheckTest {
 protected:
  ChannelsCheckTest() {
    write("channels.json",
          R"({"channels": [{"name": "a", "prefixes": ["A"]}, {"name": "b", "prefixes": ["B"]},
                                            {"name": "c", "prefixes": ["C"]}]})");
    for (const std::size_t channel : {1, 2}) {
      recording::EventWriter log(recording::RunFolder{folder.path()}.tap_log(channel));
      for (recording::Event event : tap) {
        if (auto* packet = std::get_if<recording::PacketAired>(&event))
          packet->packet += channel * kOfChannel;
        log.write(event);
      }
    }
  }

  static constexpr workload::Digest kOfChannel = 1'000'000;
};

TEST_F(ChannelsCheckTest, AGapBearsOnlyOnTheReadsThatTouchItsChannel) {
  terminal.insert(terminal.end(),
                  {recording::GapOpened{at(45), at(45), 2}, recording::SilenceBegan{at(45), 2}});
  answer_prices(48.5, 48);
  terminal.emplace_back(recording::GapClosed{at(49), true, 2});
  EXPECT_EQ(check()["violations"], 0);
  terminal.insert(terminal.end(),
                  {recording::GapOpened{at(50), at(50), 1}, recording::GapClosed{at(50.1), true, 0}});
  answer_prices(50.5, 49);
  terminal.emplace_back(recording::GapClosed{at(51), true, 1});
  expect_only("P5");
}

TEST_F(ChannelsCheckTest, FindsAnAnswerFromAChannelThatHasFallenSilent) {
  terminal.emplace_back(recording::SilenceBegan{at(45), 1});
  answer_prices(48.5, 45);
  expect_only("P5");
}

TEST_F(ChannelsCheckTest, FindsAVersionThatOneChannelMissedWithoutAGap) {
  answer_prices(39.5, 39);
  pass_over_41({kOfChannel + 41});
  expect_only("P5");
}

TEST_F(ChannelsCheckTest, FindsAVersionThatPricesMissedWhileOnlyTheyHadResumed) {
  answer_prices(35.5, 35);
  terminal.insert(terminal.end(), {recording::GapOpened{at(36), at(36), 1}, recording::Readable{at(39), 39}});
  pass_over_41({kOfChannel + 41});
  EXPECT_EQ(check()["violations"], 0);
  terminal.insert(terminal.end() - 4, recording::PricesResumed{at(37), 1});
  expect_only("P5");
}

TEST_F(ChannelsCheckTest, FindsAVersionThatAChannelMissedBeforeItsFirstAnswer) {
  terminal.emplace_back(recording::Readable{at(30), 30});
  pass_over_41({41});
  announce(35, 10s);
  expect_only("P5");
  terminal.emplace_back(recording::PacketsDropped{{35}});
  EXPECT_EQ(check()["violations"], 0) << "without a beacon it had not tuned in";
}

TEST_F(ChannelsCheckTest, FindsAnAnswerThatMixesItsChannelsVersions) {
  answer(ask(70.25), 70.5, 70, {quote("A", 110), quote("B", 200)});
  expect_only("P2");
}

TEST_F(ChannelsCheckTest, FindsABatchThatOneChannelNeverAired) {
  std::filesystem::remove(recording::RunFolder{folder.path()}.tap_log(1));
  recording::EventWriter(recording::RunFolder{folder.path()}.tap_log(1)).write(recording::AirTotals{});
  expect_only("P1");
}

TEST_F(CheckTest, LeavesTheSkewOutOfTheAge) {
  conduct[0] = recording::RunStarted{kStart, {100ms}};
  terminal.insert(terminal.end(), {recording::Readable{at(69.01), 69}, recording::Readable{at(70.05), 70}});
  EXPECT_NEAR(check()["age_ms"]["p50"].get<double>(), 50, 1);
}

TEST_F(CheckTest, FollowsAKeyThatOnlyAnUpdateNames) {
  write("records.csv", "symbol,bid,parent\nA,1,B\nB,2.00,\nC,3,\n");
  write("updates.jsonl", R"({"at_ms": 69900, "set": {"A": {"parent": "C"}, "C": {"bid": "4"}}})");
  publisher = {acknowledgement(0, 70)};
  answer(ask(85, 1), 85.5, 85, {whole("A", 100, "C"), whole("C", 400)});
  EXPECT_EQ(check()["violations"], 0);
  answer(ask(86, 1), 86.5, 86, {whole("A", 100, "C"), whole("C", 300)});
  expect_only("P2");
}

TEST(Histogram, GivesNearestRanksToAThousandth) {
  Histogram samples;
  for (int millisecond = 1; millisecond <= 999; ++millisecond) samples.add(millisecond * 1ms);
  samples.add_endless();
  Result summary = samples.summary(1ms);
  EXPECT_NEAR(summary["p50"].get<double>(), 500, 0.5);
  EXPECT_NEAR(summary["p99"].get<double>(), 990, 1);
  EXPECT_EQ(summary["max"], 1e9);
}

}  // namespace
}  // namespace kestrel::lab::check
