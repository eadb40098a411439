#include <thread>

#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

/// A terminal on a feed that runs by itself, behind a buffer like a socket's.
class BufferedAir : public testing::Test {
 public:
  struct Buffer final : PacketSource {
    explicit Buffer(BufferedAir& whole) : test(whole) {}
    void drain(const PacketSink& sink) override { test.drain(sink); }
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

  void drain(const PacketSink& sink) {
    std::unique_lock lock(mutex);
    if (only_callers && gettid() != getpid()) return;
    const auto packets = std::exchange(buffer, {});
    const Duration stall = std::exchange(next_stall, {});
    lock.unlock();
    for (const auto& packet : packets) {
      sink({packet.first, packet.second});
      if (&packet == &packets.front()) std::this_thread::sleep_for(stall);
    }
  }

  /// Keeps the air from the terminal, and then gives it all in a drain that loses the processor for `stall`.
  void hold_up(Duration pause, Duration stall) {
    only_callers = true;
    std::this_thread::sleep_for(pause);
    std::unique_lock lock(mutex);
    next_stall = stall;
    only_callers = false;
    while (next_stall != Duration::zero()) {
      lock.unlock();
      std::this_thread::sleep_for(1ms);
      lock.lock();
    }
  }

  TestFeed feed;
  std::mutex mutex;
  std::vector<std::pair<Bytes, BootTime>> buffer;
  std::atomic<bool> only_callers = false;
  Duration next_stall{};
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

TEST_F(BufferedAir, ALateTerminalDropsPagesAndKeepsEveryReport) {
  const std::uint64_t before = terminal.read(moving_bids(), kPatience).stamp.version;
  hold_up(2s, 150ms);
  const auto deadline = Wait::Clock::now() + 20s;
  while (terminal.status().reading("local_drops") == 0) {
    ASSERT_LT(Wait::Clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  const Answer answer = terminal.read(moving_bids(), kPatience);
  EXPECT_GT(answer.stamp.version, before);
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_EQ(terminal.status().reading("gaps_abandoned"), 0);
}

}  // namespace
}  // namespace kestrel::client_testing
