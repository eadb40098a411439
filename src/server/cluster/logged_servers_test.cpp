#include "server/cluster/logged_servers.h"

#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

config::ServerList list_of(std::uint64_t revision, std::string_view names) {
  config::ServerList list{revision};
  for (const char name : names) list.servers.push_back({std::string(1, name)});
  return list;
}

TEST(LoggedServers, AChangeCountsOnlyVotersThatStayAndHaveStoredTheList) {
  const config::ServerList list = list_of(2, "abcde");
  MemberStatuses statuses(5, MemberStatus{.phase = Phase::kVoting, .writes = true, .list = list});
  EXPECT_EQ(steady_servers(list, list_of(3, "abcd"), statuses), 0b01111);
  statuses[0]->list_stored = false;
  statuses[1]->list = list_of(1, "abcde");
  statuses[2]->writes = false;
  EXPECT_EQ(steady_servers(list, list_of(3, "abcd"), statuses), 0b01000);
  EXPECT_EQ(steady_servers_needed(list_of(0, "abc"), list_of(1, "abcd")), 3);
  EXPECT_EQ(steady_servers_needed(list_of(1, "abcd"), list_of(2, "abc")), 3);
}

TEST(LoggedServers, ASeedKeepsTheLaterListAndMendsADamagedOne) {
  etcd_log::KeyValues pairs;
  carry_servers(list_of(0, "abc"), pairs);
  EXPECT_TRUE(pairs.empty());
  carry_servers(list_of(2, "abcde"), pairs);
  carry_servers(list_of(1, "abcd"), pairs);
  EXPECT_EQ(servers_in(pairs), list_of(2, "abcde"));
  pairs.at("servers").back() = 'x';
  EXPECT_EQ(servers_in(pairs).revision, 0);
  carry_servers(list_of(1, "abcd"), pairs);
  EXPECT_EQ(servers_in(pairs), list_of(1, "abcd"));
}

TEST(LoggedServers, EachRevisionIsCommittedOnceAndInOrder) {
  TestCluster cluster(1);
  cluster.create();
  etcd_log::EtcdClient member(cluster.member_folder(0));
  const auto commits = [&](const config::ServerList& list) {
    return commit_servers(member, list, kTestPatience);
  };
  EXPECT_FALSE(commits(list_of(2, "abcde")));
  EXPECT_TRUE(commits(list_of(1, "abcd")));
  EXPECT_TRUE(commits(list_of(1, "abcd")));
  EXPECT_FALSE(commits(list_of(1, "abce")));
  EXPECT_TRUE(commits(list_of(2, "abd")));
  EXPECT_EQ(read_logged_servers(member), list_of(2, "abd"));
}

}  // namespace
}  // namespace kestrel::cluster
