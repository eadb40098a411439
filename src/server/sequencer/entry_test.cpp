#include "server/sequencer/entry.h"

#include <gtest/gtest.h>

#include "server/peers/heartbeat.h"
#include "server/sequencer/server_state.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

Entry sample_entry() {
  const publishers::Receipt read{.status = publishers::Receipt::Status::kAcknowledged,
                                 .version = 7,
                                 .position = 3,
                                 .results = {{2, {}}, {1, {"K", std::int64_t{-5}, Value()}}}};
  return {
      .lineage = 2,
      .epoch = 3,
      .broadcaster = "s1",
      .successor = "s2",
      .schema = quote_schema(),
      .commit = {7, FeedTime(9s), 1, true, {"pricer"}, {}, {}, 2s, 5s},
      .channels = {{{1, 2, 3}, {6, 2, 1}, {4, 5}}},
      .outcomes = {{11, 500, RetryKey{{9, "run"}, 4, 0xD16E57, true}, encode_receipt(read)},
                   {11, 20, {}, encode_receipt(refusal(publishers::Receipt::Status::kTryAgain, "busy"))},
                   {UINT64_MAX, 1, {}, encode_receipt(read)}},
      .controls = Controls{.key_serial = 4,
                           .clocks = {5s, FeedTime(6s), FeedTime(7s), {{"s2", ClockStanding::kExcused}}}},
      .signs_of_life = {{5, {true, FeedTime(3ms), 2s}}, {6, {}}},
      .loads = {loads::UnfinishedLoads{{"day", "files", "roll", LoadScope("A", "B", {}), 2, FeedTime(8s)}},
                {.keys = {{{7, 8}, {1, UINT64_MAX}}},
                 .retired = {{{9}, {2}}},
                 .sources = {{0, {"main", "text", "files", true, {7}}}}},
                {{255, 3}}},
      .footprints = {{{7, 6}, {UINT32_MAX, kWholeRecord}}}};
}

TEST(Entry, ComesBackAsItWasWritten) {
  const Entry entry = sample_entry();
  EXPECT_EQ(decode_entry(encode_entry(entry)), entry);
  const publishers::Receipt read = decode_receipt(entry.outcomes[0].receipt);
  EXPECT_EQ(read.position, 3);
  ASSERT_EQ(read.results.size(), 2);
  EXPECT_EQ(read.results[1].row, (Row{"K", std::int64_t{-5}, Value()}));
  EXPECT_EQ(decode_receipt(entry.outcomes[1].receipt).reason, "busy");
}

TEST(Entry, KeepsEachChannelsPartAndTheChannelsOfEachOutcome) {
  Entry entry = sample_entry();
  entry.channels.resize(kMaxChannels);
  entry.channels.back() = {{9, 8}, {5, 4, 3}, {7}, 2};
  entry.outcomes[0].channels = entry.outcomes[1].channels = ChannelSet::only(15);
  entry.outcomes[2].channels = {};
  EXPECT_EQ(decode_entry(encode_entry(entry)), entry);
}

TEST(Entry, IsRefusedWhenCutShortOrOfAnotherFormat) {
  Bytes bytes = encode_entry(sample_entry());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_entry(ByteView(bytes).first(size)), FormatError) << size;
  }
  ++bytes[0];
  EXPECT_THROW(decode_entry(bytes), FormatError);
}

TEST(Entry, OfFormatOneChangesNoControl) {
  Entry entry = sample_entry();
  entry.controls.reset();
  entry.channels[0].bookmark.clear();
  entry.signs_of_life.clear();
  entry.loads = {};
  entry.footprints.reset();
  entry.outcomes[0].remember.reset();
  entry.channels[0].watermark.reaired = 0;
  Bytes bytes = encode_entry(entry);
  bytes.front() = 1;
  bytes.erase(bytes.begin() + 11);  // It did not say what had aired again.
  bytes.resize(bytes.size() - 6);
  entry.is_outdated = entry.day_follows_clock = true;
  EXPECT_EQ(decode_entry(bytes), entry);
}

TEST(Controls, OfALaterReleaseAreRefused) {
  const Bytes bytes{100, 1, 0};
  Reader in(bytes);
  EXPECT_THROW(read_controls(in), FormatError);
}

TEST(ServerState, KeepsItsControlsUntilAnEntryChangesThem) {
  ServerState state = decode_server_state({});
  EXPECT_TRUE(decode_server_state(encode_server_state(state)).starts_lineage);
  state.apply(
      {.controls = Controls{.key_serial = 4,
                            .clocks = {5s, FeedTime(6s), FeedTime(7s), {{"s2", ClockStanding::kExcused}}}}});
  state.apply({.commit = {.silent_publishers = {"pricer"}}});
  const ServerState read = decode_server_state(encode_server_state(state));
  EXPECT_EQ(read.controls.key_serial, 4);
  EXPECT_EQ(read.silent_publishers, std::vector<std::string>{"pricer"});
  EXPECT_FALSE(read.starts_lineage);
}

TEST(ServerState, HasTheSameKeysIfItsEntriesAreReplayedUnderANewLineage) {
  const auto state_under = [](Lineage lineage) {
    ServerState state;
    state.apply({.lineage = lineage,
                 .seat_change =
                     seats::encode_seat_change({.number = 1, .master = seats::Secret{3}, .encrypts = true})});
    EXPECT_EQ(state.seats.coming.size(), 1U);
    return encode_server_state(state);
  };
  EXPECT_EQ(state_under(1), state_under(2));
}

TEST(ServerState, KnowsEverySilentPublisherWhileCommitsNameOnlySome) {
  const std::vector<std::string> all{"a", "b", "c"};
  Entry entry{.commit = {.silent_publishers = {"b"}, .silent_part = SilentPart{7, KeyRange{"b", "c"}, {"d"}}},
              .silent_publishers = all};
  EXPECT_EQ(decode_entry(encode_entry(entry)), entry);
  ServerState state;
  state.apply(entry);
  entry.silent_publishers.reset();
  state.apply(entry);
  EXPECT_EQ(state.silent_publishers, all);
}

TEST(ForwardRequest, ComesBackAsItWasWritten) {
  const Batch batch{"pricer",
                    {{"run", 9}},
                    {set_bid("A", -1), delete_key("B")},
                    {{LoadStep::Kind::kClear, "day", "roll", LoadScope("A", "B", {}), 3, true}},
                    {{SourceClaim::Kind::kDrop, "main", {"A", "B"}, "text", {7}, true}}};
  const ForwardRequest request = decode_forward_request(encode_forward_request(
      {.epoch = 4, .submissions = {{1, 2, 3, std::make_shared<Batch>(batch), 0}}, .origin = 1}));
  ASSERT_EQ(request.submissions.size(), 1);
  const Submission& submission = request.submissions[0];
  EXPECT_EQ(std::tuple(request.epoch, submission.origin, submission.ticket, submission.stream),
            std::tuple(4, 1, 2, 3));
  EXPECT_EQ(submission.weight, weight_of(batch));
  EXPECT_EQ(submission.batch->sequence, batch.sequence);
  EXPECT_EQ(submission.batch->load_steps, batch.load_steps);
  EXPECT_EQ(submission.batch->claims, batch.claims);
  EXPECT_EQ(Command(submission.batch->commands[0]).fields, Command(batch.commands[0]).fields);
  EXPECT_EQ(submission.batch->commands[1].kind, Command::Kind::kDelete);
}

TEST(Heartbeat, TellsACheckpointAtVersionZeroFromNone) {
  peers::Heartbeat heartbeat{.name = "s1", .ready = true, .wall = FeedTime(5s), .listed_publishers = 7};
  EXPECT_EQ(peers::decode_heartbeat(peers::encode_heartbeat(heartbeat)), heartbeat);
  heartbeat.checkpoint = 0;
  heartbeat.broadcasting = true;
  heartbeat.commit_time = 120ms;
  heartbeat.commit_time_age = 250ms;
  heartbeat.apply_time = 9ms;
  heartbeat.synchronised = true;
  heartbeat.set_back = 3s;
  heartbeat.watermarks[0] = heartbeat.watermarks[15] = {79, 78, 77};
  heartbeat.newest_heard[3] = 80;
  heartbeat.heard_rows = {{{7, 2, 1, 3}, wire::kFlatStream, {10, 900}, {{10, 12}, {400, 800}}}, {}};
  heartbeat.survey = {
      .id = 9, .asks = true, .air_loss = 300, .uplinks = {{8, 10, std::chrono::seconds(1), {}, true, 40ms}}};
  heartbeat.feed_time = FeedTime(4s);
  EXPECT_EQ(peers::decode_heartbeat(peers::encode_heartbeat(heartbeat)), heartbeat);
}

TEST(Heartbeat, NoTimeInItOverflowsWhenItIsMovedOn) {
  const peers::Heartbeat wild{.monitor_lag = Duration::max(),
                              .wall = FeedTime::max(),
                              .feed_time = FeedTime::min(),
                              .commit_time = Duration::max()};
  const peers::Heartbeat read = peers::decode_heartbeat(peers::encode_heartbeat(wild));
  EXPECT_EQ(read.wall, kLatestTime);
  EXPECT_EQ(read.feed_time, FeedTime());
  for (const Duration span : {read.monitor_lag, read.commit_time})
    EXPECT_TRUE(span >= -std::chrono::years(1) && span <= std::chrono::years(1));
}

TEST(Heartbeat, AClaimToACheckpointLapsesWithItsServer) {
  peers::Peers peers;
  peers.receive({.name = "s2", .checkpoint = 50}, Instant(1s));
  EXPECT_EQ(peers.live(Instant(1500ms)).at(0).wall, FeedTime(500ms));
  EXPECT_TRUE(peers.live(Instant(3s)).empty());
}

}  // namespace
}  // namespace kestrel::sequencer
