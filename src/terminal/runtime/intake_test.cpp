#include <thread>

#include "terminal/runtime/local_drops.h"
#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

/// A terminal on a feed that runs by itself, behind a buffer like a socket's.
class BufferedAir : public testing::Test {
 public:
  struct Buffer final : PacketSource {
    explicit Buffer(BufferedAir& whole) : test(whole) {}
    void drain(const PacketSink& sink) override { test.drain(sink, false); }
    void drain_reports(const PacketSink& sink) override {
      if (test.strays) sink({Bytes(100, 1), BootClock::now()});  // As a page of another line or feed.
      test.drain(sink, test.reports_apart);
    }
    void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override {
      // Its pages take long enough for a caller to come.
      for (const auto end = Wait::Clock::now() + 20ms; test.slow_pages && Wait::Clock::now() < end;) {
        std::this_thread::yield();
        if (!stop()) continue;
        ++test.drains_cut_short;
        return;
      }
      drain(sink);
    }
    [[nodiscard]] std::size_t capacity() const override { return 100'000; }
    BufferedAir& test;
  };

  void run_feed(const std::stop_token& stop) {
    const auto source = feed.options().wrap_source(nullptr);
    for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      const std::lock_guard lock(mutex);
      source->drain([&](const Packet& packet) {
        buffer.emplace_back(Bytes(packet.bytes.begin(), packet.bytes.end()), packet.arrival);
      });
    }
  }

  void drain(const PacketSink& sink, bool reports_alone) {
    std::unique_lock lock(mutex);
    if (only_callers && gettid() != getpid()) return;
    auto packets = std::exchange(buffer, {});
    if (reports_alone) {
      const auto rest = std::ranges::stable_partition(packets, wire::is_for_second_port, &Arrived::first);
      buffer.assign(rest.begin(), rest.end());
      packets.erase(rest.begin(), rest.end());
    }
    ++(reports_alone ? drains_of_reports : whole_drains);
    auto [stall, stalls] = reports_alone ? decltype(next_stalls)() : std::exchange(next_stalls, {});
    lock.unlock();
    for (const auto& packet : packets) {
      sink({packet.first, packet.second});
      if (!wire::is_report_packet(packet.first) && stalls-- > 0) std::this_thread::sleep_for(stall);
    }
  }

  /// Keeps the air from the terminal, and then gives it all in a drain that loses the processor for `stall`
  /// after each of its first so many pages.
  void hold_up(Duration pause, Duration stall, int stalls = 1) {
    only_callers = true;
    std::this_thread::sleep_for(pause);
    wait_until([&] {
      const std::lock_guard lock(mutex);
      return std::ranges::count(buffer, false, [](const Arrived& each) {
               return wire::is_report_packet(each.first);
             }) > stalls;
    });
    {
      const std::lock_guard lock(mutex);
      next_stalls = {stall, stalls};
      only_callers = false;
    }
    wait_until([&] {
      const std::lock_guard lock(mutex);
      return next_stalls.second == 0;
    });
  }

  TestFeed feed;
  std::mutex mutex;
  using Arrived = std::pair<Bytes, BootTime>;
  std::vector<Arrived> buffer;
  std::atomic<bool> reports_apart = false;
  std::atomic<bool> strays = false;
  std::atomic<int> drains_of_reports = 0;
  std::atomic<int> whole_drains = 0;
  std::atomic<bool> slow_pages = false;
  std::atomic<int> drains_cut_short = 0;
  std::atomic<bool> only_callers = false;
  std::pair<Duration, int> next_stalls;
  std::jthread sender{std::bind_front(&BufferedAir::run_feed, this)};
  Terminal terminal{feed.file(), {.wrap_source = [this](auto) { return std::make_unique<Buffer>(*this); }}};
};

TEST_F(BufferedAir, AnAnswerTakesInTheReportsThatTheReceiverHasNot) {
  const Watch watch = terminal.watch(moving_bids());
  const std::uint64_t before = watch.read(kPatience).stamp.version;
  only_callers = true;
  const auto deadline = Wait::Clock::now() + 20s;
  for (std::uint64_t version = 0; version < before + 20;) {
    const Answer answer = watch.read(Wait(deadline - Wait::Clock::now()));
    version = answer.stamp.version;
    expect_bids_at(answer, version);
  }
}

TEST_F(BufferedAir, CallersLeaveThePagesInASourceThatKeepsTheReportsApart) {
  reports_apart = true;
  const Watch watch = terminal.watch(moving_bids());
  const std::uint64_t before = watch.read(kPatience).stamp.version;
  {
    const std::lock_guard lock(mutex);
    only_callers = true;
    whole_drains = 0;
  }
  const auto deadline = Wait::Clock::now() + 20s;
  while (watch.read(Wait(deadline - Wait::Clock::now())).stamp.version < before + 20) continue;
  EXPECT_GT(drains_of_reports, 0);
  EXPECT_EQ(whole_drains, 0);
}

TEST_F(BufferedAir, PagesAreDrainedWhateverElseComesWithTheReports) {
  reports_apart = strays = true;
  wait_until([&] { return drains_of_reports > 2; });
  const int before = whole_drains;
  wait_until([&] { return whole_drains > before + 2 || drains_of_reports > 500; });
  EXPECT_GT(whole_drains, before + 2);
}

TEST_F(BufferedAir, ADrainOfPagesGivesWayToCallersButNotForEver) {
  reports_apart = true;
  const Watch watch = terminal.watch(moving_bids());
  std::ignore = watch.read(kPatience);
  slow_pages = true;
  const auto read_until = [&](const std::function<bool()>& done) {
    for (const auto deadline = Wait::Clock::now() + 20s; !done() && Wait::Clock::now() < deadline;) {
      const Answer answer = watch.read(kPatience);
      expect_bids_at(answer, answer.stamp.version);
    }
    return done();
  };
  ASSERT_TRUE(read_until([&] { return drains_cut_short > 0; }));
  const int before = whole_drains;
  EXPECT_TRUE(read_until([&] { return whole_drains > before + 2; }));
}

TEST_F(BufferedAir, RepairReachesATerminalWhoseReportsComeApart) {
  reports_apart = true;
  const Watch watch = terminal.watch(moving_bids());
  const std::uint64_t before = watch.read(kPatience).stamp.version;
  feed.deaf = true;
  const auto deadline = Wait::Clock::now() + 20s;
  while (terminal.status().reading("gaps") == 0) ASSERT_LT(Wait::Clock::now(), deadline);
  feed.deaf = false;
  const Answer answer = watch.read(kPatience);
  EXPECT_GT(answer.stamp.version, before);
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_EQ(terminal.status().reading("gaps_abandoned"), 0);
}

class LateTerminal : public BufferedAir, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ReportsApart, LateTerminal, testing::Bool());

TEST_P(LateTerminal, KeepsItsPages) {
  reports_apart = GetParam();
  std::ignore = terminal.read(moving_bids(), kPatience);
  hold_up(2s, 400ms);
  // The count of drops is renewed twice a second.
  const Watch watch = terminal.watch(moving_bids());
  const Timestamp after = watch.read(kPatience).stamp.time + 1s;
  wait_until([&] { return watch.next(kPatience).value().answer.value_or(Answer{}).stamp.time >= after; });
  EXPECT_EQ(terminal.status().reading("local_drops"), 0);
}

TEST_F(BufferedAir, ATerminalThatCannotKeepUpDropsPagesAndKeepsEveryReport) {
  const std::uint64_t before = terminal.read(moving_bids(), kPatience).stamp.version;
  hold_up(2s, 200ms, 16);
  const auto deadline = Wait::Clock::now() + 20s;
  while (terminal.status().reading("local_drops") == 0) {
    ASSERT_LT(Wait::Clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(terminal.status().warnings,
              testing::Contains(testing::HasSubstr("this machine has lately dropped")));
  const Answer answer = terminal.read(moving_bids(), kPatience);
  EXPECT_GT(answer.stamp.version, before);
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_EQ(terminal.status().reading("gaps_abandoned"), 0);
}

TEST(LocalDrops, AreNotCalledAWeakSignal) {
  Progress progress{Readiness::kStale, Cause::kWeakSignal, "the signal is too weak"};
  runtime::blame_this_machine(progress);
  EXPECT_EQ(progress.cause, Cause::kGap);
  EXPECT_EQ(progress.reason, runtime::kLocalDropsWarning);
}

}  // namespace
}  // namespace kestrel::client_testing
