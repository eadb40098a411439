#include "server/cluster/rival_sites.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "expected_failure.h"
#include "server/cluster/simulated_sites.h"

namespace kestrel::cluster {
namespace {

using namespace std::chrono_literals;
using enum SimulatedSites::Setting;

struct Step {
  std::string name;
  std::function<bool(SimulatedSites&)> take;
};

std::vector<Step> steps_for(std::size_t servers, std::size_t first_server = 0) {
  std::vector<Step> steps{{"write", &SimulatedSites::write},
                          {"stop all", &SimulatedSites::stop_all},
                          {"start all", [](SimulatedSites& feed) { return feed.start_all(); }},
                          {"crash after a seed", [](SimulatedSites& feed) { return feed.start_all(1); }},
                          {"crash after a join", [](SimulatedSites& feed) { return feed.start_all(2); }}};
  for (std::size_t server = first_server; server < servers; ++server) {
    const auto add = [&](std::string_view verb, auto take, auto... more) {
      steps.push_back({fmt::format("{} {}", verb, server),
                       [=](SimulatedSites& feed) { return (feed.*take)(server, more...); }});
    };
    add("start", &SimulatedSites::start);
    add("stop", &SimulatedSites::stop);
    add("restore", &SimulatedSites::restore, kPlain);
    add("restore, cut off,", &SimulatedSites::restore, kCutOff);
    add("restore far above on", &SimulatedSites::restore, kFarAbove);
    add("recover", &SimulatedSites::recover);
    add("move away the data of", &SimulatedSites::move_data_away);
    steps.push_back({fmt::format("start all but {0}, and give {0} up", server), [=](SimulatedSites& feed) {
                       for (std::size_t other = 0; other < feed.size(); ++other) {
                         if (other != server) feed.start(other);
                       }
                       return feed.give_up(server);
                     }});
  }
  return steps;
}

/// Restarts every server, and then settles any question by repeating the restore, as the servers advise.
std::string judge(SimulatedSites feed) {
  feed.stop_all();
  feed.start_all();
  if (const std::optional<std::size_t> restored = feed.questioned()) {
    feed.stop(*restored);
    feed.restore(*restored);
    feed.start(*restored);
    if (feed.questioned() == restored) return "the advice does not settle the question";
  }
  return feed.violation();
}

/// Gives the first story that goes wrong.
std::string explore(const SimulatedSites& feed, const std::vector<Step>& steps, int depth,
                    std::size_t& stories) {
  ++stories;
  std::string wrong = judge(feed);
  for (auto step = steps.begin(); wrong.empty() && depth > 0 && step != steps.end(); ++step) {
    SimulatedSites next = feed;
    if (!step->take(next)) continue;
    wrong = explore(next, steps, depth - 1, stories);
    if (!wrong.empty()) wrong.insert(0, step->name + "; ");
  }
  return wrong;
}

TEST(RivalSites, NoShortStoryDiscardsWhatWasAcknowledgedAfterItsRestore) {
  std::size_t stories = 0;
  EXPECT_EQ(explore(SimulatedSites(3), steps_for(3, 1), 5, stories), "");
  EXPECT_GT(stories, 10'000);
  RecordProperty("stories", std::to_string(stories));
}

TEST(RivalSites, NorDoesALongOne) {
  for (const std::size_t servers : {3, 5}) {
    const std::vector<Step> steps = steps_for(servers);
    std::mt19937 random(servers);
    for (int story = 0; story < 1000; ++story) {
      SimulatedSites feed(servers);
      std::string told;
      for (int taken = 0; taken < 16;) {
        const Step& step = steps[random() % steps.size()];
        if (!step.take(feed)) continue;
        told += step.name + "; ";
        if (random() % 2 == 0 && feed.write()) told += "write; ";
        ASSERT_EQ(judge(feed), "") << servers << " servers: " << told;
        ++taken;
      }
    }
  }
}

TEST(RivalSites, APlainRestoreAsksNothingOnWhicheverServerStoppedFirst) {
  for (const std::size_t restored : {0, 1, 2}) {
    for (const bool emptied : {false, true}) {
      SimulatedSites feed(3);
      feed.stop(0);
      feed.write();
      feed.stop_all();
      if (emptied) feed.move_data_away(restored);
      feed.restore(restored);
      feed.start_all();
      EXPECT_TRUE(feed.serves());
    }
  }
}

TEST(RivalSites, ARestoreBesideRunningServersAsksOnlyIfTheyAcknowledgeMore) {
  for (const auto setting : {kPlain, kCutOff}) {
    for (const bool more : {false, true}) {
      SimulatedSites feed(3);
      feed.stop(2);
      feed.write();
      feed.start(2);
      feed.stop(2);
      feed.restore(2, setting);
      if (more) feed.write();
      feed.stop_all();
      feed.start_all();
      EXPECT_EQ(feed.serves(), !more);
    }
  }
}

TEST(RivalSites, AServerJoinsTheRestoreThatWasDoneInPlaceOfItsOwn) {
  SimulatedSites feed(3);
  feed.stop_all();
  feed.restore(2);
  feed.restore(0);
  feed.start(0);
  feed.start(1);
  ASSERT_TRUE(feed.give_up(2));
  SimulatedSites restarted = feed;
  feed.start(2);
  feed.stop(1);
  EXPECT_TRUE(feed.serves());
  restarted.stop_all();
  restarted.start_all();
  EXPECT_TRUE(restarted.serves());
}

constexpr FeedTime kNow(500'000h);

/// Server 2 was restored an hour ago, by a clock with that error. The others last wrote `idle` ago.
MemberStatuses after_a_restore(Duration error, Duration idle) {
  const LogPosition position{.lineage = 1, .generation = 1, .head = 100};
  MemberStatus other{.position = position, .clock = kNow};
  other.traces.logs = {{position, 0b111, {100, kNow - idle}}};
  MemberStatus restored{.lineage = 9, .position = LogPosition{9}, .clock = kNow + error};
  restored.consent.given = kNow + error - 1h;
  return {other, other, restored};
}

TEST(RivalSites, AClockThatIsWrongThroughoutChangesNothing) {
  for (const Duration error : {-24h, 0h, 24h}) {
    EXPECT_TRUE(find_rivalry(after_a_restore(error, 59min), 2));
    EXPECT_FALSE(find_rivalry(after_a_restore(error, 61min), 2));
  }
}

TEST(RivalSites, AClockThatHasBeenSetBackIsNoEvidence) {
  MemberStatuses statuses = after_a_restore(24h, 59min);
  statuses[2]->clock = kNow;
  EXPECT_TRUE(find_rivalry(statuses, 2));
}

TEST(RivalSites, NoClockCountsIfTheCommandFoundTheLogRunning) {
  MemberStatuses statuses = after_a_restore(0h, 61min);
  const LogPosition running{.lineage = 1, .generation = 1, .head = 99};
  statuses[2]->consent = consent_to({}, {MemberStatus{.writes = true}}, running, kNow - 1h);
  EXPECT_TRUE(find_rivalry(statuses, 2));
}

TEST(RivalSites, ACopyOfARestoreThatNeverOpenedDiscardsNoLaterGeneration) {
  MemberStatuses statuses = after_a_restore(0h, 0h);
  statuses[2] = {.position = LogPosition{.lineage = 9, .generation = 1}, .voters = {0b100}};
  EXPECT_FALSE(find_rivalry(statuses, 2));
  statuses[0]->traces.logs[0].position.generation = 2;
  EXPECT_TRUE(find_rivalry(statuses, 2));
}

TEST(RivalSites, APermitBelowASiteIsOutOfDateOnlyIfItsServerAndItsClockShowIt) {
  const auto is_asked_about = [](Duration error, Duration site_age, ServerSet voters) {
    return is_restored_below(after_a_restore(error, 0h), 2, lineage_after(1, kNow - site_age), voters);
  };
  EXPECT_FALSE(is_asked_about(0h, 59min, 0b011));
  EXPECT_TRUE(is_asked_about(0h, 59min, 0b111));
  EXPECT_TRUE(is_asked_about(0h, 59min, 0b000));
  EXPECT_TRUE(is_asked_about(-24h, 61min, 0b011));
  EXPECT_TRUE(is_asked_about(0h, -24h, 0b011));
}

TEST(RivalSites, ALaterUpdateIsAskedAboutThoughAClockWasWrongAtTheRestore) {
  const MemberStatuses right = after_a_restore(0h, 59min);
  ASSERT_TRUE(find_rivalry(right, 2));
  MemberStatuses fast_command = right;
  fast_command[2]->consent.given += 5min;
  MemberStatuses slow_stamps = right;
  for (const std::size_t other : {0, 1}) slow_stamps[other]->traces.logs[0].updated.time -= 5min;
  for (const MemberStatuses& statuses : {fast_command, slow_stamps})
    expect_failure("unasked", [&] { EXPECT_TRUE(find_rivalry(statuses, 2)) << "it is discarded unasked"; });
}

TEST(RivalSites, ANewRestoreOnANonVoterIsAskedAboutThoughItsClockWasSlow) {
  const Lineage site = lineage_after(1, kNow - 2h);
  MemberStatuses statuses = after_a_restore(0h, 0h);
  MemberStatus& restored = *statuses[2];
  restored.consent.given -= 24h;
  restored.lineage = lineage_after(0, restored.consent.given);
  restored.position = LogPosition{restored.lineage};
  restored.clock = kNow - 24h;
  ASSERT_TRUE(is_restored_below(statuses, 2, site, 0b011));
  restored.clock = kNow;
  expect_failure("for an old one", [&] {
    EXPECT_TRUE(is_restored_below(statuses, 2, site, 0b011)) << "it is taken for an old one";
  });
}

}  // namespace
}  // namespace kestrel::cluster
