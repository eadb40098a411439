#include "server/status/testimony.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace kestrel::status {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string terminal_status(const char* state, const char* cause, const char* channel_state = "live") {
  const nlohmann::json channel{{"name", "fx"},      {"state", channel_state}, {"cause", cause},
                               {"reason", "a gap"}, {"version", 42},          {"whole_version", 42}};
  return nlohmann::json{{"state", state},          {"cause", cause},
                        {"reason", "why"},         {"lineage", 7},
                        {"time_ns", "1000000000"}, {"channels", nlohmann::json::array({channel})}}
      .dump();
}

TEST(Testimony, IsGoodOnlyFromATerminalThatReadsThisFeedInTime) {
  Testimony said;
  said.take(terminal_status("live", "none"));
  EXPECT_EQ(said.trouble(7, FeedTime(2s)), "");
  EXPECT_THAT(said.trouble(8, FeedTime(2s)), HasSubstr("another lineage"));
  EXPECT_THAT(said.trouble(7, FeedTime(12s)), HasSubstr("too late"));
  for (const auto& [reply, words] : std::vector<std::pair<std::string, std::string>>{
           {terminal_status("stale", "gap"), "cannot read: why"},
           {terminal_status("live", "none", "stale"), "the channel fx"},
           {"", "does not answer"},
           {R"({"error": "who?"})", "gives no status"},
           {"<html>", "gives no status"}}) {
    said.take(reply);
    EXPECT_THAT(said.trouble(7, FeedTime(2s)), HasSubstr(words));
  }
}

TEST(Testimony, HasNoComplaintOfAChannelThatItsSeatLacks) {
  auto status = nlohmann::json::parse(terminal_status("live", "none"));
  status["channels"].push_back(
      {{"name", "bonds"}, {"state", "stale"}, {"cause", "not_entitled"}, {"reason", "unpaid"}});
  Testimony said;
  said.take(status.dump());
  EXPECT_EQ(said.trouble(7, FeedTime(2s)), "");
}

/// Of a witness that is live at version 42, so many seconds into the feed.
std::string status_with_whole_version(Version whole, int second) {
  auto status = nlohmann::json::parse(terminal_status("live", "none"));
  status["channels"][0]["whole_version"] = whole;
  status["time_ns"] = std::to_string(Duration(second * 1s).count());
  return status.dump();
}

TEST(Testimony, VouchesOnlyForVersionsThatWereReadInEveryGroup) {
  Testimony said{.behind = "east"};
  for (const int second : {1, 4}) {
    said.take(status_with_whole_version(30, second));
    EXPECT_EQ(said.versions.at(0), 30);
    EXPECT_EQ(said.complaint, "");
    EXPECT_TRUE(said.is_about_to_read(42));
  }
  said.take(status_with_whole_version(30, 5));
  EXPECT_EQ(said.versions.at(0), 0);
  EXPECT_THAT(said.complaint, HasSubstr("only the keys and the first group"));
  said.take(status_with_whole_version(0, 6));
  EXPECT_THAT(said.complaint, HasSubstr("waits for every page"));
  EXPECT_FALSE(said.is_about_to_read(42));
  said.take(status_with_whole_version(41, 7));
  EXPECT_EQ(said.versions.at(0), 41);
}

TEST(Testimony, OfAnOlderReleaseVouchesForNoDestination) {
  auto status = nlohmann::json::parse(terminal_status("live", "none"));
  status["channels"][0].erase("whole_version");
  for (const std::string behind : {"east", ""}) {
    Testimony said{.behind = behind};
    said.take(status.dump());
    EXPECT_EQ(said.versions.at(0), 0);
    EXPECT_EQ(said.complaint, behind.empty() ? "" : "is older than 0.7.0, so upgrade it");
  }
}

class ThreeWitnesses : public testing::Test {
 protected:
  ThreeWitnesses() {
    for (Testimony& each : all) each.take(terminal_status("live", "none"));
  }

  [[nodiscard]] std::string verdict(const std::string& behind) const {
    const auto reports = witness_reports(all, server, Instant());
    const auto report = std::ranges::find(reports, behind, &failover::WitnessReport::behind);
    if (report == reports.end() || (report->read | report->unread).empty()) return "none";
    return report->unread.empty() ? "read" : "unread";
  }

  std::vector<Testimony> all{{"one", "east"}, {"two", "east"}, {"three", "west"}};
  failover::NodeStatus server{.role = failover::Role::kStandby, .lineage = 7};
};

TEST_F(ThreeWitnesses, BlameADestinationOnceNoneBehindItReads) {
  all[1].take("");
  EXPECT_EQ(verdict("east"), "read");
  for (const char* expected : {"none", "unread"}) {
    all[0].take(terminal_status("stale", "no_signal", "stale"));
    EXPECT_EQ(verdict("east"), expected);
  }
  EXPECT_EQ(verdict("west"), "read");
  all[1].take(terminal_status("live", "none"));
  EXPECT_EQ(verdict("east"), "read");
}

TEST_F(ThreeWitnesses, BlameADestinationForAnyStalenessThatLasts) {
  for (int reply = 0; reply < 6; ++reply) {
    EXPECT_NE(verdict("west"), "unread");
    all[2].take(terminal_status("stale", "weak_signal", "stale"));
  }
  EXPECT_EQ(verdict("west"), "unread");
}

TEST_F(ThreeWitnesses, TellOfASignalThatHasReturned) {
  for (const std::string cause : {"no_signal", "gap"}) {
    all[2].take(terminal_status("stale", cause.c_str(), "stale"));
    const failover::WitnessReport west = witness_reports(all, server, Instant()).back();
    EXPECT_EQ(west.gaps.contains(0) && west.gaps.at(0) == 42, cause == "gap");
    EXPECT_TRUE(west.read.empty());
  }
}

TEST_F(ThreeWitnesses, ObjectIfOneRejectsTheAir) {
  for (const char* cause : {"old_lineage", "wrong_key"}) {
    all[0].take(terminal_status("stale", cause, "stale"));
    EXPECT_EQ(verdict(""), "unread");
  }
}

TEST_F(ThreeWitnesses, ObjectToTheClocksOnlyIfNoneReads) {
  for (Testimony& each : all) {
    EXPECT_EQ(verdict(""), "read");
    each.take(terminal_status("stale", "clock_skew", "stale"));
  }
  EXPECT_EQ(verdict(""), "unread");
}

TEST_F(ThreeWitnesses, ObjectIfTheyFollowOtherServers) {
  server.lineage = 6;
  EXPECT_EQ(verdict(""), "unread");
  server.role = failover::Role::kCatchingUp;
  EXPECT_EQ(verdict(""), "none");
}

}  // namespace
}  // namespace kestrel::status
