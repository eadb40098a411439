// Random versions of a wide schema with ragged keys, from the lanes through the coder to the rows, against a
// map of rows.
#include <gtest/gtest.h>

#include <random>

#include "base/os/thread_pool.h"
#include "format/report_codec/flat_report.h"
#include "format/report_codec/report_lanes.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

constexpr std::size_t kWideKeys = 3000;

class WideModelTest : public testing::TestWithParam<std::size_t> {
 protected:
  using Records = std::map<std::string, Row>;

  WideModelTest() {
    schema_.fields.push_back({"key", FieldType::kText});
    schema_.groups = {{kKeyField}, {}, {}, {}};
    for (FieldIndex field = 1; field < GetParam(); ++field) {
      schema_.fields.push_back(
          {fmt::format("f{}", field), field % 7 == 0 ? FieldType::kText : FieldType::kInt});
      schema_.groups[1 + field % 3].push_back(field);
    }
  }

  std::size_t below(std::size_t bound) { return random_() % bound; }

  static std::string key_of(std::size_t number) {
    return numbered_key(number) +
           std::string(number % 97 == 0 ? number % (kMaxKeyBytes - 8) : number % 3, '.');
  }

  Value value_for(std::size_t field) {
    if (below(12) == 0) return {};
    if (field % 7 == 0) return std::string(1 + below(2) * below(9), static_cast<char>('a' + below(4)));
    const std::array<std::uint64_t, 4> kinds{below(3), below(1000) * 100, below(1U << below(30)), random_()};
    return static_cast<std::int64_t>(kinds[below(50) == 0 ? below(4) : field % 4]);
  }

  Command random_command(std::size_t deleting_percent) {
    Command command{below(20) == 0 ? Command::Kind::kRead : Command::Kind::kSet,
                    key_of(below(1 + below(kWideKeys)))};
    if (below(100) < deleting_percent) command.kind = Command::Kind::kDelete;
    for (std::size_t left = command.kind == Command::Kind::kSet ? below(7) : 0; left > 0; --left) {
      const auto field = static_cast<FieldIndex>(1 + below(below(4) == 0 ? GetParam() - 1 : 8));
      command.fields.emplace_back(field, value_for(field));
    }
    return command;
  }

  CommandResult run_on_model(const Command& command) {
    const bool was_listed = model_.contains(command.key);
    if (command.kind == Command::Kind::kRead)
      return was_listed ? CommandResult{1, model_[command.key]} : CommandResult();
    if (command.kind == Command::Kind::kDelete)
      return model_.erase(command.key) > 0 ? CommandResult{.count = 1, .listed = false} : CommandResult();
    CommandResult result{.listed = was_listed ? std::nullopt : std::optional(true)};
    Row& row = model_.try_emplace(command.key, GetParam()).first->second;
    row[kKeyField] = command.key;
    for (const auto& [field, value] : command.fields)
      result.count += !has_value(std::exchange(row[field], value)) && has_value(value) ? 1 : 0;
    return result;
  }

  void add_to_both(store::Planner& planner, std::size_t size, std::size_t deleting_percent) {
    std::vector<Command> commands(size);
    for (Command& command : commands) command = random_command(deleting_percent);
    if (below(4) == 0) {
      commands[below(size)] = {.key = key_of(below(kWideKeys)), .fields = {{1, 5}, {2, "no number"}}};
      EXPECT_THROW(planner.add({.commands = commands}), InputError);
      return;
    }
    for (std::size_t at = 0; const CommandResult& result : planner.add({.commands = commands})) {
      const CommandResult expected = run_on_model(commands[at++]);
      ASSERT_EQ(std::tie(result.count, result.row, result.listed),
                std::tie(expected.count, expected.row, expected.listed));
    }
  }

  static Records contents(const store::Store& store) {
    Records found;
    for (RecordId id = 0; id < record_id(store.page_count(), 0); ++id) {
      Row row = store.row(id);
      if (row.empty()) continue;
      const std::string key = std::get<std::string>(row[kKeyField]);
      EXPECT_EQ(store.find(key), id);
      found[key] = std::move(row);
    }
    return found;
  }

  /// As a checkpoint does.
  static store::Store rebuilt_from_columns(const store::Store& store) {
    std::vector<std::shared_ptr<store::Page>> pages(store.page_count());
    for (PageNumber number = 0; number < pages.size(); ++number) {
      const store::Page* page = store.peek(number);
      if (page == nullptr) continue;
      std::vector<Column> columns;
      for (std::size_t field = 0; field < page->field_count(); ++field)
        columns.push_back(*page->column(field));
      pages[number] = std::make_shared<store::Page>(std::move(columns));
      pages[number]->range = page->range;
      pages[number]->changed_at = page->changed_at;
    }
    return {store.schema(), store.version(), std::move(pages)};
  }

  std::mt19937_64 random_{GetParam()};
  Schema schema_;
  Records model_;
  os::ThreadPool pool_{"pool", 3};
};

TEST_P(WideModelTest, StoreEqualsAMapOfRowsAtEveryVersion) {
  store::Store store(schema_);
  std::array<report_codec::ReportLessons, 4> lessons;
  FlatChanges decoded;
  for (int step = 0; step < 24 && !HasFailure(); ++step) {
    const std::size_t deleting_percent = step % 12 >= 10 ? 80 : below(2) * 3;
    store::Planner planner(store, pool_.as_for_each());
    add_to_both(planner, below(4) == 0 ? 40 : 6000, deleting_percent);
    for (std::size_t left = below(4); left > 0; --left)
      add_to_both(planner, 1 + below(500), deleting_percent);
    std::vector<Bytes> lanes(planner.lane_count(kRestChannel));
    planner.plan_lanes(kMaxReportBytes, kRestChannel,
                       [&](std::size_t lane, const Changes& keys, const CellList& edits) {
                         lanes[lane] = report_codec::encode_cells(
                             schema_, keys, edits, nullptr, {.shortest = step % 5 == 0}, &lessons.at(lane));
                       });
    const std::vector<Value> previous = planner.plan().previous;
    report_codec::decode_report(schema_, report_codec::join_reports(lanes), decoded, pool_.as_for_each());
    store.apply(decoded, pool_.as_for_each());
    EXPECT_TRUE(decoded.replaced().edited == previous);
    if (step % 7 == 6) store = rebuilt_from_columns(store);
    EXPECT_TRUE(contents(store) == model_);
    EXPECT_EQ(store.record_count(), model_.size());
  }
}

INSTANTIATE_TEST_SUITE_P(Fields, WideModelTest, testing::Values(9, 30, 70, kMaxFields));

}  // namespace
}  // namespace kestrel::store_testing
