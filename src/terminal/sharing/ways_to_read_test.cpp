// One table of calls, made on a terminal of the program's own and on an attached one.
#include <poll.h>

#include <future>
#include <thread>

#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

std::int64_t first_number(const Answer& answer) {
  return std::get<std::int64_t>(answer.records.at(0).cells.at(0));
}

Request pointer_request() { return {{numbered_key(0)}, std::vector<std::string>{"ask"}}; }

WatchUpdate next_answer(const Watch& watch) {
  for (;;) {
    if (WatchUpdate update = watch.next(kPatience).value(); update.answer) return update;
  }
}

void read_keys(Terminal& terminal, TestFeed&) {
  const Answer answer = terminal.read(moving_bids(), kPatience);
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_LT(answer.stamp.age, answer.stamp.max_age);
  const Answer whole = terminal.read({.keys = {numbered_key(1), "nothing"}}, kPatience);
  EXPECT_EQ(whole.fields, terminal.feed(kPatience).fields);
  EXPECT_EQ(whole.records.at(0).cells.at(0), Cell(numbered_key(1)));
  EXPECT_EQ(whole.records.at(1), (Record{.key = "nothing", .status = KeyStatus::kAbsent}));
}

void read_flat_by_handles(Terminal& terminal, TestFeed&) {
  Request request = bids({});
  request.handles = terminal.resolve({"nothing", numbered_key(300)}, kPatience);
  request.flat = true;
  const Answer answer = terminal.read(request, kPatience);
  EXPECT_TRUE(answer.records.empty());
  ASSERT_EQ(answer.table.rows(), 2U);
  EXPECT_EQ(answer.table.status(0), KeyStatus::kAbsent);
  EXPECT_EQ(answer.table.key(1), numbered_key(300));
  EXPECT_EQ(answer.table.number(1, 0), answer.stamp.version);
  const Watch watch = terminal.watch(request);
  const Watch of_records = terminal.watch(moving_bids());
  AnswerBuffer buffer;
  for (std::uint64_t round = 1; round <= 3; ++round) {
    wait_until([&] {
      const Answer& reused = watch.read_into(buffer, kPatience);
      EXPECT_EQ(reused.table.numbers(0)[1], reused.stamp.version);
      EXPECT_EQ(reused.table.key(1), numbered_key(300));
      EXPECT_TRUE(reused.records.empty());
      return reused.stamp.version > answer.stamp.version + 3 * round;
    });
    for (int repeat = 0; repeat < 3; ++repeat) {
      const Answer& reused = of_records.read_into(buffer, kPatience);
      EXPECT_EQ(reused.records.size(), moving_bids().keys.size());
      expect_bids_at(reused, reused.stamp.version);
    }
  }
}

void read_prefix_and_scan(Terminal& terminal, TestFeed&) {
  const Answer some = terminal.read({.prefix = "", .limit = 3, .after = numbered_key(4)}, kPatience);
  EXPECT_TRUE(some.more);
  EXPECT_EQ(some.records.at(2).key, numbered_key(7));
  Scan scan = terminal.scan_all({.fields = std::vector<std::string>(100, "bid")});
  std::size_t keys = 0;
  std::vector<std::uint64_t> versions;
  while (const std::optional<Answer> piece = scan.next(kPatience)) {
    versions.push_back(piece->stamp.version);
    for (const Record& record : piece->records) ASSERT_EQ(record.key, numbered_key(keys++));
  }
  EXPECT_EQ(keys, kRecords);
  ASSERT_GT(versions.size(), 1U);
  EXPECT_THAT(versions, testing::Each(versions.front()));
}

void watch_whole_and_changes(Terminal& terminal, TestFeed&) {
  const Watch whole = terminal.watch(moving_bids());
  for (std::uint64_t last = 0, round = 0; round < 5; ++round) {
    const Answer answer = *next_answer(whole).answer;
    EXPECT_GT(answer.stamp.version, std::exchange(last, answer.stamp.version));
    expect_bids_at(answer, last);
  }
  const Watch changes = terminal.watch(bids({numbered_key(1), numbered_key(100)}), Delivery::kChanges);
  EXPECT_EQ(next_answer(changes).answer->records.size(), 2U);
  WatchUpdate update;
  wait_until([&] { return (update = next_answer(changes)).changes_only; });
  EXPECT_EQ(update.answer->records.size(), 1U);
  expect_bids_at(*update.answer, update.answer->stamp.version);
  changes.start_over();
  EXPECT_FALSE(next_answer(changes).changes_only);
  EXPECT_EQ(changes.read(kPatience).records.size(), 2U);
}

void poll_a_watch_through_a_gap(Terminal& terminal, TestFeed& feed) {
  const Watch watch = terminal.watch(moving_bids());
  EventStream events = terminal.events();
  const auto poll_until = [&](Readiness wanted) {
    for (pollfd polled{watch.descriptor(), POLLIN}; poll(&polled, 1, kPatience / 1ms) == 1;) {
      if (const auto update = watch.next(0s); update && update->progress.readiness == wanted) return true;
    }
    return false;
  };
  ASSERT_TRUE(poll_until(Readiness::kLive));
  feed.deaf = true;
  EXPECT_TRUE(poll_until(Readiness::kStale));
  EXPECT_THROW(std::ignore = watch.read(0s), Unavailable);
  wait_until([&] {
    return std::ranges::count(events.next(1s), TerminalEvent::Kind::kGapOpened, &TerminalEvent::kind) > 0;
  });
  feed.deaf = false;
  EXPECT_TRUE(poll_until(Readiness::kLive));
  EXPECT_GT(terminal.status().reading("gaps"), 0U);
}

void pin_now_and_by_time(Terminal& terminal, TestFeed&) {
  const Snapshot snapshot = terminal.pin();
  const Stamp first = snapshot.read(moving_bids(), kPatience).stamp;
  const Timestamp soon = os::wall_now() + 1s;
  EXPECT_GE(terminal.pin(soon).read(moving_bids(), kPatience).stamp.time, soon);
  expect_bids_at(snapshot.read(moving_bids(), kPatience), first.version);
  EXPECT_THAT([&] { std::ignore = terminal.pin(first.time - 1h).read(moving_bids(), kPatience); },
              testing::Throws<Aborted>(testing::Property(&Aborted::cause, AbortCause::kTimeMissed)));
}

void follow_a_key(Terminal& terminal, TestFeed&) {
  terminal.with_snapshot(
      [](const Snapshot& snapshot) {
        const Answer first = snapshot.read(pointer_request(), kPatience);
        std::this_thread::sleep_for(60ms);
        expect_bids_at(snapshot.read(bids({numbered_key(first_number(first))}), kPatience),
                       first.stamp.version);
      },
      kPatience);
}

void transact_beside_a_watch(Terminal& terminal, TestFeed&) {
  std::atomic<std::uint64_t> watched = 0;
  const std::jthread watcher([&](const std::stop_token& stop) {
    for (const Watch watch = terminal.watch(moving_bids()); !stop.stop_requested();)
      watched = next_answer(watch).answer->stamp.version;
  });
  wait_until([&] { return watched > 0; });
  std::int64_t bid = 0;
  std::uint64_t watched_by_the_end = 0;
  const Stamp stamp = terminal.transact(
      [&](Transaction& transaction) {
        const std::int64_t followed = first_number(transaction.read(pointer_request()));
        std::this_thread::sleep_for(80ms);
        bid = first_number(transaction.read(bids({numbered_key(followed)})));
        watched_by_the_end = watched;
      },
      kPatience);
  EXPECT_EQ(bid, stamp.version);
  EXPECT_GE(stamp.version, watched_by_the_end);
}

void fail_and_cancel(Terminal& terminal, TestFeed&) {
  EXPECT_THROW(std::ignore = terminal.read({{"A"}, std::vector<std::string>{"colour"}}, kPatience), Refused);
  EXPECT_THROW(std::ignore = terminal.watch({.prefix = "", .limit = 1'000'000'000}), Refused);
  const Snapshot later = terminal.pin(os::wall_now() + 1h);
  EXPECT_THROW(std::ignore = later.read(moving_bids(), 50ms), Unavailable);
  std::stop_source stop;
  Wait wait(kPatience, stop.get_token());
  wait.on_progress = [&](const Progress& progress) {
    if (progress.cause == Cause::kAwaitingMark) stop.request_stop();
  };
  EXPECT_THROW(std::ignore = later.read(moving_bids(), wait), Cancelled);
}

void close_under_a_call(Terminal& terminal, TestFeed&) {
  const Watch watch = terminal.watch(moving_bids());
  AnswerBuffer buffer;
  std::ignore = watch.read_into(buffer, kPatience);
  const Snapshot later = terminal.pin(os::wall_now() + 1h);
  auto waiting = std::async(std::launch::async, [&] { return later.read(moving_bids(), kPatience); });
  std::this_thread::sleep_for(20ms);
  terminal.close();
  EXPECT_THROW(std::ignore = watch.read_into(buffer, kPatience), Cancelled);
  EXPECT_THROW(waiting.get(), Cancelled);
}

class WaysToRead : public testing::TestWithParam<bool> {};

TEST_P(WaysToRead, AllWork) {
  TestFeed feed;
  Terminal host(feed.file(), feed.options());
  Terminal guest(feed.file());
  Terminal& terminal = GetParam() ? guest : host;
  ASSERT_EQ(terminal.status().attached, GetParam());
  for (const auto way : {read_keys, read_flat_by_handles, read_prefix_and_scan, watch_whole_and_changes,
                         pin_now_and_by_time, follow_a_key, transact_beside_a_watch, fail_and_cancel,
                         poll_a_watch_through_a_gap, close_under_a_call})
    way(terminal, feed);
}

INSTANTIATE_TEST_SUITE_P(, WaysToRead, testing::Bool(),
                         [](const auto& each) { return each.param ? "Attached" : "Own"; });

}  // namespace
}  // namespace kestrel::client_testing
