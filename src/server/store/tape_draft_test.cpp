#include "server/store/tape_draft.h"

#include <gmock/gmock.h>

#include "server/store/key_walk.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

using testing::ElementsAre;

struct Tapes : testing::Test {
  static constexpr FieldIndex kCorrects = 4;
  using Ids = std::vector<std::string>;

  static store::ChannelStores empty_stores() {
    Schema schema = quote_schema();
    schema.fields.push_back({.name = "corrects"});
    schema.groups.push_back({kCorrects});
    schema.channels = {{"rest", "trades"}, {{"tape:", 1}}};
    return store::ChannelStores(std::deque{store::Store(schema), store::Store(schema)});
  }
  static Command append(std::int64_t kept, std::string_view tape = "tape:A") {
    return {Command::Kind::kAppend, entry_prefix(tape), {{kBid, 1}, {kKeyField, kept}}};
  }
  static Command correction(const std::string& id) {
    return {Command::Kind::kAppend, entry_prefix("tape:A"), {{kCorrects, id}, {kKeyField, 3}}};
  }
  static Command add(std::int64_t amount) { return {Command::Kind::kAdd, "A", {{kBid, amount}}}; }

  /// Gives what each command answered, or "refused" for a whole batch.
  Ids commit(const std::vector<std::vector<Command>>& batches, Lineage lineage = 7) {
    store::Planner planner(stores);
    planner.set_lineage(lineage);
    Ids answers;
    for (const std::vector<Command>& commands : batches) {
      try {
        for (const CommandResult& result : planner.add({.commands = commands})) {
          std::string& text = answers.emplace_back();
          for (const Value& part : result.row)
            text += (text.empty() ? "" : "-") + std::to_string(std::get<std::int64_t>(part));
        }
      } catch (const InputError&) {
        answers.emplace_back("refused");
      }
    }
    const std::array plans{planner.plan(kMaxReportBytes, 0), planner.plan(kMaxReportBytes, 1)};
    for (const ChannelIndex channel : stores.channels()) stores.apply(channel, plans[channel].changes);
    return answers;
  }

  [[nodiscard]] Ids kept(std::string_view tape = "tape:A") const {
    Ids ids;
    store::walk_keys(stores, entry_range(tape),
                     [&](std::string_view key, ChannelIndex /*channel*/, RecordId /*id*/) {
                       ids.push_back(id_in_key(key).text());
                       return true;
                     });
    return ids;
  }

  store::ChannelStores stores = empty_stores();
};

TEST_F(Tapes, NumberTheirEntriesApartAndKeepTheNewest) {
  EXPECT_THAT(commit({{append(2), append(9, "tape:AB")}, {append(2), append(2)}}),
              ElementsAre("7-1", "7-1", "7-2", "7-3"));
  EXPECT_THAT(kept(), ElementsAre("7-2", "7-3"));
  EXPECT_THAT(commit({{append(1)}}), ElementsAre("7-4"));
  EXPECT_THAT(kept(), ElementsAre("7-4"));
  EXPECT_THAT(kept("tape:AB"), ElementsAre("7-1"));
}

TEST_F(Tapes, ARefusedBatchLeavesNoHole) {
  const Command bad{Command::Kind::kSet, "A", {{kBid, "text"}}};
  EXPECT_THAT(commit({{append(2)}, {append(1), bad}, {append(2)}}), ElementsAre("7-1", "refused", "7-2"));
  EXPECT_THAT(kept(), ElementsAre("7-1", "7-2"));
}

TEST_F(Tapes, NumbersGoOnAcrossLineagesAndEntriesOfEachExpire) {
  commit({{append(3), append(3)}}, 9);
  commit({{append(3)}}, 10);
  EXPECT_THAT(commit({{append(3), append(3)}}, 11), ElementsAre("11-4", "11-5"));
  EXPECT_THAT(kept(), ElementsAre("10-3", "11-4", "11-5"));
  EXPECT_THAT(commit({{append(1), append(1)}}, 2), ElementsAre("11-6", "11-7"));
  EXPECT_THAT(kept(), ElementsAre("11-7"));
  for (const TapeId first : {TapeId{9, 1}, TapeId{10, 3}, TapeId{11, 4}})
    EXPECT_TRUE(stores.has(opening_key("tape:A", first)));
  EXPECT_EQ(stores.record_count(), 4);
}

TEST_F(Tapes, ALongOneShrinksInStepsAndLeavesNoPagesBehind) {
  for (int version = 0; version < 30; ++version) commit({std::vector(100, append(2500))});
  EXPECT_EQ(kept().front(), "7-501");
  commit({{append(2)}});
  EXPECT_EQ(kept().front(), "7-1526");
  commit({{append(2)}});
  commit({{append(2)}});
  EXPECT_THAT(kept(), ElementsAre("7-3002", "7-3003"));
  EXPECT_LE(live_pages(stores[1]), 2);
}

TEST_F(Tapes, ACorrectionNamesAnEarlierEntryOfItsTape) {
  EXPECT_THAT(commit({{correction("7-1")}, {append(3), correction("7-1")}, {correction("7-3")}}),
              ElementsAre("refused", "7-1", "7-2", "refused"));
  EXPECT_THAT(commit({{correction("6-2")}, {correction("2")}, {correction("7-0")}, {correction("7-2")}}),
              ElementsAre("refused", "refused", "refused", "7-3"));
  EXPECT_THAT(commit({{append(3), correction("7-1")}}), ElementsAre("7-4", "7-5")) << "it has expired";
}

TEST_F(Tapes, NothingButAnAppendChangesAKeyUnderTheirPrefix) {
  using enum Command::Kind;
  commit({{append(9), append(9)}});
  const std::string entry = entry_key("tape:A", {7, 1});
  for (const Command& command :
       {set_bid(entry, 2), set_bid("tape:B", 2), Command{kClear, entry, {{kBid, {}}}},
        Command{kAdd, entry, {{kBid, 1}}}, delete_key(entry), delete_key(opening_key("tape:A", {7, 1}))})
    EXPECT_THAT(commit({{command}}), ElementsAre("refused")) << command.key;
  EXPECT_THAT(commit({{delete_key("tape:A#no entry"), set_bid("tape", 1)}}), ElementsAre("", ""));
  EXPECT_THAT(kept(), ElementsAre("7-1", "7-2"));
}

TEST_F(Tapes, ABatchReadsWhatItsEarlierAppendsHaveDone) {
  commit({{append(1)}});
  store::Planner planner(stores);
  planner.set_lineage(7);
  Batch batch;
  for (int round = 0; round < 3; ++round) {
    if (round > 0) batch.commands.push_back(append(1));
    for (const std::uint64_t number : {1, 2, 3})
      batch.commands.push_back({Command::Kind::kRead, entry_key("tape:A", {7, number})});
  }
  std::string found;
  for (const CommandResult& result : planner.add(batch)) found += std::to_string(result.count);
  EXPECT_EQ(found,
            "100"
            "1"
            "010"
            "1"
            "001");
}

TEST_F(Tapes, APublisherWithSomeFieldsLetsOthersEntriesGoOnlyFromAFullTape) {
  const auto of_asks = [](std::int64_t kept) {
    return Command{Command::Kind::kAppend,
                   entry_prefix("tape:A"),
                   {{kAsk, 1}, {kKeyField, kept}, {kKeyField, std::string{kKeyField, kAsk}}}};
  };
  EXPECT_THAT(commit({{of_asks(1), of_asks(1)}, {append(1)}, {of_asks(1)}}),
              ElementsAre("7-1", "7-2", "7-3", "refused"));
  EXPECT_THAT(commit({{of_asks(1)}, {of_asks(2)}}), ElementsAre("refused", "7-4"));
  for (int version = 0; version < 10; ++version)
    commit({std::vector(kUsualTapeLength / 10, append(INT64_MAX))});
  EXPECT_THAT(commit({{of_asks(1)}}), ElementsAre("7-100005"));
  EXPECT_EQ(kept().front(), "7-5") << "one of another's has gone, and then its own";
}

TEST_F(Tapes, APublisherThatMayNotListBeginsNone) {
  Command unlisted = append(9);
  unlisted.may_list = false;
  EXPECT_THAT(commit({{unlisted}, {append(9)}, {unlisted}}), ElementsAre("refused", "7-1", "7-2"));
}

TEST_F(Tapes, SumsFollowEachOtherAndNeverOverflow) {
  EXPECT_THAT(commit({{add(5), add(-7)}, {set_bid("A", 10), add(1)}}), ElementsAre("5", "-2", "", "11"));
  EXPECT_THAT(commit({{add(1), add(INT64_MAX)}, {add(2)}}), ElementsAre("refused", "13"));
  EXPECT_EQ(stores.row_of("A")[kBid], Value(13));
  Command unlisted{.kind = Command::Kind::kAdd, .key = "B", .fields = {{kBid, 1}}, .may_list = false};
  EXPECT_THAT(commit({{unlisted}}), ElementsAre("refused"));
}

}  // namespace
}  // namespace kestrel::store_testing
