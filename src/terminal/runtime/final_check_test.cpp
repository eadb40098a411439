// Time passes between taking an answer's values and handing them over. A slow function stretches that time.
#include <future>
#include <thread>

#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

struct Stall {
  std::atomic<bool> wanted = false;
  std::atomic<bool> begun = false;

  void begin() {
    wanted = true;
    wait_until([&] { return begun.load(); });
  }
  void end() {
    wanted = false;
    wanted.notify_all();
    wait_until([&] { return !begun; });
  }
};

/// Holds up the receiver's thread during a stall. The test's own thread drains nothing.
struct StallingSource final : PacketSource {
  StallingSource(std::unique_ptr<PacketSource> source, Stall& control)
      : inner(std::move(source)), stall(control) {}

  void drain(const PacketSink& sink) override {
    if (gettid() == getpid()) return;
    if (stall.wanted) {
      stall.begun = true;
      stall.wanted.wait(true);
      stall.begun = false;
    }
    inner->drain(sink);
  }

  std::unique_ptr<PacketSource> inner;
  Stall& stall;
};

class LastCheck : public testing::Test {
 public:
  TerminalOptions stalling_options() {
    return {.wrap_source = [this](std::unique_ptr<PacketSource> sockets) {
      return std::make_unique<StallingSource>(feed.options().wrap_source(std::move(sockets)), stall);
    }};
  }

  /// Runs a function that reads, and the first time then does `meanwhile`. Says whether that run was
  /// returned.
  bool commits_after(const std::function<void()>& meanwhile, const Wait& wait = kPatience) {
    std::uint64_t first_version = 0;
    const auto function = [&](Transaction& transaction) {
      const std::uint64_t version = transaction.read(moving_bids()).stamp.version;
      if (first_version != 0) return;
      first_version = version;
      meanwhile();
    };
    const Stamp stamp = terminal.transact(function, wait);
    return stamp.version == first_version;
  }

  /// A receiver may hold the core while it drains. A stall then would block every call, so it is called off.
  bool stall_outside_the_core() {
    stall.begin();
    const auto call = std::async(std::launch::async, [&] { return terminal.status(); });
    const bool answered = call.wait_for(1s) == std::future_status::ready;
    if (!answered) stall.end();
    return answered;
  }

  TestFeed feed;
  Stall stall;
  Terminal terminal{feed.file(), stalling_options()};
};

TEST_F(LastCheck, RefusesValuesFromBeforeAGapThatHasClosedAgain) {
  EXPECT_FALSE(commits_after([&] {
    feed.deaf = true;
    wait_until(terminal, Readiness::kStale);
    feed.deaf = false;
    wait_until(terminal, Readiness::kLive);
  }));
}

TEST_F(LastCheck, SeesASilenceThatAStalledReceiverHasNotCounted) {
  Wait wait(kPatience);
  wait.on_progress = [&](const Progress&) { stall.end(); };
  const auto fall_silent = [&] {
    wait_until([&] { return stall_outside_the_core(); });
    wait_until(terminal, Readiness::kStale);
  };
  EXPECT_FALSE(commits_after(fall_silent, wait));
  stall.end();
}

TEST_F(LastCheck, RefusesValuesThatASnapshotHasOvertaken) {
  EXPECT_FALSE(commits_after([&] {
    const std::uint64_t present = terminal.pin().read(moving_bids(), kPatience).stamp.version;
    wait_until([&] { return terminal.pin().read(moving_bids(), kPatience).stamp.version > present; });
  }));
}

TEST_F(LastCheck, LetsAnOpenSnapshotStayBehindAnother) {
  const Snapshot earlier = terminal.pin();
  const std::uint64_t version = earlier.read(moving_bids(), kPatience).stamp.version;
  wait_until([&] { return terminal.pin().read(moving_bids(), kPatience).stamp.version != version; });
  expect_bids_at(earlier.read(moving_bids(), kPatience), version);
}

TEST_F(LastCheck, SnapshotsNeitherOvertakeNorStarveSlowCalls) {
  std::vector<Stamp> pinned;
  std::jthread snapshots([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      terminal.with_snapshot(
          [&](const Snapshot& snapshot) { pinned.push_back(snapshot.read(moving_bids(), kPatience).stamp); },
          kPatience);
    }
  });
  const auto slow_function = [&](Transaction& transaction) {
    wait_for_version(terminal, transaction.read(moving_bids()).stamp.version + 1);
  };
  std::vector<Stamp> slow;
  for (int round = 0; round < 8; ++round) {
    slow.push_back(terminal.read(moving_bids(2500), kPatience).stamp);
    slow.push_back(terminal.transact(slow_function, kPatience));
  }
  snapshots = {};
  for (const Stamp& later : slow) {
    EXPECT_TRUE(std::ranges::none_of(pinned, [&](const Stamp& earlier) {
      return earlier.given < later.given && earlier.version > later.version;
    })) << later.version;
  }
}

TEST_F(LastCheck, RefusesValuesThatHaveGrownOlderThanTwoCycles) {
  EXPECT_FALSE(commits_after([&] { std::this_thread::sleep_for(2 * terminal.status().cycle); }));
}

}  // namespace
}  // namespace kestrel::client_testing
