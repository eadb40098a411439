#include "server/sequencer/committed_state.h"

#include <gtest/gtest.h>

#include "format/report_codec/section_codec.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace store_testing;

void commit_bid(CommittedState& state, std::int64_t bid, std::optional<Schema> schema = std::nullopt) {
  store::Planner planner(state.store());
  planner.add({.commands = {set_bid(numbered_key(0), bid)}});
  const store::Plan plan = planner.plan();
  Entry entry{.schema = std::move(schema), .commit = {.version = state.store().version() + 1}};
  entry.channels[0].changes =
      report_codec::encode_report(entry.schema.value_or(state.store().schema()), plan.changes, plan.previous);
  state.apply(entry);
}

TEST(CommittedState, ItsSnapshotsOutlastLaterVersionsLaterSnapshotsAndItself) {
  std::optional<CommittedState> state(checkpoint::Checkpoint{.store = loaded_store(1000)});
  std::vector<std::pair<checkpoint::Snapshot, Row>> taken;
  const auto take_and_go_on = [&] {
    taken.emplace_back(state->snapshot(), state->store()[0].row(0));
    commit_bid(*state, 10 * std::ssize(taken));
  };
  take_and_go_on();
  take_and_go_on();
  Schema later = quote_schema();
  ++later.version;
  later.groups.push_back({static_cast<FieldIndex>(later.fields.size())});
  later.fields.push_back({"added", FieldType::kInt});
  commit_bid(*state, -1, later);
  take_and_go_on();
  state.reset();
  for (const auto& [snapshot, row] : taken) EXPECT_EQ(snapshot.pages[0]->take_page()->row(0), row);
}

/// It edits a record, and has a receipt and a note for loaders.
Entry busy_entry(const CommittedState& state) {
  store::Planner planner(state.store());
  planner.add({.commands = {set_bid(numbered_key(0), -5)}});
  const store::Plan plan = planner.plan();
  Entry entry{.commit = {.version = state.store().version() + 1},
              .outcomes = {{.remember = RetryKey{{1, "run"}, 1}, .receipt = encode_receipt({})}},
              .loads = {.streamed = {{1, loads::FieldSet(2)}}}};
  entry.channels[0].changes =
      report_codec::encode_report(state.store().schema(), plan.changes, plan.previous);
  return entry;
}

auto summary_of(const CommittedState& state) {
  Bytes loads;
  Writer out(loads);
  write_load_state(out, state.loads());
  return std::tuple(state.store().version(), state.store()[0].row(0), loads, state.copy().server_state);
}

TEST(CommittedState, AnEntryThatIsWrittenAheadIsTakenBackWholeOrAppliesAsAnyOther) {
  const checkpoint::Checkpoint first{.store = loaded_store(10)};
  CommittedState state(first);
  CommittedState standby(first);
  const Entry entry = busy_entry(state);
  state.write_ahead(entry, {});
  EXPECT_EQ(state.server_state().retries.last({1, "run"}), 1);
  state.take_back();
  EXPECT_EQ(summary_of(state), summary_of(standby));

  state.write_ahead(entry, {});
  state.confirm(entry, [](std::span<const FlatChanges> changes) { EXPECT_EQ(changes[0].cell_count(), 1); });
  standby.apply(entry);
  EXPECT_EQ(summary_of(state), summary_of(standby));
}

}  // namespace
}  // namespace kestrel::sequencer
