#include "server/ingest/publisher_watch.h"

#include <gmock/gmock.h>

#include <deque>

#include "expected_failure.h"

namespace kestrel::ingest {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(PublisherWatch, ASilentPublisherStaysSoAcrossARestartUntilItSpeaks) {
  using Names = std::vector<std::string>;
  PublisherWatch watch({{.name = "a", .silence_deadline = 2s}, {.name = "b", .silence_deadline = 2s}, {"c"}},
                       kStart);
  EXPECT_EQ(watch.silent({"b"}, kStart + 1s), Names{"b"});
  watch.heard_from("b", kStart + 2s);
  watch.heard_from("b", kStart);
  EXPECT_EQ(watch.silent({"b"}, kStart + 3s), Names{"a"});
}

TEST(PublisherWatch, ARefusalOfLongAgoDiscountsNoWrite) {
  PublisherWatch watch({{.name = "a", .silence_deadline = 2s}}, kStart);
  watch.judged_write("a", resp::Receipt::Status::kRejected, kStart);
  watch.offered_write("a", kStart + 1s);
  EXPECT_THAT(watch.silent({}, kStart + 2500ms), testing::ElementsAre("a"));
  // It has written through other servers since.
  watch.take({{"a", 1500ms}}, kStart + 60s);
  watch.offered_write("a", kStart + 60s);
  EXPECT_THAT(watch.silent({}, kStart + 61s), testing::IsEmpty());
}

/// How long it looks alive after the first of its writes, which go to the servers in turn and are all
/// refused.
Duration life_in_refusals(std::size_t servers, Duration period) {
  std::deque<PublisherWatch> watches;
  while (watches.size() < servers)
    watches.emplace_back(std::vector<settings::PublisherConfig>{{.name = "a", .silence_deadline = 2s}},
                         kStart);
  Duration life{};
  for (std::size_t turn = 0; turn < 100; ++turn) {
    const Instant now = kStart + period * static_cast<int>(turn);
    PublisherWatch& origin = watches[turn % servers];
    origin.offered_write("a", now);
    origin.judged_write("a", resp::Receipt::Status::kRejected, now);
    for (PublisherWatch& watch : watches) watch.take(origin.ages(now), now);
    if (origin.silent({}, now).empty()) life = now - kStart;
  }
  return life;
}

TEST(PublisherWatch, OnlyTheFirstRefusedWriteAtEachServerCounts) {
  for (const int servers : {1, 3, 5}) {
    for (const Duration period : {500ms, 1200ms, 2000ms, 2100ms, 60'000ms})
      EXPECT_LE(life_in_refusals(servers, period), (servers - 1) * period + 2s) << servers << " servers";
  }
}

TEST(PublisherWatch, ARefusalAtOneServerDiscountsTheNextWriteAtAnother) {
  expect_failure("named late", [] { EXPECT_LE(life_in_refusals(3, 1200ms), 2s) << "named late"; });
}

TEST(PublisherWatch, RepeatsCountForOneDeadlineAfterEachCommit) {
  PublisherWatch watch({{.name = "a", .silence_deadline = 2s}}, kStart);
  for (const Instant start : {kStart, kStart + 1min}) {
    watch.offered_write("a", start);
    watch.judged_write("a", resp::Receipt::Status::kAcknowledged, start);
    for (Instant now = start + 1s; now < start + 1min; now += 1s) {
      watch.offered_write("a", now);
      watch.repeated_write("a", now);
      EXPECT_EQ(watch.silent({}, now).empty(), now <= start + 5s) << seconds(now - start);
    }
  }
}

TEST(PublisherWatch, AReloadRenewsNoDeadlineAndStartsANewOne) {
  PublisherWatch watch({{.name = "a", .silence_deadline = 9s}}, kStart);
  watch.reload({{.name = "a", .silence_deadline = 2s}, {.name = "b", .silence_deadline = 2s}}, kStart + 5s);
  EXPECT_THAT(watch.silent({}, kStart + 6s), testing::ElementsAre("a"));
  EXPECT_THAT(watch.silent({}, kStart + 8s), testing::ElementsAre("a", "b"));
}

TEST(PublisherWatch, ARestartOfEveryServerDoesNotRenewADeadline) {
  PublisherWatch watch({{.name = "a", .silence_deadline = 2s}, {.name = "b", .silence_deadline = 5s}},
                       kStart);
  watch.last_version_at(kStart - 3s);
  EXPECT_THAT(watch.silent({}, kStart + 1s), testing::ElementsAre("a"));
  watch.last_version_at(kStart + 1s);
  watch.heard_from("a", kStart + 2s);
  EXPECT_THAT(watch.silent({"a"}, kStart + 3s), testing::ElementsAre("b"));
}

TEST(PublisherWatch, SlowHeartbeatsToAndFroDoNotKeepAPublisherAlive) {
  PublisherWatch first({{.name = "a", .silence_deadline = 2s}}, kStart);
  PublisherWatch second({{.name = "a", .silence_deadline = 2s}}, kStart);
  first.heard_from("a", kStart);
  for (Instant now = kStart; now < kStart + 2s; now += 200ms) {
    second.take(first.ages(now), now + 100ms);
    first.take(second.ages(now + 100ms), now + 200ms);
  }
  EXPECT_THAT(first.silent({}, kStart + 2200ms), testing::ElementsAre("a"));
  EXPECT_THAT(second.silent({}, kStart + 2200ms), testing::ElementsAre("a"));
}

TEST(PublisherWatch, AHeartbeatThatWasHeldUpDoesNotReviveASilentPublisher) {
  const Instant now = kStart + 1min;
  const FeedTime feed_time{100h};
  PublisherWatch watch({{.name = "prices", .silence_deadline = 1s}}, kStart);

  watch.take({.feed_time = feed_time - 5s, .publishers = {{"prices", 10ms}}}, feed_time, now);
  EXPECT_THAT(watch.silent({"prices"}, now), testing::ElementsAre("prices"));

  watch.take({.feed_time = feed_time - 5ms, .publishers = {{"prices", 10ms}}}, feed_time, now);
  EXPECT_THAT(watch.silent({"prices"}, now), testing::IsEmpty());
}

TEST(PublisherWatch, TheLogTellsASuccessorOfEachSignOfLifeOnce) {
  const std::vector<settings::PublisherConfig> publishers{{.name = "a", .silence_deadline = 2s}};
  PublisherWatch broadcaster(publishers, kStart);
  PublisherWatch successor(publishers, kStart);
  broadcaster.heard_from("a", kStart + 10s);
  successor.take(broadcaster.news(kStart + 11s), kStart + 11s);
  EXPECT_THAT(broadcaster.news(kStart + 11s), testing::IsEmpty());
  EXPECT_THAT(successor.silent({"a"}, kStart + 12s), testing::IsEmpty());
  EXPECT_THAT(successor.silent({}, kStart + 12s + 1ms), testing::ElementsAre("a"));
}

}  // namespace
}  // namespace kestrel::ingest
