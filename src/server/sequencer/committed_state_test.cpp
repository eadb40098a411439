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

}  // namespace
}  // namespace kestrel::sequencer
