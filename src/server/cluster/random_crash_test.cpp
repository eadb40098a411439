// Crashes and reboots at random moments, most of them in the middle of a join or a seed, while every server
// tries to write.
#include <atomic>
#include <numeric>
#include <random>

#include "server/cluster/disk_rule.h"
#include "server/cluster/roster.h"
#include "server/cluster/silent_voters.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kCallTimeout = std::chrono::milliseconds(100);

/// What the log has claimed about each append. Every append has bytes of its own.
class Claims {
 public:
  void attempt(etcd_log::ReplicatedLog& log) {
    const std::optional<etcd_log::LogHead> head = log.write_marker(kCallTimeout);
    if (!head) return;
    const std::string entry = std::to_string(++attempts_);
    const etcd_log::LogResult result = log.append(1, head->version + 1, as_bytes(entry), kCallTimeout);
    const std::scoped_lock lock(mutex_);
    claims_.push_back({head->version + 1, entry, result});
  }

  /// Gives the number of acknowledged appends.
  int expect_kept_by(etcd_log::ReplicatedLog& log) {
    const Version last = log.write_marker(kTestPatience).value().version;
    Recorder recorder(log, 0);
    EXPECT_TRUE(recorder.reaches(last));
    Recorder::Heard heard = recorder.heard();
    int acknowledged = 0;
    for (const auto& [version, entry, result] : claims_) {
      if (result == etcd_log::LogResult::kUnknown) continue;
      EXPECT_EQ(as_text(heard.entries[version]) == entry, result == etcd_log::LogResult::kCommitted)
          << version;
      acknowledged += result == etcd_log::LogResult::kCommitted ? 1 : 0;
    }
    return acknowledged;
  }

 private:
  struct Claim {
    Version version;
    std::string entry;
    etcd_log::LogResult result;
  };

  std::atomic<int> attempts_ = 0;
  std::mutex mutex_;
  std::vector<Claim> claims_;
};

void write_for(TestCluster& cluster, Claims& claims, Duration span) {
  const Instant end = os::local_now() + span;
  std::vector<std::jthread> writers;
  for (std::size_t server = 0; server < cluster.size(); ++server) {
    if (!cluster.runs(server)) continue;
    writers.emplace_back([&, server] {
      while (os::local_now() < end) claims.attempt(cluster.log(server));
    });
  }
}

void expect_at_most_one_voter_besides(std::size_t emptied, const MemberStatuses& statuses) {
  const auto is_read = [](const auto& each) { return each && each->phase == Phase::kSurveyed; };
  const std::optional<std::size_t> best = best_log(statuses);
  if (!best || !std::ranges::all_of(statuses, is_read)) return;
  EXPECT_LE(ServerSet(statuses[*best]->voters.latest).reset(emptied).count(), 1) << "the stop is needless";
}

/// The last voter of three servers is not trusted beside an emptied disk, if it has restarted. Only then does
/// an operator act, as the status advises.
bool heals(TestCluster& cluster, std::optional<std::size_t> emptied) {
  if (!emptied || cluster.size() != config::kFewestServers) return cluster.all_serve();
  const std::size_t other = (*emptied + 1) % cluster.size();
  const std::string name = cluster.settings(0).members[*emptied].name;
  const bool has_quorum = eventually([&] {
    Roster roster(cluster.settings(other));
    const std::optional<MemberStatus>& status = roster.rows()[other].status;
    if (!cluster.runs(*emptied)) {
      roster.go_on_without(name);
    } else if (status && status->description.find("If none is, stop " + name) != std::string::npos) {
      expect_at_most_one_voter_besides(*emptied, roster.statuses());
      cluster.stop(*emptied);
    }
    return roster.has_quorum();
  });
  cluster.start_all();
  return has_quorum && cluster.all_serve();
}

/// Gives the server if its disk is now empty, and nothing if it is old.
std::optional<std::size_t> spoil(TestCluster& cluster, std::size_t server, std::mt19937& random) {
  const bool empties = random() % 2 != 0;
  empties ? cluster.empty_disk(server) : cluster.roll_back_disk(server);
  return empties ? std::optional(server) : std::nullopt;
}

/// Turns crashes into reboots. It has dice of its own, so a story has the same faults with it and without.
class Reboots {
 public:
  Reboots() = default;
  explicit Reboots(unsigned seed) : random_(~seed) {}

  /// Of the servers that are off, either all reboot or each may.
  void strike(TestCluster& cluster) {
    if (!random_) return;
    const bool all = (*random_)() % 2 == 0;
    for (std::size_t server = 0; server < cluster.size(); ++server) {
      if (!cluster.runs(server) && (all || (*random_)() % 2 == 0)) cluster.reboot(server);
    }
  }

 private:
  std::optional<std::mt19937> random_;
};

/// Ends healthy. One disk is spoiled, at most once.
void play_round(TestCluster& cluster, Claims& claims, std::mt19937& random, Reboots& reboots) {
  const std::size_t victim = random() % cluster.size();
  const unsigned spoiling = 1 + random() % 5;
  std::optional<std::size_t> emptied;
  for (unsigned step = 0; step < 6; ++step) {
    write_for(cluster, claims, std::chrono::milliseconds(random() % 600));
    if (random() % 4 == 0) cluster.crash_all();
    cluster.crash(random() % cluster.size());
    if (step == 0 || step == spoiling) cluster.crash(victim);
    if (step == 0) cluster.save_disk(victim);
    if (step == spoiling) emptied = spoil(cluster, victim, random);
    reboots.strike(cluster);
    cluster.start_all();
  }
  ASSERT_TRUE(heals(cluster, emptied));
}

/// Ends healthy. A minority stays away for about as long as its removal takes, and then others restart. The
/// first of those has a spoiled disk.
void play_absence(TestCluster& cluster, Claims& claims, std::mt19937& random, Reboots& reboots) {
  std::vector<std::size_t> servers(cluster.size());
  std::iota(servers.begin(), servers.end(), 0);
  std::ranges::shuffle(servers, random);
  const std::span absent = std::span(servers).first(1 + random() % (cluster.size() / 2));
  const std::span present = std::span(servers).subspan(absent.size());
  const std::span restarted = present.first(1 + random() % present.size());
  cluster.crash(restarted[0]);
  cluster.save_disk(restarted[0]);
  cluster.start_all();
  ASSERT_TRUE(cluster.all_serve());
  for (const std::size_t server : absent) cluster.crash(server);
  write_for(cluster, claims, SilentVoters::kPatience + std::chrono::milliseconds(random() % 1500));
  for (const std::size_t server : restarted) cluster.crash(server);
  const std::optional<std::size_t> emptied = spoil(cluster, restarted[0], random);
  reboots.strike(cluster);
  for (const std::size_t server : restarted) cluster.start(server);
  write_for(cluster, claims, std::chrono::milliseconds(random() % 6000));
  cluster.start_all();
  ASSERT_TRUE(heals(cluster, emptied));
}

/// --gtest_random_seed=N plays another story, and with --gtest_shuffle --gtest_repeat=N many.
unsigned seed_of_story() {
  return GTEST_FLAG_GET(random_seed) != 0 ? testing::UnitTest::GetInstance()->random_seed() : 1;
}

void play_story(std::size_t servers, int rounds, Reboots reboots) {
  std::mt19937 random(seed_of_story());
  TestCluster cluster(servers);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 1);
  Claims claims;
  for (int round = 0; round < rounds; ++round)
    ASSERT_NO_FATAL_FAILURE(play_round(cluster, claims, random, reboots));
  ASSERT_NO_FATAL_FAILURE(play_absence(cluster, claims, random, reboots));
  for (std::size_t server = 0; server < cluster.size(); ++server) {
    EXPECT_GT(claims.expect_kept_by(cluster.log(server)), 0);
  }
}

class RandomCrashes : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Supervisor, RandomCrashes, testing::Values(3, 5));

TEST_P(RandomCrashes, LoseNoAcknowledgedWriteAndCommitNoRefusedOne) { play_story(GetParam(), 2, Reboots()); }

TEST_P(RandomCrashes, NorDoReboots) { play_story(GetParam(), 1, Reboots(seed_of_story())); }

}  // namespace
}  // namespace kestrel::cluster
