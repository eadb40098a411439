// Faults that seeds have found, each as a short story. Seeds shift whenever the air changes, and these do
// not.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "format/repair/stream_record.h"
#include "lab/simulate/noisy_feed.h"

namespace kestrel::lab::simulate {
namespace {

TEST(KnownFault, TheLeastCacheKeepsItsLimitUnderLargeReports) {
  // The first are larger than the cache allows, and must be rejected. The others must commit: they are as
  // large as it allows, or larger than a link's interval.
  for (const std::size_t updates : {400, 140, 70}) {
    NoisyFeed feed(
        {.records = 7000, .record_bytes = 400, .updates_per_batch = updates, .bits_per_second = 40'000'000});
    const core::ReadId watch = feed.desk.open({.keys = {NoisyFeed::key_of(1)}, .watch = true});
    for (; feed.now < 20s; feed.step()) {
      feed.desk.ask(watch, feed.now);
      ASSERT_LE(feed.desk.status(feed.now).cache_bytes, kLeastCacheBytes) << "with batches of " << updates;
    }
    Tally replies = feed.exchange.publishing().tally();
    EXPECT_GE(replies[updates == 400 ? "batches too large" : "batches acknowledged"], 200U) << updates;
    feed.sizes.updates_per_batch = 0;
    EXPECT_TRUE(feed.await({.keys = {NoisyFeed::key_of(1)}}));
  }
}

// The story's steps are longer than a burst of this link, so its sender reaches only half of the rate.
TEST(KnownFault, ALateSenderTakesNoMoreBatchesThanItCanAirInTime) {
  NoisyFeed feed(
      {.records = 7000, .record_bytes = 400, .updates_per_batch = 140, .bits_per_second = 40'000'000});
  feed.run(25s);
  Tally replies = feed.exchange.publishing().tally();
  EXPECT_EQ(replies["batches of unknown outcome"], 0U);
  EXPECT_GE(replies["batches acknowledged"], 300U);
}

TEST(KnownFault, LargePacketsDoNotTakeTheFewReportsOfASnapshotFromASmallCache) {
  NoisyFeed feed({.records = 60'000,
                  .record_bytes = 20,
                  .updates_per_batch = 2,
                  .bits_per_second = 4'000'000,
                  .cache_bytes = 230'000,
                  .planned_cache_bytes = 800'000});
  feed.exchange.change_packet_bytes(9000);
  feed.loses = [&] { return feed.dice.chance(0.01); };
  feed.run(20s);
  int aborts = 0;
  for (int snapshot = 0; snapshot < 20; ++snapshot) {
    core::Query query{.pin = feed.desk.pin({}, feed.now)};
    while (query.keys.size() < 20)
      query.keys.push_back(NoisyFeed::key_of(feed.dice.below(feed.sizes.records)));
    aborts += feed.await(query) ? 0 : 1;
    feed.desk.core().unpin(query.pin.value());
  }
  EXPECT_EQ(aborts, 0);
}

TEST(KnownFault, ACacheBelowTheFeedsPlanPassesAReportThatItCannotHoldAndSaysSo) {
  NoisyFeed feed({.records = 7000,
                  .record_bytes = 400,
                  .bits_per_second = 40'000'000,
                  .cache_bytes = 600'000,
                  .planned_cache_bytes = 64'000'000});
  const core::Query query{.keys = {NoisyFeed::key_of(1)}, .watch = true};
  const core::ReadId watch = feed.desk.open(query);
  ASSERT_TRUE(feed.await(query));
  bool was_told = false;
  for (const Time began = feed.now; feed.now < began + 3s; feed.step()) {
    feed.sizes.updates_per_batch = feed.now < began + 100ms ? 5000 : 0;
    ASSERT_LE(feed.desk.status(feed.now).cache_bytes, feed.sizes.cache_bytes);
    const core::Outcome outcome = feed.desk.ask(watch, feed.now);
    const auto* pending = std::get_if<core::Pending>(&outcome);
    was_told |= pending != nullptr && pending->reason.find("raise cache_bytes") != std::string::npos;
  }
  EXPECT_TRUE(feed.await(query));
  EXPECT_TRUE(was_told);
}

/// How many tries with_snapshot takes for two steps where no old values air, if it finishes within ten
/// cycles. A program that pins by itself does not wait between tries.
std::optional<int> tries_in_the_least_cache(bool waits_between = true) {
  NoisyFeed feed({.records = 555, .record_bytes = 824, .updates_per_batch = 4, .bits_per_second = 750'000});
  feed.run(40s);
  std::array<core::Query, 2> steps;
  for (core::Query& step : steps) {
    while (step.keys.size() < 60) step.keys.push_back(NoisyFeed::key_of(feed.dice.below(feed.sizes.records)));
  }
  const Time end = feed.now + 10 * feed.desk.status(feed.now).cycle;
  for (int tries = 1; feed.now < end; ++tries) {
    const core::PinId pin = feed.desk.pin({.with_first_answer = true}, feed.now);
    for (core::Query& step : steps) step.pin = pin;
    if (feed.await(steps[0]) && feed.await(steps[1])) return tries;
    while (waits_between && feed.desk.retry_should_wait(pin, feed.now)) feed.run(50ms);
    feed.desk.core().unpin(pin);
  }
  return std::nullopt;
}

TEST(KnownFault, ASnapshotThatIsTriedAgainWithTheSameStepsFinishesInTheLeastCache) {
  const std::optional<int> tries = tries_in_the_least_cache();
  ASSERT_TRUE(tries) << "every try aborted";
  EXPECT_LE(*tries, 8);
  EXPECT_TRUE(tries_in_the_least_cache(false)) << "every try that came at once aborted";
}

TEST(KnownFault, TheRecordsOfASnapshotThatIsTriedAgainGiveWayToTheCachesLimit) {
  NoisyFeed feed({.records = 555, .record_bytes = 824, .updates_per_batch = 4, .bits_per_second = 750'000});
  feed.run(40s);
  std::array<core::Query, 2> steps;
  for (std::size_t number = 0; number < 122; ++number)
    steps[number % 2].keys.push_back(NoisyFeed::key_of(4 * number));
  const auto finishes = [&] {
    const core::PinId pin = feed.desk.pin({.with_first_answer = true}, feed.now);
    for (core::Query& step : steps) step.pin = pin;
    if (feed.await(steps[0]) && feed.await(steps[1])) return true;
    feed.desk.core().unpin(pin);
    return false;
  };
  while (!finishes()) continue;
  // The last pin stays open, and so its records stay.
  for (const Time end = feed.now + 20s; feed.now < end; feed.step()) {
    feed.sizes.updates_per_batch = feed.now % 4s < 200ms ? 65 : 0;
    ASSERT_LE(feed.desk.status(feed.now).cache_bytes, kLeastCacheBytes);
  }
  feed.sizes.updates_per_batch = 4;
  while (!finishes()) continue;
}

TEST(KnownFault, ASnapshotNeedsNoSecondTryThoughOldValuesNeedOverAFifthOfTheAir) {
  const std::optional<int> tries = tries_in_the_least_cache();
  expect_failure("it aborted", [&] { EXPECT_EQ(tries, 1) << "it aborted"; });
}

/// Whether a snapshot under a light load can ask for new keys after half a cycle of 35 s.
bool finishes_a_late_step(std::size_t cache_bytes) {
  NoisyFeed feed({.records = 5000,
                  .record_bytes = 400,
                  .updates_per_batch = 1,
                  .bits_per_second = 800'000,
                  .cache_bytes = cache_bytes,
                  .planned_cache_bytes = kLeastCacheBytes});
  feed.run(100s);
  core::Query step{.keys = {NoisyFeed::key_of(0)},
                   .pin = feed.desk.pin({.with_first_answer = true}, feed.now)};
  require(feed.await(step), "the first step did not end");
  feed.run(feed.desk.status(feed.now).cycle / 2);
  step.keys.clear();
  for (std::size_t number = 1; number < feed.sizes.records; number += 500)
    step.keys.push_back(NoisyFeed::key_of(number));
  return feed.await(step);
}

TEST(KnownFault, ASnapshotFinishesThoughItsOldValuesTakeOverAQuarterOfTheCache) {
  EXPECT_TRUE(finishes_a_late_step(kLeastCacheBytes));
}

// Nobody pauses, but the first step waits a turn for its pages. A snapshot's life is a little short of two
// turns, so the second step's last keys may come too late.
TEST(KnownFault, ASnapshotsSecondStepFinishesThoughItsFirstWaitedATurn) {
  NoisyFeed feed({.records = 5000,
                  .record_bytes = 400,
                  .updates_per_batch = 1,
                  .bits_per_second = 800'000,
                  .cache_bytes = 290'700});
  feed.run(100s);
  std::array<core::Query, 2> steps;
  steps.fill({.pin = feed.desk.pin({}, feed.now)});
  for (std::size_t number = 0; number < 20; ++number)
    steps[number % 2].keys.push_back(NoisyFeed::key_of(250 * number));
  ASSERT_TRUE(feed.await(steps[0]));
  std::vector<core::ReadId> reads;
  for (const std::string& key : steps[1].keys)
    reads.push_back(feed.desk.open({.keys = {key}, .pin = steps[1].pin}));
  std::size_t answered = 0;
  for (; !reads.empty(); feed.run(50ms)) {
    std::erase_if(reads, [&](core::ReadId read) {
      const core::Outcome outcome = feed.desk.ask(read, feed.now);
      const auto* pending = std::get_if<core::Pending>(&outcome);
      if (pending != nullptr && pending->condition != core::Condition::kAborted) return false;
      EXPECT_TRUE(pending == nullptr || pending->abort_cause == core::AbortCause::kTooOld);
      answered += pending == nullptr ? 1 : 0;
      feed.desk.close(read);
      return true;
    });
  }
  EXPECT_GE(answered, steps[1].keys.size() / 2);
}

/// The monitors hear nothing for 0.6 s of a report that rewrites this many records. Every uplink is sound.
std::size_t handovers_after_a_flicker(std::size_t updates) {
  NoisyFeed feed({.records = 500, .record_bytes = 400, .bits_per_second = 400'000, .cache_bytes = 8'000'000});
  feed.run(20s);
  const std::size_t before = feed.exchange.takeovers();
  Batch batch;
  for (std::size_t number = 0; number < updates; ++number)
    batch.commands.push_back({.key = NoisyFeed::key_of(number), .fields = {{1, feed.noise()}}});
  feed.exchange.publishing().publish(std::move(batch), feed.now);
  feed.run(400ms);
  feed.exchange.cluster().storm(1, feed.now + 600ms);
  feed.run(9s);
  require(feed.exchange.publishing().tally().contains("batches acknowledged"), "no acknowledgement came");
  return feed.exchange.takeovers() - before;
}

TEST(Monitors, AFlickerDuringALargeReportCausesNoHandover) {
  for (const std::size_t updates : {100, 150, 200}) EXPECT_EQ(handovers_after_a_flicker(updates), 0);
}

/// Of 30 batches of 750 kB, which take a quarter of the link.
std::uint64_t large_batches_acknowledged(Duration commit_time) {
  NoisyFeed feed(
      {.records = 3000, .record_bytes = 750, .bits_per_second = 40'000'000, .cache_bytes = 64'000'000});
  feed.run(5s);
  for (Troubles& machine : feed.exchange.cluster().machines) machine.disk = commit_time;
  feed.run(5s);
  const auto acknowledged = [&] { return Tally(feed.exchange.publishing().tally())["batches acknowledged"]; };
  const std::uint64_t before = acknowledged();
  for (std::size_t sent = 0; sent < 30; ++sent) {
    Batch batch;
    for (std::size_t number = 0; number < 1000; ++number)
      batch.commands.push_back(
          {.key = NoisyFeed::key_of(sent % 3 * 1000 + number), .fields = {{1, feed.noise()}}});
    feed.exchange.publishing().publish(std::move(batch), feed.now);
    if (sent % 3 == 2) feed.run(2s);
  }
  feed.run(10s);
  return acknowledged() - before;
}

TEST(KnownFault, LargeBatchesThatTheLinkCarriesAreTakenOnVerySlowDisks) {
  ASSERT_EQ(large_batches_acknowledged(5ms), 30);
  expect_failure("some failed", [] { EXPECT_EQ(large_batches_acknowledged(240ms), 30) << "some failed"; });
}

// A second line repeats a packet just after a stray one of another block, and then memory runs short.
TEST(KnownFault, AFullCacheTakesABlockWhosePacketsCameTogether) {
  wire::SealWriter encoder(kFeed, signing_key(1), 1500);
  const wire::BlockLabel label{.traffic = wire::Traffic::kReport, .lineage = 1, .with_certificate = true};
  const std::vector<Bytes> stray = encoder.write(label, Bytes(8000));
  const std::vector<Bytes> packets = encoder.write(label, Bytes(8000));
  repair::AirReceiver receiver(kFeed, wire::public_key_of(kRootSeed), 0);
  const Instant now(1h);
  for (const Bytes& packet : {packets.front(), stray.front(), packets.front()})
    receiver.receive(packet, now, [](const wire::Block&) {});
  receiver.shrink(0);
  for (const Bytes& packet : std::span(packets).subspan(1))
    receiver.receive(packet, now, [](const wire::Block&) {});
  EXPECT_EQ(receiver.counters().blocks, 1) << "the block is lost";
}

// A sender dies before the rows that it has announced, and its successor sends the whole section in a block.
TEST(KnownFault, AReportCountsAsSentOnceASuccessorHasSentWhatItsSenderBegan) {
  const Bytes record = repair::make_record(1, Bytes(900));
  const Bytes digest(sizeof(wire::ShortDigest));
  wire::ReportFrame whole{.stream = {.epoch = 1, .row_bytes = 500},
                          .section = kOtherSection,
                          .version = 1,
                          .size = static_cast<std::uint32_t>(record.size()),
                          .bytes = record};
  wire::ReportFrame begun = whole;
  begun.bytes = {};
  begun.rows = {.bytes = 500, .digests = digest};
  // The successor may go on with the stream, or start its own.
  for (const Epoch of_stream : {1, 2}) {
    whole.stream.epoch = of_stream;
    repair::ReportReceiver receiver;
    receiver.take(wire::Frame(begun), {.label = {.epoch = 1}});
    ASSERT_EQ(receiver.latest_sent(), 0);
    receiver.take(wire::Frame(whole), {.label = {.epoch = 2}});
    EXPECT_EQ(receiver.latest_sent(), 1) << of_stream;
  }
}

// A sender stops before the rows of a block have all come here. The monitors had those of the first report,
// so its successor begins with the second.
TEST(KnownFault, AReplayThatBeginsPastAwaitedRowsShowsThatTheyWereMissed) {
  const Bytes digest(sizeof(wire::ShortDigest));
  const wire::StreamId stream{.epoch = 1, .row_bytes = 500};
  const auto announced = [&](Version version) {
    wire::ReportFrame frame{.stream = stream, .section = kOtherSection, .version = version, .size = 500};
    frame.offset = 500 * (version - 1);
    frame.rows = {.bytes = 500, .digests = digest};
    return wire::Frame(frame);
  };
  repair::ReportReceiver receiver;
  repair::ReportReceiver without_the_second;
  for (auto* each : {&receiver, &without_the_second}) {
    for (const Version version : {1, 2, 3, 4}) each->take(announced(version), {.label = {.epoch = 1}});
    each->take(wire::Frame(wire::RepairFrame{.stream = stream}), {.label = {.epoch = 1}});
    ASSERT_EQ(each->latest_sent(), 0);
  }
  without_the_second.take(announced(3), {.label = {.epoch = 2}});
  EXPECT_EQ(without_the_second.latest_sent(), 2) << "both were missed";
  const Bytes record(500);
  wire::Frame whole = announced(2);
  std::get<wire::ReportFrame>(whole).rows = {};
  std::get<wire::ReportFrame>(whole).bytes = record;
  receiver.take(whole, {.label = {.epoch = 2}});
  EXPECT_EQ(receiver.latest_sent(), 2) << "the first was missed, and the second has come whole";
  receiver.take(announced(3), {.label = {.epoch = 2}});
  EXPECT_EQ(receiver.latest_sent(), 2);
  receiver.take(announced(4), {.label = {.epoch = 2}});
  EXPECT_EQ(receiver.latest_sent(), 2) << "the rows of its own block may still come";
}

// A sender is replaced between the two sections of a report, and its successor replays the first.
TEST(KnownFault, ARepeatOfAReportsFirstSectionEndsNoSilence) {
  const Bytes record = repair::make_record(1, Bytes(100));
  const wire::Frame frame = wire::ReportFrame{.stream = {.epoch = 1, .row_bytes = 500},
                                              .version = 1,
                                              .size = static_cast<std::uint32_t>(record.size()),
                                              .bytes = record};
  repair::ReportReceiver receiver;
  const Instant first(1h);
  receiver.take(frame, {.label = {.epoch = 1}, .arrival = first});
  ASSERT_EQ(receiver.last_news(), first);
  receiver.take(frame, {.label = {.epoch = 2}, .arrival = first + 3s});
  EXPECT_EQ(receiver.last_news(), first);
}

}  // namespace
}  // namespace kestrel::lab::simulate
