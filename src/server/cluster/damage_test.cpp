// Bits that flip in the files of real members, stopped and running.
#include <fmt/format.h>

#include <random>

#include "base/os/file.h"
#include "server/cluster/stored_log.h"
#include "server/cluster/test_cluster.h"
#include "server/cluster/wal_reader.h"
#include "server/etcd_log/etcd_log.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;
using enum etcd_log::LogResult;

void flip(const fs::path& file, std::size_t offset, unsigned bit) {
  std::fstream stream(file, std::ios::in | std::ios::out);
  const int byte = stream.seekg(static_cast<std::streamoff>(offset)).get();
  stream.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ (1 << bit)));
}

/// The places of the bytes that are not zero, or are near one that is not.
std::vector<std::size_t> bytes_in_use(const fs::path& file) {
  const Bytes bytes = os::read_file(file);
  std::vector<std::size_t> places;
  for (std::size_t at = 0, until = 0; at < bytes.size(); ++at) {
    if (bytes[at] != 0) until = at + 8;
    if (at < until) places.push_back(at);
  }
  return places;
}

auto summary_of(const StoredLog& log) {
  std::vector<std::optional<Bytes>> entries;
  for (Version version = log.state.trimmed + 1; version <= log.position.head; ++version)
    entries.push_back(log.entry(version));
  const auto& [head, generation, trimmed, claim] = log.state;
  return std::tuple(head.lineage, head.origin, head.name, generation, head.epoch, head.version,
                    log.position.head, entries);
}

TEST(Damage, AStoppedMemberIsWholeOrKnownToBeDamagedWhicheverBitFlips) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  const fs::path member = cluster.member_folder(0);
  for (Version version = 1; version <= 6; ++version) {
    const Epoch epoch = version <= 4 ? 1 : 2;
    ASSERT_TRUE(version != 5 || cluster.log(0).take_over(1, 4, "b", kTestPatience) == kCommitted);
    ASSERT_EQ(cluster.log(0).append(epoch, version, test_entry(version, 20), kTestPatience), kCommitted);
    ASSERT_TRUE(version != 3 || cluster.log(0).trim(1, kTestPatience) == kCommitted);
  }
  ASSERT_TRUE(cluster.serves(0));
  const fs::path database = member / "member/snap/db";
  ASSERT_TRUE(eventually([&] {
    return as_text(os::read_file(database)).find(as_text(test_entry(6, 20))) != std::string::npos;
  }));
  cluster.crash(0);
  const StoredLog sound = read_stored_log(member);
  ASSERT_EQ(sound.damage, "");
  ASSERT_EQ(sound.position.head, 6);

  for (const auto& file : fs::recursive_directory_iterator(member / "member")) {
    if (file.path() != database && file.path().extension() != ".wal") continue;
    int noticed = 0;
    for (const std::size_t offset : bytes_in_use(file)) {
      flip(file, offset, offset % 7);
      try {
        const StoredLog log = read_stored_log(member);
        if (log.damage.empty()) {
          ASSERT_TRUE(summary_of(log) == summary_of(sound)) << file << " at " << offset;
          ASSERT_LE(log.position.rank(), sound.position.rank()) << file << " at " << offset;
        }
        noticed += log.damage.empty() ? 0 : 1;
      } catch (const FormatError&) {
        ++noticed;
      }
      flip(file, offset, offset % 7);
    }
    EXPECT_GT(noticed, 0) << file;
  }
}

TEST(Damage, AWriteAheadLogWhoseFirstLengthIsWrongIsNotTakenForAnEmptyOne) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  const fs::path member = cluster.member_folder(0);
  cluster.crash(0);
  const fs::path file = member / "member/wal/0000000000000000-0000000000000000.wal";
  for (const std::size_t offset : {2, 7}) {
    flip(file, offset, 2);
    EXPECT_NE(read_wal(file.parent_path()).damage, "") << offset;
    flip(file, offset, 2);
  }
}

/// Three running members with ten entries, of which the last member's database is spoiled.
class RunningDamage : public testing::Test {
 protected:
  static constexpr std::size_t kVictim = 2;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(cluster_.create());
    for (std::size_t server = 0; server < cluster_.size(); ++server)
      cluster_.log(server).write_only_to(TestCluster::kLineage);
    cluster_.append(0, 1, 10);
    ASSERT_TRUE(cluster_.serves(kVictim));
    member_ = cluster_.member_folder(kVictim);
    ASSERT_TRUE(eventually([&] { return !places_of(etcd_log::kHeadKey, 10).empty(); }));
  }

  /// Where the last digit of that value of the key is, in every copy that the database has of it.
  std::vector<std::size_t> places_of(std::string_view key, std::uint64_t value) {
    const Bytes bytes = os::read_file(database());
    const std::string_view text = as_text(bytes);
    std::vector<std::size_t> places;
    for (std::size_t at = text.find(key); at != std::string::npos; at = text.find(key, at + 1)) {
      const std::size_t found = text.substr(at, key.size() + 36).find(etcd_log::spell_number(value));
      if (found != std::string::npos) places.push_back(at + found + 19);
    }
    return places;
  }
  [[nodiscard]] fs::path database() const { return member_ / "member/snap/db"; }
  bool is_replaced() {
    return eventually([&] { return !exists(member_); });
  }
  TestCluster& cluster() { return cluster_; }

 private:
  TestCluster cluster_{3};
  fs::path member_;
};

TEST_F(RunningDamage, AFlippedEpochWinsNoClaimAndItsMemberIsReplaced) {
  cluster().signal_member(kVictim, SIGSTOP);
  for (const std::size_t offset : places_of(etcd_log::kEpochKey, 1)) flip(database(), offset, 1);
  cluster().signal_member(kVictim, SIGCONT);
  cluster().append(0, 11, 20);
  ASSERT_NE(cluster().log(kVictim).take_over(3, 10, "c", std::chrono::seconds(1)), kCommitted);
  EXPECT_TRUE(is_replaced());
  cluster().expect_entries(kVictim, 1, 20);
}

TEST_F(RunningDamage, AFlipInAnEntryThatNobodyReadsIsFound) {
  cluster().signal_member(kVictim, SIGSTOP);
  const Bytes bytes = os::read_file(database());
  const std::string entry(as_text(test_entry(3)));
  for (std::size_t at = 0; (at = as_text(bytes).find(entry, at)) != std::string::npos; ++at)
    flip(database(), at + 100, 0);
  cluster().signal_member(kVictim, SIGCONT);
  ASSERT_TRUE(is_replaced());
  cluster().expect_entries(kVictim, 1, 10);
}

/// Three members, with so long a log that etcd sends a joiner the leader's database. Server 0 leads.
class DamagedLeader : public testing::Test {
 protected:
  /// A scrub takes seconds to come this far.
  static constexpr Version kEntries = 1500;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(cluster_.create());
    etcd_log::EtcdClient leader(cluster_.member_folder(0));
    const auto marker = etcd_log::EtcdTransaction().put(etcd_log::kMarkerKey, "");
    std::vector<std::jthread> writers;
    for (int writer = 0; writer < 50; ++writer) {
      writers.emplace_back([&] {
        for (int write = 0; write < 120; ++write) leader.transact(marker.request(), kTestPatience);
      });
    }
    for (Version version = 1; version <= kEntries; ++version)
      ASSERT_EQ(cluster_.log(0).append(1, version, entry(version), kTestPatience), kCommitted);
    writers.clear();
    cluster_.stop(1);
    // A stop leaves it a voter, and only the leader can give its place away.
    const etcd_log::MemberId first = leader.status(kTestPatience).value().header().member_id();
    etcd_log::EtcdClient third(cluster_.member_folder(2));
    ASSERT_TRUE(eventually([&] {
      return leader.status(kTestPatience).value().leader() == first ||
             third.move_leader(first, kTestPatience);
    }));
  }

  static Bytes entry(Version version) {
    const std::string text = fmt::format("<entry {}>", version);
    return {text.begin(), text.end()};
  }

  /// Flips a bit at `offset` from each place where the database has `text`.
  void spoil(std::string_view text, std::size_t offset, unsigned bit) {
    ASSERT_TRUE(eventually([&] { return holds(0, text); }));
    cluster_.signal_member(0, SIGSTOP);
    const Bytes bytes = os::read_file(database(0));
    for (std::size_t at = 0; (at = as_text(bytes).find(text, at)) != std::string::npos; ++at)
      flip(database(0), at + offset, bit);
    cluster_.signal_member(0, SIGCONT);
  }
  bool holds(std::size_t server, std::string_view text) {
    return as_text(os::read_file(database(server))).find(text) != std::string::npos;
  }
  fs::path database(std::size_t server) { return cluster_.member_folder(server) / "member/snap/db"; }
  TestCluster& cluster() { return cluster_; }

 private:
  TestCluster cluster_{3};
};

TEST_F(DamagedLeader, PassesNoFlippedEntryToAServerThatRestarts) {
  const Bytes last = entry(kEntries);
  ASSERT_NO_FATAL_FAILURE(spoil(as_text(last), 1, 1));
  cluster().start(1);
  ASSERT_TRUE(cluster().serves(1));
  cluster().crash(1);
  const StoredLog log = read_stored_log(cluster().member_folder(1));
  EXPECT_EQ(log.damage, "");
  EXPECT_EQ(log.position.head, kEntries);
}

TEST_F(DamagedLeader, KeepsNoServerOutWithAFlippedRevision) {
  // In the database a pair follows its revision: eight bytes, an underscore and eight more.
  const Bytes bytes = os::read_file(database(0));
  const std::string pair = std::string("\n\x06").append(etcd_log::kMarkerKey);
  std::string revision;
  for (std::size_t at = 0; (at = as_text(bytes).find(pair, at)) != std::string::npos; ++at) {
    const std::string found(as_text(bytes).substr(at - 17, 17));
    if (found[8] == '_' && found[6] == 4) revision = found;
  }
  ASSERT_NE(revision, "");
  ASSERT_NO_FATAL_FAILURE(spoil(revision, 5, 4));
  cluster().start(1);
  EXPECT_TRUE(cluster().serves(1));
}

// A page that is misread once leaves a member at an earlier state, whose checksums are all good.
TEST(Damage, AMemberThatRefusedAWriteOnceTakesNoOtherInItsPlace) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.log(0).write_only_to(TestCluster::kLineage);
  ASSERT_NE(cluster.log(0).append(1, 2, test_entry(2), kTestPatience), kCommitted);
  cluster.append(0, 1, 1);
  EXPECT_NE(cluster.log(0).take_over(1, 1, "b", std::chrono::seconds(1)), kCommitted);
  EXPECT_TRUE(cluster.says(0, "no server has a log"));
}

TEST_F(RunningDamage, FlipsAllOverTheDatabaseForkNothing) {
  std::mt19937 random(1);  // NOLINT(cert-msc*): the same draws in every run
  cluster().signal_member(kVictim, SIGSTOP);
  const std::vector<std::size_t> places = bytes_in_use(database());
  for (int flips = 0; flips < 300; ++flips) {
    const auto bit = random() % 8;
    flip(database(), places[random() % places.size()], bit);
  }
  cluster().signal_member(kVictim, SIGCONT);
  Recorder victim(cluster().log(kVictim), 0);
  cluster().append(0, 11, 20);
  EXPECT_NE(cluster().log(kVictim).take_over(1, 10, "c", std::chrono::seconds(1)), kCommitted);
  ASSERT_TRUE(victim.reaches(20));
  for (const auto& [version, entry] : victim.heard().entries) EXPECT_EQ(entry, test_entry(version));
}

TEST(Damage, AWriterOfAnEarlierLineageCommitsNothing) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.log(0).write_only_to(TestCluster::kLineage - 1);
  EXPECT_NE(cluster.log(0).append(1, 1, test_entry(1), kTestPatience), kCommitted);
  cluster.log(0).write_only_to(TestCluster::kLineage);
  cluster.append(0, 1, 1);
}

TEST(Damage, AWriterOfAnEarlierLineageTrimsNothing) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 3);
  cluster.log(0).write_only_to(TestCluster::kLineage - 1);
  EXPECT_NE(cluster.log(0).trim(2, kTestPatience), kCommitted);
  cluster.log(0).write_only_to(TestCluster::kLineage);
  cluster.expect_entries(0, 1, 3);
  EXPECT_EQ(cluster.log(0).trim(2, kTestPatience), kCommitted);
}

}  // namespace
}  // namespace kestrel::cluster
