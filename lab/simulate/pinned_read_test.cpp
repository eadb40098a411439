#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

class PinnedRead : public testing::Test, public Story {};

TEST_F(PinnedRead, WaitsForHistoryAsNewAsItsOwnRecords) {
  updates_per_version = 0;
  query.pin = desk.pin({}, now);
  reopen();
  const core::CoreAnswer at_pin = await_answer(30s);
  fate = [](const wire::Frame& frame) { return std::holds_alternative<wire::HistoryFrame>(frame) ? 3s : 0s; };
  run(3s);
  for (const std::string& key : query.keys) next_batch.commands.push_back({Command::Kind::kDelete, key});
  run(500ms);
  reopen();
  EXPECT_EQ(await_answer(6s).table, at_pin.table);
}

class PinnedReadOfAGrowingSchema : public testing::TestWithParam<bool>, public Story {
 public:
  PinnedReadOfAGrowingSchema() : Story(GetParam()) {}
};

TEST_P(PinnedReadOfAGrowingSchema, NeverTakesAnAddedFieldFromTheSlotsNextRecord) {
  updates_per_version = 0;
  query.pin = desk.pin({}, now);
  reopen();
  const core::CoreAnswer at_pin = await_answer(30s);
  for (const std::string& key : query.keys) next_batch.commands.push_back({Command::Kind::kDelete, key});
  run(300ms);
  Schema wider = traffic.extended(exchange.chronicle().schema());
  wider.fields.back() = {.name = "added", .type = FieldType::kInt};
  exchange.extend_schema(wider);
  run(300ms);
  for (const std::string& key : query.keys)
    next_batch.commands.push_back({.key = key, .fields = {{wider.fields.size() - 1, 1}}});
  run(300ms);
  reopen();
  EXPECT_NO_THROW(run(1s));
  // A whole record lacks the added field, so it has to be named.
  query.fields.emplace();
  for (const Field& field : wider.fields) query.fields->push_back(field.name);
  reopen();
  EXPECT_NO_THROW(run(7s));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutOtherGroups, PinnedReadOfAGrowingSchema, testing::Bool());

TEST_F(PinnedRead, CannotStartBeforeAVersionThatAnotherSnapshotHasReturned) {
  run(8s);
  query.pin = desk.pin({}, now);
  reopen();
  run(500ms);
  const FeedTime earlier = kBeginning + now;
  run(500ms);
  query.pin = desk.pin({}, now);
  reopen();
  await_answer(1s);
  query.pin = desk.pin({earlier}, now);
  reopen();
  EXPECT_EQ(run(1s), 0);
  EXPECT_EQ(std::get<core::Pending>(outcome).condition, core::Condition::kAborted);
}

}  // namespace
}  // namespace kestrel::lab::simulate
