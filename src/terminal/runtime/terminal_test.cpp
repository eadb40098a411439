#include <future>
#include <thread>

#include "terminal/runtime/state_folder.h"
#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

WatchUpdate next_with(const Watch& watch, Readiness readiness) {
  const Wait wait(kPatience);
  for (;;) {
    WatchUpdate update = watch.next(wait).value();
    if (update.progress.readiness == readiness) return update;
  }
}

TEST(Terminal, ReadsScansAndTellsAbsenceFromNoValue) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const Answer answer = terminal.read({.keys = {numbered_key(7), "nothing"}}, kPatience);
  EXPECT_EQ(answer.records[0], (Record{numbered_key(7), true, {numbered_key(7), 7, {}, "Name 7"}}));
  EXPECT_EQ(answer.records[1], Record{"nothing"});
  const Answer scan = terminal.read({.prefix = "K0000012", .limit = 3}, kPatience);
  ASSERT_EQ(scan.records.size(), 3);
  EXPECT_EQ(scan.records[2].cells[scan.column("name")], Cell("Name 122"));
  EXPECT_THROW(std::ignore = terminal.read({{"A"}, std::vector<std::string>{"colour"}}, kPatience), Refused);
  EXPECT_THROW(Terminal(feed.file(), feed.options()), Refused) << "the state folder is taken";
}

TEST(Terminal, AScanSaysWhetherThereIsMoreAndGoesOnAcrossPages) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  for (const std::size_t limit : {kRecords, kRecords - 1, kRecords / 2, std::size_t{256}}) {
    Request request{.fields = std::vector<std::string>{}, .prefix = "K", .limit = limit};
    std::size_t seen = 0;
    while (seen < kRecords) {
      const Answer answer = terminal.read(request, kPatience);
      ASSERT_EQ(answer.records.size(), std::min(limit, kRecords - seen));
      for (const Record& record : answer.records) ASSERT_EQ(record.key, numbered_key(seen++));
      EXPECT_EQ(answer.more, seen < kRecords);
      request.after = answer.records.back().key;
    }
  }
  EXPECT_TRUE(terminal.read({.prefix = "K", .after = "L"}, kPatience).records.empty());
  EXPECT_EQ(terminal.read({.prefix = "K0000012", .after = "A"}, kPatience).records.size(), 10);
  EXPECT_THROW(std::ignore = terminal.read({.keys = {"A"}, .after = "A"}, kPatience), Refused);
}

TEST(Terminal, AWatchOfChangesIsWholeOnlyAtFirstAndAfterGoingStale) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const Watch watch =
      terminal.watch(bids({numbered_key(1), numbered_key(100), "nothing"}), Delivery::kChanges);
  bool follows_answer = false;
  for (int changes = 0; changes < 10;) {
    const WatchUpdate update = watch.next(kPatience).value();
    ASSERT_EQ(update.changes_only, follows_answer && update.answer);
    follows_answer = update.answer.has_value();
    if (!update.changes_only) continue;
    ASSERT_EQ(update.answer.value().records.size(), 1);
    expect_bids_at(update.answer.value(), update.answer.value().stamp.version);
    ++changes;
  }
  feed.deaf = true;
  next_with(watch, Readiness::kStale);
  feed.deaf = false;
  const WatchUpdate recovered = next_with(watch, Readiness::kLive);
  EXPECT_FALSE(recovered.changes_only);
  EXPECT_EQ(recovered.answer.value().records.size(), 3);
}

TEST(Terminal, SaysWhyAtTheDeadlineAndStopsWhenAsked) {
  TestFeed feed;
  feed.deaf = true;
  Terminal terminal(feed.file(), feed.options());
  EXPECT_THROW(std::ignore = terminal.read(moving_bids(), 0s), Unavailable);
  std::stop_source stop;
  Wait wait(kPatience, stop.get_token());
  wait.on_progress = [&](const Progress& progress) {
    if (progress.cause == Cause::kNoSignal) stop.request_stop();
  };
  EXPECT_THROW(std::ignore = terminal.read(moving_bids(), wait), Cancelled);

  const Watch watch = terminal.watch(moving_bids());
  auto waiting = std::async(std::launch::async, [&] { return watch.read(kPatience); });
  terminal.close();
  EXPECT_THROW(waiting.get(), Cancelled);
}

TEST(Terminal, NeverGoesBackwardsUnderOverlappingCallsOfEverySpeed) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  std::mutex mutex;
  std::multimap<BootTime, std::uint64_t> given;
  const auto note = [&](const Stamp& stamp) {
    const std::lock_guard lock(mutex);
    given.emplace(stamp.given, stamp.version);
  };
  std::vector<std::jthread> readers;
  for (const std::size_t repeats : {1, 1, 500}) {
    readers.emplace_back([&, repeats](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        const Answer answer = terminal.read(moving_bids(repeats), kPatience);
        expect_bids_at(answer, answer.stamp.version);
        note(answer.stamp);
      }
    });
  }
  // Slower than the feed, so that the readers overtake every run that does not hold them back.
  for (int round = 0; round < 5; ++round) {
    Answer answer;
    const Stamp stamp = terminal.transact(
        [&](Transaction& transaction) {
          answer = transaction.read(moving_bids());
          wait_for_version(terminal, answer.stamp.version + 2);
        },
        kPatience);
    expect_bids_at(answer, stamp.version);
    note(stamp);
  }
  readers.clear();
  EXPECT_TRUE(std::ranges::is_sorted(given, {}, [](const auto& entry) { return entry.second; }));
}

TEST(Terminal, AFunctionSeesOneVersionEvenIfItSwallowsItsMisses) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  for (int round = 0; round < 10; ++round) {
    std::int64_t followed = 0;
    Answer member;
    int runs = 0;
    const Stamp stamp = terminal.transact(
        [&](Transaction& transaction) {
          try {
            followed = std::get<std::int64_t>(
                transaction.read({{numbered_key(0)}, std::vector<std::string>{"ask"}}).records[0].cells[0]);
            if (++runs == 1) wait_for_version(terminal, terminal.status().stamp.version + 1);
            member = transaction.read(bids({numbered_key(static_cast<std::size_t>(followed))}));
          } catch (...) {
            followed = -1;
          }
        },
        kPatience);
    EXPECT_EQ(followed, TestFeed::followed_key(stamp.version));
    expect_bids_at(member, stamp.version);
  }
  EXPECT_THROW(terminal.transact([](Transaction&) { throw std::domain_error("its own"); }, kPatience),
               std::domain_error);
}

TEST(Terminal, AFunctionThatEndsInAGapDoesNotCommit) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const Watch watch = terminal.watch(moving_bids());
  std::uint64_t last_before_gap = 0;
  Wait wait(kPatience);
  wait.on_progress = [&](const Progress&) { feed.deaf = false; };
  const Stamp stamp = terminal.transact(
      [&](Transaction& transaction) {
        const std::uint64_t version = transaction.read(moving_bids()).stamp.version;
        if (last_before_gap != 0) return;
        last_before_gap = version;
        feed.deaf = true;
        wait_until(terminal, Readiness::kStale);
      },
      wait);
  EXPECT_GT(stamp.version, last_before_gap);
}

TEST(Terminal, NoAnswerLeavesDuringAGapThatOpensWhileItIsMade) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  EventStream events = terminal.events();
  const Watch watch = terminal.watch(moving_bids(2500));
  std::vector<BootTime> given = {watch.read(kPatience).stamp.given};
  std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) given.push_back(watch.read(kPatience).stamp.given);
  });
  std::map<BootTime, TerminalEvent::Kind> changes;
  const auto note_changes = [&] {
    for (const TerminalEvent& event : events.next(kPatience)) {
      if (event.kind != TerminalEvent::Kind::kReadable) changes[event.at] = event.kind;
    }
  };
  for (int gap = 0; gap < 8; ++gap) {
    // Count while it is live. A gap that a stall has opened already would only go on.
    std::uint64_t gaps = 0;
    wait_until([&] {
      const auto status = terminal.status();
      gaps = status.reading("gaps");
      return status.progress.readiness == Readiness::kLive;
    });
    feed.deaf = true;
    wait_until([&] { return terminal.status().reading("gaps") > gaps; });
    feed.deaf = false;
    wait_until(terminal, Readiness::kLive);
    std::ignore = watch.read(kPatience);
    note_changes();
  }
  reader = {};
  note_changes();
  ASSERT_FALSE(changes.empty());
  for (const BootTime time : given) {
    const auto after = changes.upper_bound(time);
    EXPECT_TRUE(after == changes.begin() || std::prev(after)->second != TerminalEvent::Kind::kGapOpened);
  }
}

TEST(Terminal, AWatchSkipsAheadAndTellsOfStalenessAndRecovery) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  EventStream events = terminal.events();
  const Watch watch = terminal.watch(moving_bids());
  const std::uint64_t first = next_with(watch, Readiness::kLive).answer.value().stamp.version;
  wait_for_version(terminal, first + 5);
  EXPECT_GE(next_with(watch, Readiness::kLive).answer.value().stamp.version, first + 5);

  feed.deaf = true;
  EXPECT_FALSE(next_with(watch, Readiness::kStale).answer);
  feed.deaf = false;
  const Answer recovered = next_with(watch, Readiness::kLive).answer.value();
  expect_bids_at(recovered, recovered.stamp.version);
  std::vector<TerminalEvent::Kind> kinds;
  for (const TerminalEvent& event : events.next(kPatience)) kinds.push_back(event.kind);
  EXPECT_THAT(kinds,
              testing::IsSupersetOf({TerminalEvent::Kind::kReadable, TerminalEvent::Kind::kGapOpened}));
}

TEST(Terminal, ASnapshotStaysAtItsVersionAndIsPinnedAgainAfterAnAbort) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const std::uint64_t before = terminal.read(moving_bids(), kPatience).stamp.version;
  int runs = 0;
  terminal.with_snapshot(
      [&](const Snapshot& snapshot) {
        if (++runs == 1) throw Aborted("as if its old versions had left the air");
        const std::uint64_t pinned = snapshot.read(bids({numbered_key(0)}), kPatience).stamp.version;
        EXPECT_GE(pinned, before);
        wait_until([&] { return terminal.read(moving_bids(), kPatience).stamp.version >= pinned + 3; });
        expect_bids_at(snapshot.read(moving_bids(), kPatience), pinned);
      },
      kPatience);
  EXPECT_GE(runs, 2);
}

TEST(Terminal, AFailedReceiverEndsEveryCallWithItsCause) {
  TestFeed feed;
  feed.broken = true;
  Terminal terminal(feed.file(), feed.options());
  EXPECT_THAT([&] { std::ignore = terminal.read(moving_bids(), kPatience); },
              testing::ThrowsMessage<Cancelled>(HasSubstr("the dish fell off")));
}

TEST(Terminal, HoldsAnswersBackWhileTheFloorCannotBeSaved) {
  TestFeed feed;
  create_directories(feed.state("floor") / "in the way");
  Terminal terminal(feed.file(), feed.options());
  Wait wait(kPatience);
  bool held_back = false;
  wait.on_progress = [&](const Progress& progress) {
    if (progress.cause != Cause::kSavingFloor ||
        !testing::Matches(Contains(HasSubstr("held back")))(terminal.status().warnings))
      return;
    if (!std::exchange(held_back, true)) remove_all(feed.state("floor"));
  };
  std::ignore = terminal.read(moving_bids(), wait);
  EXPECT_TRUE(held_back);
}

TEST(Terminal, RestartsFromACurrentOrDamagedStateFolder) {
  TestFeed feed;
  std::uint64_t last = 0;
  const auto run = [&] {
    feed.deaf = true;
    Terminal terminal(feed.file(), feed.options());
    TerminalStatus at_start = terminal.status();
    feed.deaf = false;
    const Answer answer = terminal.read(moving_bids(), kPatience);
    expect_bids_at(answer, answer.stamp.version);
    EXPECT_GT(answer.stamp.version, std::exchange(last, answer.stamp.version));
    return at_start;
  };
  EXPECT_EQ(run().reading("pages_suspect"), 0);
  EXPECT_GT(run().reading("pages_suspect"), 0);
  for (const char* kind : {"floor", "cache"}) resize_file(feed.state(kind), file_size(feed.state(kind)) - 3);
  const TerminalStatus damaged = run();
  EXPECT_EQ(damaged.reading("pages_suspect"), 0);
  EXPECT_THAT(damaged.warnings, testing::IsSupersetOf({HasSubstr("without the saved floor"),
                                                       HasSubstr("without the saved cache")}));
}

}  // namespace
}  // namespace kestrel::client_testing
