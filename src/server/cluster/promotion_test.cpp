#include <fmt/format.h>

#include "base/os/udp_address.h"
#include "server/cluster/join_patience.h"
#include "server/cluster/member_start.h"
#include "server/cluster/supervisor_link.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

os::Descriptor take_port(const config::ServerAddress& member) {
  const sockaddr_in address =
      os::UdpAddress::parse(fmt::format("{}:{}", member.host, member.etcd_peer_port)).to_socket_address();
  os::Descriptor taken(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket");
  os::set_option(taken, SOL_SOCKET, SO_REUSEADDR, 1, "reuse of addresses");
  EXPECT_EQ(bind(taken.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  EXPECT_EQ(listen(taken.get(), 1), 0);
  return taken;
}

TEST(Seeding, PassesToAnotherServerIfTheMemberOfTheBestLogCannotRun) {
  TestCluster cluster(3);
  permit_new_log(cluster.folder(0), TestCluster::kLineage, 0);
  const os::Descriptor in_the_way = take_port(cluster.settings(0).members[0]);
  cluster.start_all();
  EXPECT_TRUE(cluster.serves(1));
}

TEST(EtcdProcess, AnswersAgainAfterARestartFromASnapshot) {
  const TestCluster cluster(1);
  const ClusterSettings settings = cluster.settings(0);
  LogFolder folder(settings.folder);
  const std::string url = peer_url(settings, 0);
  RunningMember member(settings, folder, {find_etcd(), folder.make_member_folder(), "a=" + url, url, true});
  const auto writes = [&] { return member.client->status(kAskTimeout) && member.client->probe(kAskTimeout); };
  ASSERT_TRUE(eventually(writes));
  EXPECT_FALSE(member.process.has_taken_snapshot());
  ASSERT_TRUE(eventually([&] {
    member.client->write_fillers(200, kTestPatience);
    return member.process.has_taken_snapshot();
  }));
  member.process.restart();
  EXPECT_TRUE(eventually([&] { return !member.process.is_running() || writes(); }));
  EXPECT_TRUE(member.process.is_running());
}

/// Server 0 has seeded and votes alone. Server 1 has been enrolled and is off, and so is server 2.
class AbandonedLearner : public testing::Test {
 protected:
  void SetUp() override {
    permit_new_log(cluster_.folder(0), TestCluster::kLineage, 0);
    const ClusterSettings settings = cluster_.settings(0);
    const std::array in_the_way{take_port(settings.members[1]), take_port(settings.members[2])};
    cluster_.start_all();
    ASSERT_TRUE(cluster_.says(0, "waiting for a majority to join"));
    cluster_.stop(1);
    cluster_.stop(2);
    ASSERT_TRUE(eventually([&] {
      const auto members = links_.list_members(0).value_or(etcd::MemberListResponse());
      for (const etcd::Member& member : members.members()) {
        if (member.is_learner()) links_.remove_member(0, member.id());
      }
      const auto enrolment = links_.add_learner(0, peer_url(settings, 1));
      if (enrolment) learner_ = enrolment->added().member().id();
      return enrolment.has_value();
    }));
  }

  TestCluster cluster_{3};
  SupervisorLinks links_{cluster_.settings(0)};
  etcd_log::MemberId learner_ = 0;
};

TEST_F(AbandonedLearner, DoesNotKeepTheThirdServerFromALoneSeeder) {
  cluster_.start(2);
  EXPECT_TRUE(cluster_.serves(2));
}

TEST_F(AbandonedLearner, IsNotEvictedOnceItMayBecomeTheSecondVoter) {
  EXPECT_FALSE(links_.promote_member(0, learner_));
  EXPECT_FALSE(links_.evict_learner(0, learner_));
}

TEST(Promotion, IsAwaitedThroughAStallOfItsSponsorButNotOnceThatHasStopped) {
  constexpr Duration kStall = std::chrono::seconds(5);
  MemberStatus sponsor;
  sponsor.phase = Phase::kVoting;
  EXPECT_GT(patience_with(sponsor, true), kStall);
  EXPECT_GT(patience_with(std::nullopt, true), kStall);
  EXPECT_LT(patience_with(sponsor, false), kStall);
  sponsor.phase = Phase::kSurveyed;
  EXPECT_LT(patience_with(sponsor, true), kStall);
}

TEST(Promotion, AMemberThatHasNotCaughtUpHasNoVote) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  etcd_log::EtcdClient sponsor(cluster.member_folder(0));
  const auto third_member = [&] {
    const etcd::MemberListResponse members = sponsor.members(kTestPatience).value();
    const etcd::Member* member = find_member(members, cluster.settings(2), 2);
    return member != nullptr ? *member : etcd::Member();
  };
  const etcd_log::MemberId crashed = third_member().id();
  cluster.crash(2);

  // With its port taken, the next member is enrolled but never runs.
  const os::Descriptor in_the_way = take_port(cluster.settings(2).members[2]);
  cluster.start(2);
  etcd::Member member;
  ASSERT_TRUE(eventually([&] {
    member = third_member();
    return member.id() != 0 && member.id() != crashed;
  }));
  EXPECT_TRUE(member.is_learner());
}

}  // namespace
}  // namespace kestrel::cluster
