// Every call of the library that waits, against every way to end a wait. The other interfaces have their
// table in tests/end_to_end/test_waiting_calls.py.
#include <future>

#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

struct WaitingCall {
  const char* name;
  std::function<void(Terminal&, const Wait&)> call;
  bool throws_at_deadline = true;  ///< Otherwise it gives nothing.
};

const std::vector<WaitingCall>& waiting_calls() {
  static const std::vector<WaitingCall> kCalls = {
      {"Read",
       [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.read(moving_bids(), wait); }},
      {"Prefix",
       [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.read({.prefix = "K"}, wait); }},
      {"Scan", [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.scan_all({}).next(wait); }},
      {"Feed", [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.feed(wait); }},
      {"Transact",
       [](Terminal& terminal, const Wait& wait) {
         terminal.transact([](Transaction& reads) { reads.read(moving_bids()); }, wait);
       }},
      {"EmptyTransact",
       [](Terminal& terminal, const Wait& wait) { terminal.transact([](Transaction&) {}, wait); }},
      {"PinnedRead",
       [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.pin().read(moving_bids(), wait); }},
      {"PinnedScan",
       [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.pin().scan_all({}).next(wait); }},
      {"ReadAtATime",
       [](Terminal& terminal, const Wait& wait) {
         std::ignore = terminal.pin(std::chrono::system_clock::now() + 1h).read(moving_bids(), wait);
       }},
      {"WithSnapshot",
       [](Terminal& terminal, const Wait& wait) {
         terminal.with_snapshot(
             [](const Snapshot& snapshot) { std::ignore = snapshot.read(moving_bids(), 24h); }, wait);
       }},
      {"ScanWithSnapshot",
       [](Terminal& terminal, const Wait& wait) {
         terminal.with_snapshot(
             [](const Snapshot& snapshot) { std::ignore = snapshot.scan_all({}).next(24h); }, wait);
       }},
      {"WatchRead",
       [](Terminal& terminal, const Wait& wait) { std::ignore = terminal.watch(moving_bids()).read(wait); }},
      {"WatchNext",
       [](Terminal& terminal, const Wait& wait) {
         for (const Watch watch = terminal.watch(moving_bids()); watch.next(wait);) continue;
       },
       false},
      {"Events",
       [](Terminal& terminal, const Wait& wait) {
         for (EventStream events = terminal.events(); !events.next(wait).empty();) continue;
       },
       false},
  };
  return kCalls;
}

class WaitingCalls : public testing::TestWithParam<WaitingCall> {
 public:
  /// Starts the call, sees that it waits, and then has it ended.
  void expect_cancelled_by(const std::function<void()>& end) {
    auto call = std::async(std::launch::async, [&] {
      GetParam().call(*terminal, {kPatience, stop.get_token()});
    });
    EXPECT_EQ(call.wait_for(100ms), std::future_status::timeout);
    end();
    EXPECT_EQ(call.wait_for(kPatience / 2), std::future_status::ready);
    EXPECT_THROW(call.get(), Cancelled);
  }

  void SetUp() override {
    feed.deaf = true;
    terminal = std::make_unique<Terminal>(feed.file(), feed.options());
  }

  TestFeed feed;
  std::unique_ptr<Terminal> terminal;
  std::stop_source stop;
};

TEST_P(WaitingCalls, EndAtTheirDeadline) {
  for (const auto timeout : {0ms, 100ms}) {
    const Wait wait(timeout);
    bool threw = false;
    try {
      GetParam().call(*terminal, wait);
    } catch (const Unavailable&) {
      threw = true;
    }
    EXPECT_EQ(threw, GetParam().throws_at_deadline);
    EXPECT_GE(Wait::Clock::now(), wait.deadline);
    EXPECT_LT(Wait::Clock::now(), wait.deadline + kPatience / 2);
  }
}

TEST_P(WaitingCalls, EndWhenAStopIsRequested) {
  expect_cancelled_by([&] { stop.request_stop(); });
}

TEST_P(WaitingCalls, EndWhenTheTerminalCloses) {
  expect_cancelled_by([&] { terminal->close(); });
}

INSTANTIATE_TEST_SUITE_P(Library, WaitingCalls, testing::ValuesIn(waiting_calls()),
                         [](const auto& row) { return row.param.name; });

}  // namespace
}  // namespace kestrel::client_testing
