#include "server/broadcast/lost_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "format/repair/air_receiver.h"
#include "format/repair/test_cache.h"
#include "server/broadcast/bulk_streams.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// The usual link's thin sums, from a sender to two monitors and a terminal. Pages are numbered as they air.
class LossyUplink : public testing::Test {
 public:
  static constexpr FeedId kOurFeed = 3;
  static constexpr wire::KeySeed kOurRoot{1};
  static constexpr double kRate = 1000;
  static constexpr Duration kMending = 300ms;

  LossyUplink() {
    const std::vector<wire::DiskPlan> disks{{.groups = only(2), .bytes = 200'000'000}};
    streams.plan(kRate, plan_streams(settings, disks, 45e6), maker);
    for (repair::AirReceiver& monitor : monitors) monitor.set_short_of_time(true);
    send(13s);
  }

  /// `loss` is on the uplink, and so everybody's.
  void send(Duration span, double loss = 0) {
    for (const Instant end = now + span; now < end; now += from_seconds(1 / kRate)) {
      const Bytes packet = next_packet();
      if (!chance(loss)) deliver(packet);
      if (now < next_word_) continue;
      next_word_ = now + 100ms;
      for (const repair::AirReceiver& monitor : monitors) {
        for (const repair::HeardRows& rows : monitor.heard_rows()) lost.heard(rows, now);
      }
    }
  }
  /// Of the pages so far, after a while without loss.
  std::size_t pages_missing() {
    const std::size_t pages = arrivals_.size();
    send(5s);
    return std::ranges::count(std::span(arrivals_).first(pages), 0);
  }
  bool chance(double of) { return std::bernoulli_distribution(of)(random); }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  AirSettings settings{.design_burst = kUsualBurst};
  BlockMaker maker{kOurFeed, 1, wire::certify(kOurRoot, kOurFeed, wire::KeySeed{2}, 1), settings};
  BulkStreams streams;
  LostRows lost{kOurFeed, kMending};
  std::array<repair::AirReceiver, 2> monitors{monitor(), monitor()};
  std::array<double, 2> monitor_loss{};
  bool terminal_fades = false;
  bool keeps_pages = false;  ///< Otherwise the terminal has no use of the long sums.
  Instant now{1h};
  std::size_t new_packets = 0;
  std::size_t repeats = 0;

 private:
  static repair::AirReceiver monitor() {
    return {kOurFeed, wire::public_key_of(kOurRoot), 0, {.has_room_for_all = [] { return true; }}};
  }

  Bytes next_packet() {
    if (std::optional<Bytes> again = lost.take_packet(now)) {
      ++repeats;
      return *again;
    }
    const auto next_page = [this](Bytes& frame) {
      const auto number = static_cast<PageNumber>(arrivals_.size());
      const Bytes coded(1 + random() % 4000, static_cast<std::uint8_t>(number));
      wire::write_frame(frame, wire::PageFrame{.version = 1, .page = number, .group = 2, .coded = coded});
      arrivals_.push_back(0);
      return true;
    };
    Bytes packet = streams.take_packet(maker, next_page, now).value();
    lost.sent(packet, now);
    ++new_packets;
    return packet;
  }

  void deliver(const Bytes& packet) {
    for (std::size_t index = 0; index < monitors.size(); ++index) {
      if (!chance(monitor_loss.at(index))) monitors.at(index).receive(packet, now, [](const wire::Block&) {});
    }
    if (terminal_fades) return;
    terminal_.receive(packet, now, [this](const wire::Block& block) {
      if (!block.from_rows) return;
      const wire::PageFrame frame = wire::as_page(block.payload).value();
      arrivals_.at(frame.page) = 1;
      if (keeps_pages) cache_.keep(frame.page, frame.coded);
    });
  }

  repair::TestCache cache_{settings.terminal_cache_bytes};
  repair::AirReceiver terminal_{kOurFeed,
                                wire::public_key_of(kOurRoot),
                                0,
                                {settings.terminal_cache_bytes, cache_.chunks(), [] { return true; }}};
  std::vector<int> arrivals_;
  Instant next_word_;
};

TEST_F(LossyUplink, AHoleCostsAboutItsOwnLength) {
  send(700ms, 1);
  EXPECT_EQ(pages_missing(), 0);
  EXPECT_GT(repeats, 600);
  EXPECT_LT(repeats, 700);
  EXPECT_EQ(lost.oldest_missed(), std::nullopt);
}

TEST_F(LossyUplink, RowsThatAreLostAgainGoAThirdTime) {
  send(400ms, 1);
  while (repeats == 0) send(1ms);
  send(300ms, 1);
  EXPECT_EQ(pages_missing(), 0);
}

TEST_F(LossyUplink, NoPageIsLostInBunchesAtRandomTimes) {
  std::uniform_int_distribution<int> milliseconds(1, 500);
  for (int bunch = 0; bunch < 8; ++bunch) {
    for (int part = 0; part < 2; ++part) {
      send(1ms * milliseconds(random), 1);
      send(1ms * milliseconds(random));
    }
    ASSERT_EQ(pages_missing(), 0) << bunch;
  }
}

TEST_F(LossyUplink, AHoleThatIsPastMendingDoesNotEndTheMendingOfATerminalsOwnBurst) {
  keeps_pages = true;
  send(20s);
  terminal_fades = true;
  send(60ms);
  terminal_fades = false;
  send(200ms);
  send(2300ms, 1);
  send(3s);
  EXPECT_EQ(pages_missing(), 0);
}

TEST_F(LossyUplink, NothingGoesAgainThatOneMonitorHas) {
  monitor_loss = {1, 0};
  send(700ms);
  monitor_loss = {0.3, 0};
  send(3s);
  EXPECT_EQ(repeats, 0);
}

TEST_F(LossyUplink, AMonitorThatHearsNothingHoldsNoRowBack) {
  monitor_loss = {1, 0};
  send(700ms, 1);
  EXPECT_EQ(pages_missing(), 0);
}

TEST_F(LossyUplink, NothingGoesAgainForMonitorsThatNameNothing) {
  monitor_loss = {1, 1};
  send(5s);
  EXPECT_EQ(repeats, 0);
  EXPECT_EQ(lost.oldest_missed(), std::nullopt);
}

TEST_F(LossyUplink, NewPacketsKeepTheirShareInLastingLoss) {
  new_packets = 0;
  send(40s, 0.2);
  EXPECT_GT(repeats, new_packets / 10);
  const double saved = kRate * seconds(LostRows::kLongestKept);
  EXPECT_LE(repeats, static_cast<double>(new_packets) / LostRows::kNewForEachRepeat + saved);
}

TEST_F(LossyUplink, LossThatItCannotKeepUpWithGetsNoAirUntilItHasPassed) {
  send(12s, 0.5);
  repeats = 0;
  send(10s, 0.5);
  EXPECT_EQ(repeats, 0);
  EXPECT_EQ(lost.oldest_missed(), std::nullopt);
  send(20s);
  send(700ms, 1);
  send(2s);
  EXPECT_GT(repeats, 600);
}

TEST_F(LossyUplink, SaysWhichHolesItWillMakeUpFor) {
  EXPECT_FALSE(lost.will_make_up_for(now - 1s, now)) << "the monitors have lost nothing";
  const Instant began = now;
  send(1s, 1);
  EXPECT_TRUE(lost.will_make_up_for(began, now));
  EXPECT_FALSE(lost.will_make_up_for(began - 1s, now)) << "somebody else has lost more";
  send(2s, 1);
  EXPECT_FALSE(lost.will_make_up_for(began, now)) << "it is too late";
}

TEST_F(LossyUplink, TellsSinceWhenRowsAreMissedUntilAMonitorHasThem) {
  const Instant began = now;
  send(500ms, 1);
  send(250ms);
  EXPECT_LE(lost.oldest_missed().value(), began + 10ms);
  while (repeats == 0) send(1ms);
  send(400ms, 1);
  EXPECT_LE(lost.oldest_missed().value(), began + 10ms);
}

TEST_F(LossyUplink, AWordOnEarlierStreamsNamesNoRow) {
  send(700ms, 1);
  send(200ms);
  const std::vector<repair::HeardRows> earlier = monitors[0].heard_rows();
  streams.clear();
  lost.clear();
  monitor_loss = {1, 1};
  for (int second = 0; second < 16; ++second) {
    send(1s);
    for (const repair::HeardRows& rows : earlier) lost.heard(rows, now);
  }
  EXPECT_EQ(repeats, 0);
}

}  // namespace
}  // namespace kestrel::broadcast
