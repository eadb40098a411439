#include <gtest/gtest.h>

#include <fstream>

#include "base/os/scratch_folder.h"
#include "lab/measure/grid/answer_check.h"
#include "lab/measure/grid/row.h"
#include "lab/measure/grid/table.h"

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;

std::vector<Cell> cells_called(const std::vector<std::string>& patterns, bool crossed = false) {
  return choose_cells(patterns, crossed);
}

Settings small(double slowdown) {
  return {.scale = 0.02, .reads = 50, .terminals = 2, .snapshots = 2, .seconds = 15, .slowdown = slowdown};
}

TEST(Grid, CellsAreChosenByTheFirstPartsOfTheirNamesOrByWildcards) {
  EXPECT_EQ(cells_called({"wide/heavy"}).size(), 1);
  EXPECT_EQ(cells_called({"wide/heavy"}, true).size(), 12);
  EXPECT_EQ(cells_called({"*/burst/fade-500ms"}).front().name(), "market/burst/fade-500ms");
  EXPECT_THROW(cells_called({"wide", "wid"}), InputError);
}

TEST(Grid, TheFloorIsZeroIfTheMarketFitsAndGrowsWithTheReports) {
  EXPECT_EQ(cells_called({"market/heavy"}).front().floor_s(), 0);
  EXPECT_NEAR(cells_called({"sealed/steady/clear"}).front().floor_s(), (350.5 - 64 + 7) / (5 - 1.784), 0.01);
  EXPECT_NEAR(cells_called({"sealed/heavy"}).front().floor_s(), (350.5 - 64 + 7) / (5 - 2.676), 0.01);
}

TEST(Grid, EveryReadIsAnsweredAndCheckedAndOnlyDeafTimeLeavesTheListeningWait) {
  const std::vector<Cell> cells = cells_called({"wide/steady/clear", "wide/steady/bursts-20ms"});
  const std::vector<check::Result> results = play_row(cells, small(0), one_by_one);
  for (const check::Result& result : results) {
    EXPECT_EQ(result["violations"], 0);
    EXPECT_EQ(result["wait_s"]["all"]["count"], 50);
    EXPECT_LT(result["wait_s"]["all"]["max"], check::Histogram::kEndless);
    EXPECT_GT(result["answers_checked"], 50);
    EXPECT_EQ(result["terminals"]["longest_between_drains_s"], 0.025);
  }
  const auto from_power_on = [&](std::size_t cell, const char* kind) {
    return results[cell][kind]["power_on_records"]["max"].get<double>();
  };
  EXPECT_EQ(from_power_on(0, "listening_wait_s"), from_power_on(0, "wait_s"));
  EXPECT_LT(from_power_on(1, "listening_wait_s"), from_power_on(1, "wait_s"));
  EXPECT_NE(table_line(results[1]).find("wide/steady/bursts-20ms"), std::string::npos);
}

TEST(Grid, ATerminalThatCannotKeepUpIsLateAndLosesPackets) {
  Settings settings = small(100);
  settings.patience_s = 1;
  const check::Result result = play_row(cells_called({"wide/steady/clear"}), settings, one_by_one).front();
  EXPECT_GT(result["terminals"]["packets_lost_by_lateness"], 0);
  EXPECT_GT(result["wait_s"]["new_prices"]["p50"], 1);
  EXPECT_EQ(result["violations"], 0);
}

/// The record "A" has the price 1 in version 0, and 2 in version 1.
class GridAnswers : public testing::Test {
 protected:
  static recording::Answered answer(Version version, std::int64_t price, recording::Step step = {}) {
    recording::Answered answered{.step = step, .version = version};
    answered.add(workload::digest_listed(workload::digest_text("A")) +
                 workload::digest_field(1, workload::digest_number(price, 0)));
    return answered;
  }

  static std::uint64_t violations_in(const std::vector<std::string>& keys,
                                     std::vector<recording::Answered> steps) {
    const os::ScratchFolder folder;
    std::ofstream(folder.path() / "schema.json")
        << R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "price", "type": "int"}]})";
    std::ofstream(folder.path() / "records.csv") << "k,price\nA,1\n";
    std::ofstream(folder.path() / "updates.jsonl")
        << R"({"at_ms": 10, "set": {"A": {"price": "2"}}})" << '\n';
    const std::deque<recording::Portfolio> portfolios = {{.keys = keys, .fields = {1}}};
    const ReadRecord read{.steps = std::move(steps)};
    Verdict verdict;
    AnswerCheck check(portfolios);
    check.add(read, verdict);
    check.run(folder.path(), std::array<Duration, 2>{0ms, 25ms});
    return verdict.violations;
  }
};

TEST_F(GridAnswers, MustHaveTheValuesOfTheirOwnVersion) {
  EXPECT_EQ(violations_in({"A"}, {answer(1, 2), answer(0, 1)}), 0);
  EXPECT_EQ(violations_in({"A"}, {answer(1, 1)}), 1);
  EXPECT_EQ(violations_in({"A"}, {answer(0, 2)}), 1);
  EXPECT_EQ(violations_in({"A"}, {answer(2, 2)}), 1);
}

TEST_F(GridAnswers, OfOneSnapshotMustHaveOneVersion) {
  using enum recording::Step;
  EXPECT_EQ(violations_in({"A", "A"}, {answer(0, 1, kFirst), answer(0, 1, kSecond)}), 0);
  EXPECT_EQ(violations_in({"A", "A"}, {answer(0, 1, kFirst), answer(1, 2, kSecond)}), 1);
}

}  // namespace
}  // namespace kestrel::lab::grid
