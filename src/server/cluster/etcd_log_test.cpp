// The log's own promises, on real members.
#include "server/etcd_log/etcd_log.h"

#include <gmock/gmock.h>

#include <future>

#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

using enum etcd_log::LogResult;

class OneMember : public testing::Test {
 protected:
  void SetUp() override { cluster_.create(); }
  TestCluster& cluster() { return cluster_; }
  etcd_log::ReplicatedLog& log() { return cluster_.log(0); }
  etcd_log::LogResult append(Epoch epoch, Version version, const Bytes& entry) {
    return log().append(epoch, version, entry, kTestPatience);
  }

 private:
  TestCluster cluster_{1};
};

TEST_F(OneMember, OnlyTheEpochsHolderAppendsAndOnlyAtTheHead) {
  cluster().append(0, 1, 3);
  EXPECT_EQ(log().take_over(1, 2, "lagging", kTestPatience), kRefused);
  EXPECT_EQ(log().take_over(0, 3, "paused", kTestPatience), kRefused);
  EXPECT_EQ(append(1, 3, test_entry(99)), kRefused);
  EXPECT_NE(append(1, 5, test_entry(5)), kCommitted);
  ASSERT_EQ(log().take_over(1, 3, "b", kTestPatience), kCommitted);
  EXPECT_EQ(append(1, 4, test_entry(4)), kRefused);
  const etcd_log::LogHead head = log().write_marker(kTestPatience).value();
  EXPECT_EQ(std::tie(head.epoch, head.holder, head.version), std::tuple(2, "b", 3));
}

TEST_F(OneMember, ARepeatMeetsItsOwnSuccess) {
  const Bytes large = test_entry(2, 2 * etcd_log::kPieceBytes + 1);
  cluster().append(0, 1, 1);
  ASSERT_EQ(append(1, 2, large), kCommitted);
  ASSERT_EQ(log().take_over(1, 2, "b", kTestPatience), kCommitted);
  EXPECT_EQ(log().take_over(1, 2, "b", kTestPatience), kCommitted);
  EXPECT_EQ(append(1, 1, test_entry(1)), kCommitted);
  EXPECT_EQ(append(1, 2, large), kCommitted);
  EXPECT_EQ(append(2, 2, large), kRefused) << "equal bytes in another epoch are another entry";
  ASSERT_EQ(log().trim(2, kTestPatience), kCommitted);
  EXPECT_EQ(append(1, 2, large), kUnknown) << "once trimmed, nobody can tell";

  cluster().crash(0);
  cluster().start(0);
  EXPECT_EQ(log().take_over(1, 2, "b", kTestPatience), kRefused) << "that was an earlier process";
}

TEST_F(OneMember, PiecesThatGoTogetherCommitOnlyAtTheirPlace) {
  const Bytes large = test_entry(2, 12 * etcd_log::kPieceBytes + 1);
  cluster().append(0, 1, 1);
  ASSERT_EQ(log().take_over(1, 1, "b", kTestPatience), kCommitted);
  EXPECT_EQ(append(1, 2, large), kRefused);
  EXPECT_EQ(append(2, 2, large), kCommitted);
  EXPECT_EQ(append(2, 2, large), kCommitted);
  Recorder recorder(log(), 0);
  ASSERT_TRUE(recorder.reaches(2));
  EXPECT_TRUE(recorder.heard().entries.at(2) == large);
}

TEST_F(OneMember, WritesThatGoTogetherCountOnlyUpToTheFirstThatFails) {
  etcd_log::EtcdClient member(cluster().member_folder(0));
  const auto request = [](std::size_t index) {
    etcd_log::EtcdTransaction write;
    if (index == 2) write.require_absent(etcd_log::kHeadKey);
    return write.put(etcd_log::kMarkerKey, "").request();
  };
  EXPECT_LE(member.commit_together(20, request, kTestPatience), 2);
}

TEST_F(OneMember, SmallWritesArePutAmongLargeOnes) {
  etcd_log::EtcdClient member(cluster().member_folder(0));
  const auto has_filler = [&] {
    auto found = member.transact(
        etcd_log::EtcdTransaction().read({std::string(etcd_log::kFillerKey)}).request(), kTestPatience);
    return found && !etcd_log::take_pairs(*found).empty();
  };
  cluster().append(0, 1, 3);
  EXPECT_FALSE(has_filler());
  ASSERT_EQ(append(1, 4, test_entry(4, 9'000'000)), kCommitted);
  EXPECT_TRUE(eventually(has_filler));
}

TEST_F(OneMember, EntriesOfEverySizeArriveWholeAndSurviveACrash) {
  const std::vector<std::size_t> sizes{
      0, 1, etcd_log::kPieceBytes, etcd_log::kPieceBytes + 1, 2 * etcd_log::kPieceBytes, 9'000'000, 5};
  const auto expect_all = [&](Recorder& recorder) {
    ASSERT_TRUE(recorder.reaches(sizes.size()));
    const Recorder::Heard heard = recorder.heard();
    for (Version version = 1; version <= sizes.size(); ++version) {
      EXPECT_TRUE(heard.entries.at(version) == test_entry(version, sizes[version - 1])) << version;
    }
  };
  {
    Recorder live(log(), 0);
    for (Version version = 1; version <= sizes.size(); ++version) {
      ASSERT_EQ(append(1, version, test_entry(version, sizes[version - 1])), kCommitted);
    }
    expect_all(live);
  }
  cluster().crash(0);
  cluster().start(0);
  Recorder afterwards(log(), 0);
  expect_all(afterwards);
}

TEST_F(OneMember, APieceIsASignOfLifeButNotAnEntry) {
  Recorder recorder(log(), 0);
  ASSERT_TRUE(eventually([&] { return !recorder.heard().heads.empty(); }));
  etcd_log::EtcdClient member(cluster().member_folder(0));
  const auto piece = etcd_log::EtcdTransaction()
                         .put(etcd_log::pieces_key(1) + "/abandoned", "half")
                         .put(etcd_log::kPulseKey, "");
  EXPECT_TRUE(eventually(
      [&] { return member.transact(piece.request(), kTestPatience) && recorder.heard().heads.size() > 1; }));
  EXPECT_TRUE(recorder.heard().versions.empty());
  cluster().append(0, 1, 1);
  cluster().expect_entries(0, 1, 1);
}

TEST_F(OneMember, AFollowerBehindTheTrimIsToldSo) {
  cluster().append(0, 1, 200);
  EXPECT_NE(log().trim(201, kTestPatience), kCommitted);
  ASSERT_EQ(log().trim(50, kTestPatience), kCommitted);
  EXPECT_EQ(log().trim(20, kTestPatience), kCommitted);
  {
    Recorder late(log(), 49);
    ASSERT_TRUE(eventually([&] { return late.heard().first_kept == 51; }));
    EXPECT_TRUE(late.heard().versions.empty());
  }
  cluster().expect_entries(0, 51, 200);
}

TEST_F(OneMember, TrimmingGivesTheSpaceBack) {
  ASSERT_EQ(append(1, 1, test_entry(1, 20'000'000)), kCommitted);
  const double share = 20e6 / etcd_log::kEtcdQuotaBytes;
  ASSERT_TRUE(eventually([&] { return log().quota_used() >= share; }));
  ASSERT_EQ(log().trim(1, kTestPatience), kCommitted);
  EXPECT_TRUE(eventually([&] { return log().quota_used() < share / 10; }));
}

TEST_F(OneMember, RepeatedAndSkippedNewsChangeNothing) {
  Recorder recorder(log(), 0);
  cluster().append(0, 1, 2);
  const auto value = [](Version version) {
    return etcd_log::EntryLabel::describe(1, test_entry(version)).value(test_entry(version));
  };
  // The watch hears 5, 1, 4 and 3.
  etcd_log::EtcdTransaction shuffled;
  for (const Version version : {5, 1, 4, 3}) shuffled.put(etcd_log::entry_key(version), value(version));
  etcd_log::put_checked(shuffled, etcd_log::kHeadKey, etcd_log::spell_number(5));
  ASSERT_TRUE(etcd_log::EtcdClient(cluster().member_folder(0)).transact(shuffled.request(), kTestPatience));
  ASSERT_TRUE(recorder.reaches(5));
  EXPECT_THAT(recorder.heard().versions, testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST(ThreeMembers, ExactlyOneRivalWinsEachEpoch) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  for (Epoch epoch = 1; epoch <= 20; ++epoch) {
    std::vector<std::future<etcd_log::LogResult>> rivals;
    for (std::size_t server = 0; server < 3; ++server) {
      rivals.push_back(std::async(std::launch::async, [&cluster, server, epoch] {
        return cluster.log(server).take_over(epoch, 0, "same name", kTestPatience);
      }));
    }
    const std::vector results{rivals[0].get(), rivals[1].get(), rivals[2].get()};
    EXPECT_THAT(results, testing::UnorderedElementsAre(kCommitted, kRefused, kRefused));
  }
}

// The seeder is etcd's first leader. Paused, it keeps its connections and swallows what is sent to it.
TEST(ThreeMembers, AnAppendOutlastsAPausedLeaderWhichIsThenReplaced) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.signal_member(0, SIGSTOP);
  cluster.append(1, 1, 5);
  cluster.expect_entries(2, 1, 5);
  cluster.expect_entries(0, 1, 5);
}

}  // namespace
}  // namespace kestrel::cluster
