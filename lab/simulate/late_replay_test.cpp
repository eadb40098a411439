// Reports that are cut short on their way to everybody, beyond what repair mends, and are then sent again.
#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

/// A terminal that loses nothing of what airs, with a cache so small that repair reaches back very little.
class SmallWindowFeed {
 public:
  static constexpr std::size_t kCacheBytes = 640'000;
  static constexpr std::size_t kNotes = 600;

  explicit SmallWindowFeed(std::size_t notes_in_batch = 60, Duration delay = {},
                           std::size_t cache = kCacheBytes)
      : usual_notes(notes_in_batch), monitor_delay(delay), cache_bytes(cache) {
    run(15s);
  }

  void run(Duration span) {
    for (const Time end = now + span; now < end;) {
      for (const Bytes& datagram : exchange.step(now += 5ms)) desk.receive(datagram, now);
      desk.advance(now);
    }
  }
  /// Its report takes a quarter of a second of the air.
  void publish_much() { exchange.publishing().publish(notes(kNotes), now); }
  void cut_every_server_from_the_air(Duration span) {
    for (Troubles& machine : exchange.cluster().machines) machine.cut_from_air_until = now + span;
    run(span);
  }
  /// Of the reports that were then acknowledged.
  std::uint64_t gaps_abandoned() {
    const Version before = exchange.chronicle().head();
    run(15s);
    EXPECT_GT(exchange.publishing().acknowledged(), before);
    return desk.status(now).gaps_abandoned;
  }

  std::size_t usual_notes;
  Duration monitor_delay;
  std::size_t cache_bytes;
  Dice dice{1, 0};
  Time now{};
  Exchange exchange{dice.fork(),
                    {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = cache_bytes},
                    {.version = 1,
                     .fields = {{.name = "key"},
                                {.name = "bid", .type = FieldType::kInt},
                                {.name = "note", .type = FieldType::kBytes}},
                     .groups = {{kKeyField}, {1}, {2}}},
                    rows(),
                    [this](const Chronicle&) { return notes(usual_notes); },
                    {.monitor_delay = monitor_delay}};
  SimulatedTerminal desk{dice.fork(), exchange.truth(), desk_settings(cache_bytes, {}), {}, {}};

 private:
  static std::string key_of(std::size_t number) { return fmt::format("K{:05}", number); }
  std::string noise() {
    std::string bytes(200, ' ');
    for (char& byte : bytes) byte = static_cast<char>(dice.below(256));
    return bytes;
  }
  Batch notes(std::size_t count) {
    Batch batch;
    while (batch.commands.size() < count)
      batch.commands.push_back({.key = key_of(dice.below(10 * kNotes)), .fields = {{2, noise()}}});
    return batch;
  }
  std::vector<Row> rows() {
    std::vector<Row> all;
    for (std::size_t number = 0; number < 10 * kNotes; ++number)
      all.push_back({key_of(number), std::int64_t{0}, noise()});
    return all;
  }
};

TEST(LateReplay, OfAReportThatAShortCutSpoiltIsAnnouncedBeforeTerminalsGiveItUp) {
  for (const Duration cut : {100ms, 250ms, 400ms, 700ms}) {
    for (const Duration start : {100ms, 250ms}) {
      SmallWindowFeed feed;
      feed.publish_much();
      feed.run(start);
      feed.cut_every_server_from_the_air(cut);
      EXPECT_EQ(feed.gaps_abandoned(), 0) << seconds(cut) << " s from " << seconds(start);
    }
  }
}

TEST(LateReplay, IsAnnouncedInTimeThoughTheMonitorsAreFarBehindTheTerminals) {
  for (const Duration cut : {250ms, 400ms}) {
    SmallWindowFeed feed(10, 600ms);
    feed.publish_much();
    feed.run(100ms);
    feed.publish_much();
    feed.cut_every_server_from_the_air(cut);
    EXPECT_EQ(feed.gaps_abandoned(), 0) << seconds(cut) << " s";
  }
}

TEST(LateReplay, OrStayDeafAfterTheCut) {
  for (const Duration cut : {250ms, 400ms}) {
    SmallWindowFeed feed(10);
    feed.publish_much();
    feed.run(100ms);
    feed.publish_much();
    feed.exchange.cluster().storm(1, feed.now + 1500ms);
    feed.cut_every_server_from_the_air(cut);
    EXPECT_EQ(feed.gaps_abandoned(), 0) << seconds(cut) << " s";
  }
}

TEST(LateReplay, IsAwaitedThoughTheReportsBehindTheHoleOutgrowTheCache) {
  SmallWindowFeed feed(60, 600ms);
  feed.publish_much();
  feed.run(100ms);
  feed.publish_much();
  feed.publish_much();
  feed.cut_every_server_from_the_air(400ms);
  EXPECT_EQ(feed.gaps_abandoned(), 0);
}

TEST(LateReplay, BringsWhatTerminalsDroppedThoughItIsCutShortToo) {
  for (const Duration between : {1400ms, 2200ms}) {
    SmallWindowFeed feed(60, 600ms);
    feed.publish_much();
    feed.run(100ms);
    feed.publish_much();
    feed.publish_much();
    feed.cut_every_server_from_the_air(400ms);
    feed.run(between);
    feed.cut_every_server_from_the_air(400ms);
    EXPECT_EQ(feed.gaps_abandoned(), 0) << seconds(between) << " s between the cuts";
  }
}

TEST(LateReplay, IsAwaitedByATerminalThatHasOnlyJustBegunToListen) {
  for (const Duration listened : {600ms, 900ms}) {
    SmallWindowFeed feed(10, {}, 8'000'000);
    feed.desk.restart(Disk::kEmpty, feed.now);
    feed.run(listened);
    feed.publish_much();
    feed.exchange.cluster().storm(1, feed.now + 1500ms);
    feed.cut_every_server_from_the_air(400ms);
    EXPECT_EQ(feed.gaps_abandoned(), 0) << seconds(listened) << " s";
  }
}

}  // namespace
}  // namespace kestrel::lab::simulate
