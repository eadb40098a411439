#include "lab/workload/generate/workload.h"

#include <gtest/gtest.h>
#include <unistd.h>
#include <zstd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>
#include <utility>

namespace kestrel::lab::generate {
namespace {

using nlohmann::json;

class Workload : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void write(const std::string& name, int seconds) {
    Scenario scenario = scenarios().at(name);
    scenario.scale = 0.02;
    scenario.seconds = seconds;
    scenario.tail_seconds = 5;
    scenario.terminals = 10;
    write_workload(scenario, folder_);
  }

  [[nodiscard]] std::string contents(const std::string& name) const {
    return (std::ostringstream() << std::ifstream(folder_ / name).rdbuf()).str();
  }

  [[nodiscard]] std::vector<std::string> lines(const std::string& name) const {
    std::vector<std::string> all;
    std::ifstream file(folder_ / name);
    for (std::string line; std::getline(file, line);) all.push_back(line);
    return all;
  }

  [[nodiscard]] std::vector<std::string> column(std::size_t position) const {
    std::vector<std::string> cells;
    for (const std::string& line : lines("records.csv")) {
      std::istringstream row(line);
      std::string& cell = cells.emplace_back();
      for (std::size_t at = 0; at <= position; ++at) std::getline(row, cell, ',');
    }
    return {cells.begin() + 1, cells.end()};
  }

 private:
  std::filesystem::path folder_ = testing::TempDir() + "workload-" + std::to_string(getpid());
};

TEST_F(Workload, MarketRecordsAreDistinctAndNoEasierThanRealOnes) {
  write("market", 1);
  int width = 0;
  const json schema = json::parse(contents("schema.json"));
  for (const json& field : schema["fields"]) width += field["width"].get<int>();
  EXPECT_EQ(width, 200);
  EXPECT_TRUE(std::ranges::is_sorted(column(0)));
  for (const std::size_t position : {0, 1, 2}) {
    const std::vector<std::string> cells = column(position);
    EXPECT_EQ(std::set(cells.begin(), cells.end()).size(), 40'000U);
  }
  const std::string csv = contents("records.csv");
  std::string packed(ZSTD_compressBound(csv.size()), '\0');
  EXPECT_GE(ZSTD_compress(packed.data(), packed.size(), csv.data(), csv.size(), 12), 55U * 40'000);
}

TEST_F(Workload, UpdatesKeepTheRateStampEveryRecordAndDeleteOnlyListedKeys) {
  write("churn", 55);
  const std::vector<std::string> keys = column(0);
  std::set<std::string> listed(keys.begin(), keys.end());
  std::size_t updates = 0;
  for (const std::string& line : lines("updates.jsonl")) {
    const json batch = json::parse(line);
    const json sets = batch.value("set", json::object());
    for (const auto& [key, fields] : sets.items()) {
      ASSERT_TRUE(fields.contains("exchange_time"));
      ASSERT_EQ(listed.insert(key).second, fields.contains("isin"));
    }
    for (const json& key : batch.value("delete", json::array())) ASSERT_EQ(listed.erase(key), 1U);
    updates += sets.size() + batch.value("delete", json::array()).size();
  }
  EXPECT_NEAR(static_cast<double>(updates), 400 * 60, 600);
}

TEST_F(Workload, EqualSeedsGiveEqualFiles) {
  write("dependent", 10);
  const std::string first = contents("updates.jsonl") + contents("reads.jsonl");
  write("dependent", 10);
  EXPECT_TRUE(first == contents("updates.jsonl") + contents("reads.jsonl"));
}

TEST_F(Workload, HostileReadsAreInTimeOrderAndNameWholePortfolios) {
  write("hostile", 30);
  int previous_ms = 0;
  for (const std::string& line : lines("reads.jsonl")) {
    const json read = json::parse(line);
    ASSERT_GE(read["at_ms"], std::exchange(previous_ms, read["at_ms"]));
    ASSERT_EQ(read["symbols"].get<std::set<std::string>>().size(), 500U);
  }
  EXPECT_GT(previous_ms, 25'000);
}

}  // namespace
}  // namespace kestrel::lab::generate
