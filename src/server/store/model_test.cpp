// Random batches through the planner, the change codec and the store, against a map of rows.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

#include "base/os/thread_pool.h"
#include "base/record/limits.h"
#include "format/report_codec/flat_report.h"
#include "format/report_codec/section_codec.h"
#include "server/store/retreat.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

using Model = std::map<std::string, Row>;

CommandResult run_on_model(Model& model, const Command& command) {
  if (command.kind == Command::Kind::kDelete) return {static_cast<std::uint32_t>(model.erase(command.key))};
  if (command.kind == Command::Kind::kSet) model.try_emplace(command.key, Row{command.key, {}, {}, {}});
  if (!model.contains(command.key)) return {};
  Row& row = model[command.key];
  if (command.kind == Command::Kind::kRead) return {1, row};
  const bool clearing = command.kind == Command::Kind::kClear;
  CommandResult result;
  for (const auto& [field, value] : command.fields) {
    result.count += (clearing ? has_value(row[field]) : has_value(value) && !has_value(row[field])) ? 1 : 0;
    row[field] = clearing ? Value() : value;
  }
  if (clearing && result.count > 0 && std::ranges::count_if(row, has_value) == 1) model.erase(command.key);
  return result;
}

Model contents(const store::Store& store) {
  Model found;
  for (RecordId id = 0; id < record_id(store.page_count(), 0); ++id) {
    const Row row = store.row(id);
    if (row.empty()) continue;
    const auto& key = std::get<std::string>(row[kKeyField]);
    EXPECT_EQ(store.find(key), id);
    found[key] = row;
  }
  EXPECT_EQ(found.size(), store.record_count());
  return found;
}

/// A group whose columns or range differ from the version before must say that it changed.
void expect_changes_are_stamped(const store::Store& before, const store::Store& after) {
  for (PageNumber number = 0; number < after.page_count(); ++number) {
    const store::Page* old = before.peek(number);
    const store::Page* page = after.peek(number);
    if (page == nullptr) continue;
    EXPECT_TRUE(page->slot_count() == 0 || page->holds(page->slot_count() - 1));
    for (std::size_t field = 0; const GroupIndex group : after.schema().group_by_field()) {
      const bool same =
          old != nullptr && old->range == page->range && *old->column(field) == *page->column(field);
      EXPECT_TRUE(same || page->changed_at[group] == after.version());
      EXPECT_EQ(page->column(field++)->size(), page->slot_count());
    }
  }
}

void expect_same_page(const store::Page* page, const store::Page* expected, Version version) {
  ASSERT_EQ(page == nullptr, expected == nullptr);
  if (page == nullptr) return;
  EXPECT_EQ(page->range, expected->range);
  for (std::size_t field = 0; field < expected->field_count(); ++field)
    EXPECT_TRUE(*page->column(field) == *expected->column(field));
  for (std::size_t group = 0; group < expected->changed_at.size(); ++group)
    EXPECT_TRUE(page->changed_at.at(group) == expected->changed_at[group] ||
                page->changed_at[group] == version);
}

class ModelTest : public testing::TestWithParam<unsigned> {
 protected:
  std::size_t below(std::size_t bound) { return random_() % bound; }

  Command random_command(std::size_t number, std::size_t deleting_percent) {
    using enum Command::Kind;
    Command command{std::array{kSet, kSet, kSet, kClear, kRead}[below(5)], numbered_key(number)};
    if (below(100) < deleting_percent) command.kind = kDelete;
    for (std::size_t left = below(4); left > 0; --left) {
      const auto field = static_cast<FieldIndex>(1 + below(3));
      const std::size_t longest = GetParam() % 4 == 0 ? 3000 : 20;
      const Value value =
          field == kName ? Value(std::string(1 + below(longest), 'x')) : Value(std::int64_t(below(3)));
      command.fields.emplace_back(field, below(5) == 0 ? Value() : value);
    }
    return command;
  }

  /// Runs of neighbouring keys, or keys from anywhere, while the feed swells and shrinks.
  Batch random_batch(bool shrinking) {
    const std::size_t first = below(4000);
    const std::size_t stride = std::array<std::size_t, 4>{0, 1, 1, 37}[below(4)];
    const std::size_t deleting_percent = shrinking ? 90 + below(20) : below(20);
    Batch batch;
    for (std::size_t index = below(below(4) == 0 ? 900 : 30); index > 0; --index) {
      batch.commands.push_back(random_command((first + index * stride) % 4000, deleting_percent));
    }
    return batch;
  }

  void add_to_both(store::Planner& planner, Batch batch) {
    if (below(6) == 0) {
      batch.commands.push_back({Command::Kind::kSet, "big", {{kName, std::string(kMaxRecordBytes, 'x')}}});
      EXPECT_THROW(planner.add(batch), InputError);
      return;
    }
    expect_as_on_model(batch, planner.add(batch));
  }

  /// Enough commands to be shared among threads. The first try has a bad batch among them.
  void add_many_to_both(store::Planner& planner, bool shrinking) {
    std::deque<Batch> batches;
    std::vector<const Batch*> list;
    for (std::size_t commands = 0; commands < 2 * kLeastSharedRecords;
         commands += list.back()->commands.size())
      list.push_back(&batches.emplace_back(random_batch(shrinking)));
    const Batch bad{.commands = {{Command::Kind::kSet, numbered_key(below(4000)), {{kBid, "text"}}}}};
    std::vector<const Batch*> spoiled = list;
    spoiled.insert(spoiled.begin() + std::ssize(list) / 2, &bad);
    EXPECT_THROW(planner.add_together(spoiled), InputError);
    const auto results = planner.add_together(list);
    for (std::size_t index = 0; index < batches.size(); ++index)
      expect_as_on_model(batches[index], results[index]);
  }

  void expect_as_on_model(const Batch& batch, const std::vector<CommandResult>& results) {
    for (std::size_t index = 0; index < batch.commands.size(); ++index) {
      const CommandResult expected = run_on_model(model_, batch.commands[index]);
      ASSERT_EQ(results[index].count, expected.count);
      ASSERT_EQ(results[index].row, expected.row);
    }
  }

  std::mt19937 random_{GetParam()};
  Model model_;
  os::ThreadPool pool_{"pool", 3};
};

TEST_P(ModelTest, StoreEqualsAMapOfRowsAtEveryVersion) {
  store::Store store = loaded_store(GetParam() % 2 * 1000, 3);
  model_ = contents(store);
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    const store::Store snapshot = store;
    const Model model_before = model_;
    store::Planner planner(store, pool_.as_for_each());
    if (step % 10 == 9) add_many_to_both(planner, step / 30 % 2 == 1);
    for (std::size_t left = below(4); left > 0; --left)
      add_to_both(planner, random_batch(step / 30 % 2 == 1));
    const store::Plan plan = planner.plan();

    FlatChanges decoded;
    report_codec::decode_report(
        store.schema(), report_codec::encode_report(store.schema(), plan.changes, plan.previous), decoded);
    store.apply(decoded, pool_.as_for_each());
    const Replaced replaced = decoded.replaced();

    EXPECT_EQ(replaced.edited, plan.previous);
    for (std::size_t index = 0; const RecordId id : decoded.keys.removals)
      EXPECT_EQ(replaced.removed[index++], snapshot.row(id));
    EXPECT_TRUE(contents(store) == model_);
    EXPECT_TRUE(contents(snapshot) == model_before);
    expect_changes_are_stamped(snapshot, store);
  }
}

TEST_P(ModelTest, APastVersionGivesItsPagesWhateverFollows) {
  store::Store store = loaded_store(3000);
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    const store::Store expected = store;
    store::PastVersion past(store);
    ASSERT_EQ(past.page_count(), expected.page_count());
    for (PageNumber number = 0; number < past.page_count(); ++number) {
      for (std::size_t versions = below(3); versions > 0; --versions) {
        Batch batch = random_batch(round % 4 == 3);
        // Most versions only edit, so that pages have several to take back before they are reshaped.
        if (below(8) != 0) {
          for (const Command command : std::exchange(batch.commands, {})) {
            if (command.kind != Command::Kind::kDelete && store.find(command.key))
              batch.commands.push_back(command);
          }
        }
        store::Planner planner(store);
        planner.add(batch);
        FlatChanges changes = planner.plan().changes;
        past.apply(store, changes, pool_.as_for_each());
      }
      if (below(100) == 0) past.part();
      expect_same_page(past.take_page().get(), expected.peek(number), expected.version());
    }
  }
}

TEST_P(ModelTest, AVersionThatIsTakenBackLeavesNoTrace) {
  store::ChannelStores stores(loaded_store(GetParam() % 2 * 1000, 3));
  const store::Store first = stores[0];
  store::PastVersion past(stores[0]);
  const auto plan = [&](bool shrinking) {
    store::Planner planner(stores);
    for (int count = 0; count < 3; ++count) planner.add(random_batch(shrinking));
    const store::Plan planned = planner.plan();
    FlatChanges changes;
    report_codec::decode_report(
        stores.schema(), report_codec::encode_report(stores.schema(), planned.changes, planned.previous),
        changes);
    return changes;
  };
  for (int step = 0; step < 80 && !HasFailure(); ++step) {
    const store::Store before = stores[0];
    FlatChanges failed = plan(below(2) == 0);
    const store::Retreat retreat(stores[0], failed);
    stores.apply(0, failed, pool_.as_for_each(), &past);
    retreat.take_back(stores, 0, failed, pool_.as_for_each(), &past);

    ASSERT_EQ(stores.version(), before.version());
    ASSERT_EQ(stores[0].page_count(), before.page_count());
    for (PageNumber number = 0; number < before.page_count(); ++number)
      expect_same_page(stores[0].peek(number), before.peek(number), before.version());
    EXPECT_TRUE(contents(stores[0]) == contents(before));
    FlatChanges next = plan(step / 20 % 2 == 1);
    stores.apply(0, next, nullptr, &past);
  }
  for (PageNumber number = 0; number < first.page_count(); ++number)
    expect_same_page(past.take_page().get(), first.peek(number), first.version());
}

TEST(PastVersion, MakesTheStoreCopyNoPageUntilItHasKeptTooMuch) {
  constexpr std::size_t kRecords = 1000;
  store::Store store = loaded_store(kRecords);
  store::PastVersion past(store);
  const store::Page* const first = store.peek(0);
  std::int64_t versions = 0;
  while (store.peek(0) == first && versions < 10'000) {
    FlatChanges changes =
        Changes{.edits = {{.id = store.find(numbered_key(0)).value(), .field = kBid, .value = ++versions}}};
    past.apply(store, changes);
  }
  EXPECT_GT(versions, kRecords / 2);
  EXPECT_LT(versions, kRecords * 2);
  EXPECT_EQ(past.take_page()->row(0)[kBid], Value(std::int64_t{0}));
}

TEST(PastVersion, GivesNoPageOfAStoreThatAVersionHasRuined) {
  store::Store store = loaded_store(10);
  store::PastVersion past(store);
  FlatChanges misfit =
      Changes{.edits = {{.id = 0, .field = kBid, .value = std::int64_t{7}}, {.id = 200, .field = kBid}}};
  EXPECT_THROW(past.apply(store, misfit), FormatError);
  EXPECT_THROW(past.take_page(), FormatError);
}

TEST(SharedWork, ThreadsMakeTheSameVersionAsOneDoes) {
  constexpr std::size_t kRecords = 30'000;
  os::ThreadPool pool("pool", 3);
  store::Store alone = loaded_store(kRecords);
  store::Store shared = alone;
  Batch batch;
  for (std::size_t step = 0; step < kRecords; ++step)
    batch.commands.push_back(
        set_bid(numbered_key(step * step % kRecords + step % 2 * step / 2), -std::int64_t(step)));
  const auto commit = [&](store::Store& store, const ForEach& for_each) {
    store::Planner planner(store, for_each);
    planner.add(batch);
    const store::Plan plan = planner.plan();
    const Bytes coded = report_codec::encode_report(store.schema(), plan.changes, plan.previous, for_each);
    FlatChanges changes;
    report_codec::decode_report(store.schema(), coded, changes, for_each);
    store.apply(changes, for_each);
    return std::pair(coded, changes.replaced().edited);
  };
  const auto expected = commit(alone, nullptr);
  ASSERT_GE(expected.second.size(), kLeastSharedRecords * kUsualEditsInRecord);
  EXPECT_TRUE(commit(shared, pool.as_for_each()) == expected);
  EXPECT_TRUE(contents(shared) == contents(alone));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range(0U, 8U));

}  // namespace
}  // namespace kestrel::store_testing
