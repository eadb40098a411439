#include "server/engine/publisher_access.h"

#include <gmock/gmock.h>

#include <deque>

#include "expected_failure.h"

namespace kestrel::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

/// Each publisher's credential is its name.
settings::ServerConfig settings(const Names& publishers, const Names& forgotten = {}) {
  settings::ServerConfig config{.name = "s1", .feed = 7, .servers = {{"s1"}, {"s2"}, {"s3"}}};
  for (const std::string& name : publishers) config.publishers.push_back({name, name});
  config.forgotten_publishers = forgotten;
  return config;
}

struct ThreeServers : testing::Test {
  ThreeServers() {
    for (int count = 0; count < 3; ++count) servers.emplace_back(settings({"a", "b"}));
    commit({0, 1, 2});
  }

  /// The first of those in touch is the broadcaster.
  void commit(const std::vector<std::size_t>& in_touch) {
    std::vector<sequencer::ListedCredentials> heard;
    std::vector<peers::Heartbeat> heartbeats;
    for (const std::size_t server : in_touch) {
      heard.push_back(servers[server].listed());
      heartbeats.push_back({.name = "s" + std::to_string(server + 1), .credentials = heard.back()});
    }
    servers[in_touch.front()].hold_to_restore(controls, heartbeats, peers, log);
    servers[in_touch.front()].update(controls, heard);
    Bytes bytes;
    Writer out(bytes);
    sequencer::write_controls(out, controls);
    Reader in(bytes);
    controls = sequencer::read_controls(in);
    for (PublisherAccess& server : servers) server.committed(roster);
  }

  void remove_b_while_the_third_is_away() {
    servers[0].reload(settings({"a"}));
    servers[1].reload(settings({"a"}));
    commit({0, 1});
  }

  std::set<std::string> admitted_by(std::size_t server) {
    std::set<std::string> names;
    servers[server].tell([&](const std::vector<resp::PublisherAccount>& accounts) {
      for (const resp::PublisherAccount& account : accounts) names.insert(account.name);
    });
    servers[server].tell(nullptr);
    return names;
  }

  std::deque<PublisherAccess> servers;
  peers::Peers peers;
  etcd_log::LogHead log{.lineage = 12, .ancestors = {{.lineage = 11}}};
  sequencer::Controls controls;
  sequencer::PublisherRoster& roster = controls.publishers;
};

TEST_F(ThreeServers, AServerThatMissedARevocationCannotUndoIt) {
  remove_b_while_the_third_is_away();
  servers[2].reload(settings({"a", "b"}));
  commit({2, 0, 1});
  EXPECT_THAT(admitted_by(2), ElementsAre("a"));
  EXPECT_THAT(servers[2].removed(), ElementsAre("b"));
}

TEST_F(ThreeServers, ServersThatHaveYetToHearOfACredentialDoNotRevokeIt) {
  servers[0].reload(settings({"a", "b", "c"}));
  commit({0, 1, 2});
  commit({1, 2});
  servers[1].reload(settings({"a", "b", "c"}));
  commit({0, 1});
  commit({2});
  commit({2, 1});
  EXPECT_THAT(admitted_by(0), ElementsAre("a", "b", "c"));
  EXPECT_THAT(servers[0].removed(), IsEmpty());
}

TEST_F(ThreeServers, TheOperatorCanPutACredentialBackOnce) {
  remove_b_while_the_third_is_away();
  for (const std::size_t server : {0, 1}) servers[server].reload(settings({"a", "b"}));
  commit({0, 1});
  EXPECT_THAT(admitted_by(2), ElementsAre("a", "b"));
  remove_b_while_the_third_is_away();
  commit({0, 2});
  EXPECT_THAT(admitted_by(2), ElementsAre("a"));
}

TEST_F(ThreeServers, AServerThatMissedAPuttingBackCannotUndoTheNextRevocation) {
  remove_b_while_the_third_is_away();
  servers[2].reload(settings({"a"}));
  for (PublisherAccess& server : servers) server.reload(settings({"a", "b"}));
  const sequencer::ListedCredentials of_the_paused = servers[2].listed();
  commit({0, 1});
  remove_b_while_the_third_is_away();
  for (const PublisherAccess& other :
       {PublisherAccess(settings({"a"})), PublisherAccess(settings({"a", "b"}))}) {
    servers[0].update(controls, std::array{other.listed(), of_the_paused});
    EXPECT_TRUE(sequencer::is_revoked(roster, sequencer::fingerprint_of(7, "b")));
  }
}

TEST_F(ThreeServers, AServerThatNeverOmittedACredentialCountsWhenItIsPutBack) {
  remove_b_while_the_third_is_away();
  servers[1].reload(settings({"a", "b"}));
  commit({0, 1});
  EXPECT_THAT(admitted_by(1), ElementsAre("a"));
  commit({2, 1});
  EXPECT_THAT(admitted_by(1), ElementsAre("a", "b"));
}

TEST_F(ThreeServers, OneServerThatStillListsACredentialDoesNotKeepIt) {
  for (const std::size_t server : {0, 1}) servers[server].reload(settings({"a"}));
  commit({2, 0, 1});
  EXPECT_THAT(admitted_by(2), ElementsAre("a"));
}

TEST_F(ThreeServers, AForgottenPublisherIsNoLongerNamedAndStaysRevoked) {
  remove_b_while_the_third_is_away();
  servers[0].reload(settings({"a"}, {"b"}));
  commit({0, 1});
  commit({2, 1});
  EXPECT_THAT(servers[2].removed(), IsEmpty());
  EXPECT_THAT(admitted_by(2), ElementsAre("a"));
}

TEST_F(ThreeServers, ANewCredentialDoesNotRemoveItsPublisher) {
  settings::ServerConfig renewed = settings({"a", "b"});
  renewed.publishers[1].credential = "new";
  for (PublisherAccess& server : servers) server.reload(renewed);
  commit({0, 1, 2});
  EXPECT_TRUE(sequencer::is_revoked(roster, sequencer::fingerprint_of(7, "b")));
  EXPECT_THAT(servers[0].removed(), IsEmpty());
}

TEST_F(ThreeServers, ACredentialThatTheBroadcasterNeverListedIsRevokedToo) {
  servers[1].reload(settings({"a", "b", "c"}));
  servers[2].reload(settings({"a", "b", "c"}));
  commit({0, 1, 2});
  servers[1].reload(settings({"a", "b"}));
  commit({0, 1});
  EXPECT_THAT(admitted_by(2), ElementsAre("a", "b"));
  EXPECT_THAT(servers[0].removed(), ElementsAre("c"));
}

TEST_F(ThreeServers, RightsAreThoseOnWhichAMajorityLastAgreed) {
  const auto prefixes = [&] {
    return roster.at(sequencer::fingerprint_of(7, "a")).rights.value().key_prefixes;
  };
  settings::ServerConfig narrowed = settings({"a", "b"});
  narrowed.publishers[0].key_prefixes = {"US:", "DE:"};
  servers[0].reload(narrowed);
  commit({0, 1, 2});
  EXPECT_THAT(prefixes(), IsEmpty());
  std::ranges::reverse(narrowed.publishers[0].key_prefixes);
  servers[1].reload(narrowed);
  commit({2, 0, 1});
  commit({2, 1});
  commit({1, 2});
  EXPECT_THAT(prefixes(), ElementsAre("DE:", "US:"));
}

TEST_F(ThreeServers, ARestartWithNoPublisherDoesNotOpenTheFeed) {
  PublisherAccess restarted(settings({}));
  std::optional<std::size_t> admitted;
  restarted.tell([&](const std::vector<resp::PublisherAccount>& accounts) { admitted = accounts.size(); });
  EXPECT_EQ(admitted, std::nullopt);
  restarted.committed(roster);
  EXPECT_EQ(admitted, 0);
}

/// The first server has been restored, and its roster knows nothing of "c".
struct RestoredServers : ThreeServers {
  RestoredServers() { controls.held_to_restore = {"s1"}; }

  void restart_with_c(std::size_t server) {
    std::destroy_at(&servers[server]);
    std::construct_at(&servers[server], settings({"a", "b", "c"}))->committed(roster);
  }

  void hear_the_first(Lineage lineage) {
    peers.receive({.name = "s1", .lineage = lineage, .credentials = servers[0].listed()}, Instant());
  }

  [[nodiscard]] bool accepts_c() const {
    const sequencer::Fingerprint credential = sequencer::fingerprint_of(7, "c");
    return roster.contains(credential) && !sequencer::is_revoked(roster, credential);
  }
};

TEST_F(RestoredServers, AcceptWhatAllAreGivenBeforeTheStart) {
  for (const std::size_t server : {0, 1, 2}) restart_with_c(server);
  commit({2});
  commit({2, 1, 0});
  EXPECT_TRUE(accepts_c());
  EXPECT_THAT(controls.held_to_restore, IsEmpty());
}

TEST_F(RestoredServers, RevokeWhatTheOthersListThoughTheRestoredOneIsNotHeard) {
  for (const std::size_t server : {1, 2}) restart_with_c(server);
  commit({1, 2});
  EXPECT_THAT(admitted_by(1), ElementsAre("a", "b"));
}

TEST_F(RestoredServers, AcceptWhatAllAreGivenThoughTheRestoredOneFailsAtTheStart) {
  for (const std::size_t server : {0, 1, 2}) restart_with_c(server);
  hear_the_first(11);
  hear_the_first(0);  // It is starting again.
  commit({1, 2});
  EXPECT_TRUE(accepts_c());
}

TEST_F(RestoredServers, RevokeWhatTheRestoredOneLackedWhenItFailedThoughItReturnsWithIt) {
  for (const std::size_t server : {1, 2}) restart_with_c(server);
  hear_the_first(12);
  commit({1, 2});
  restart_with_c(0);
  hear_the_first(12);
  commit({0, 1, 2});
  EXPECT_THAT(admitted_by(0), ElementsAre("a", "b"));
}

TEST_F(RestoredServers, RevokeWhatTheRestoredOneListedOnlyBeforeTheRestore) {
  for (const std::size_t server : {0, 1, 2}) restart_with_c(server);
  hear_the_first(10);
  commit({1, 2});
  EXPECT_THAT(admitted_by(1), ElementsAre("a", "b"));
}

TEST_F(RestoredServers, AcceptWhatAllAreGivenThoughTheBroadcasterNeverHeardTheRestoredOne) {
  for (const std::size_t server : {0, 1, 2}) restart_with_c(server);
  commit({1, 2});
  commit({1, 2, 0});
  expect_failure("taken for an old one", [&] { EXPECT_TRUE(accepts_c()) << "taken for an old one"; });
}

TEST_F(RestoredServers, AcceptWhatAllAreGivenInAStopThoughTheLateOneIsHeardFirst) {
  commit({0, 1});
  for (const std::size_t server : {0, 1, 2}) restart_with_c(server);
  commit({2, 1});
  EXPECT_TRUE(accepts_c());
}

TEST_F(RestoredServers, AreEachJudgedOnceWhoeverBroadcasts) {
  commit({0, 1});
  restart_with_c(0);
  commit({1, 0});
  restart_with_c(1);
  commit({0, 1});
  EXPECT_TRUE(accepts_c());
}

TEST_F(RestoredServers, RevokeWhatTheLateOneListsThoughAnotherHasGoneBackToOldSettings) {
  commit({0, 1});
  for (const std::size_t server : {1, 2}) restart_with_c(server);
  commit({1, 2, 0});
  commit({1, 2});
  EXPECT_THAT(admitted_by(2), ElementsAre("a", "b"));
}

TEST_F(RestoredServers, AcceptWhatOneIsGivenByAReloadJustBeforeTheLateOneReturns) {
  commit({0, 1});
  servers[0].reload(settings({"a", "b", "c"}));
  restart_with_c(2);
  commit({1, 2, 0});
  commit({1, 2, 0});
  EXPECT_TRUE(accepts_c());
}

TEST_F(RestoredServers, AcceptWhatOneIsGivenByAReloadAfterTheLateOneHasReturned) {
  commit({0, 1});
  restart_with_c(2);
  commit({1, 2, 0});
  EXPECT_THAT(admitted_by(2), ElementsAre("a", "b"));
  servers[0].reload(settings({"a", "b", "c"}));
  commit({1, 2, 0});
  EXPECT_TRUE(accepts_c());
}

TEST_F(RestoredServers, DoNotTakeAReloadForPuttingBackWhatWasAcceptedAndRevokedSince) {
  commit({0, 1, 2});
  PublisherAccess paused(settings({"a", "b"}));
  paused.committed(roster);
  paused.reload(settings({"a", "b", "c"}));
  for (const std::size_t server : {0, 1}) restart_with_c(server);
  commit({0, 1});
  for (const std::size_t server : {0, 1}) servers[server].reload(settings({"a", "b"}));
  commit({0, 1});
  paused.committed(roster);
  restart_with_c(1);
  servers[1].update(controls, std::array{servers[1].listed(), paused.listed()});
  EXPECT_FALSE(accepts_c());
}

TEST_F(RestoredServers, AcceptWhatAllAreGivenByRestartsThatBeginWithTheLateOne) {
  commit({0, 1});
  for (const std::size_t server : {2, 1, 0}) {
    restart_with_c(server);
    commit({0, 1, 2});
  }
  expect_failure("taken for an old one", [&] { EXPECT_TRUE(accepts_c()) << "taken for an old one"; });
}

}  // namespace
}  // namespace kestrel::engine
