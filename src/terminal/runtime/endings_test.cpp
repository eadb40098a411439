// Functions that are given to a terminal come to an end, and let other callers come to theirs.
#include <future>

#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

class Endings : public testing::Test {
 public:
  /// Reads a key that changes with every version, lets a version pass, and reads the key that it named.
  void follow_slowly(Transaction& transaction) {
    if (++runs > 40) throw std::runtime_error("it spins");
    const Answer& pointer = transaction.read({{numbered_key(0)}, std::vector<std::string>{"ask"}});
    wait_for_version(terminal, pointer.stamp.version + 1);
    meanwhile();
    followed = transaction.read(bids({numbered_key(std::get<std::int64_t>(pointer.records[0].cells[0]))}));
  }

  void warm_up() { std::ignore = terminal.read({.prefix = "", .limit = kRecords}, kPatience); }

  /// It waits out any reservation, and so overtakes the function that calls this.
  void read_on_another_thread() {
    std::async(std::launch::async, [&] { return terminal.read(moving_bids(), kPatience); }).get();
  }

  TestFeed feed;
  Terminal terminal{feed.file(), feed.options()};
  std::function<void()> meanwhile = [] {};
  int runs = 0;
  Answer followed;
};

TEST_F(Endings, AFunctionThatOutlastsEveryVersionFinishesAtOneOfThem) {
  warm_up();
  const Stamp stamp = terminal.transact([&](Transaction& reads) { follow_slowly(reads); }, kPatience);
  EXPECT_EQ(followed.records[0].key, numbered_key(TestFeed::followed_key(stamp.version)));
  expect_bids_at(followed, stamp.version);
}

TEST_F(Endings, AFunctionThatIsAlwaysOvertakenGivesUp) {
  warm_up();
  meanwhile = [&] { read_on_another_thread(); };
  try {
    terminal.transact([&](Transaction& reads) { follow_slowly(reads); }, kPatience);
    ADD_FAILURE() << "it finished behind a later answer";
  } catch (const Unavailable& failure) {
    EXPECT_EQ(failure.progress().cause, Cause::kContended);
  }
}

TEST_F(Endings, AFunctionRunsAgainIfANewLineageBeginsAfterItsLastRead) {
  warm_up();
  const Stamp stamp = terminal.transact(
      [&](Transaction& reads) {
        follow_slowly(reads);
        feed.lineage = 2;
        wait_until([&] { return terminal.status().stamp.lineage == 2; });
      },
      kPatience);
  EXPECT_EQ(stamp.lineage, 2);
  expect_bids_at(followed, stamp.version);
}

TEST_F(Endings, AFunctionMayCatchARefusalAndGoOn) {
  // The first call begins before the terminal knows the fields, so its refusal comes late.
  for (const bool refused_first : {true, false, true}) {
    int refusals = runs = 0;
    const auto try_a_field = [&](Transaction& reads) {
      try {
        reads.read({{numbered_key(3)}, std::vector<std::string>{"absent"}});
      } catch (const Refused&) {
        ++refusals;
      }
    };
    const Stamp stamp = terminal.transact(
        [&](Transaction& reads) {
          if (++runs > 40) throw std::runtime_error("it spins");
          if (refused_first) try_a_field(reads);
          followed = reads.read(moving_bids());
          if (!refused_first) try_a_field(reads);
          if (refusals > 1) return;
          wait_for_version(terminal, followed.stamp.version + 1);
          read_on_another_thread();
        },
        kPatience);
    EXPECT_GT(refusals, 1);
    expect_bids_at(followed, stamp.version);
  }
}

TEST_F(Endings, AFunctionMayReadOnManyThreads) {
  warm_up();
  std::vector<Answer> answers;
  const Stamp stamp = terminal.transact(
      [&](Transaction& reads) {
        const auto read_many = [&] {
          for (std::size_t key = 1; key < 100; ++key) reads.read(bids({numbered_key(key)}));
          return reads.read(moving_bids());
        };
        std::array<std::future<Answer>, 4> workers;
        for (auto& worker : workers) worker = std::async(std::launch::async, read_many);
        answers.clear();
        for (auto& worker : workers) answers.push_back(worker.get());
      },
      kPatience);
  for (const Answer& answer : answers) expect_bids_at(answer, stamp.version);
}

TEST_F(Endings, AFunctionOfManyReadsDoesNotRunOnceForEach) {
  warm_up();
  const Stamp stamp = terminal.transact(
      [&](Transaction& reads) {
        if (++runs > 6) throw std::runtime_error("it crawls");
        for (std::size_t key = 100; key <= 1200; key += 100) {
          followed = reads.read(bids({numbered_key(key)}));
          wait_for_version(terminal, terminal.status().stamp.version + 1);
        }
      },
      kPatience);
  expect_bids_at(followed, stamp.version);
}

TEST_F(Endings, TheWaitOfWithSnapshotEndsItsReadsAndScans) {
  feed.deaf = true;
  // Only a read that outlasts the call's wait is told of its progress this often.
  Wait own(kPatience);
  own.on_progress = [&](const Progress&) {
    if (++runs > 50) throw std::runtime_error("it waits on");
  };
  const std::function<void(const Snapshot&)> functions[] = {
      [&](const Snapshot& snapshot) { std::ignore = snapshot.read(moving_bids(), own); },
      [&](const Snapshot& snapshot) { std::ignore = snapshot.scan_all({}).next(own); }};
  for (const auto& function : functions) {
    EXPECT_THROW(terminal.with_snapshot(function, 100ms), Unavailable);
    std::stop_source stop;
    const auto stopping = [&](const Snapshot& snapshot) {
      stop.request_stop();
      function(snapshot);
    };
    EXPECT_THROW(terminal.with_snapshot(stopping, {kPatience, stop.get_token()}), Cancelled);
  }
}

TEST_F(Endings, ASnapshotThatIsKeptBeyondWithSnapshotIsFreeOfItsWait) {
  std::stop_source stop;
  std::optional<Snapshot> kept;
  terminal.with_snapshot([&](const Snapshot& snapshot) { kept = snapshot; }, {0s, stop.get_token()});
  stop.request_stop();
  const Answer answer = kept.value().read(moving_bids(), kPatience);
  expect_bids_at(answer, answer.stamp.version);
}

}  // namespace
}  // namespace kestrel::client_testing
