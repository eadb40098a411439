#include "server/engine/publisher_access.h"

#include <gmock/gmock.h>

#include <deque>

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
    heard.reserve(in_touch.size());
    for (const std::size_t server : in_touch) heard.push_back(servers[server].listed());
    servers[in_touch.front()].update(controls, heard);
    Bytes bytes;
    Writer out(bytes);
    sequencer::write_roster(out, roster);
    Reader in(bytes);
    roster = sequencer::read_roster(in);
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

}  // namespace
}  // namespace kestrel::engine
