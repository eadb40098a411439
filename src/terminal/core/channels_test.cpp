#include <gmock/gmock.h>

#include "expected_failure.h"
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Channels : public testing::Test, protected ChannelRig {
 protected:
  /// One ticking key of each letter.
  static core::Query across(std::string_view letters) {
    core::Query query;
    for (const char letter : letters) query.keys.push_back(key(letter, 1));
    return query;
  }

  /// Asks at every step, and gives the share of them that were answered. No answer may go back.
  double answered_share(core::ReadId id, Duration span) {
    double answers = 0;
    for (auto left = span / 5ms; left > 0; --left, run(5ms)) {
      const std::optional<core::CoreAnswer> answer = await(id, 0s);
      if (!answer) continue;
      ++answers;
      EXPECT_GE(answer->version, std::exchange(latest, answer->version));
    }
    return answers / static_cast<double>(span / 5ms);
  }

  void clear_skies() {
    for (Carrier& carrier : carriers) carrier.loss = 0;
  }

  void rename_bonds(std::size_t bytes) {
    std::vector<Command> names;
    for (std::size_t number = 100; number < 300; ++number)
      names.push_back(set_name(key('B', number), noise(random, bytes)));
    commit(names);
  }

  std::mt19937_64 random{3};  // NOLINT(cert-*): tests must repeat
  Version latest = 0;
};

TEST_F(Channels, AnswerTogetherAtTheSlowestOnesVersion) {
  clear_skies();
  carriers[1].delay = 100ms;
  carriers[2].delay = 900ms;
  run(10s);
  const core::ReadId quick = terminal->open(across("A"));
  const core::ReadId all = terminal->open(across("EDCBA"));
  // Answers from the quick channel must not keep the floor above the late one.
  for (int step = 0; step < 200; ++step, run(5ms))
    EXPECT_EQ(await(quick, 0s).value().version, await(all, 0s).value().version);
  EXPECT_EQ(core::keys_of(await(all).value().table), across("EDCBA").keys);
  EXPECT_LT(wall() - await(all).value().time, 1s);
  EXPECT_EQ(status().gaps, 0U);
}

TEST_F(Channels, NeverMixVersionsThroughSeparateLosses) {
  carriers = {{{0ms, 0.2}, {100ms, 0.2}, {250ms, 0.2}}};
  core::Query watch = across("ABD");
  watch.watch = true;
  const core::ReadId id = terminal->open(watch);
  const double early = answered_share(id, 30s);
  EXPECT_GT(early, 0.1);
  EXPECT_GT((early + 2 * answered_share(id, 60s)) / 3, 0.1);
  for (const ChannelIndex channel : ChannelSet::first(3)) EXPECT_GT(status(channel).gaps, 0U);
}

TEST_F(Channels, PagesAheadOfTheCommonVersionDoNotDisplaceThoseThatCanBeRead) {
  clear_skies();
  carriers[2].delay = 400ms;
  run(15s);
  for (std::size_t number = 0; number < 300; ++number, run(15ms))
    ASSERT_TRUE(read({.keys = {key('A', number), key('B', number)}}, 0s)) << pending.reason;
}

TEST_F(Channels, OneThatIsSilentStalesOnlyTheReadsThatTouchIt) {
  clear_skies();
  run(10s);
  const core::Touched others = read(across("AD")).value().touched;
  const core::Touched bonds = read(across("AB")).value().touched;
  const std::uint64_t gaps = terminal->gaps();
  carriers[1].loss = 1;
  run(1s);
  EXPECT_LT(wall() - read(across("AD"), 0s).value().time, 300ms);
  EXPECT_EQ(answered_share(terminal->open(across("AD")), 2s), 1);
  EXPECT_GE(latest + 1, version());
  EXPECT_FALSE(read(across("AB"), 1s));
  EXPECT_EQ(pending.condition, core::Condition::kNoSignal);
  EXPECT_THAT(pending.reason, HasSubstr("channel bonds: "));
  EXPECT_EQ(status().live_channels.bits(), 0b101);
  EXPECT_TRUE(terminal->standing(bonds, now).hindrance);
  EXPECT_FALSE(terminal->standing(others, now).hindrance);

  carriers[1].loss = 0;
  EXPECT_GE(read(across("AB")).value().version, latest);
  EXPECT_GT(terminal->standing(bonds, now).last_gap, gaps);
  EXPECT_LE(terminal->standing(others, now).last_gap, gaps);
}

TEST_F(Channels, OneThatIsFarTooLateIsLeftBehindUntilItIsNearAgain) {
  clear_skies();
  carriers[1].delay = 3s;
  run(15s);
  EXPECT_LT(wall() - read(across("AD"), 0s).value().time, 100ms);
  EXPECT_FALSE(read(across("AB"), 2s));
  EXPECT_THAT(pending.reason, HasSubstr("behind"));
  carriers[1].delay = 200ms;
  EXPECT_TRUE(read(across("AB")));
}

TEST_F(Channels, OneWhoseReportsQueueAtTheSenderIsWaitedFor) {
  clear_skies();
  const core::ReadId both = terminal->open(across("AB"));
  run(10s);
  for (int batch = 0; batch < 5; ++batch) rename_bonds(500);
  EXPECT_EQ(answered_share(both, 2500ms), 1);
  EXPECT_GT(wall() - await(both, 0s).value().time, 2s);
  EXPECT_EQ(answered_share(both, 5s), 1);
}

TEST_F(Channels, SoIsOneWhoseCarrierIsLateAsWell) {
  clear_skies();
  carriers[1].delay = 1150ms;
  const core::ReadId both = terminal->open(across("AB"));
  run(10s);
  for (int batch = 0; batch < 12; ++batch) {
    rename_bonds(1000);
    EXPECT_EQ(answered_share(both, 2130ms), 1) << pending.reason;
  }
}

TEST_F(Channels, TheQueueOfOneThatNobodyReadsHoldsUpNoAnswer) {
  clear_skies();
  const core::ReadId others = terminal->open(across("AD"));
  run(10s);
  for (int batch = 0; batch < 7; ++batch) rename_bonds(500);
  for (int step = 0; step < 500; ++step, run(5ms)) {
    ASSERT_LT(wall() - await(others, 0s).value().time, step < 200 ? 1s : 200ms);
    ASSERT_EQ(status().condition, core::Condition::kLive);
    ASSERT_EQ(status(1).condition.value().condition, core::Condition::kLive);
  }
  EXPECT_EQ(answered_share(others, 5ms), 1);
  const core::ReadId both = terminal->open(across("AB"));
  EXPECT_FALSE(await(both, 0s));
  EXPECT_EQ(pending.condition, core::Condition::kCollecting);
  EXPECT_TRUE(await(both, 5s)) << pending.reason;
  EXPECT_EQ(answered_share(both, 3s), 1);
  EXPECT_EQ(status().gaps, 0U);
}

TEST_F(Channels, NorDoesThatOfOneWhichAnotherReadTouches) {
  clear_skies();
  ASSERT_TRUE(await(terminal->open(across("B"))));
  run(10s);
  for (int batch = 0; batch < 7; ++batch) rename_bonds(500);
  run(2500ms);
  const Duration age = wall() - read(across("AD"), 0s).value().time;
  expect_failure("held up", [&] { EXPECT_LT(age, 1500ms) << "it is held up"; });
}

TEST_F(Channels, OneThatIsAheadHasAGapAsSoonAsItMissesAVersion) {
  clear_skies();
  carriers[2].delay = 1100ms;
  run(10s);
  carriers[1].loss = 1;
  run(400ms);
  carriers[1].loss = 0;
  run(150ms);
  EXPECT_FALSE(read(across("B"), 0s));
  EXPECT_EQ(pending.condition, core::Condition::kGap);
  EXPECT_EQ(status(1).gaps, 1U);
  EXPECT_TRUE(read(across("AD"), 0s));
  EXPECT_TRUE(read(across("ABD")));
}

TEST_F(Channels, OneThatTricklesWithNoQueueAtTheSenderIsSoonLeftBehind) {
  clear_skies();
  run(10200ms);  // Just past a beacon, so the next is long in coming.
  ASSERT_TRUE(await(terminal->open(across("B")), 0s)) << "one that nobody reads is not waited for anyway";
  const core::ReadId others = terminal->open(across("AD"));
  const Instant slowed = now;
  for (Duration left = 5s; left > 0s; left -= 5ms, run(5ms)) {
    carriers[1].delay = 4 * (now - slowed);
    ASSERT_LT(wall() - await(others, 0s).value().time, 1900ms);
  }
}

TEST_F(Channels, ATakeoverLosesNoReportThatWaitsForALateChannel) {
  clear_skies();
  carriers[2].delay = 500ms;
  run(10s);
  commits = false;
  run(50ms);
  start_broadcasters();
  commits = true;
  EXPECT_EQ(answered_share(terminal->open(across("ABD")), 3s), 1);
  EXPECT_EQ(status().gaps, 0U);
}

TEST_F(Channels, AKeyOfOneThatIsNotHeardIsNeverAbsent) {
  hear_only({1});
  const RecordTable table = read({.keys = {key('D', 1), key('B', 1), "B:none", "none"}}).value().table;
  EXPECT_THAT(
      (std::array{table.status(0), table.status(1), table.status(2), table.status(3)}),
      ElementsAre(KeyStatus::kNotHeard, KeyStatus::kPresent, KeyStatus::kAbsent, KeyStatus::kNotHeard));
  EXPECT_EQ(read(across("D")).value().table.status(0), KeyStatus::kNotHeard);
  EXPECT_FALSE(status(2).condition);
  EXPECT_EQ(status().receiver.datagrams, status(1).receiver.datagrams);
}

TEST_F(Channels, AScanGoesThroughThemInKeyOrderAtEveryLimit) {
  run(10s);
  std::vector<std::string> all;
  for (const char letter : kLetters) {
    for (std::size_t number = 0; number < 300; ++number) all.push_back(key(letter, number));
  }
  for (const std::size_t limit : {0, 1, 299, 300, 301, 600, 1499, 1500, 1501}) {
    const core::CoreAnswer answer = read({.prefix = "", .limit = limit}).value();
    EXPECT_TRUE(
        std::ranges::equal(core::keys_of(answer.table), std::span(all).first(std::min(limit, all.size()))));
    EXPECT_EQ(answer.more, limit < all.size()) << limit;
  }
  EXPECT_EQ(read({.prefix = "", .start = "D", .end = "B"}).value().table.rows(), 0U);
  // It does not wait for a channel that lies past its limit.
  carriers[2].loss = 1;
  run(2s);
  EXPECT_TRUE(read({.prefix = "", .limit = 700}, 1s));
}

TEST_F(Channels, OneThatLeavesTheAirWhileOthersGoOnIsNotBlamedOnTheServersOrTheLink) {
  hear_only({2});
  ASSERT_TRUE(read({.keys = {key('D', 0)}})) << pending.reason;
  carriers[2].loss = 1;
  run(20s);
  ASSERT_FALSE(read({.keys = {key('D', 0)}}, 0s));
  expect_failure("have stopped", [&] {
    EXPECT_EQ(pending.reason.find("the servers have stopped"), std::string::npos) << pending.reason;
  });
}

TEST_F(Channels, AScanNamesEachRunThatItLeavesOutOnce) {
  hear_only({0});
  for (const std::size_t limit : {70, 300, 1000}) {
    core::Query query{.prefix = "", .limit = limit};
    std::vector<KeyRun> left_out;
    std::size_t keys = 0;
    for (bool more = true; more;) {
      const core::CoreAnswer piece = read(query).value();
      std::ranges::copy(piece.left_out, std::back_inserter(left_out));
      keys += piece.table.rows();
      more = piece.more;
      query.after = piece.table.key(piece.table.rows() - 1);
    }
    EXPECT_EQ(keys, 900U);
    EXPECT_THAT(left_out, ElementsAre(KeyRun{{"B:", "B;"}, 1}, KeyRun{{"D:", "D;"}, 2})) << limit;
  }
  EXPECT_THAT(read({.prefix = "D:0"}).value().left_out, ElementsAre(KeyRun{{"D:0", "D:1"}, 2}));
}

TEST_F(Channels, APrefixWatchReachesIntoTheNextAsKeysAreRemoved) {
  const core::ReadId watch =
      terminal->open({.prefix = "", .limit = 5, .start = key('A', 290), .watch = true});
  EXPECT_EQ(await(watch).value().table.key(4), key('A', 294));
  std::vector<Command> removals;
  for (std::size_t number = 290; number < 297; ++number) removals.push_back(delete_key(key('A', number)));
  commit(removals);
  run(1s);
  EXPECT_EQ(await(watch).value().table.key(4), key('B', 1));
}

TEST_F(Channels, ASnapshotHasOneVersionInAllEvenOneThatWasDarkThen) {
  carriers[2].delay = 300ms;
  run(10s);
  carriers[1].loss = 1;
  run(1s);
  const FeedTime time = wall() + 200ms;
  const std::array pins{terminal->pin({}, now), terminal->pin({.time = time}, now)};
  run(1s);
  carriers[1].loss = 0;
  for (const core::PinId pin : pins) {
    core::Query query = across("AD");
    query.pin = pin;
    const Version first = read(query).value().version;
    query.keys = across("BC").keys;
    EXPECT_EQ(read(query).value().version, first);
    EXPECT_EQ(read({.prefix = "", .limit = 2000, .pin = pin}).value().table.rows(), 1500U);
  }
  EXPECT_LT(read({.pin = pins[1]}).value().time - time, 100ms);
}

TEST_F(Channels, APinByTimeOutlastsAFadeInWhichAnotherComesBackFromALongGap) {
  clear_skies();
  run(10s);
  carriers[1].loss = 1;
  run(90s);
  carriers[0].loss = carriers[2].loss = 1;
  const FeedTime time = wall() + 200ms;
  const auto open_at_that_time = [&](std::string_view letters) {
    return terminal->open({.keys = across(letters).keys, .pin = terminal->pin({.time = time}, now)});
  };
  const core::ReadId repaired = open_at_that_time("A");
  const core::ReadId skipped = open_at_that_time("B");
  run(1s);
  carriers[1].loss = 0;
  run(4s);
  EXPECT_FALSE(await(skipped, 0s));
  EXPECT_EQ(pending.abort_cause, core::AbortCause::kTimeMissed);
  carriers[0].loss = 0;
  const std::optional<core::CoreAnswer> answer = await(repaired);
  ASSERT_TRUE(answer) << pending.reason;
  EXPECT_GE(answer->time, time);
  EXPECT_LT(answer->time - time, 100ms);
}

TEST_F(Channels, ReadsFollowKeysThatMoveAndSnapshotsDoNot) {
  carriers[2].delay = 300ms;
  run(10s);
  core::Query query = across("AC");
  const core::ReadId keys = terminal->open(query);
  const core::ReadId prefix = terminal->open({.prefix = "C:", .limit = 5, .watch = true});
  query.pin = terminal->pin({.with_first_answer = true}, now);
  ASSERT_TRUE(read(query));
  move("C:", 1);
  for (int step = 0; step < 400; ++step, run(5ms)) {
    ASSERT_TRUE(await(keys));
    ASSERT_EQ(await(prefix).value().table.rows(), 5U);
  }
  EXPECT_EQ(await(keys).value().touched.channels().bits(), 0b011);
  EXPECT_EQ(read(query).value().touched.channels().bits(), 0b001);
}

TEST_F(Channels, AKeyThatMovesOutOfHearingIsNotServedFromItsOldCopy) {
  hear_only({0});
  const core::ReadId id = terminal->open(across("C"));
  EXPECT_TRUE(await(id).value().table.present(0));
  move("C:", 1);
  run(2s);
  EXPECT_EQ(await(id).value().table.status(0), KeyStatus::kNotHeard);
}

TEST_F(Channels, ASavedCacheGivesEachItsOwnPagesWhicheverAreHeardThen) {
  run(10s);
  SavedCache pieces;
  terminal->save_cache([&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  const std::size_t held = status().pages_held;
  const std::size_t of_bonds = status(1).pages_held;
  power_on();
  for (const Bytes& piece : pieces) terminal->restore_cache(piece);
  EXPECT_EQ(status().pages_suspect, held);
  EXPECT_TRUE(read(across("ABCDE")));
  hear_only({1});
  for (const Bytes& piece : pieces) terminal->restore_cache(piece);
  EXPECT_EQ(status().pages_suspect, of_bonds);
  EXPECT_TRUE(read(across("B")));
}

TEST_F(Channels, AKeyThatOneHasSeenReplacedIsRefusedOnAll) {
  run(10s);
  change_key(0, 2);
  run(8s);
  EXPECT_FALSE(read(across("B"), 1s));
  EXPECT_EQ(pending.condition, core::Condition::kWrongKey);
  change_key(1, 2);
  EXPECT_TRUE(read(across("AB")));
}

TEST(ChannelMemory, HoldsThePricesOfAllWithinOneLimit) {
  ChannelRig rig(4000, 150);
  rig.settings.cache_bytes = 1'800'000;
  rig.power_on();
  rig.carriers[1].delay = 100ms;
  for (int step = 0; step < 4000; ++step) {
    rig.run(10ms);
    ASSERT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
  }
  EXPECT_LT(rig.status().pages_held, rig.status().pages_on_air);
  EXPECT_GT(rig.status().cache_bytes, rig.settings.cache_bytes * 3 / 4);
  core::Query query{.fields = {{"bid"}}};
  for (const char letter : ChannelRig::kLetters) {
    for (std::size_t number = 0; number < 4000; number += 100)
      query.keys.push_back(ChannelRig::key(letter, number));
  }
  EXPECT_TRUE(rig.read(query, 0s)) << rig.pending.reason;
  query.fields.reset();
  EXPECT_TRUE(rig.read(query, 60s)) << rig.pending.reason;
}

TEST(ChannelMemory, OfTheOthersMakesWayForALargeReport) {
  ChannelRig rig(4000, 150);
  rig.settings.cache_bytes = 1'200'000;
  rig.power_on();
  // Their equations for lost pages then take much of the cache.
  rig.carriers[0].loss = rig.carriers[2].loss = 0.08;
  rig.run(30s);
  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
  std::vector<Command> commands;
  for (std::size_t number = 0; number < 1500; ++number)
    commands.push_back({Command::Kind::kSet, ChannelRig::key('B', number), {{kName, noise(random, 255)}}});
  rig.commit(commands);
  for (int step = 0; step < 1000; ++step, rig.run(5ms))
    ASSERT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
  EXPECT_TRUE(rig.read({.keys = {ChannelRig::key('A', 9), ChannelRig::key('B', 9)}}, 60s))
      << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
