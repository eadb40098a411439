#include "tools/admin/rebuild.h"

#include <gmock/gmock.h>

#include "base/record/drop_mark.h"
#include "server/store/store_builder.h"

namespace kestrel::admin {
namespace {

Schema schema_with_expiry(const std::string& type) {
  return schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
      {"name": "expiry", "type": ")" +
                          type + R"("}]})");
}

checkpoint::Checkpoint feed_with_expiry(const std::string& expiry) {
  store::ChannelsBuilder builder(schema_with_expiry("text"));
  builder.add({std::string("FUT"), expiry});
  return {.feed = 7, .lineage = 9, .store = builder.finish()};
}

Bytes bytes_of(const loads::LoadState& loads) {
  Bytes bytes;
  Writer out(bytes);
  loads::write_load_state(out, loads);
  return bytes;
}

// Each binding below names every member, so a new part of the state stops this test from compiling. Give that
// part a value here, and expect it in the successor unless it belongs to one history or one set of servers.
TEST(Successor, HasEveryPartOfTheCommittedState) {
  sequencer::ServerState state;
  auto& [retries, silent_publishers, controls, starts_lineage, silence, seats, first_stamp] = state;
  auto& [key_serial, table, clocks, is_frozen] = controls;
  const auto credential = [](std::string_view secret) { return publishers::hash_of(7, secret); };
  table.revision = 5;
  table.add(1, {.name = "quotes", .rights = {{"EU:"}}}, credential("one"));
  table.add(2, {.name = "heir", .occasional = true}, credential("two"));
  table.name_heirs("quotes", {"heir"});
  table.revoked.insert(3);
  key_serial = 4;
  is_frozen = true;
  silent_publishers = {"quotes"};
  starts_lineage = false;
  silence.recall(1, {.written = publishers::Rights(), .streams = true});
  seats =
      seats::first_seat_state({.number = 1, .master = seats::Secret{1}, .grants = {{1, ChannelSet::every()}}},
                              FeedTime(std::chrono::days(20000)));
  first_stamp = FeedTime(std::chrono::seconds(1));

  checkpoint::Checkpoint live = feed_with_expiry("soon");
  live.server_state = sequencer::encode_server_state(state);
  live.loads.declare_first_source("main", "text");
  live.loads.streams.add({{1, loads::FieldSet(2)}});
  live.loads.streams.keys.add({{loads::key_hash("FUT"), 2}});

  const auto [feed, lineage, time, store, server_state, loads, servers, name, revoked] =
      successor_of(live, live.store.schema());
  first_stamp.reset();
  EXPECT_EQ(feed, live.feed);
  EXPECT_TRUE(store.has("FUT"));
  EXPECT_EQ(server_state, sequencer::encode_server_state(state));
  EXPECT_EQ(sequencer::decode_server_state(server_state).controls, controls);
  EXPECT_EQ(bytes_of(loads), bytes_of(live.loads));
}

TEST(Successor, HasEveryPartOfTheSchemaThatItsFileDoesNotGive) {
  Schema live =
      with_drop_mark(schema_from_json(R"({"version": 3, "key": "symbol", "groups": [["bid"], ["note"]],
      "fields": [{"name": "symbol", "type": "text"}, {"name": "bid", "type": "int"}, {"name": "note", "type": "text"}]})"));
  const std::string bare = schema_to_json(live);
  auto& [version, fields, groups, valuation, import, channels, releases, withdrawn_releases] = live;
  valuation = R"({"price":["bid"]})";
  import = R"({"utc_offset":"+05:30"})";
  releases = R"(["1"])";
  withdrawn_releases = R"(["0"])";
  fields[2].words.exist = true;

  Schema next = successor_schema(live, bare, false);
  EXPECT_EQ(std::exchange(next.version, version), version + 1);
  EXPECT_EQ(next, live);
  EXPECT_FALSE(successor_schema(live, bare, true).fields[2].words.exist);
  ++version;
  EXPECT_THAT([&] { successor_schema(live, bare, false); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("could take back later changes")));
}

TEST(Successor, TakesNoFileOfAVersionThatARestoreHasGivenOutAgain) {
  Schema discarded = with_drop_mark(schema_with_expiry("int"));
  Schema live = discarded;
  discarded.valuation = R"({"price":["expiry"],"default_multiplier":1})";
  live.valuation = R"({"price":["expiry"],"default_multiplier":100})";
  EXPECT_EQ(successor_schema(live, printed_schema(live), false).valuation, live.valuation);
  EXPECT_THAT([&] { successor_schema(live, printed_schema(discarded), false); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("could take back later changes")));
}

TEST(Successor, LosesNoLeadingZero) {
  const Schema counted = schema_with_expiry("int");
  EXPECT_THROW(successor_of(feed_with_expiry("007"), counted), InputError);
  EXPECT_TRUE(successor_of(feed_with_expiry("0"), counted).store.has("FUT"));
}

TEST(Successor, ReadsTimesAsAPublishersAreRead) {
  const Schema dated = schema_with_expiry("timestamp");
  const store::ChannelStores store = successor_of(feed_with_expiry("2027-02-25T15:30:00Z"), dated).store;
  EXPECT_EQ(store[kRestChannel].row(store[kRestChannel].find("FUT").value())[1],
            Value(std::int64_t{1'803'569'400'000'000'000}));
  for (const char* other : {"soon", "20270225"})
    EXPECT_THROW(successor_of(feed_with_expiry(other), dated), InputError) << other;
}

}  // namespace
}  // namespace kestrel::admin
