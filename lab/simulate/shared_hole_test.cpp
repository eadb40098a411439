// Holes that the uplink makes, and that every terminal therefore has. The market is over three caches.
#include <gtest/gtest.h>

#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

constexpr FeedSizes kBeyondTheCache{.records = 16'000,
                                    .record_bytes = 400,
                                    .updates_per_batch = 1,
                                    .bits_per_second = 3'000'000,
                                    .cache_bytes = 2'000'000};

class BunchedFeed : public NoisyFeed {
 public:
  explicit BunchedFeed(const FeedSizes& chosen = kBeyondTheCache) : NoisyFeed(chosen) {
    run(30s);
    turn = desk.status(now).cycle;
    takeovers_before = exchange.takeovers();
  }

  /// It needs every page, and a third of them are cached.
  void ask() {
    core::Query query;
    for (std::size_t number = 0; number < sizes.records; number += 32) query.keys.push_back(key_of(number));
    read_ = desk.open(query);
    asked_ = now;
  }
  double turns_waited() {
    while (!std::holds_alternative<core::CoreAnswer>(desk.ask(read_, now)) && now - asked_ < 3 * turn)
      run(100ms);
    return seconds(now - asked_) / seconds(turn);
  }
  void lose_bunch(Duration length) {
    for (Troubles& machine : exchange.cluster().machines) machine.uplink_loss = 1;
    run(length);
    for (Troubles& machine : exchange.cluster().machines) machine.uplink_loss = 0;
  }
  /// They take 3 s, which is more than the sums mend. The third meets the second's rows as they go again.
  void lose_bunches() {
    for (const Duration lull : {1500ms, 300ms, 4000ms, 1500ms, 0ms}) {
      lose_bunch(600ms);
      run(lull);
    }
  }
  /// The seconds of the link that the broadcaster has spent on rows that were lost.
  double air_spent() {
    std::uint64_t spent = 0;
    exchange.cluster().servers[exchange.cluster().broadcaster()]->parts().transmitter.with_multiplex(
        [&](broadcast::Multiplex& multiplex) {
          for (const auto& [use, bytes] : multiplex.status(multiplex.channels()).bytes_sent)
            spent += use == "lost_rows" ? bytes : 0;
        });
    return 8 * static_cast<double>(spent) / static_cast<double>(sizes.bits_per_second);
  }

  Duration turn{};
  std::uint64_t takeovers_before = 0;

 private:
  core::ReadId read_ = 0;
  Time asked_{};
};

void expect_only_their_length(const FeedSizes& sizes) {
  BunchedFeed feed(sizes);
  feed.ask();
  feed.run(1s);
  feed.lose_bunches();
  EXPECT_LT(feed.turns_waited(), 1);
  EXPECT_LT(feed.air_spent(), 3);
  EXPECT_EQ(feed.exchange.takeovers(), feed.takeovers_before);
  feed.exchange.cycles().check_announcements();
}

TEST(SharedHole, CostsAReadItsLengthAndMovesNoBroadcast) { expect_only_their_length(kBeyondTheCache); }

TEST(SharedHole, CostsNoMoreWhereTheMonitorsAreDistant) {
  FeedSizes sizes = kBeyondTheCache;
  sizes.monitor_delay = 270ms;
  expect_only_their_length(sizes);
}

TEST(SharedHole, CostsNoMoreOnSeveralChannels) {
  FeedSizes sizes = kBeyondTheCache;
  sizes.channels = 2;
  expect_only_their_length(sizes);
}

TEST(SharedHole, CostsNoMoreWithOneServer) {
  FeedSizes sizes = kBeyondTheCache;
  sizes.servers = 1;
  expect_only_their_length(sizes);
}

TEST(SharedHole, CostsNoTurnThoughItsSenderIsLostBeforeTheRowsHaveGoneAgain) {
  BunchedFeed feed;
  feed.ask();
  feed.run(3s);
  feed.lose_bunch(1500ms);
  // By then the monitors have had the reports again.
  feed.run(700ms);
  feed.exchange.senders_troubles().dead_until = kForEver;
  EXPECT_LT(feed.turns_waited(), 1);
}

TEST(SharedHole, WhatOneMonitorAloneLosesIsNotSentAgain) {
  BunchedFeed feed;
  const std::size_t standby = (feed.exchange.cluster().broadcaster() + 1) % 3;
  // Its socket overflows.
  feed.exchange.cluster().machines[standby].monitor_starved_until = feed.now + 18s;
  feed.run(22s);
  EXPECT_EQ(feed.air_spent(), 0);
}

TEST(SharedHole, LossThatTheShortSumsMendIsNotSentAgain) {
  BunchedFeed feed;
  for (Troubles& machine : feed.exchange.cluster().machines) machine.uplink_loss = 0.01;
  feed.run(30s);
  EXPECT_LT(feed.air_spent(), 0.1);
}

TEST(SharedHole, TheTurnGoesRoundThroughAStormAtTheMonitors) {
  BunchedFeed feed;
  feed.exchange.cluster().storm(0.5, feed.now + 50s);
  feed.run(15s);
  feed.ask();
  // The replays of reports take their share too.
  EXPECT_LT(feed.turns_waited(), 1.6);
  feed.run(50s);
  feed.exchange.cycles().check_announcements();
}

}  // namespace
}  // namespace kestrel::lab::simulate
