#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "server/cluster/simulated_servers.h"

namespace kestrel::cluster {
namespace {

using enum SimulatedServers::Setting;

struct Step {
  std::string name;
  std::function<bool(SimulatedServers&)> take;
};

std::vector<Step> steps_for(std::size_t servers, std::size_t first_server = 0) {
  std::vector<Step> steps{{"write", &SimulatedServers::write},
                          {"stop all", &SimulatedServers::stop_all},
                          {"start all", [](SimulatedServers& feed) { return feed.start_all(); }},
                          {"crash after a seed", [](SimulatedServers& feed) { return feed.start_all(1); }},
                          {"crash after a join", [](SimulatedServers& feed) { return feed.start_all(2); }}};
  for (std::size_t server = first_server; server < servers; ++server) {
    const auto add = [&](std::string_view verb, auto take, auto... more) {
      steps.push_back({fmt::format("{} {}", verb, server),
                       [=](SimulatedServers& feed) { return (feed.*take)(server, more...); }});
    };
    add("start", &SimulatedServers::start);
    add("stop", &SimulatedServers::stop);
    add("restore", &SimulatedServers::restore, kPlain);
    add("restore, cut off,", &SimulatedServers::restore, kCutOff);
    add("restore, interrupted,", &SimulatedServers::restore, kInterrupted);
    add("restore by a fast clock on", &SimulatedServers::restore, kFastClock);
    add("recover", &SimulatedServers::recover);
    add("move away the data of", &SimulatedServers::move_data_away);
    steps.push_back({fmt::format("start all but {0}, and give {0} up", server), [=](SimulatedServers& feed) {
                       for (std::size_t other = 0; other < feed.size(); ++other) {
                         if (other != server) feed.start(other);
                       }
                       return feed.give_up(server);
                     }});
  }
  return steps;
}

/// Restarts every server, and then settles any question by repeating the restore, as the servers advise.
std::string judge(SimulatedServers feed) {
  feed.stop_all();
  feed.start_all();
  if (feed.asks()) {
    feed.restore(0);
    if (!feed.serves_last_restore()) return "the advice does not settle the question";
  }
  return feed.violation();
}

/// Gives the first story that goes wrong.
std::string explore(const SimulatedServers& feed, const std::vector<Step>& steps, int depth,
                    std::size_t& stories) {
  ++stories;
  std::string wrong = judge(feed);
  for (auto step = steps.begin(); wrong.empty() && depth > 0 && step != steps.end(); ++step) {
    SimulatedServers next = feed;
    if (!step->take(next)) continue;
    wrong = explore(next, steps, depth - 1, stories);
    if (!wrong.empty()) wrong.insert(0, step->name + "; ");
  }
  return wrong;
}

TEST(RestoreStories, NoShortStoryDiscardsWhatWasAcknowledgedAfterItsRestore) {
  std::size_t stories = 0;
  EXPECT_EQ(explore(SimulatedServers(3), steps_for(3, 1), 5, stories), "");
  EXPECT_GT(stories, 10'000);
  RecordProperty("stories", std::to_string(stories));
}

TEST(RestoreStories, NorDoesALongOne) {
  for (const std::size_t servers : {3, 5}) {
    const std::vector<Step> steps = steps_for(servers);
    std::mt19937 random(servers);
    for (int story = 0; story < 1000; ++story) {
      SimulatedServers feed(servers);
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

TEST(RestoreStories, ARestoreThatReachesAMajorityActsAtOnceAndTheRestFollow) {
  for (const std::size_t servers : {3, 5}) {
    for (std::size_t off = 0; off < majority_of(servers); ++off) {
      for (std::size_t place = 0; place < servers; ++place) {
        SimulatedServers feed(servers);
        for (std::size_t server = 0; server < off; ++server) feed.stop(server);
        feed.restore(place);
        EXPECT_TRUE(feed.serves_last_restore());
        feed.stop_all();
        feed.start_all();
        EXPECT_TRUE(feed.serves_last_restore());
      }
    }
  }
}

TEST(RestoreStories, ALaterUpdateIsAskedAboutWhateverTheClocksRead) {
  for (const auto setting : {kCutOff, kInterrupted}) {
    SimulatedServers feed(3);
    feed.restore(2, setting);
    ASSERT_TRUE(feed.write());
    feed.stop_all();
    feed.start_all();
    EXPECT_TRUE(feed.asks());
  }
}

TEST(RestoreStories, ANewRestoreOnANonVoterIsAskedAboutThoughItsClockWasSlow) {
  SimulatedServers feed(3);
  feed.stop(2);
  feed.restore(0, kFastClock);
  feed.stop_all();
  feed.move_data_away(2);
  feed.restore(2);
  feed.start_all();
  EXPECT_TRUE(feed.asks());
}

}  // namespace
}  // namespace kestrel::cluster
