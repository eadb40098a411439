#include "server/status/testimony.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace kestrel::status {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string terminal_status(const char* state, const char* cause, const char* channel_state = "live") {
  const nlohmann::json channel{{"name", "fx"}, {"state", channel_state}, {"reason", "a gap"}};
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

TEST(Testimony, ADestinationIsBlamedOnlyWhileAllBehindItKeepHearingNothing) {
  std::vector<Testimony> all{{"one", "east"}, {"two", "east"}, {"three", "west"}};
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(unwitnessed_destinations(all), testing::IsEmpty());
    for (Testimony& each : all) each.take(terminal_status("stale", "no_signal"));
  }
  all[1].take("");
  EXPECT_THAT(unwitnessed_destinations(all), testing::ElementsAre("west"));
}

}  // namespace
}  // namespace kestrel::status
