#include "server/engine/publisher_access.h"

#include <gmock/gmock.h>

namespace kestrel::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

settings::ServerConfig listing(const std::vector<std::string>& names) {
  settings::ServerConfig config{.feed = 9, .servers = {{"s1"}, {"s2"}, {"s3"}}};
  for (const std::string& name : names) config.publishers.sections.push_back({name, name + "'s secret"});
  return config;
}

publishers::Fingerprint fingerprint(const std::string& name) {
  return publishers::fingerprint_of(publishers::hash_of(9, name + "'s secret"));
}

struct FirstPublishers : testing::Test {
  /// Gives the reason if they have to wait.
  std::string enter(const settings::ServerConfig& own, const std::vector<settings::ServerConfig>& others) {
    std::vector<peers::Heartbeat> heartbeats;
    for (const settings::ServerConfig& other : others)
      heartbeats.push_back({.name = "s2", .listed_publishers = PublisherAccess(other).listed_digest()});
    return PublisherAccess(own).enter_first(table, heartbeats);
  }
  std::vector<std::string> admitted_by(const settings::ServerConfig& config) {
    std::vector<std::string> names{"anybody"};
    PublisherAccess access(config);
    access.tell([&](const std::vector<publishers::PublisherAccount>& accounts) {
      names.clear();
      for (const publishers::PublisherAccount& account : accounts) names.push_back(account.name);
    });
    access.committed(table);
    return names;
  }
  std::string fault_of(const settings::ServerConfig& config) {
    PublisherAccess access(config);
    access.committed(table);
    return access.fault();
  }

  publishers::PublisherTable table;
  settings::ServerConfig both = listing({"kept", "gone"});
  settings::ServerConfig one = listing({"kept"});
};

TEST_F(FirstPublishers, AreNoneOnAFeedThatListsNone) {
  EXPECT_EQ(enter(listing({}), {}), "");
  EXPECT_THAT(admitted_by(listing({})), ElementsAre("anybody"));
}

TEST_F(FirstPublishers, WaitForAMajorityInWhichNobodyDiffers) {
  settings::ServerConfig narrower = one;
  narrower.publishers.sections[0].rights.fields = {"bid"};
  settings::ServerConfig forgetful = one;
  forgetful.publishers.forgotten = {"gone"};
  EXPECT_THAT(enter(one, {}), HasSubstr("too few"));
  for (const settings::ServerConfig& other : {both, narrower, forgetful, listing({})}) {
    EXPECT_THAT(enter(one, {one, other}), HasSubstr("differ"));
    EXPECT_THAT(enter(other, {one, one}), HasSubstr("differ"));
  }
  EXPECT_TRUE(table.is_open());
  EXPECT_EQ(enter(both, {listing({"gone", "kept"})}), "");
  EXPECT_EQ(table.find("kept"), first_id_of("kept"));
  EXPECT_FALSE(table.named("kept").occasional);
}

TEST_F(FirstPublishers, OfAnUpgradeReviveNothingThatWasRevoked) {
  table = {.revoked = {fingerprint("gone")}, .earlier = {{fingerprint("kept"), {"kept"}}}};
  EXPECT_THAT(admitted_by(both), ElementsAre("kept"));
  enter(both, {both});
  EXPECT_THAT(admitted_by(both), ElementsAre("kept"));
  EXPECT_TRUE(table.named("gone").removed());
  EXPECT_FALSE(table.named("kept").occasional) << "it may be a stream";
}

TEST_F(FirstPublishers, OfAnUpgradeLackOneThatWasRemovedInTheStop) {
  const publishers::PublisherTable before{.earlier = {{fingerprint("gone"), {"gone"}}}};
  table = before;
  enter(one, {one});
  EXPECT_TRUE(table.named("gone").removed());
  EXPECT_THAT(table.revoked, ElementsAre(fingerprint("gone")));
  table = before;
  one.publishers.forgotten = {"gone", "kept"};
  enter(one, {one});
  EXPECT_FALSE(table.find("gone"));
  EXPECT_EQ(fault_of(one), "");
}

TEST_F(FirstPublishers, OfAnUpgradeWithNoneLeftLetNobodyIn) {
  table.revoked = {fingerprint("gone")};
  enter(listing({}), {listing({})});
  EXPECT_THAT(admitted_by(listing({})), IsEmpty());
}

TEST_F(FirstPublishers, AreTheLastThatSettingsDecide) {
  enter(both, {both});
  EXPECT_EQ(fault_of(both), "");
  EXPECT_THAT(fault_of(one), HasSubstr("publisher 'gone'"));
  EXPECT_THAT(fault_of(listing({"kept", "gone", "new"})), HasSubstr("`kestrel publisher`"));
  table.revoke_credentials("gone");
  EXPECT_THAT(admitted_by(listing({"gone", "new"})), ElementsAre("kept"));
  EXPECT_THAT(fault_of(both), HasSubstr("publisher 'gone'"));
  EXPECT_EQ(fault_of(listing({})), "");
  one.publishers.forgotten = {"gone"};
  EXPECT_THAT(fault_of(one), HasSubstr("publisher 'gone'"));
}

}  // namespace
}  // namespace kestrel::engine
