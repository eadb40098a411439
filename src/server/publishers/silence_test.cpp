#include "server/publishers/silence.h"

#include <gmock/gmock.h>

#include <ctime>

namespace kestrel::publishers {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr PublisherId kQuotes = 7;
const Batch kWrite{.commands = {{.key = "A"}}};
const Batch kLoad{.commands = {{.key = "A"}}, .load_steps = {{}}};

struct Silent : testing::Test {
  Silent() {
    table.add(kQuotes, {.name = "quotes"}, hash_of(0, "secret"));
    after(0s);
  }

  /// The names in a version that comes so long after the last. Each is made by a server that has just
  /// started.
  std::vector<std::string> after(Duration gap, std::vector<Batch> batches = {}) {
    SignsOfLife signs;
    for (Batch& batch : batches) {
      batch.publisher_id = kQuotes;
      note_sign_of_life(signs, batch);
    }
    Bytes bytes;
    Writer out(bytes);
    silence.write(out);
    write_signs_of_life(out, signs);
    Reader in(bytes);
    silence = Silence::read(in);
    silence.pass(now += gap, read_signs_of_life(in), table, names);
    names.clear();
    for (const auto& [name, scope] : silence.silent(table, schema)) names.push_back(name);
    return names;
  }
  Publisher& quotes() { return table.named("quotes"); }

  Schema schema{.fields = {{"key"}, {"bid", FieldType::kInt}}};
  PublisherTable table;
  Silence silence;
  FeedTime now{std::chrono::years(57)};
  std::vector<std::string> names;
};

TEST_F(Silent, IsOneThatHasShownNoLifeForThirtySecondsUntilItDoes) {
  for (const Batch& sign : {kWrite, Batch{.alive = true}}) {
    EXPECT_THAT(after(30s), IsEmpty());
    EXPECT_THAT(after(1ms), ElementsAre("quotes"));
    EXPECT_THAT(after(1ms, {sign}), IsEmpty());
  }
}

TEST_F(Silent, IsOneThatOnlyReadsOrSpendsNumbers) {
  const Batch read{.commands = {{.kind = Command::Kind::kRead, .key = "A"}}};
  EXPECT_THAT(after(31s, {read, {.sequence = {{"run", 1}}}, {.opens_run = true}}), ElementsAre("quotes"));
}

TEST_F(Silent, IsNoOccasionalOneUntilItIsRemoved) {
  quotes().occasional = true;
  EXPECT_THAT(after(1000h), IsEmpty());
  table.revoke_credentials("quotes");
  EXPECT_THAT(after(1ms), ElementsAre("quotes"));
  table.forget("quotes");
  EXPECT_THAT(after(1ms), IsEmpty());
}

TEST_F(Silent, IsNoneThatOnlyLoadedUnderAnEarlierReleaseUnlessItIsGivenADeadline) {
  silence.pass(now, {{kQuotes, {.live = false}}}, table, {}, true);
  after(1s, {kLoad});
  EXPECT_THAT(after(26h), IsEmpty());
  quotes().silence_deadline = 25h;
  EXPECT_THAT(after(1ms), ElementsAre("quotes"));
  EXPECT_THAT(after(1ms, {kLoad}), IsEmpty());
}

TEST_F(Silent, IsOneThatLoadsAndWhoseStreamNeverConnects) {
  after(1s, {kLoad});
  EXPECT_THAT(after(30s), IsEmpty());
  EXPECT_THAT(after(1ms), ElementsAre("quotes"));
}

TEST_F(Silent, IsOneThatHasWrittenPricesThoughItLoadsAfterwards) {
  after(1s, {kWrite});
  after(1s, {kLoad});
  EXPECT_THAT(after(31s), ElementsAre("quotes"));
}

TEST_F(Silent, IsOneWhoseStreamHasDiedThoughItsLoadsGoOn) {
  after(1s, {kWrite, kLoad});
  EXPECT_THAT(after(30s, {kLoad}), IsEmpty());
  EXPECT_THAT(after(1ms, {kLoad}), ElementsAre("quotes"));
  EXPECT_THAT(after(1ms, {kLoad}), ElementsAre("quotes"));
  EXPECT_THAT(after(1ms, {kWrite, kLoad}), IsEmpty());
}

TEST_F(Silent, IsEveryOneAfterARestoreUntilItShowsLife) {
  for (const Batch& last : {kLoad, kWrite, Batch{.reopens = now + 17h}}) {
    EXPECT_THAT(after(1ms, {last}), IsEmpty());
    silence.doubt_all(table);
    EXPECT_THAT(after(1ms), ElementsAre("quotes"));
  }
  EXPECT_THAT(after(1ms, {kLoad}), ElementsAre("quotes")) << "it is known to stream";
  EXPECT_THAT(after(1ms, {kWrite}), IsEmpty());
  EXPECT_THAT(after(31s), ElementsAre("quotes")) << "its session is open";
}

TEST_F(Silent, IsOneThatOnlyChangesSourcesUntilItLoadsAFile) {
  using enum SourceClaim::Kind;
  silence.doubt_all(table);
  for (const SourceClaim::Kind kind : {kDeclare, kRename, kRetire, kList, kDrop, kDelete})
    EXPECT_THAT(after(1ms, {{.load_steps = {{}}, .claims = {{kind}}}}), ElementsAre("quotes"));
  EXPECT_THAT(after(1ms, {{.claims = {{kUpdatesOnly}}}}), IsEmpty()) << "a file that the feed matches";
}

TEST_F(Silent, IsOneOfAnEarlierReleaseUntilItShowsLifeAndLoadsDoNotLiftItsDeadline) {
  const PublisherId id = first_id_of("old");
  table = {.earlier = {{1, {"old"}}}};
  silence.inherit(table);
  EXPECT_THAT(after(1ms), ElementsAre("old")) << "it cannot write before it is entered";
  table = {};
  table.add(id, {.name = "old"}, hash_of(0, "old"));
  EXPECT_THAT(after(1ms), ElementsAre("old"));
  silence.doubt_all(table);
  silence.pass(now, {{id, {.live = false}}}, table, {});
  EXPECT_THAT(after(30s), IsEmpty());
  EXPECT_THAT(after(1ms), ElementsAre("old"));
}

TEST_F(Silent, IsOneThatTheBackupLacksUnlessItIsOccasional) {
  quotes().occasional = true;
  table.add(8, {.name = "later"}, hash_of(0, "later"));
  silence.doubt_all(table);
  EXPECT_THAT(after(-1h), ElementsAre("later"));
}

TEST_F(Silent, IsOneThatDiesOvernightButNotAtTheClose) {
  after(0s, {{.reopens = now + 17h}});
  EXPECT_THAT(after(1h, {kWrite}), IsEmpty()) << "a late correction";
  EXPECT_THAT(after(16h + 30s), IsEmpty());
  EXPECT_THAT(after(1ms), ElementsAre("quotes"));
}

TEST_F(Silent, IsOneThatOpensEarlyAndDies) {
  after(0s, {{.reopens = now + 17h}});
  after(1h, {{.reopens = FeedTime()}});
  EXPECT_THAT(after(31s), ElementsAre("quotes"));
}

TEST_F(Silent, IsOneThatDiesAfterTheClockIsSetBackToBeforeItsReopening) {
  after(0s, {{.reopens = now + 1h}});
  after(1h, {kWrite});
  after(-30min);
  EXPECT_THAT(after(31s), ElementsAre("quotes"));
}

TEST_F(Silent, IsNoLessSoForAChangeOfNameOrCredential) {
  after(31s);
  table.give_credential("quotes", hash_of(0, "its next"));
  table.rename("quotes", "prices");
  EXPECT_THAT(after(1ms), ElementsAre("prices"));
}

TEST_F(Silent, IsOneThatWasNamedBeforeAnUpgrade) {
  table.add(8, {.name = "old"}, hash_of(0, "old"));
  table.add(9, {.name = "young"}, hash_of(0, "young"));
  names = {"old"};
  EXPECT_THAT(after(1ms), ElementsAre("old"));
}

TEST_F(Silent, OneHasTheScopeOfItsRightsUntilItIsRemoved) {
  quotes().rights = {{"US."}, {"bid"}};
  after(31s);
  EXPECT_EQ(silence.silent(table, schema).at("quotes"), (WriteScope{{"US."}, {1}}));
  table.revoke_credentials("quotes");
  EXPECT_EQ(silence.silent(table, schema).at("quotes"), WriteScope());
}

TEST_F(Silent, OneWithManyPrefixesCostsAVersionAboutWhatCopyingThemDoes) {
  std::vector<std::string>& prefixes = quotes().rights.key_prefixes;
  while (prefixes.size() < 100'000) prefixes.push_back(std::to_string(100'000 + prefixes.size()));
  after(31s);
  const std::clock_t start = std::clock();
  const std::vector copies(30, prefixes);
  const std::clock_t copied = std::clock();
  EXPECT_EQ(silence.silent(table, schema).at("quotes").key_prefixes.size(), 10);
  EXPECT_LT(std::clock() - copied, copied - start);
}

TEST_F(Silent, OneIsNamedForEveryFieldIfOneThatItWroteHasLostItsName) {
  quotes().rights = {{"US."}, {"bid"}};
  silence.recall(kQuotes, {.written = Rights{{"EU."}, {"offer"}}});
  after(31s);
  EXPECT_EQ(silence.silent(table, schema).at("quotes"), (WriteScope{{"EU.", "US."}}));
}

TEST_F(Silent, OneKeepsTheScopeOfTheRightsThatItHasUsed) {
  for (const char* prefix : {"US.", "UNUSED.", "EU."}) {
    quotes().rights = {{prefix}, {"bid"}};
    after(1s, prefix == std::string("UNUSED.") ? std::vector<Batch>() : std::vector{kWrite});
  }
  quotes().rights = {{"JP."}, {"bid"}};
  after(31s);
  EXPECT_EQ(silence.silent(table, schema).at("quotes"), (WriteScope{{"EU.", "JP.", "US."}, {1}}));
  quotes().rights = {};
  after(1s, {kLoad});
  quotes().rights = {{"JP."}, {"bid"}};
  after(31s);
  EXPECT_EQ(silence.silent(table, schema).at("quotes"), WriteScope());
}

TEST_F(Silent, IsOneWhoseLastSignOfLifeWasSentADeadlineAgoHoweverLateItCame) {
  for (Batch sign : {kWrite, Batch{.alive = true}}) {
    EXPECT_EQ(after(1h).size(), 1);
    sign.transit = 31s;
    EXPECT_EQ(after(1s, {sign}).size(), 1);
    sign.transit = 20s;
    EXPECT_TRUE(after(1s, {sign}).empty());
    EXPECT_TRUE(after(10s).empty());
    EXPECT_EQ(after(1ms).size(), 1);
  }
}

TEST_F(Silent, IsNotOneWhoseIdleConnectionSpeaksBesideABusyOne) {
  const Batch idle{.alive = true, .transit = 1h};
  after(1h);
  EXPECT_TRUE(after(1s, {idle, kWrite, idle}).empty());
  EXPECT_TRUE(after(1s, {idle}).empty());
}

TEST_F(Silent, NorOneThatClosesItsSessionOnAnIdleConnection) {
  after(1h);
  EXPECT_TRUE(after(1s, {{.transit = 1h, .reopens = now + 8h}}).empty());
}

}  // namespace
}  // namespace kestrel::publishers
