#include "server/cluster/member_start.h"
#include "server/cluster/roster.h"
#include "server/cluster/supervisor_link.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

/// For a moment after its followers have stopped, etcd's leader still leads and says that it writes.
class JustLostQuorum : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(cluster_.create());
    ASSERT_TRUE(eventually([&] {
      const MemberStatuses statuses = links_.ask_all();
      const auto leads = [](const auto& each) { return each && each->writes && !each->follows; };
      leader_ = std::ranges::find_if(statuses, leads) - statuses.begin();
      const auto members = leader_ < statuses.size() ? links_.list_members(leader_) : std::nullopt;
      if (members) members_ = *members;
      return members && count_voters(members_) == statuses.size();
    }));
    cluster_.crash(follower(1));
    cluster_.signal_member(follower(2), SIGSTOP);
  }

  [[nodiscard]] std::size_t follower(std::size_t step) const { return (leader_ + step) % cluster_.size(); }

  TestCluster cluster_{3};
  SupervisorLinks links_{cluster_.settings(0)};
  std::size_t leader_ = 0;
  etcd::MemberListResponse members_;
};

TEST_F(JustLostQuorum, LeavesNoChangeOfVotersPendingInTheLeadersLog) {
  EXPECT_FALSE(links_.remove_member(leader_, find_member(members_, cluster_.settings(0), follower(1))->id()));
  cluster_.crash_all();
  EXPECT_EQ(read_stored_log(cluster_.member_folder(leader_)).members.leaving, 0);
}

TEST_F(JustLostQuorum, IsNotReportedAsAQuorum) { EXPECT_FALSE(Roster(cluster_.settings(0)).has_quorum()); }

TEST(MemberRemoval, NeverLeavesOneVoter) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(2);
  SupervisorLinks links(cluster.settings(0));
  etcd::MemberListResponse members;
  ASSERT_TRUE(eventually([&] {
    members = links.list_members(0).value_or(etcd::MemberListResponse());
    return count_voters(members) == 2;
  }));
  for (const std::size_t server : {0, 1})
    EXPECT_FALSE(links.remove_member(server, find_member(members, cluster.settings(0), 1 - server)->id()));
}

}  // namespace
}  // namespace kestrel::cluster
