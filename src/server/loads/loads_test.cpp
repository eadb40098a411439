#include <gtest/gtest.h>

#include <map>
#include <random>

#include "expected_failure.h"
#include "server/loads/load_state.h"

namespace kestrel::loads {
namespace {

using Kind = LoadStep::Kind;

LoadStep begin(const std::string& name, std::string_view first = "A", std::string_view last = "B") {
  return {.kind = Kind::kBegin, .load = name, .source = name, .scope = LoadScope(first, last, {})};
}

Batch batch_of(std::vector<LoadStep> steps, std::string publisher = "files") {
  return {.publisher = std::move(publisher), .load_steps = std::move(steps)};
}

LoadState copied(const LoadState& state) {
  Bytes bytes;
  Writer out(bytes);
  write_load_state(out, state);
  Reader in(bytes);
  LoadState copy = read_load_state(in);
  EXPECT_TRUE(in.done());
  return copy;
}

TEST(UnfinishedLoads, LastFromTheFirstBatchToTheLast) {
  LoadState state;
  const auto commit = [&](std::vector<LoadStep> steps, int second) {
    LoadChanges changes;
    if (!steps.empty()) changes.unfinished = after_batch(state.unfinished, batch_of(std::move(steps)));
    Commit heading{.time = FeedTime(std::chrono::seconds(second))};
    state.stamp(changes, heading);
    state.apply(changes);
    state = copied(state);
    return heading.loading;
  };
  EXPECT_EQ(commit({}, 1), std::nullopt);
  EXPECT_EQ(commit({begin("one")}, 2), LoadScope("A", "B", {}));
  EXPECT_EQ(commit({}, 3), LoadScope("A", "B", {}));
  EXPECT_EQ(commit({begin("two", "X", "Y")}, 4), LoadScope("A", "Y", {}));
  commit({{Kind::kPart, "one"}}, 5);
  EXPECT_EQ(state.unfinished[0].last_batch, FeedTime(std::chrono::seconds(5)));
  EXPECT_EQ(state.unfinished[1].last_batch, FeedTime(std::chrono::seconds(4)));
  EXPECT_EQ(commit({{Kind::kEnd, "one"}}, 6), LoadScope("X", "Y", {}));
  EXPECT_EQ(commit({{Kind::kClear, "two"}}, 7), std::nullopt);
}

TEST(UnfinishedLoads, OneThatResumesAnotherAnswersForBoth) {
  const UnfinishedLoads abandoned = after_batch({}, batch_of({begin("old", "A", "Z")}));
  LoadStep again = begin("new", "M", "Z");
  again.source = "old";
  EXPECT_THROW(after_batch(abandoned, batch_of({again})), InputError);
  const UnfinishedLoads resumed =
      after_batch(abandoned, batch_of({again, {.kind = Kind::kClear, .load = "old", .batches = 1}}));
  EXPECT_EQ(scope_of(resumed), LoadScope("A", "Z", {}));
  EXPECT_THROW(after_batch(resumed, batch_of({{Kind::kPart, "old"}})), InputError);
}

TEST(UnfinishedLoads, OneThatHasMovedOnIsNotTakenForAbandoned) {
  const UnfinishedLoads running = after_batch({}, batch_of({begin("old"), {Kind::kPart, "old"}}));
  EXPECT_THROW(after_batch(running, batch_of({{.kind = Kind::kClear, .load = "old", .batches = 1}})),
               InputError);
}

TEST(UnfinishedLoads, BelongToTheirPublishers) {
  const UnfinishedLoads loads = after_batch({}, batch_of({begin("one")}));
  for (const Kind kind : {Kind::kPart, Kind::kEnd, Kind::kClear})
    EXPECT_THROW(after_batch(loads, batch_of({{kind, "one"}}, "fx")), InputError);
  const LoadStep by_right{.kind = Kind::kClear, .load = "one", .of_any_publisher = true};
  EXPECT_TRUE(after_batch(loads, batch_of({by_right}, "fx")).empty());
}

TEST(UnfinishedLoads, AreBounded) {
  UnfinishedLoads loads;
  while (loads.size() < kMostUnfinishedLoads)
    loads = after_batch(loads, batch_of({begin(std::to_string(loads.size()))}));
  EXPECT_THROW(after_batch(loads, batch_of({begin("more")})), InputError);
  EXPECT_EQ(copied({loads}).unfinished, loads);
}

Listers listers_of(const KeyLedger& ledger, std::uint64_t hash) {
  const std::span<const SeriesId> listers = ledger.listers_of(hash);
  return {listers.begin(), listers.end()};
}

TEST(KeyLedger, AgreesWithAMapAndSurvivesBeingWritten) {
  std::mt19937 random(1);
  const auto any_hash = [&] { return key_hash(std::to_string(random() % 30'000)); };
  LoadState state;
  std::map<std::uint64_t, Listers> model;
  for (int round = 0; round < 200; ++round) {
    LedgerChange change{{1 + random() % 3}};
    for (SeriesId more = 4 + random() % 3; more > 4; --more) change.listers.push_back(more);
    while (change.key_hashes.size() < 300) model[change.key_hashes.emplace_back(any_hash())] = change.listers;
    Bytes bytes;
    Writer out(bytes);
    write_load_changes(out, {.ledger = {.keys = {change}}});
    Reader in(bytes);
    state.apply(read_load_changes(in));
    for (int count = 0; count < 100; ++count) {
      const std::uint64_t hash = any_hash();
      model.erase(hash);
      state.ledger.forget(hash);
    }
  }
  const KeyLedger ledger = copied(state).ledger;
  EXPECT_EQ(ledger.sizes()[1] + ledger.sizes()[2] + ledger.sizes()[3], model.size());
  for (int key = 0; key < 30'000; ++key) {
    const std::uint64_t hash = key_hash(std::to_string(key));
    ASSERT_EQ(listers_of(ledger, hash), model[hash]);
  }
}

TEST(KeyLedger, ACopyKeepsItsOwnVersion) {
  KeyLedger ledger;
  ledger.apply(LedgerChange{{1}, {10, 11}});
  const KeyLedger snapshot = ledger;
  ledger.forget(10);
  ledger.apply(LedgerChange{{2}, {11, 12}});
  EXPECT_EQ(snapshot.sizes()[1], 2);
  EXPECT_EQ(snapshot.sizes()[2], 0);
  EXPECT_EQ(ledger.sizes()[2], 2);
}

TEST(KeyLedger, KeepsLongIdsAndReadsShortOnes) {
  LoadState state;
  state.ledger.apply(LedgerChange{{UINT64_MAX}, {10}});
  EXPECT_EQ(listers_of(copied(state).ledger, 10), Listers{UINT64_MAX});
  Bytes bytes;
  Writer out(bytes);
  for (const int number : {0, 1, 1}) out.varint(number);  // No loads, the older form, and a run of one key.
  out.fixed(std::uint64_t{10});
  out.fixed(std::uint32_t{7});
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) out.varint(0);
  Reader in(bytes);
  EXPECT_EQ(listers_of(read_load_state(in).ledger, 10), Listers{7});
  EXPECT_TRUE(in.done());
}

TEST(KeyLedger, ReadsAStateAndChangesWithoutSetsOrNotes) {
  Bytes bytes;
  Writer out(bytes);
  for (const int number : {0, 3, 0, 2}) out.varint(number);  // No loads, long ids, no turns, and two keys.
  for (const std::uint64_t number : {10, 11, 7, 7}) out.fixed(number);
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) out.varint(0);
  for (const int number : {0, 2, 0, 1}) out.varint(number);  // No flags, and two changes: a key to no series,
  out.fixed(std::uint64_t{11});
  for (const int number : {8, 1}) out.varint(number);  // and one to series 8.
  out.fixed(std::uint64_t{12});
  Reader in(bytes);
  LoadState state = read_load_state(in);
  state.apply(read_load_changes(in));
  EXPECT_TRUE(in.done());
  EXPECT_EQ(listers_of(state.ledger, 10), Listers{7});
  EXPECT_EQ(listers_of(state.ledger, 11), Listers{});
  EXPECT_EQ(listers_of(state.ledger, 12), Listers{8});
}

TEST(KeyLedger, KeepsThePrefixesInTheNotesOfAnEarlierRelease) {
  Bytes bytes;
  Writer out(bytes);
  const auto write_note = [&] {
    for (const int number : {1, 7}) out.varint(number);
    out.text("EQ:");
    out.text("what its files were like");
  };
  for (const int number : {0, 6, 0}) out.varint(number);  // No loads, long ids and notes, and no turns.
  write_note();
  for (const int number : {4, 1, 2, 7, 8, 1}) out.varint(number);  // Sets and notes: a key to two series.
  out.fixed(std::uint64_t{10});
  write_note();
  Reader in(bytes);
  LoadState state = read_load_state(in);
  state.apply(read_load_changes(in));
  EXPECT_TRUE(in.done());
  EXPECT_EQ(listers_of(state.ledger, 10), (Listers{7, 8}));
  EXPECT_EQ(copied(state).series_prefixes, (SeriesPrefixes{{{7, "EQ:"}, true}}));
}

TEST(KeyLedger, ForgetsTheEarliestRetiredKeysBeyondItsBound) {
  constexpr std::size_t kMost = 8192;
  KeyLedger retired;
  const auto id_of = [](int day) { return Membership{0, Day(std::chrono::days(day))}.id(); };
  for (int day = 1; day <= 40; ++day) {
    LedgerChange change{{id_of(day)}};
    for (int key = 0; key < 1000; ++key)
      change.key_hashes.push_back(key_hash(std::to_string(1000 * day + key)));
    retired.apply_within(change, kMost);
  }
  std::size_t kept = 0;
  for (const auto& [id, size] : retired.sizes()) kept += size;
  EXPECT_LE(kept, kMost);
  EXPECT_GT(retired.sizes()[id_of(40)], 950);
  EXPECT_LT(retired.sizes()[id_of(1)], 50);
}

TEST(Sources, AFullTableIsAnErrorThatChangesNothing) {
  for (const std::size_t bytes : {std::size_t{1}, Sources::kMostTextBytes}) {
    LoadState state;
    const auto declare = [&](const std::string& name) {
      state.sources.take(
          {.kind = SourceClaim::Kind::kDeclare, .source = name, .text = std::string(bytes, 't')}, kAnonymous);
    };
    const std::size_t room = std::min(Sources::kMostSources, Sources::kMostBytes / bytes);
    while (state.sources.size() < room) declare(std::to_string(state.sources.size()));
    EXPECT_THROW(declare("more"), InputError);
    declare("0");
    EXPECT_EQ(copied(state).sources.size(), room);
  }
}

TEST(Sources, ANewNameDoesNotLogTheTextAgain) {
  Sources before;
  before.take(
      {.kind = SourceClaim::Kind::kDeclare, .source = "old", .text = "long", .of_any_publisher = true},
      kAnonymous);
  Sources after = before;
  after.take({.kind = SourceClaim::Kind::kRename, .source = "old", .text = "new", .of_any_publisher = true},
             kAnonymous);
  const SourceChanges changes = after.changes_since(before);
  EXPECT_EQ(changes.at(0).text, "");
  before.apply(changes);
  EXPECT_EQ(before[0], (DeclaredSource{"new", "long"}));
}

TEST(Sources, AreChangedOnlyByTheirOwnOrAnUnlimitedPublisher) {
  using enum SourceClaim::Kind;
  constexpr PublisherId kFiles = 1;
  constexpr PublisherId kRates = 2;
  Sources sources;
  sources.take({.kind = kDeclare, .source = "master", .adopted = {7}, .of_any_publisher = true}, kFiles);
  sources.take({.kind = kDeclare, .source = "rates"}, kRates);
  for (const SourceClaim::Kind kind : {kDeclare, kRename, kRetire})
    EXPECT_THROW(sources.take({.kind = kind, .source = "master", .text = "mine"}, kRates), InputError);
  EXPECT_THROW(sources.take({.kind = kDeclare, .source = "rates", .adopted = {8}}, kRates), InputError);
  EXPECT_THROW(
      sources.take({.kind = kDeclare, .source = "rates", .adopted = {7}, .of_any_publisher = true}, kFiles),
      InputError);
  EXPECT_THROW(sources.take({.kind = kRename, .source = "rates", .text = "master"}, kRates), InputError);
  sources.take({.kind = kRename, .source = "rates", .text = "spot"}, kRates);
  sources.take({.kind = kRetire, .source = "spot", .of_any_publisher = true}, kFiles);
  EXPECT_TRUE(sources[1].is_retired);
}

TEST(Sources, AnOwnerThatWasStoredByNameIsKnownByItsIdFromThenOn) {
  LoadState state;
  state.sources.apply({{0, {"rates", "text", "fx"}}});
  state.sources.identify_owners([](std::string_view name) { return name == "fx" ? 2 : 0; });
  state = copied(state);
  state.sources.identify_owners([](std::string_view /*name*/) { return 3; });
  EXPECT_EQ(state.sources[0].owner, 2);
}

TEST(KeyFilter, ClaimsNoNewKeyAfterTenMillion) {
  std::mt19937_64 random(1);
  // These hashes all fall in the first of its 4,096 blocks.
  const auto hash = [&] { return random() >> 12U; };
  KeyFilter filter;
  for (int key = 0; key < 10'000'000 / 4096; ++key) filter.add(hash());
  int claimed = 0;
  for (int key = 0; key < 100'000; ++key) claimed += filter.may_have(hash()) ? 1 : 0;
  EXPECT_LT(claimed, 200);
  expect_failure("new keys", [&] { EXPECT_EQ(claimed, 0) << "it claims new keys"; });
}

TEST(KeyOrigins, DoubtsEachFieldOfABitThatAnEarlierReleaseSet) {
  using enum Origin::Kind;
  WrittenKeys keys;
  keys.add({{7, KeyOrigins::bit_of(1) | KeyOrigins::bit_of(9)}});
  KeyOrigins origins(keys.words_of(7), 70);
  EXPECT_EQ(origins.of(9).kind, kWritten);
  EXPECT_EQ(origins.of(65).kind, kShared);
  origins.set(1, {kWritten, 5});
  origins = KeyOrigins(origins.words(), 70);
  EXPECT_EQ(origins.of(1), (Origin{kWritten, 5}));
  EXPECT_EQ(origins.of(65).kind, kShared);
  origins.set(65, {});
  origins.set(1, {});
  EXPECT_EQ(origins.words(), std::vector{KeyOrigins::bit_of(9)});
}

TEST(KeyOrigins, KnowAValueAtAnyScale) {
  const auto print = [](std::int64_t number, std::uint8_t scale) {
    return print_of({.type = FieldType::kDecimal, .scale = scale}, number);
  };
  EXPECT_EQ(print(1050, 2), print(105, 1));
  EXPECT_EQ(print(1000, 2), print(10, 0));
  EXPECT_NE(print(1000, 2), print(100, 2));
}

TEST(Streams, KeepWhatAForgottenPublisherWrote) {
  Streams streams{.written = {{1, FieldSet().set(3)}}, .predate_record = true};
  streams.terms = {
      {1, {"quotes"}}, {2, {.name = "heir", .forebears = {1}}}, {3, {.name = "old", .has_streamed = true}}};
  streams.change_terms({{2, {"heir"}}}, [](PublisherId id) { return id == 2; });
  EXPECT_TRUE(streams.beside(4).at(0).streams(3, "bid"));
  EXPECT_EQ(streams.others(4).gone, FieldSet().set(3));
  EXPECT_TRUE(streams.others(4).has_unrecorded);
}

TEST(LoadState, OpensWithTheFilterOfAnEarlierRelease) {
  // No unfinished load, the flags of turns and of a filter, and no turn. Then 4,096 blocks, of which one is
  // there.
  Bytes bytes{0, 2 + 32, 0, 1};
  bytes.resize(bytes.size() + 8192, 0xFF);
  bytes.resize(bytes.size() + 4095, 0);
  Reader in(bytes);
  const LoadState state = read_load_state(in);
  EXPECT_TRUE(state.streams.predate_record);
  EXPECT_TRUE(copied(state).long_retired.may_have(1));
  EXPECT_FALSE(copied(state).long_retired.may_have(UINT64_MAX));
  EXPECT_TRUE(in.done());
}

}  // namespace
}  // namespace kestrel::loads
