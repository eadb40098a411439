// Holds the checker's replay against a plain one, on a run in which every update was acknowledged. To try it
// at full size, name a workload's folder in KESTREL_LAB_WORKLOAD.
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"
#include "lab/bench/check/value_check.h"
#include "lab/bench/recording/plan.h"
#include "lab/parallel.h"
#include "lab/workload/csv_rows.h"
#include "lab/workload/generate/consolidated.h"
#include "lab/workload/layout.h"

namespace kestrel::lab::check {
namespace {

constexpr std::uint32_t kForgeryPublishers = 8;
constexpr Duration kForgeryVersion = std::chrono::milliseconds(25);

/// Neighbouring lines commit in reverse order, as those of several publishers may.
std::pair<std::uint64_t, std::uint64_t> forgery_place(const workload::Updates& updates, std::size_t line) {
  return {1 + updates.lines()[line].at / kForgeryVersion, line ^ (kForgeryPublishers - 1)};
}

/// Every value that some keys ever had, as text.
class PlainHistory {
 public:
  PlainHistory(const std::filesystem::path& folder, const workload::Updates& updates,
               const absl::flat_hash_set<std::string>& keys)
      : layout_(folder) {
    std::mutex mutex;
    std::vector<std::string> names;
    const auto header = [&](workload::CsvRow row) { names.assign(row.begin(), row.end()); };
    workload::read_csv(folder / "records.csv", header, [&](workload::CsvRow row) {
      if (!keys.contains(row[0])) return;
      const std::scoped_lock lock(mutex);
      for (std::size_t column = 0; column < row.size(); ++column)
        history_[row[0]][{}][names[column]] = row[column];
    });
    for_each_number(updates.lines().size(), [&](std::size_t line) {
      thread_local workload::UpdateBuffer buffer;
      const workload::UpdateBatch& batch = updates.read(line, buffer);
      for (const workload::UpdateBatch::Set& set : batch.sets) {
        if (!keys.contains(std::string(set.key))) continue;
        const std::scoped_lock lock(mutex);
        history_[std::string(set.key)][forgery_place(updates, line)] = {set.fields.begin(), set.fields.end()};
      }
      const std::scoped_lock lock(mutex);
      for (const std::string_view key : batch.deletions)
        history_[std::string(key)][forgery_place(updates, line)];
    });
  }

  [[nodiscard]] workload::Digest record(const std::string& key, std::uint64_t version,
                                        std::span<const std::uint32_t> fields) const {
    Fields record;
    for (const auto& [place, change] : history_.at(key)) {
      if (place.first > version) break;
      if (change.empty()) record.clear();
      for (const auto& [name, value] : change) record[name] = value;
    }
    if (record.empty()) return workload::digest_absent(workload::digest_text(key));
    workload::Digest digest = workload::digest_listed(workload::digest_text(key));
    for (const std::size_t field : fields)
      digest += workload::digest_field(field, layout_.digest(field, record[layout_.name_of(field)]));
    return digest;
  }

  /// The version of the key's last change up to this one.
  [[nodiscard]] std::uint64_t changed(const std::string& key, std::uint64_t version) const {
    return std::prev(history_.at(key).lower_bound({version + 1, 0}))->first.first;
  }

 private:
  using Fields = std::map<std::string, std::string>;  ///< None for a deletion.

  workload::Layout layout_;
  std::map<std::string, std::map<std::pair<std::uint64_t, std::uint64_t>, Fields>> history_;
};

std::filesystem::path forgery_workload(const std::filesystem::path& scratch) {
  if (const char* given = std::getenv("KESTREL_LAB_WORKLOAD")) return given;  // NOLINT(concurrency-mt-unsafe)
  generate::Scenario scenario = generate::scenarios().at("consolidated");
  scenario.scale = 0.02;
  scenario.seconds = 60;
  scenario.tail_seconds = 0;
  scenario.terminals = 10;
  generate::write_consolidated(scenario, scratch);
  return scratch;
}

/// Each of the last terminal's portfolios is answered once, and the last of whole records once more, with one
/// record as it was just before its latest change.
std::size_t record_with_forgery(const std::filesystem::path& folder, const workload::Updates& updates,
                                const recording::RunFolder& run) {
  recording::write_plans(folder, run, {.terminals = 100, .late_share = 0});
  recording::EventWriter receipts(run.publisher_log());
  for (std::size_t line = 0; line < updates.lines().size(); ++line) {
    const auto [version, position] = forgery_place(updates, line);
    receipts.write(recording::BatchEnded{.line = line,
                                         .outcome = recording::BatchEnded::Outcome::kAcknowledged,
                                         .version = version,
                                         .position = position,
                                         .publisher = static_cast<std::uint32_t>(line % kForgeryPublishers)});
  }
  std::vector<recording::Portfolio> portfolios;
  absl::flat_hash_set<std::string> keys;
  recording::read_events(run.terminal(run.terminals().back(), "plan"),
                         [&](const recording::Portfolio& portfolio) {
                           portfolios.push_back(portfolio);
                           keys.insert(portfolio.keys.begin(), portfolio.keys.end());
                         });
  const PlainHistory history(folder, updates, keys);
  recording::EventWriter log(run.terminal(run.terminals().back(), "log"));
  log.write(recording::Started{});
  const auto answer = [&](const recording::Portfolio& portfolio, std::uint64_t version,
                          std::string_view stale) {
    recording::Answered answered{.ask = {.portfolio = portfolio.id}, .version = version};
    for (const std::string& key : portfolio.keys)
      answered.add(
          history.record(key, key == stale ? history.changed(key, version) - 1 : version, portfolio.fields));
    log.write(answered);
  };
  const std::uint64_t last = forgery_place(updates, updates.lines().size() - 1).first;
  for (const recording::Portfolio& portfolio : portfolios)
    answer(portfolio, last * (portfolio.id + 1) / portfolios.size(), "");
  const auto whole = std::ranges::find(portfolios, true, &recording::Portfolio::whole);
  if (whole == portfolios.end()) throw std::logic_error("the terminal reads no whole records");
  answer(*whole, last, std::ranges::max(whole->keys, {}, [&](const std::string& key) {
    return history.changed(key, last);
  }));
  return portfolios.size() + 1;
}

TEST(Forgery, OfOneRecordByOneUpdateIsCaughtAmongRightAnswers) {
  const os::ScratchFolder scratch;
  const std::filesystem::path folder = forgery_workload(scratch.path());
  const auto updates = generate::open_updates(folder);
  const recording::RunFolder run{scratch.path()};
  const std::size_t answers = record_with_forgery(folder, *updates, run);

  const recording::Time began = recording::now();
  Findings of_no_air({});
  const ChannelAirs air(run, {}, {}, of_no_air);
  const PublishingRecord publishing(run.publisher_log(), air, of_no_air);
  ValueCheck values;
  for (const std::size_t number : run.terminals()) {
    TerminalRecord terminal(run, number, {});
    values.add(terminal);
  }
  Findings findings({});
  values.run(folder, *updates, publishing, findings);
  Result result;
  values.describe(result);
  findings.describe(result);
  EXPECT_EQ(result["answers_checked"], answers);
  EXPECT_EQ(findings.count(Promise::kOneVersion), 1U) << result;
  fmt::print("Judged in {:.1f} s: {}\n", seconds(recording::now() - began), result.dump());
}

TEST(Plans, AskATerminalOnlyForTheChannelsThatItHears) {
  const os::ScratchFolder scratch;
  const std::filesystem::path folder = forgery_workload(scratch.path());
  const recording::RunFolder run{scratch.path()};
  recording::write_plans(folder, run, {.terminals = 100, .late_share = 1});
  const workload::LinkProfile link = workload::read_link_profile(folder);
  const KeyRouter router(link.channels);
  std::size_t keys = 0;
  for (const std::size_t terminal : run.terminals()) {
    recording::read_events(run.terminal(terminal, "plan"), [&](const recording::Portfolio& portfolio) {
      keys += portfolio.keys.size();
      for (const std::string& key : portfolio.keys)
        ASSERT_TRUE(link.heard_by(terminal).has(router.channel_of(key))) << key;
    });
  }
  EXPECT_GT(keys, 0U);
}

}  // namespace
}  // namespace kestrel::lab::check
