// Reading folders that real members have written.
#include "server/cluster/stored_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/os/file.h"
#include "server/cluster/log_folder.h"
#include "server/cluster/member_start.h"
#include "server/cluster/test_cluster.h"
#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

fs::path wal_file(const fs::path& member) {
  for (const auto& file : fs::directory_iterator(member / "member/wal")) {
    if (file.path().extension() == ".wal") return file.path();
  }
  return {};
}

/// Where an entry's bytes begin in a file.
std::size_t find_entry(const fs::path& file, const Bytes& entry) {
  return as_text(os::read_file(file)).find(as_text(entry));
}

void overwrite(const fs::path& file, std::size_t offset, const std::string& bytes) {
  std::fstream(file, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset)) << bytes;
}

/// Past 5,000 entries a learner is sent a snapshot.
void make_learners_need_a_snapshot(TestCluster& cluster) {
  std::vector<std::jthread> writers;
  for (int writer = 0; writer < 50; ++writer) {
    writers.emplace_back([&] {
      for (int write = 0; write < 140; ++write) cluster.serves(0);
    });
  }
}

/// Leaves a stopped member's database as etcd 3.5.1 to 3.5.19 would, whose records still say "learner".
void forget_promotions(const fs::path& member) {
  const fs::path database = member / "member/snap/db";
  const Bytes bytes = os::read_file(database);
  const std::string_view text = as_text(bytes);
  const std::string_view unused = R"("clientURLs":[)";
  for (std::size_t at = text.find(unused); at != std::string::npos; at = text.find(unused, at + 1))
    overwrite(database, at, fmt::format("{:{}}", R"("isLearner":true)", text.find(']', at) + 1 - at));
  ASSERT_NE(as_text(os::read_file(database)).find(R"("isLearner":true)"), std::string::npos);
}

/// The database is put back to before the entries, so that only the write-ahead log holds them.
class UnappliedEntries : public testing::Test {
 protected:
  static Bytes entry(Version version) { return test_entry(version, 3000); }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(cluster_.create());
    const fs::path database = member() / "member/snap/db";
    cluster_.signal_member(0, SIGSTOP);
    const Bytes early = os::read_file(database);
    cluster_.signal_member(0, SIGCONT);
    for (Version version = 1; version <= 10; ++version) {
      ASSERT_EQ(cluster_.log(0).append(1, version, entry(version), kTestPatience),
                etcd_log::LogResult::kCommitted);
    }
    ASSERT_EQ(cluster_.log(0).append(1, 10, entry(77), kTestPatience), etcd_log::LogResult::kRefused);
    cluster_.crash(0);
    os::write_file(database, early);
  }

  TestCluster& cluster() { return cluster_; }
  fs::path member() { return cluster_.member_folder(0); }

 private:
  TestCluster cluster_{1};
};

TEST_F(UnappliedEntries, AreReplayedWithTheirConditions) {
  const StoredLog log = read_stored_log(member());
  EXPECT_EQ(log.damage, "");
  EXPECT_EQ(log.position.head, 10);
  EXPECT_EQ(log.entry(10), entry(10));
}

TEST_F(UnappliedEntries, ATornWriteEndsTheLogWithoutDamage) {
  const fs::path wal = wal_file(member());
  overwrite(wal, find_entry(wal, entry(10)) + 1000, std::string(100'000, '\0'));
  const StoredLog log = read_stored_log(member());
  EXPECT_EQ(log.damage, "");
  EXPECT_EQ(log.position.head, 9);
}

TEST_F(UnappliedEntries, AFlippedByteIsDamageAndStartsNothing) {
  const fs::path wal = wal_file(member());
  overwrite(wal, find_entry(wal, entry(5)), "?!");
  const StoredLog log = read_stored_log(member());
  EXPECT_THAT(log.damage, testing::HasSubstr("a record fails its checksum"));
  EXPECT_EQ(log.position.head, 4);
  cluster().start(0);
  EXPECT_TRUE(cluster().says(0, "no server has a log"));
}

// The entry was stored by a leader without a quorum, so no disk says that it is committed.
TEST(StoredLog, HoldsEntriesThatTheMemberDidNotKnowToBeCommitted) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 1);
  cluster.signal_member(1, SIGSTOP);
  cluster.signal_member(2, SIGSTOP);
  const Bytes entry = test_entry(2);
  EXPECT_EQ(cluster.log(0).append(1, 2, entry, std::chrono::milliseconds(500)),
            etcd_log::LogResult::kUnknown);
  cluster.crash_all();
  for (std::size_t server = 0; server < 3; ++server) {
    const fs::path member = cluster.member_folder(server);
    const bool stored = find_entry(wal_file(member), entry) != std::string::npos;
    EXPECT_EQ(read_stored_log(member).entry(2).has_value(), stored);
  }
}

// The entries also fill several write-ahead files.
TEST(StoredLog, ReadsAMemberThatJoinedFromASnapshot) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(2);
  cluster.append(0, 1, 100);
  make_learners_need_a_snapshot(cluster);
  ASSERT_EQ(cluster.log(0).append(1, 101, test_entry(101, 70'000'000), kTestPatience),
            etcd_log::LogResult::kCommitted);
  ASSERT_EQ(cluster.log(0).trim(101, kTestPatience), etcd_log::LogResult::kCommitted);
  cluster.start(2);
  cluster.append(2, 102, 110);
  ASSERT_TRUE(cluster.all_serve());
  cluster.crash_all();
  for (std::size_t server = 0; server < 3; ++server) {
    const StoredLog log = read_stored_log(cluster.member_folder(server));
    EXPECT_EQ(log.damage, "");
    EXPECT_EQ(log.entry(110), test_entry(110));
    EXPECT_FALSE(log.entry(100));
  }
}

// The third member joins from a snapshot, so its write-ahead log lacks the second's promotion.
TEST(StoredLog, KnowsWhoVotesThoughTheDatabaseForgetsPromotions) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(2);
  make_learners_need_a_snapshot(cluster);
  cluster.start(2);
  ASSERT_TRUE(cluster.all_serve());
  cluster.crash_all();
  const fs::path member = cluster.member_folder(2);
  const auto voters = [&] { return voters_of(read_stored_log(member).members, cluster.settings(2)).latest; };
  ASSERT_NO_FATAL_FAILURE(forget_promotions(member));
  EXPECT_EQ(voters(), ServerSet(0b111));

  for (const auto& file : fs::directory_iterator(member / "member/snap")) {
    if (file.path().extension() == ".snap") overwrite(file, file.file_size() / 2, "?!");
  }
  EXPECT_EQ(voters(), ServerSet()) << "without raft's snapshot, who votes is unknown";
  EXPECT_EQ(read_stored_log(member).damage, "");
}

TEST(StoredLog, ADamagedDatabaseNeverGivesAWrongEntry) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 40);
  const fs::path member = cluster.member_folder(0);
  const fs::path database = member / "member/snap/db";
  ASSERT_TRUE(eventually([&] { return find_entry(database, test_entry(40)) != std::string::npos; }));
  cluster.crash(0);
  const Bytes sound = os::read_file(database);
  std::mt19937 random(1);  // NOLINT(cert-msc*): the same damage in every run
  const std::size_t used = as_text(sound).find_last_not_of('\0') + 1;  // etcd 3.5 adds 16 MB of zeros.
  int noticed = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const std::size_t offset = random() % used;
    overwrite(database, offset, std::string(1, static_cast<char>(~sound[offset])));
    try {
      const StoredLog log = read_stored_log(member);
      noticed += log.damage.empty() ? 0 : 1;
      for (Version version = 1; version <= log.position.head; ++version) {
        ASSERT_EQ(log.entry(version), test_entry(version));
      }
    } catch (const FormatError&) {
      ++noticed;
    }
    overwrite(database, offset, std::string(1, static_cast<char>(sound[offset])));
  }
  EXPECT_GT(noticed, 0);
}

TEST(LogFolder, KeepsTheBestLogThroughFailedStarts) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 3);
  cluster.crash(0);
  LogFolder folder(cluster.folder(0));
  EXPECT_EQ(folder.permitted_lineage(), 0);
  for (int attempt = 0; attempt < 5; ++attempt) folder.make_member_folder();
  EXPECT_EQ(folder.best_log().value().position.head, 3);
  EXPECT_EQ(std::ranges::count_if(fs::directory_iterator(folder.path()),
                                  [](const auto& item) { return item.is_directory(); }),
            2);
}

}  // namespace
}  // namespace kestrel::cluster
