#include "terminal/runtime/page_backlog.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

/// What a terminal's machine and its callers do to it.
struct Conditions {
  std::uint64_t seed = 1;
  Duration between_pages = 1ms;
  std::size_t bytes_elsewhere = 0;
  double load = 0.03;          ///< What the pages need, of the processor time that it gets between stalls.
  double skimming_cost = 0.5;  ///< As a share of that.
  double stalled_share = 0;
  Duration longest_stall = 300ms;
  Duration callers_hold{};  ///< If set, a caller always waits, and has the core for this long between turns.
};

/// Drives a backlog as the intake does, in simulated time.
class BackloggedTerminal {
 public:
  static constexpr Duration kTurn = 250ms;

  explicit BackloggedTerminal(const Conditions& start) : conditions(start), random_(start.seed) {}

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      take_turn(kTurn);
      if (conditions.callers_hold > 0s) {
        take_turn(std::nullopt);
        spend(conditions.callers_hold);
      } else if (backlog.empty()) {
        spend(kTurn);
      }
    }
  }
  void take_turn(std::optional<Duration> length) {
    const Instant began = now_;
    backlog.begin({.now = [this] { return now_; },
                   .is_awaited = [this] { return conditions.callers_hold > 0s; },
                   .take = std::bind_front(&BackloggedTerminal::take, this),
                   .shed = [this](Shedding now) { most_shed = std::max(most_shed, shedding = now); },
                   .length = length});
    const Bytes page(1400);
    for (; next_page_ <= began; next_page_ += conditions.between_pages, ++offered) {
      spend(cost() / 20);
      backlog.offer(page, next_page_, conditions.bytes_elsewhere);
      most_bytes = std::max(most_bytes, backlog.bytes());
      EXPECT_TRUE(backlog.dropped() == 0 || most_shed == Shedding::kUnwantedPages);
    }
    backlog.work();
    longest_turn = std::max(longest_turn, now_ - began);
  }
  void spend(Duration work) {
    now_ += work;
    for (; conditions.stalled_share > 0 && now_ > next_stall_;) {
      const Duration stall = conditions.longest_stall * std::uniform_int_distribution(1, 100)(random_) / 100;
      now_ += stall;
      const double mean = seconds(conditions.longest_stall) / 2 * (1 / conditions.stalled_share - 1);
      next_stall_ += stall + from_seconds(std::uniform_real_distribution(0.0, 2 * mean)(random_));
    }
  }
  [[nodiscard]] double taken_share() const {
    return static_cast<double>(taken) / static_cast<double>(offered);
  }

  Conditions conditions;
  PageBacklog backlog;
  std::size_t offered = 0;
  std::size_t taken = 0;
  std::size_t holes = 0;
  std::size_t most_bytes = 0;
  std::size_t skimmed = 0;
  Shedding shedding = Shedding::kNothing;
  Shedding most_shed = Shedding::kNothing;
  Duration longest_turn{};
  Duration oldest_taken{};

 private:
  [[nodiscard]] Duration cost() const {
    return from_seconds(seconds(conditions.between_pages) * conditions.load);
  }
  void take(ByteView, Instant arrival) {
    EXPECT_GT(arrival, last_taken_);
    holes += taken++ > 0 && arrival - last_taken_ > conditions.between_pages ? 1 : 0;
    last_taken_ = arrival;
    oldest_taken = std::max(oldest_taken, now_ - arrival);
    const bool skims = shedding == Shedding::kUnwantedPages;
    skimmed += skims ? 1 : 0;
    spend(from_seconds(seconds(cost()) * (skims ? conditions.skimming_cost : 1)) - cost() / 20);
  }

  std::mt19937_64 random_;
  Instant now_{1h};
  Instant next_page_ = now_;
  Instant next_stall_ = now_;
  Instant last_taken_;
};

TEST(PageBacklog, StallsShedNothingWhileThereIsTimeBetweenThem) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    BackloggedTerminal terminal({.seed = seed,
                                 .load = seed % 2 == 0 ? 0.03 : 0.2,
                                 .stalled_share = 0.25,
                                 .longest_stall = seed % 3 == 0 ? 5s : 300ms});
    terminal.run(100s);
    EXPECT_EQ(terminal.most_shed, Shedding::kNothing);
    EXPECT_EQ(terminal.backlog.dropped(), 0);
    EXPECT_EQ(terminal.holes, 0);
    EXPECT_GT(terminal.taken_share(), 0.95);
  }
}

TEST(PageBacklog, APauseWithPagesWaitingShedsNothing) {
  BackloggedTerminal terminal({});
  terminal.spend(200ms);
  terminal.take_turn(std::nullopt);
  EXPECT_EQ(terminal.taken, 0) << "a caller leaves the pages";
  terminal.spend(30s);
  terminal.run(2s);
  EXPECT_EQ(terminal.taken, terminal.offered);
  EXPECT_EQ(terminal.most_shed, Shedding::kNothing);
}

TEST(PageBacklog, SharesItsRoomWithOtherPacketsThatWait) {
  BackloggedTerminal terminal({.between_pages = 100us, .bytes_elsewhere = PageBacklog::kMostBytes - 100'000});
  terminal.spend(500ms);
  terminal.take_turn(std::nullopt);
  EXPECT_LE(terminal.most_bytes, 100'000);
  EXPECT_EQ(terminal.backlog.dropped(), 0);
}

TEST(PageBacklog, ASlowProcessorThatSufficesShedsNothing) {
  BackloggedTerminal terminal({.load = 0.95});
  terminal.run(60s);
  EXPECT_LT(terminal.most_shed, Shedding::kUnwantedPages);
}

TEST(PageBacklog, ASpellOfOverloadIsMadeUp) {
  BackloggedTerminal terminal({.load = 1.5});
  terminal.run(2s);
  terminal.conditions.load = 0.5;
  terminal.run(10s);
  EXPECT_EQ(terminal.most_shed, Shedding::kSpareWork);
  EXPECT_EQ(terminal.shedding, Shedding::kNothing);
}

TEST(PageBacklog, CallersDoNotPutATerminalBehind) {
  for (const Duration hold : {1ms, 20ms, 200ms}) {
    BackloggedTerminal terminal({.load = 0.3, .callers_hold = hold});
    terminal.run(30s);
    EXPECT_EQ(terminal.most_shed, Shedding::kNothing);
    EXPECT_GT(terminal.taken_share(), 0.95);
    EXPECT_LE(terminal.longest_turn, hold * 3 / 2) << "nor do the pages keep the callers out";
  }
}

TEST(PageBacklog, DropsNothingWhileSkimmingSuffices) {
  for (const double load : {1.1, 1.3, 1.6}) {
    SCOPED_TRACE(load);
    BackloggedTerminal terminal({.load = load});
    terminal.run(100s);
    EXPECT_EQ(terminal.backlog.dropped(), 0);
    const double needed = (1 - 1 / load) / (1 - terminal.conditions.skimming_cost);
    EXPECT_NEAR(static_cast<double>(terminal.skimmed) / static_cast<double>(terminal.taken), needed, 0.1);
    terminal.conditions.load = 0.5;
    terminal.run(5s);
    EXPECT_EQ(terminal.shedding, Shedding::kNothing);
  }
}

TEST(PageBacklog, WorseOverloadCostsPagesInProportionAndNeverTheReportsTurn) {
  for (const Duration between_pages : {Duration(100us), Duration(2ms)}) {
    for (const double load : {2.5, 4.0, 8.0}) {
      SCOPED_TRACE(load);
      BackloggedTerminal terminal({.between_pages = between_pages, .load = load});
      terminal.run(30s);
      EXPECT_GT(terminal.taken_share(), 1 / load);
      EXPECT_GT(terminal.backlog.dropped(), 0);
      EXPECT_LE(terminal.holes, 60) << "they go in long runs";
      EXPECT_LE(terminal.most_bytes, PageBacklog::kMostBytes + 2000);
      EXPECT_LT(terminal.oldest_taken, 3s);
      if (between_pages > 1ms) {
        EXPECT_LT(terminal.longest_turn, 2 * BackloggedTerminal::kTurn);
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::runtime
