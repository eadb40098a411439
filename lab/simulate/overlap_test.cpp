// A broadcaster that plans each version while the last commits.
#include <gtest/gtest.h>

#include "lab/simulate/noisy_feed.h"
#include "lab/simulate/traffic.h"

namespace kestrel::lab::simulate {
namespace {

/// Calls `visit` with the version of each frame of a page or of rows.
void for_each_dated_frame(const wire::Block& block, const std::function<void(Version)>& visit) {
  for (Reader payload(block.payload); !payload.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(payload);
    if (const auto* page = frame ? std::get_if<wire::PageFrame>(&*frame) : nullptr) visit(page->version);
    if (const auto* rows = frame ? std::get_if<wire::RowsFrame>(&*frame) : nullptr) visit(rows->version);
  }
}

/// Every version edits, lists and delists, and each commit takes most of an interval. An audited terminal
/// reads all the while.
class OverlappedFeed {
 public:
  static constexpr std::size_t kRecords = 4000;
  static constexpr std::size_t kCacheBytes = 16'000'000;

  explicit OverlappedFeed(std::uint64_t seed) : dice(seed, 0) {
    for (Troubles& machine : cluster.machines) machine.disk = 50ms;
    core::Query query;
    for (std::size_t number = 0; number < 2 * kRecords; number += 40)
      query.keys.push_back(traffic.key(number));
    read_ = desk.open(query);
  }

  /// Gives false if `done` never held.
  bool run_until(Duration most, const std::function<bool()>& done) {
    for (const Time end = now + most; !done(); step()) {
      if (now >= end) return false;
    }
    return true;
  }
  void run(Duration span) {
    run_until(span, [] { return false; });
  }
  bool is_ahead(std::size_t server) {
    return cluster.servers[server] && cluster.servers[server]->parts().transmitter.gate().is_shut();
  }
  Version written_by(std::size_t server) { return cluster.servers[server]->parts().state_machine.version(); }

  Dice dice;
  Time now{};
  bool publishes = true;
  std::size_t answers = 0;
  Traffic traffic{dice.fork(), kRecords};
  Exchange exchange{dice.fork(),
                    {.rate_bits_per_second = 3'000'000, .terminal_cache_bytes = kCacheBytes},
                    traffic.first_schema(),
                    traffic.first_rows(),
                    [](const Chronicle&) { return Batch(); },
                    {.checkpoint_interval = 2s, .overlap = engine::Overlap::kAlways},
                    6};
  ServerCluster& cluster = exchange.cluster();
  SimulatedTerminal desk{dice.fork(), exchange.truth(), desk_settings(kCacheBytes, {}), {}, {}};

 private:
  void step() {
    for (const Bytes& datagram : exchange.step(now += 5ms)) {
      desk.receive(datagram, now);
      tap_.hear(datagram, now, [this](const wire::Block& block) {
        for_each_dated_frame(block, [this](Version version) {
          require(version <= cluster.log.head().version, "version {} airs before it commits", version);
        });
      });
    }
    desk.advance(now);
    answers += std::holds_alternative<core::CoreAnswer>(desk.ask(read_, now)) ? 1 : 0;
    if (!publishes || !dice.chance(0.3)) return;
    Batch batch;
    traffic.add_updates(exchange.chronicle(), 4, batch);
    if (dice.chance(0.03)) traffic.add_run(exchange.chronicle().schema(), 200, batch);
    exchange.publishing().publish(std::move(batch), now);
  }

  Tap tap_;
  core::ReadId read_ = 0;
};

/// Strikes the broadcaster again and again while its store is ahead of the log, with the entry stored there
/// or not. Each server that has taken a version back later broadcasts from that store.
void strike_while_ahead(std::uint64_t seed, bool is_stored, Time Troubles::*trouble) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  OverlappedFeed feed(seed);
  feed.run(5s);
  for (int strike = 0; strike < 4; ++strike) {
    const std::size_t sender = feed.cluster.broadcaster();
    const Epoch epoch = feed.cluster.log.head().epoch;
    ASSERT_TRUE(feed.run_until(5s, [&] {
      // Otherwise the modelled log stores an entry at once, and only its answer takes time.
      if (!is_stored && feed.dice.chance(0.03)) feed.cluster.log.stall(feed.now + 60ms);
      return feed.is_ahead(sender) &&
             (feed.written_by(sender) == feed.cluster.log.head().version) == is_stored;
    }));
    feed.cluster.machines[sender].*trouble = feed.now + 2500ms;
    feed.run(5s);
    EXPECT_GT(feed.cluster.log.head().epoch, epoch);
  }
  const Version acknowledged = feed.exchange.publishing().acknowledged();
  feed.answers = 0;
  feed.run(5s);
  EXPECT_GT(feed.exchange.publishing().acknowledged(), acknowledged);
  feed.publishes = false;
  feed.run(2s);
  EXPECT_GT(feed.answers, 0);
  for (std::size_t server = 0; server < feed.cluster.servers.size(); ++server)
    ASSERT_FALSE(feed.is_ahead(server));
  feed.exchange.check_stores();
}

TEST(PlanningAhead, NothingComesOfAnEntryThatNeverCommits) {
  for (std::uint64_t seed = 0; seed < 3; ++seed)
    strike_while_ahead(seed, false, &Troubles::cut_from_log_until);
}

TEST(PlanningAhead, AnEntryWhoseAnswerIsLostAppliesOnce) {
  for (std::uint64_t seed = 0; seed < 2; ++seed)
    strike_while_ahead(seed, true, &Troubles::cut_from_log_until);
}

TEST(PlanningAhead, ABroadcasterMayPauseOrDieWhileItIsAhead) {
  for (const bool is_stored : {false, true}) {
    strike_while_ahead(3, is_stored, &Troubles::paused_until);
    strike_while_ahead(4, is_stored, &Troubles::dead_until);
  }
}

TEST(PlanningAhead, AnOperatorsChangeGetsItsTurn) {
  OverlappedFeed feed(5);
  for (Troubles& machine : feed.cluster.machines) machine.disk = 120ms;
  feed.run(5s);
  ASSERT_TRUE(feed.run_until(1s, [&] { return feed.is_ahead(feed.cluster.broadcaster()); }));
  const Schema later = feed.traffic.extended(feed.exchange.chronicle().schema());
  feed.exchange.extend_schema(later);
  EXPECT_TRUE(
      feed.run_until(1s, [&] { return feed.exchange.chronicle().schema().version == later.version; }));
}

/// In two seconds of a fast link, with commits that each outlast a job of pages and follow without a pause.
std::size_t bytes_aired(engine::Overlap overlap) {
  NoisyFeed feed({.records = 40'000,
                  .record_bytes = 3000,
                  .updates_per_batch = 1,
                  .bits_per_second = 200'000'000,
                  .overlap = overlap});
  for (Troubles& machine : feed.exchange.cluster().machines) machine.disk = 140ms;
  std::size_t bytes = 0;
  while (feed.now < 4s) {
    for (const Bytes& datagram : feed.exchange.step(feed.now += 2ms))
      bytes += feed.now > 2s ? datagram.size() : 0;
  }
  return bytes;
}

TEST(PlanningAhead, PagesKeepTheirAirThoughTheStoreIsSeldomFree) {
  const std::size_t usual = bytes_aired(engine::Overlap::kNever);
  ASSERT_GT(usual, 30'000'000);
  EXPECT_GT(bytes_aired(engine::Overlap::kAlways), usual * 95 / 100);
}

}  // namespace
}  // namespace kestrel::lab::simulate
