// Blackouts of many minutes on a slow link, whose cycle is far longer than the least.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::size_t kRecords = 8000;

std::string key_of(std::size_t number) { return fmt::format("K{:04}", number); }

/// Each of the three servers has a publisher that numbers its batches, and one that does not.
class Blackout {
 public:
  void run(Duration span) {
    for (const Time end = now + span; now < end;) exchange.step(now += 10ms);
  }
  void cut_every_server_from_the_air(Duration span) {
    for (Troubles& machine : exchange.cluster().machines) machine.cut_from_air_until = now + span;
  }
  /// Batches with different `first` share no record.
  void set_a_note_in_every_page(std::size_t first) {
    Batch batch;
    for (std::size_t number = first; number < kRecords; number += 200)
      batch.commands.push_back({.key = key_of(number), .fields = {{2, noise(8)}}});
    exchange.publishing().publish(std::move(batch), now);
  }

  Dice dice{1, 0};
  Time now{};
  Exchange exchange{dice.fork(),
                    {.rate_bits_per_second = 400'000},
                    {.version = 1,
                     .fields = {{.name = "key"},
                                {.name = "bid", .type = FieldType::kInt},
                                {.name = "note", .type = FieldType::kBytes}},
                     .groups = {{kKeyField}, {1}, {2}}},
                    rows(),
                    [](const Chronicle&) {
                      return Batch{.commands = {{Command::Kind::kDelete, "absent"}}};
                    },
                    {},
                    6};

 private:
  std::string noise(std::size_t size) {
    std::string bytes(size, ' ');
    for (char& byte : bytes) byte = static_cast<char>(dice.below(256));
    return bytes;
  }
  std::vector<Row> rows() {
    std::vector<Row> all;
    for (std::size_t number = 0; number < kRecords; ++number)
      all.push_back({key_of(number), std::int64_t{0}, noise(200)});
    return all;
  }
};

TEST(LongBlackout, NoServerAcknowledgesARetryBeforeThePagesOfItsLostReportHaveAired) {
  Blackout feed;
  feed.run(90s);
  feed.cut_every_server_from_the_air(26min);
  for (std::size_t batch = 0; batch < 30; ++batch) feed.set_a_note_in_every_page(batch);
  feed.run(26min - 1s);
  feed.exchange.publishing().insist();
  feed.run(4min);
  EXPECT_EQ(feed.exchange.publishing().unacknowledged(), std::nullopt);
  EXPECT_GE(feed.exchange.publishing().tally().at("repeats given their first receipt"), 3);
}

TEST(FlickeringUplink, CostsATerminalNoReportThatIsSentAgain) {
  for (const Duration flicker : {150ms, 300ms, 600ms}) {
    Story story;
    const auto cut_from_the_air = [&](Duration span) {
      for (Troubles& machine : story.exchange.cluster().machines)
        machine.cut_from_air_until = story.now + span;
      story.run(span);
    };
    story.await_answer(15s);
    story.run(10s);
    cut_from_the_air(6s);
    story.run(flicker);
    cut_from_the_air(20s);
    story.await_answer(20s);
    EXPECT_EQ(story.desk.status(story.now).gaps_abandoned, 0) << seconds(flicker);
  }
}

TEST(FadingUplink, CostsATerminalNoReportThatIsSentAgain) {
  for (const double depth : {0.7, 0.8, 0.85, 0.9}) {
    Story story;
    const auto lose = [&](double share) {
      for (Troubles& machine : story.exchange.cluster().machines) machine.uplink_loss = share;
    };
    story.await_answer(15s);
    story.run(10s);
    lose(depth);
    story.run(26s);
    lose(0);
    story.await_answer(20s);
    EXPECT_EQ(story.desk.status(story.now).gaps_abandoned, 0) << depth;
  }
}

// Each try of the replay brings a few more reports, until most of those past the hole have been heard.
TEST(FadingUplink, CostsNoneThoughItOutlastsManyTriesOfTheReplay) {
  Story story;
  story.await_answer(15s);
  story.run(3s);
  for (Troubles& machine : story.exchange.cluster().machines) machine.uplink_loss = 0.75;
  story.run(40s);
  for (Troubles& machine : story.exchange.cluster().machines) machine.uplink_loss = 0;
  story.await_answer(20s);
  EXPECT_EQ(story.desk.status(story.now).gaps_abandoned, 0);
}

TEST(FadingUplink, ThatLastsForMinutesLetsNoWriteBeAcknowledgedThatATerminalCannotShow) {
  for (const double depth : {0.6, 0.75}) {
    Story story;
    story.await_answer(15s);
    story.run(3s);
    for (Troubles& machine : story.exchange.cluster().machines) machine.uplink_loss = depth;
    story.run(5min);
    for (Troubles& machine : story.exchange.cluster().machines) machine.uplink_loss = 0;
    const Publishing& publishing = story.exchange.publishing();
    const Version faded = story.exchange.chronicle().head();
    for (const Time end = story.now + 60s; publishing.acknowledged() <= faded; story.run(Story::kStep))
      ASSERT_LT(story.now, end) << depth;
    const Version acknowledged = publishing.acknowledged();
    EXPECT_GE(story.await_answer(100ms).version, acknowledged) << depth;
  }
}

TEST(BunchedLink, AHoleThatNoReplayCoversIsGivenUpThoughTheMonitorsStayDeaf) {
  for (const Duration apart : {350ms, 1000ms}) {
    Story story;
    story.await_answer(15s);
    story.run(10s);
    story.deaf = true;
    story.run(40s);
    story.exchange.cluster().storm(1, kForEver);
    story.run(5s);
    story.aired.clear();
    for (const Time end = story.now + 60s; story.run(apart) == 0;) {
      ASSERT_LT(story.now, end) << "no answer with bunches " << seconds(apart) << " s apart";
      for (auto& [sent, datagram] : std::exchange(story.aired, {}))
        story.in_flight.emplace(story.now, std::move(datagram));
    }
  }
}

/// The monitors go deaf during a terminal's long fade, and short fades follow it.
void expect_answer_between_fades(Duration apart, Duration length) {
  Story story;
  story.await_answer(15s);
  story.run(10s);
  story.deaf = true;
  story.run(20s);
  story.exchange.cluster().storm(1, kForEver);
  story.run(5s);
  const Time ended = story.now;
  do {
    ASSERT_LT(seconds(story.now - ended), 20) << "no answer with fades " << seconds(apart) << " s apart";
    story.deaf = (story.now - ended) % apart >= apart - length;
  } while (story.run(Story::kStep) == 0);
  EXPECT_EQ(story.desk.status(story.now).gaps_abandoned, 1);
}

TEST(OwnFade, ShortFadesAfterItDoNotProlongTheWaitForAReplayThatMissesItsHole) {
  for (const Duration apart : {5s, 10s}) expect_answer_between_fades(apart, 500ms);
}

TEST(OwnFade, NorDoesAReportThatIsLostInEverySecond) {
  expect_failure("no answer with fades", [] {
    // Fades that keep step with the blocks may fall between them, and take no report.
    for (const Duration apart : {900ms, 830ms, 470ms}) expect_answer_between_fades(apart, 150ms);
  });
}

TEST(LongBlackout, NewReportsAirWithinTenSecondsOfAStormAtTheMonitors) {
  expect_failure("waits behind the replay", [] {
    Blackout feed;
    feed.run(10s);
    feed.exchange.cluster().storm(1, feed.now + 9min);
    // The replay begins only once the monitors hear again, so the first few reports pass before it.
    feed.run(9min + 1s);
    const Version newest = feed.exchange.chronicle().head() + 1;
    feed.run(10s + 200ms);
    EXPECT_GE(feed.exchange.aired(), newest) << "a new report waits behind the replay";
  });
}

}  // namespace
}  // namespace kestrel::lab::simulate
