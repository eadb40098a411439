#include "server/status/feed_health.h"

#include <gmock/gmock.h>

namespace kestrel::status {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Report sound_report(const std::string& name) {
  const bool leads = name == "s1";
  return {{"name", name},
          {"reachable", true},
          {"ready", true},
          {"role", leads ? "broadcaster" : "standby"},
          {"broadcaster", "s1"},
          {"on_air", true},
          {"lineage", 1},
          {"epoch", 4},
          {"wall_ahead_of_feed_s", 0.01},
          {"refusing", ""},
          {"peers", Report::object()},
          {"log", {{"member", "voting"}}},
          {"publishing", {{"lately", {{"batches", 100}, {"refused", 0}, {"reason", ""}}}}},
          {"air",
           {{"cycle_s", leads ? 40.0 : 5.0},
            {"backlog_s", leads ? 2.0 : 0.0},
            {"room_bytes", 100},
            {"page_budget_bytes", leads ? 900 : 1000},
            {"market_bytes", 500},
            {"headroom_bytes", 400},
            {"first_read_wait_s", {{"first", 0}, {"other", 0}}},
            {"power_on_wait_s", {{"first", 2}, {"other", 4}}},
            {"repair_window_s", {{"first", 17}, {"other", 17}}},
            {"repair_speed", {{"first", 3}, {"other", 2}}},
            {"history_versions", 400},
            {"disks", Report::array({{{"kind", "pages"}}})}}}};
}

class FeedHealth : public testing::Test {
 protected:
  /// Also checks that every server and the command say the same.
  [[nodiscard]] std::vector<std::string> problems() const {
    const Report feed = feed_status(reports_);
    EXPECT_EQ(feed["healthy"], feed["problems"].empty());
    for (const Report& server : feed["servers"]) {
      if (server["reachable"] == false) continue;
      EXPECT_EQ(server["healthy"], feed["healthy"]);
      EXPECT_EQ(server["problems"], feed["problems"]);
    }
    return feed["problems"];
  }

  std::vector<Report> reports_{sound_report("s1"), sound_report("s2"), sound_report("s3")};
};

TEST_F(FeedHealth, SaysThatServersWhichAreBeingAddedAwaitARestart) {
  for (Report& report : reports_) {
    for (const char* name : {"s1", "s2", "s3"}) {
      if (report["name"] != name) report["peers"][name] = "ready";
    }
  }
  reports_.push_back(missing_report("s4", "no answer"));
  EXPECT_THAT(problems(), ElementsAre("s4 is in these settings, but the servers run without it."));
  reports_[0]["peers"]["s4"] = "silent";
  EXPECT_THAT(problems(), ElementsAre("s4 does not answer."));
}

TEST_F(FeedHealth, NamesALoadOnceItHasStopped) {
  reports_[0]["unfinished_loads"] = Report::array({{{"name", "day.csv@1"}, {"idle_s", 2.0}}});
  EXPECT_THAT(problems(), IsEmpty());
  reports_[0]["unfinished_loads"][0]["idle_s"] = 61.0;
  EXPECT_THAT(problems(), ElementsAre(testing::HasSubstr("'day.csv@1' has stopped partway")));
}

TEST_F(FeedHealth, IsBadWhileAnyServerRefusesBatchesAndCautionsAfterwards) {
  EXPECT_THAT(feed_status(reports_)["cautions"], IsEmpty());
  Report& lately = reports_[2]["publishing"]["lately"];
  lately = {{"batches", 300}, {"refused", 275}, {"reason", "the air is full"}, {"refused_ago_s", 1.0}};
  const std::string share = "55% of the latest batches were refused, because the air is full.";
  EXPECT_THAT(problems(), ElementsAre(share));
  lately["refused_ago_s"] = 6.0;
  EXPECT_THAT(problems(), IsEmpty());
  const Report feed = feed_status(reports_);
  EXPECT_EQ(feed["cautions"], Report::array({share}));
  for (const Report& server : feed["servers"]) EXPECT_EQ(server["cautions"], feed["cautions"]);
}

TEST_F(FeedHealth, IsBadUntilPagesAir) {
  reports_[0]["air"]["disks"] = Report::array({{{"kind", "hot"}}});
  EXPECT_THAT(problems(), ElementsAre(testing::HasSubstr("No page is on air")));
}

TEST_F(FeedHealth, IsGoodWhenEveryServerIsSound) {
  EXPECT_THAT(problems(), IsEmpty());
  reports_.resize(1);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(FeedHealth, NamesAServerThatIsDown) {
  reports_[2] = missing_report("s3", "refused");
  reports_[0]["peers"]["s3"] = "silent";
  EXPECT_THAT(problems(), ElementsAre("s3 does not answer."));
}

TEST_F(FeedHealth, NamesAReadyServerWhoseMemberIsStillJoining) {
  reports_[1]["log"]["member"] = "joining";
  EXPECT_THAT(problems(), ElementsAre("s2 does not vote in the log: joining."));
}

TEST_F(FeedHealth, NamesEachServerThatCouldNotTakeOver) {
  reports_[1].update({{"ready", false}, {"role", "catching_up"}});
  reports_[2]["ready"] = false;
  EXPECT_THAT(problems(), ElementsAre("s2 is catching up.", "s3 is stopping."));
  reports_[1].update({{"ready", true}, {"role", "standby"}, {"lineage", 2}});
  reports_[2].update({{"ready", true}, {"broadcaster", nullptr}});
  EXPECT_THAT(problems(), ElementsAre("s2 runs another lineage.", "s3 is applying no versions."));
}

TEST_F(FeedHealth, NamesASecondBroadcaster) {
  reports_[2].update({{"role", "broadcaster"}, {"broadcaster", "s3"}, {"epoch", 12}});
  EXPECT_THAT(problems(), ElementsAre("s1 is broadcasting as well as s3."));
}

TEST_F(FeedHealth, NamesWhoRefusesWrites) {
  reports_[0]["refusing"] = "the disks are full";
  reports_[2].update({{"ready", false}, {"refusing", "its key is retired"}});
  EXPECT_THAT(problems(), ElementsAre("Publishing is refused by s1: the disks are full.",
                                      "Publishing is refused by s3: its key is retired."));
}

TEST_F(FeedHealth, NeedsABroadcasterThatIsHeard) {
  reports_[0]["on_air"] = false;
  EXPECT_THAT(problems(), ElementsAre("No monitor hears the air."));
  reports_[0]["broadcaster"] = nullptr;
  EXPECT_THAT(problems(),
              ElementsAre("No server is broadcasting, so writes are held, and refused if that lasts."));
}

TEST_F(FeedHealth, BlamesFeedTimeOnlyWhenAMajorityOfClocksAreFarFromIt) {
  reports_[0]["wall_ahead_of_feed_s"] = -7300;
  reports_[1]["wall_ahead_of_feed_s"] = -4;
  reports_[2]["wall_ahead_of_feed_s"] = nullptr;
  EXPECT_THAT(problems(), IsEmpty());
  reports_[1]["wall_ahead_of_feed_s"] = -7200;
  EXPECT_THAT(problems(), ElementsAre("Feed time is 7200 s ahead of the servers' clocks."));
  reports_.resize(1);
  reports_[0]["wall_ahead_of_feed_s"] = 6;
  EXPECT_THAT(problems(), ElementsAre("Feed time is 6 s behind the servers' clocks."));
}

TEST_F(FeedHealth, NamesACutLink) {
  reports_[1]["peers"]["s3"] = "silent";
  EXPECT_THAT(problems(), ElementsAre("s2 does not hear s3."));
}

TEST_F(FeedHealth, GoesByTheLaterOfTwoBroadcasters) {
  reports_[2].update({{"role", "broadcaster"}, {"broadcaster", "s3"}, {"epoch", 5}});
  EXPECT_EQ(feed_status(reports_)["broadcaster"], "s3");
}

TEST_F(FeedHealth, AStandbyShowsTheBroadcastersAirOrNone) {
  const Report air = server_status(reports_[1], reports_)["air"];
  EXPECT_EQ(air["cycle_s"], 40.0);
  EXPECT_EQ(air["backlog_s"], 2.0);
  reports_[0] = missing_report("s1", "refused");
  EXPECT_TRUE(server_status(reports_[1], reports_)["air"]["cycle_s"].is_null());
}

TEST_F(FeedHealth, CautionsWhileWritesQueueThoughNoneIsRefused) {
  reports_[1]["publishing"]["lately"]["wait_s"] = 3.2;
  reports_[2]["publishing"]["lately"]["held_back_s"] = 14.0;
  EXPECT_THAT(feed_status(reports_)["cautions"].get<std::vector<std::string>>(),
              ElementsAre(testing::HasSubstr("waited up to 3 s"), testing::HasSubstr("overloaded")));
}

TEST_F(FeedHealth, IsBadWhileEveryBatchIsRefused) {
  for (Report& report : reports_)
    report["publishing"]["lately"] = {{"batches", 100}, {"refused", 100}, {"reason", "the air is full"}};
  EXPECT_THAT(problems(), ElementsAre(testing::HasSubstr("100% of the latest batches were refused")));
}

}  // namespace
}  // namespace kestrel::status
