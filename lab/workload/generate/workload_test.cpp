#include "lab/workload/generate/workload.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>
#include <zstd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>
#include <utility>

#include "lab/parallel.h"
#include "lab/workload/digest.h"
#include "lab/workload/generate/consolidated.h"
#include "lab/workload/generate/fades.h"

namespace kestrel::lab::generate {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

class Workload : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void write(const std::string& name, int seconds, bool updates_file = false) {
    Scenario scenario = scenarios().at(name);
    scenario.updates_file = updates_file;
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

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }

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

// Figures are compared across releases on these files. Add a workload in place of changing one.
TEST_F(Workload, TheWorkloadsThatHaveTargetsAreFrozen) {
  const std::map<std::string, std::string> frozen = {
      {"market", "697b92d39025ab25"},   {"wide", "8239f0ec4c57c66b"},  {"storm", "ddcfc3dcd14b23d0"},
      {"registry", "0cabe83fc6e50ca6"}, {"burst", "d76e3ff6126dc4e6"}, {"brief", "8b09ed7bda35d026"},
      {"sealed", "965495efdddd5ada"},   {"memo", "61fd53e9f7cf26eb"},  {"memo-ragged", "b4ffb937e6fd60b3"}};
  for (const auto& [name, expected] : frozen) {
    write(name, name == "burst" ? 90 : 60);
    workload::Digest digest = 0;
    for (const char* file :
         {"schema.json", "records.csv", "updates.jsonl", "reads.jsonl", "popularity.csv", "link.json"})
      digest = workload::combine(workload::digest_text(contents(file)), digest);
    EXPECT_EQ(fmt::format("{:016x}", digest), expected) << name;
  }
}

workload::Digest digest_of(const workload::UpdateBatch& batch) {
  workload::Digest digest = batch.at.count();
  const auto add = [&digest](std::string_view text) {
    digest = workload::combine(workload::digest_text(text), digest);
  };
  for (const workload::UpdateBatch::Set& set : batch.sets) {
    add(set.key);
    for (const auto& [name, value] : set.fields) {
      add(name);
      add(value);
    }
  }
  std::ranges::for_each(batch.deletions, add);
  return digest;
}

/// The last line is read first, and on any thread.
workload::Digest digest_of(const workload::Updates& updates) {
  std::atomic<workload::Digest> sum = 0;
  for_each_number(updates.lines().size(), [&](std::size_t number) {
    workload::UpdateBuffer buffer;
    const std::size_t line = updates.lines().size() - 1 - number;
    sum += workload::combine(digest_of(updates.read(line, buffer)), line);
  });
  return sum;
}

// It is one test, because each making of the market takes seconds.
TEST_F(Workload, ConsolidatedIsFrozenAndHasTheShapeOfItsTarget) {
  write("consolidated", 87);
  const auto updates = open_updates(folder());
  workload::Digest digest = digest_of(*updates);
  for (const char* file :
       {"schema.json", "records.csv", "reads.jsonl", "popularity.csv", "link.json", "channels.json"})
    digest = workload::combine(workload::digest_text(contents(file)), digest);
  EXPECT_EQ(fmt::format("{:016x}", digest), "cc1989afbe1f8e8a");

  const std::vector<std::string> keys = column(0);
  EXPECT_EQ(keys.size(), 400'000U);
  EXPECT_EQ(std::ranges::adjacent_find(keys, std::greater_equal()), keys.end());
  std::map<std::string, std::size_t> sizes;
  for (const std::string& key : keys) ++sizes[key.substr(0, 1)];
  EXPECT_EQ(sizes.size(), 16U);
  const json groups = json::parse(contents("channels.json"))["terminals"];
  for (std::size_t group = 0; group < 5; ++group) {
    std::size_t heard = 0;
    for (const json& channel : groups[group]["channels"]) heard += sizes.at(channel);
    EXPECT_LE(heard, group < 4 ? 80'000U : 400'000U);
    EXPECT_EQ(groups[group]["cache_bytes"], group < 4 ? 1'280'000 : 12'800'000);
  }
  for (const std::string& line : lines("reads.jsonl")) {
    const json read = json::parse(line);
    std::set<json> spanned;
    for (const json& key : read["symbols"]) spanned.insert(key.get<std::string>().substr(0, 1));
    const auto heard = groups[read["terminal"].get<std::size_t>() / 2]["channels"].get<std::set<json>>();
    ASSERT_TRUE(spanned.size() > 1 && std::ranges::includes(heard, spanned)) << line;
  }

  for (const auto& [from, busy, rate] :
       {std::tuple(0s, 'D', 20'000), {50s, 'K', 20'000}, {85s, 'H', 60'000}}) {
    double all = 0;
    double in_busy = 0;
    std::size_t largest = 0;
    workload::UpdateBuffer buffer;
    for (std::size_t line = 0; line < updates->lines().size(); ++line) {
      if (updates->lines()[line].at < from || updates->lines()[line].at >= from + 5s) continue;
      const workload::UpdateBatch& batch = updates->read(line, buffer);
      ASSERT_EQ(batch.records(), updates->lines()[line].records);
      all += static_cast<double>(batch.records());
      for (const workload::UpdateBatch::Set& set : batch.sets) in_busy += set.key.starts_with(busy) ? 1 : 0;
      largest = std::max(largest, batch.records());
    }
    EXPECT_NEAR(all / 5, rate, 200);
    EXPECT_GT(in_busy / all, 0.5);
    EXPECT_GE(largest, 1000U);
  }
}

TEST_F(Workload, ConsolidatedHasTheSameUpdatesInAFile) {
  write("consolidated", 1, true);
  const workload::Digest written = digest_of(*open_updates(folder()));
  ASSERT_TRUE(std::filesystem::remove(folder() / "updates.jsonl"));
  EXPECT_EQ(digest_of(*open_updates(folder())), written);
}

TEST_F(Workload, BriefRecordsCompressToAboutHalfAndAnUpdateRewritesAQuarter) {
  write("brief", 5);
  const json schema = json::parse(contents("schema.json"));
  EXPECT_EQ(schema["groups"], json::parse(R"([["bid", "ask", "last"]])"));
  std::map<std::string, int> widths;
  int record_bytes = 0;
  for (const json& field : schema["fields"]) record_bytes += widths[field["name"]] = field["width"];
  EXPECT_EQ(record_bytes, 200);

  const std::string records = contents("records.csv");
  std::string packed(ZSTD_compressBound(records.size()), 0);
  const std::size_t bytes = ZSTD_compress(packed.data(), packed.size(), records.data(), records.size(), 3);
  EXPECT_NEAR(static_cast<double>(bytes) / 40'000, 110, 15);

  const json batch = json::parse(lines("updates.jsonl").at(0));
  for (const json& fields : batch.at("set")) {
    int rewritten = 0;
    for (const auto& field : fields.items()) rewritten += widths.at(field.key());
    EXPECT_EQ(rewritten, 50);
  }
}

TEST_F(Workload, MemosHaveUnevenLettersAndEveryUpdateSetsTheTime) {
  write("memo", 5);
  std::map<char, double> letters;
  for (const std::string& text : column(5)) {
    ASSERT_EQ(text.size(), 26U);
    for (const char letter : text) ++letters[letter];
  }
  EXPECT_EQ(letters.size(), 48U);
  EXPECT_NEAR(letters['e'] / letters['t'], std::pow(2, 1.1), 0.05);
  std::set<json> times;
  double updates = 0;
  for (const std::string& line : lines("updates.jsonl")) {
    const json batch = json::parse(line);
    for (const json& fields : batch.at("set")) times.insert(fields.at("serial"));
    updates += static_cast<double>(batch.at("set").size());
  }
  EXPECT_NEAR(static_cast<double>(times.size()), updates, 2);
}

TEST_F(Workload, RaggedMemosChangeLengthAndComeAndGo) {
  write("memo-ragged", 195);
  std::set<std::size_t> lengths;
  for (const std::string& text : column(5)) lengths.insert(text.size());
  EXPECT_EQ(std::pair(*lengths.begin(), *lengths.rbegin()), std::pair(14UL, 38UL));
  const std::vector<std::string> keys = column(0);
  std::set<std::string> listed(keys.begin(), keys.end());
  std::size_t removals = 0;
  for (const std::string& line : lines("updates.jsonl")) {
    const json batch = json::parse(line);
    for (const auto& [key, fields] : batch.at("set").items())
      ASSERT_EQ(listed.insert(key).second, fields.size() == 10);
    for (const json& key : batch.value("delete", json::array())) removals += listed.erase(key);
  }
  EXPECT_EQ(listed.size(), keys.size() + 20);
  EXPECT_GT(removals, 5U);
}

TEST_F(Workload, BriefLosesOnePacketInAHundredMostlyInBursts) {
  write("brief", 5);
  const json loss = json::parse(contents("link.json"))["loss"].at(0);
  const double burst_ms = loss["mean_bad_ms"];
  const double in_bursts = burst_ms / (burst_ms + loss["mean_good_ms"].get<double>());
  EXPECT_EQ(burst_ms, 30);
  EXPECT_NEAR(in_bursts * loss["loss_bad"].get<double>(), 0.008, 1e-9);
  EXPECT_NEAR((1 - in_bursts) * loss["loss_good"].get<double>(), 0.002, 1e-9);
}

TEST_F(Workload, WideUpdatesComeInGustsAndThreeInFourMoveAPrice) {
  write("wide", 95);
  std::vector<double> by_tenth_of_second(1000);
  double updates = 0;
  double moves = 0;
  for (const std::string& line : lines("updates.jsonl")) {
    const json batch = json::parse(line);
    for (const json& fields : batch["set"]) {
      ++updates;
      ++by_tenth_of_second.at(batch["at_ms"].get<std::size_t>() / 100);
      moves += fields.contains("buy") || fields.contains("sell") || fields.contains("traded") ? 1 : 0;
    }
  }
  EXPECT_NEAR(updates / 100, 400, 30);
  EXPECT_NEAR(moves / updates, 0.75, 0.01);
  EXPECT_GT(std::ranges::max(by_tenth_of_second), 2.5 * updates / 1000);
}

TEST_F(Workload, WideWatchlistsChangeAndATenthOfFirstReadsFollowAKey) {
  write("wide", 600);
  std::set<json> watchlists;
  double first_reads = 0;
  double dependent = 0;
  for (const std::string& line : lines("reads.jsonl")) {
    const json read = json::parse(line);
    if (read["watch"]) watchlists.insert(read["symbols"]);
    first_reads += read["watch"] ? 0 : 1;
    dependent += read.value("then_follow", "") == "reference" ? 1 : 0;
  }
  EXPECT_NEAR(static_cast<double>(watchlists.size()), 70, 25);
  EXPECT_NEAR(dependent / first_reads, 0.1, 0.04);
}

TEST_F(Workload, RegistryKeysComeAndGoAndLinksMove) {
  write("registry", 55);
  const std::vector<std::string> keys = column(0);
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  std::set<std::string> listed(keys.begin(), keys.end());
  std::map<std::string, double> counts;
  for (const std::string& line : lines("updates.jsonl")) {
    const json batch = json::parse(line);
    const json sets = batch.value("set", json::object());
    for (const auto& [key, fields] : sets.items()) {
      const bool listing = listed.insert(key).second;
      ASSERT_EQ(listing, fields.contains("tax_id"));
      if (fields.contains("parent")) ++counts[listing ? "listings" : "moves"];
    }
    for (const json& key : batch.value("delete", json::array())) {
      ASSERT_TRUE(listed.erase(key) == 1 && !sets.contains(key));
      ++counts["deletions"];
    }
  }
  EXPECT_NEAR(counts["listings"], 240, 60);
  EXPECT_NEAR(counts["deletions"], 240, 60);
  EXPECT_NEAR(counts["moves"], 2400, 200);
}

TEST(Fades, AStormsTakeATwentiethOfTheTimeAndMostAreShort) {
  constexpr int kSeconds = 20'000;
  std::vector<std::int64_t> lengths;
  double faded_share = 0;
  for (const Fade& fade : fades_of({.weather = Weather::kStorm, .seconds = kSeconds, .tail_seconds = 0})) {
    if (fade.loss < 1) continue;
    lengths.push_back(fade.length_ms);
    faded_share +=
        static_cast<double>(fade.length_ms) / static_cast<double>(fade.regions) / (kSeconds * 1000);
  }
  std::ranges::sort(lengths);
  EXPECT_NEAR(faded_share, 0.05, 0.002);
  EXPECT_GE(lengths.front(), 300);
  EXPECT_LT(lengths[lengths.size() * 4 / 5], 5000);
  EXPECT_NEAR(static_cast<double>(lengths.back()), 290'000, 10'000);
}

TEST(Fades, GapsOfEveryLengthBeginOnceTerminalsAreTunedIn) {
  std::set<std::int64_t> lengths;
  for (const Fade& fade : fades_of({.weather = Weather::kGaps, .seconds = 90})) {
    EXPECT_GT(fade.start_ms, 60'000);
    lengths.insert(fade.length_ms);
  }
  EXPECT_EQ(lengths, (std::set<std::int64_t>{500, 1000, 3000, 5000, 10'000, 15'000, 30'000, 120'000}));
}

}  // namespace
}  // namespace kestrel::lab::generate
