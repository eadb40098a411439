// The servers' forwarders and the broadcaster's sequencer together, in virtual time.
#include <gmock/gmock.h>

#include <random>

#include "expected_failure.h"
#include "format/report_codec/section_codec.h"
#include "server/ingest/batch_forwarder.h"
#include "server/sequencer/sequencer.h"
#include "server/store/test_support.h"

namespace kestrel::ingest {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;
using Status = publishers::Receipt::Status;

class ClosedConnection : public testing::Test {
 protected:
  struct Server {
    BatchForwarder forwarder;
    Duration clock_offset;
    bool cut = false;  ///< From the broadcaster, though it still follows the log.
  };
  struct Link {
    Server* server;
    std::uint64_t stream;
    Instant open_until;
    bool closed = false;
    std::optional<Opening> opening;
  };
  using Reply = std::shared_ptr<std::optional<Status>>;

  ClosedConnection() {
    for (Server& server : servers) server.forwarder.open();
    take_over();
    pass(1s);
  }

  void take_over() {
    logged.reached(1, store.version(), now);
    sequencer.emplace(nullptr, logged);
    ++epoch;
  }

  Link& connect(std::size_t server) {
    Link& link = links.emplace_back(Link{&servers.at(server), links.size(), now});
    now += 1us;
    return link;
  }

  /// Its handshake is dated only to a tick, as at a server that is slow to accept it.
  Link& connect_unseen(std::size_t server, Duration wall_error = {}) {
    const Instant local = now + servers.at(server).clock_offset;
    const Opening opening{local, local, FeedTime(now.time_since_epoch() + wall_error)};
    Link& link = connect(server);
    link.open_until -= 10ms;
    link.opening = opening;
    return link;
  }
  Reply write_and_close(Link& link, std::int64_t bid) {
    link.closed = true;
    return write(link, bid);
  }

  /// `received` is when it reached the server's machine, if it has waited there since.
  Reply send(Link& link, Batch batch, std::optional<Instant> received = {}) {
    const Duration offset = link.server->clock_offset;
    batch.publisher = batch.publisher.empty() ? publisher : batch.publisher;
    batch.received = received.value_or(now) + offset;
    batch.open_until = link.open_until + offset;
    batch.opening = link.opening;
    auto reply = std::make_shared<std::optional<Status>>();
    link.server->forwarder.submit(
        link.stream, std::move(batch),
        [this, reply](const publishers::Receipt& receipt) {
          *reply = receipt.status;
          for (const publishers::Receipt& each : receipt.apart) apart.push_back(each.status);
        },
        now + offset, [&link] { return link.closed; });
    now += 1us;
    return reply;
  }
  Reply write(Link& link, std::int64_t bid, const std::string& key = "A") {
    return send(link, {.commands = {set_bid(key, bid)}});
  }
  Reply write_name(Link& link) {
    return send(link, {.commands = {{Command::Kind::kSet, "A", {{kName, "a"}}}}});
  }
  /// About a version of a link that is full.
  Reply write_noise(Link& link) {
    Batch batch;
    while (batch.commands.size() < 200) {
      const auto bid = static_cast<std::int64_t>(random());
      batch.commands.push_back(set_bid(numbered_key(random() % 5000), bid));
    }
    return send(link, std::move(batch));
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 1ms;
      for (Server& server : servers) forward(server);
      if (now - committed_at >= 25ms) commit();
    }
  }

  void forward(Server& server) {
    const auto deliver = [&](const sequencer::ForwardRequest& sent, const std::string& /*broadcaster*/) {
      if (server.cut) return false;
      sequencer::ForwardRequest request = sequencer::decode_forward_request(encode_forward_request(sent));
      request.arrived = now;
      sequencer->add(std::move(request), now);
      return true;
    };
    server.forwarder.forward(deliver, now + server.clock_offset);
  }

  void commit() {
    committed_at = now;
    sequencer::Proposal proposal = sequencer->proposal(store, retries, admission, now);
    signs_of_life += proposal.signs_of_life.size();
    Changes changes;
    report_codec::decode_report(store.schema(), proposal.changes[0], changes);
    store.apply(changes);
    const std::vector<sequencer::Footprint> footprints = proposal.footprints;
    const sequencer::Entry entry{.lineage = 1,
                                 .epoch = epoch,
                                 .commit = {.version = store.version()},
                                 .outcomes = std::move(proposal).outcomes_at(store.version()),
                                 .footprints = footprints};
    if (follows_log) logged.applied(sequencer::decode_entry(encode_entry(entry)), now);
    for (const sequencer::Outcome& outcome : entry.outcomes) {
      if (outcome.remember) retries.remember(*outcome.remember, outcome.receipt);
    }
    for (Server& server : servers) {
      server.forwarder.applied(entry, now + server.clock_offset);
      server.forwarder.heard(1, {{{store.version(), 0}}});
      server.forwarder.settle(now + server.clock_offset);
    }
  }

  /// The publisher gives up, and its newer bid of 3 is acknowledged through that server.
  void move_on(Link& old, std::size_t server) {
    old.closed = true;
    const Reply newer = write(connect(server), 3);
    for (int waited = 0; waited < 3000 && !*newer; ++waited) pass(1ms);
    ASSERT_EQ(*newer, Status::kAcknowledged);
  }

  /// Writes more than the broadcaster remembers.
  void crowd_out(Link& busy) {
    for (std::size_t key = 0; key < 2 * sequencer::RecentWrites::kWrites; pass(25ms)) {
      Batch batch;
      while (batch.commands.size() < 20'000) batch.commands.push_back(delete_key(std::to_string(key++)));
      send(busy, std::move(batch));
    }
  }

  Value bid(const std::string& key = "A") { return store.row(store.find(key).value()).at(kBid); }

  std::deque<Link> links;
  std::vector<Status> apart;  ///< Of the writes of trains that were uncoupled.
  std::array<Server, 3> servers{
      {{BatchForwarder(1), 0h}, {BatchForwarder(2), 5h}, {BatchForwarder(3), -30min}}};
  store::Store store = loaded_store(5000);
  sequencer::RetryTable retries;
  std::optional<sequencer::Sequencer> sequencer;
  sequencer::LoggedWrites logged;
  bool follows_log = true;  ///< Of the server that takes over next.
  sequencer::Admission admission{100'000, 100'000};
  std::string publisher;
  std::size_t signs_of_life = 0;
  Epoch epoch = 0;
  Instant now{1h};
  Instant committed_at;
  std::mt19937_64 random{1};  // NOLINT(cert-msc*): a test must repeat
};

TEST_F(ClosedConnection, ItsHeldUpWriteDoesNotUndoALaterOne) {
  for (const std::size_t other : {1, 2}) {
    for (const Duration delay : {0ms, 1ms, 50ms, 300ms, 20'000ms}) {
      Link& old = connect(1);
      move_on(old, other);
      pass(delay);
      const Reply held_up = write(old, 2);
      pass(1s);
      EXPECT_EQ(*held_up, Status::kTryAgain);
      EXPECT_EQ(bid(), Value(3));
    }
  }
}

TEST_F(ClosedConnection, NorDoesOneThatCommitsInTheSameVersion) {
  for (publisher = ""; publisher.size() < 2; publisher += 'p') {
    Link& old = connect(1);
    old.closed = true;
    write(connect(2), 3);
    pass(3ms);
    write(old, 2);
    pass(1s);
    EXPECT_EQ(bid(), Value(3));
  }
}

TEST_F(ClosedConnection, NorOneThatFollowsAnotherOfItsOwnToTheSameKey) {
  Link& old = connect(1);
  write(connect(2), 3);
  pass(200ms);
  send(old, {.commands = {{Command::Kind::kSet, "A", {{kName, "came without the close"}}}}});
  pass(200ms);
  old.closed = true;
  write(old, 2);
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, NorANumberedOneThoughARepeatGetsItsFirstReply) {
  const auto numbered = [](std::uint64_t number) {
    return Batch{.sequence = {{"run", number}}, .commands = {set_bid("A", 2)}};
  };
  retries.remember({{kAnonymous, "run"}}, {});
  Link& old = connect(1);
  send(old, numbered(1));
  pass(100ms);
  move_on(old, 2);
  const Reply repeat = send(old, numbered(1));
  const Reply next = send(old, numbered(2));
  pass(1s);
  EXPECT_EQ(*repeat, Status::kAcknowledged);
  EXPECT_EQ(*next, Status::kTryAgain);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, NorOneWhoseCloseComesAVersionBehindIt) {
  Link& old = connect(1);
  write(connect(2), 3);
  pass(200ms);
  write(old, 2);
  pass(30ms);
  servers[1].forwarder.hurry(old.stream);
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, NorOneWhoseCloseComesSeveralLongRoundTripsBehindIt) {
  const Batch distant{.commands = {set_bid("A", 2)}, .round_trip = 60ms};
  Link& old = connect(1);
  Link& pooled = connect(1);
  write(connect(2), 3);
  pass(500ms);
  send(old, distant);
  pass(400ms);
  old.closed = true;
  pass(1s);
  EXPECT_EQ(bid(), Value(3));

  Link& late_handshake = connect(1);
  write(connect(2), 3);
  pass(300ms);
  send(late_handshake, {.commands = {set_bid("A", 2)}, .round_trip = 300ms});
  pass(400ms);
  late_handshake.closed = true;
  pass(1s);
  EXPECT_EQ(bid(), Value(3));

  const Reply reply = send(pooled, distant);
  pass(1s);
  EXPECT_EQ(*reply, Status::kAcknowledged) << "a connection that stays open only waits";
}

TEST_F(ClosedConnection, NorOneThatWasForwardedBeforeTheCloseAndHeldUpBetweenTheServers) {
  for (const Duration cut : {0ms, 700ms}) {
    Link& old = connect(1);
    servers[1].cut = true;
    write(old, 2);
    pass(5ms);
    move_on(old, 2);
    pass(cut);
    servers[1].cut = false;
    pass(1s);
    EXPECT_EQ(bid(), Value(3));
  }
}

TEST_F(ClosedConnection, NorOneWhoseServerIsNeverHeardAgain) {
  Link& old = connect(1);
  servers[1].cut = true;
  write(old, 2);
  pass(5ms);
  move_on(old, 2);
  servers[1].cut = false;
  pass(1ms);
  servers[1].cut = true;
  const Reply next = write(connect(0), 4, "B");
  pass(2s);
  EXPECT_EQ(bid(), Value(3));
  EXPECT_EQ(*next, Status::kAcknowledged);
}

TEST_F(ClosedConnection, TheBacklogOfAServerThatDiedUndoesNoLaterWrite) {
  admission.room = 3000;
  Link& old = connect(1);
  for (int count = 0; count < 10; ++count) write_noise(old);
  write(old, 2);
  pass(5ms);
  servers[1].cut = true;
  move_on(old, 2);
  pass(2s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, NorDoesThatOfOneThatGaveItsBatchesUp) {
  admission.room = 3000;
  Link& old = connect(1);
  for (int count = 0; count < 20; ++count) write_noise(old);
  write(old, 2);
  pass(5ms);
  servers[1].forwarder.abandon("the server is catching up");
  servers[1].forwarder.open();
  for (int count = 0; count < 20; ++count) write_noise(connect(1));
  move_on(old, 2);
  pass(2s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, ItsBacklogNeitherStarvesOthersNorUndoesTheirWrites) {
  admission.room = 3000;
  Link& old = connect(1);
  for (int count = 0; count < 60; ++count) write_noise(old);
  old.closed = true;
  const Reply other = write(connect(2), 1, "B");
  pass(500ms);
  EXPECT_EQ(*other, Status::kAcknowledged);

  const Reply older = write(old, 2);
  move_on(old, 2);
  admission.room = admission.largest;
  pass(1s);
  EXPECT_EQ(*older, Status::kTryAgain);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, ANewBroadcasterTakesNoWriteOfItThatMayBeOlderThanItsEpoch) {
  Link& old = connect(1);
  move_on(old, 2);
  take_over();
  pass(100ms);
  const Reply held_up = write(old, 2);
  pass(1s);
  EXPECT_EQ(*held_up, Status::kTryAgain);
}

TEST_F(ClosedConnection, NorIsItLetInOnceTheKeyHasBeenForgotten) {
  Link& old = connect(1);
  move_on(old, 2);
  Link& busy = connect(2);
  crowd_out(busy);
  busy.closed = true;
  const Reply held_up = write(old, 2);
  const Reply own = write(busy, 2, "B");
  pass(1s);
  EXPECT_EQ(*held_up, Status::kTryAgain);
  EXPECT_EQ(*own, Status::kAcknowledged) << "a connection's own writes are no rivals";
}

TEST_F(ClosedConnection, NorIsOneThatWasHeldUpBetweenTheServersUntilThen) {
  Link& old = connect(1);
  servers[1].cut = true;
  write(old, 2);
  pass(5ms);
  move_on(old, 2);
  crowd_out(connect(2));
  pass(24ms - (now - committed_at));
  servers[1].cut = false;
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, AWriteWaitsForItsCloseWhereverTheLaterOneIsRemembered) {
  for (const bool takeover : {true, false}) {
    Link& old = connect(1);
    write(connect(2), 3);
    pass(200ms);
    takeover ? take_over() : crowd_out(connect(2));
    pass(200ms);
    write(old, 2);
    pass(30ms);
    servers[1].forwarder.hurry(old.stream);
    pass(1s);
    EXPECT_EQ(bid(), Value(3)) << takeover;
  }
}

TEST_F(ClosedConnection, ItDoesNotCloseASessionThatWasOpenedLater) {
  for (const bool takeover : {false, true}) {
    Link& old = connect(1);
    old.closed = true;
    send(connect(2), {.reopens = FeedTime()});
    pass(100ms);
    if (takeover) take_over();
    pass(100ms);
    const Reply held_up = send(old, {.reopens = FeedTime(1h)});
    pass(1s);
    EXPECT_EQ(*held_up, Status::kTryAgain);
  }
}

TEST_F(ClosedConnection, AWriteThatCanUndoNothingLaterCommits) {
  Link& old = connect(1);
  move_on(old, 2);
  const Reply other_key = write(old, 2, "B");
  const Reply other_publisher = send(old, {.publisher = "other", .commands = {set_bid("A", 2)}});
  pass(1s);
  EXPECT_EQ(*other_key, Status::kAcknowledged);
  EXPECT_EQ(*other_publisher, Status::kAcknowledged);
}

TEST_F(ClosedConnection, SoDoesOneThatMeetsATakeover) {
  Link& link = connect(1);
  const Reply reply = write(link, 2);
  link.closed = true;
  servers[1].cut = true;
  write(connect(2), 3, "B");
  write_name(connect(2));
  pass(60ms);
  take_over();
  pass(30ms);
  servers[1].cut = false;
  pass(1s);
  EXPECT_EQ(*reply, Status::kAcknowledged);
}

TEST_F(ClosedConnection, SoDoesOneThatFollowsItsOwnWriteAcrossATakeover) {
  Link& link = connect(1);
  write(link, 1);
  pass(100ms);
  take_over();
  pass(100ms);
  const Reply reply = write(link, 2);
  link.closed = true;
  pass(1s);
  EXPECT_EQ(*reply, Status::kAcknowledged);
}

TEST_F(ClosedConnection, ItsOwnWriteHidesNoRivalAcrossATakeover) {
  Link& old = connect(1);
  write(connect(2), 3);
  pass(100ms);
  write(old, 1);
  pass(200ms);
  take_over();
  pass(100ms);
  old.closed = true;
  const Reply held_up = write(old, 2);
  pass(1s);
  EXPECT_EQ(*held_up, Status::kTryAgain);
}

TEST_F(ClosedConnection, SoDoesOneBesideALiveWriterOfAnotherField) {
  write(connect(0), 1);
  pass(100ms);
  Link& link = connect(1);
  Link& live = connect(2);
  for (int count = 0; count < 4; ++count, pass(25ms)) write_name(live);
  const Reply reply = write(link, 2);
  link.closed = true;
  for (int count = 0; count < 8; ++count, pass(25ms)) write_name(live);
  EXPECT_EQ(*reply, Status::kAcknowledged);
}

TEST_F(ClosedConnection, ItNeitherUndoesADeleteNorDeletesALaterWrite) {
  for (const bool takeover : {false, true}) {
    for (const bool deletes : {false, true}) {
      const Batch set{.commands = {set_bid("A", 2)}};
      const Batch removal{.commands = {delete_key("A")}};
      Link& old = connect(1);
      old.closed = true;
      send(connect(2), deletes ? set : removal);
      pass(100ms);
      if (takeover) take_over();
      pass(100ms);
      send(old, deletes ? removal : set);
      pass(1s);
      EXPECT_EQ(store.find("A").has_value(), deletes);
    }
  }
}

TEST_F(ClosedConnection, ALaterWriteThatChangedNothingStandsAcrossATakeover) {
  write(connect(0), 3);
  pass(100ms);
  Link& old = connect(1);
  move_on(old, 2);
  take_over();
  pass(100ms);
  write(old, 2);
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, SoDoesOneThatTheNewBroadcasterHasFromACheckpoint) {
  Link& old = connect(1);
  follows_log = false;
  move_on(old, 2);
  follows_log = true;
  pass(100ms);
  take_over();
  pass(100ms);
  write(old, 2);
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(ClosedConnection, SoDoesOneAmongTooManyToLogOrToRemember) {
  constexpr std::size_t kMost = sequencer::kMostFootprintsOfPublisher;
  for (const auto& [writes, versions] : {std::pair<std::size_t, std::size_t>(kMost + 1, 1),
                                         {kMost - 1, 3 * sequencer::LoggedWrites::kFootprints / kMost}}) {
    Link& old = connect(1);
    old.closed = true;
    Link& busy = connect(2);
    Batch batch{.commands = {set_bid("A", 3)}};
    for (std::size_t key = 0; key + 1 < writes * versions; pass(100ms)) {
      while (batch.commands.size() < writes) batch.commands.push_back(delete_key(std::to_string(key++)));
      send(busy, std::exchange(batch, {}));
    }
    take_over();
    pass(100ms);
    write(old, 2);
    pass(1s);
    EXPECT_EQ(bid(), Value(3));
  }
}

TEST(RecentWrites, MissesNoFieldOfAKeyThatIsWrittenInManyWays) {
  const auto write = [](std::uint64_t stream, FieldIndex field, Instant sent) {
    const Batch batch{.commands = {{Command::Kind::kSet, "A", {{field, Value(1)}}}}, .received = sent};
    return sequencer::Waiting{.submission = {.stream = stream, .batch = std::make_shared<Batch>(batch)},
                              .latest = sent};
  };
  sequencer::RecentWrites writes;
  for (FieldIndex field = 1; field < 40; ++field) writes.chosen(write(field, field, Instant(field * 1s)));
  for (FieldIndex field = 1; field <= 40; ++field) {
    const Instant open(field * 1s - 1ms);
    EXPECT_EQ(writes.written_after(write(0, field, open), {open, open}), field < 40) << field;
  }
}

TEST_F(ClosedConnection, WritesThatEachCloseTheirConnectionAtOnceAllCommitInOrder) {
  for (const bool one_server : {true, false}) {
    std::vector<Reply> replies;
    for (std::int64_t count = 1; count <= 50; ++count) {
      Link& link = connect(one_server ? 1 : count % 3);
      replies.push_back(write(link, count));
      link.closed = true;
      if (!one_server) pass(3ms);
    }
    pass(1s);
    for (const Reply& reply : replies) EXPECT_EQ(*reply, Status::kAcknowledged);
    EXPECT_EQ(bid(), Value(50));
  }
}

TEST_F(ClosedConnection, SoDoThoseThatOneServerIsSlowToAccept) {
  std::vector<Reply> replies;
  for (int bid = 1; bid <= 50; ++bid) {
    replies.push_back(write_and_close(connect_unseen(1), bid));
    pass(1ms);
  }
  pass(1s);
  for (const Reply& reply : replies) EXPECT_EQ(*reply, Status::kAcknowledged);
  EXPECT_EQ(bid(), Value(50));
}

TEST_F(ClosedConnection, AHandshakeThatMayBeDatedTooLateUndoesNoWrite) {
  for (const bool is_pooled : {true, false}) {
    Link& pooled = connect_unseen(1);
    Link& old = connect_unseen(1);
    old.opening.value().likely_open += 10ms;
    is_pooled ? write(pooled, 3) : write_and_close(connect_unseen(1), 3);
    write_and_close(old, 2);
    pass(1s);
    EXPECT_EQ(bid(), Value(3));
  }
}

TEST_F(ClosedConnection, NorOneOfAnOlderConnectionThatAlsoClosesAtOnce) {
  Link& pooled = connect_unseen(1);
  Link& old = connect_unseen(1);
  old.opening.value().likely_open += 10ms;
  write_and_close(pooled, 3);
  write_and_close(old, 2);
  pass(1s);
  expect_failure("older", [&] { EXPECT_NE(bid(), Value(2)) << "the older value stands"; });
}

TEST_F(ClosedConnection, WritesThatRaceThroughSeveralServersEndOnTheLast) {
  std::int64_t last = 0;
  for (int count = 2; count < 60; ++count, pass(101ms)) {
    for (int at = 1; at <= count; ++at) {
      write_and_close(connect_unseen(random() % 3), ++last);
      if (at % 2 == 1) pass(1ms);
    }
    pass(100ms);
    ASSERT_EQ(bid(), Value(last));
  }
}

TEST_F(ClosedConnection, SoDoThoseThatAreCloserThanTheServersClocks) {
  write_and_close(connect_unseen(1, 1ms), 1);
  write_and_close(connect_unseen(2), 2);
  pass(1s);
  expect_failure("older", [&] { EXPECT_NE(bid(), Value(1)) << "the older value stands"; });
}

TEST_F(ClosedConnection, NoWrongClockLetsARacingWriteUndoOneThatIsAcknowledged) {
  Link& old = connect_unseen(2, 1s);
  const Reply newer = write_and_close(connect_unseen(1), 3);
  const Reply older = write_and_close(old, 2);
  pass(1s);
  EXPECT_NE(*newer, *older);
}

TEST_F(ClosedConnection, NorDoesOneOverruleAnOrderThatIsProved) {
  for (int round = 0; round < 25; ++round, pass(188ms)) {
    write_and_close(connect_unseen(1, 100ms), 1);
    pass(13ms);
    write_and_close(connect_unseen(2), 2);
    pass(100ms);
    ASSERT_EQ(bid(), Value(2));
  }
}

TEST_F(ClosedConnection, AnEndlessRaceStillCommitsSomeWrites) {
  for (int count = 1; count <= 1000; ++count, pass(1ms)) write_and_close(connect_unseen(count % 3), count);
  EXPECT_GT(bid(), Value(600));
}

TEST_F(ClosedConnection, OpenOnesThatShareAKeyAreNeitherRefusedNorStarved) {
  admission.room = 3000;
  Link& heavy = connect(1);
  Link& light = connect(2);
  std::vector<Reply> replies;
  for (int count = 0; count < 25; ++count) {
    replies.push_back(write_noise(heavy));
    replies.push_back(write(heavy, 1));
  }
  Reply first;
  for (int count = 0; count < 200; ++count, pass(5ms)) {
    replies.push_back(write(light, 2));
    if (count == 0) first = replies.back();
    EXPECT_TRUE(count < 30 || *first) << "the light one waits behind the backlog";
  }
  pass(1s);
  for (const Reply& reply : replies) EXPECT_EQ(*reply, Status::kAcknowledged);
}

TEST(OriginClock, BoundsTheOtherClockWhateverIsLateOrSentTwice) {
  constexpr Duration kOffset = 7h;
  sequencer::OriginClock clock;
  const auto take = [&](Duration made, Duration transit, bool follows) {
    clock.take(
        {.made = Instant(made), .follows_answer = follows, .arrived = Instant(made + kOffset + transit)});
  };
  const auto expect_within = [&](Duration time, Duration truth, Duration error) {
    using testing::AllOf, testing::Ge, testing::Le;
    EXPECT_THAT(clock.earliest(Instant(time)).value(), AllOf(Le(Instant(truth)), Ge(Instant(truth - error))));
    EXPECT_THAT(clock.latest(Instant(time)), AllOf(Ge(Instant(truth)), Le(Instant(truth + error))));
  };
  take(1000ms, 1ms, true);
  EXPECT_FALSE(clock.earliest(Instant(1s)));
  take(1002ms, 1ms, true);
  take(1002ms, 90ms, true);
  take(1100ms, 700ms, true);
  take(1200ms, 601ms, false);
  expect_within(1s, 1s + kOffset, 2ms);

  // The origin's clock stands still for a minute.
  take(2000ms, 60s + 1ms, true);
  take(2002ms, 60s + 1ms, true);
  expect_within(2s, 62s + kOffset, 2ms);
}

TEST_F(ClosedConnection, AWriteThatNeverReachesTheBroadcasterIsRefused) {
  servers[1].cut = true;
  const Reply reply = write(connect(1), 1);
  pass(10s);
  ASSERT_TRUE(*reply);
  expect_failure("unknown", [&] { EXPECT_NE(*reply, Status::kUnknown) << "its outcome is unknown"; });
}

using ForwardedPing = ClosedConnection;

TEST_F(ForwardedPing, IsNoSignOfLifeIfItHasWaitedAtItsServer) {
  for (const Duration waited : {500ms, 27'000ms}) {
    send(connect(1), {.alive = true, .publisher_id = 7}, now - waited);
    pass(100ms);
    EXPECT_EQ(signs_of_life, 1);
  }
}

struct Train : ClosedConnection {
  Reply send_train(Link& link, const std::vector<Command>& writes) {
    return send(link, {.commands = writes, .is_train = true});
  }

  const Command too_long{.key = "C", .fields = {{kName, std::string(kMaxRecordBytes, 'x')}}};
};

TEST_F(Train, CommitsWholeIfItCan) {
  const Reply reply = send_train(connect(1), {set_bid("A", 1), set_bid("A", 2)});
  pass(100ms);
  EXPECT_EQ(*reply, Status::kAcknowledged);
  EXPECT_THAT(apart, testing::IsEmpty());
  EXPECT_EQ(bid(), Value(2));
}

TEST_F(Train, ABadWriteFailsAloneAndTheOthersStandAgainstOlderOnes) {
  Link& old = connect(2);
  old.closed = true;
  send_train(connect(1), {set_bid("B", 1), too_long, set_bid("A", 3)});
  pass(100ms);
  EXPECT_THAT(apart, testing::ElementsAre(Status::kAcknowledged, Status::kRejected, Status::kAcknowledged));
  write(old, 2);
  pass(1s);
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(Train, OnlyTheWriteThatMightUndoALaterOneIsRefused) {
  Link& old = connect(1);
  move_on(old, 2);
  send_train(old, {set_bid("A", 2), set_bid("B", 2)});
  pass(1s);
  EXPECT_THAT(apart, testing::ElementsAre(Status::kTryAgain, Status::kAcknowledged));
  EXPECT_EQ(bid(), Value(3));
}

TEST_F(Train, OneThatNoReportHoldsCommitsOnceAndInOrderAcrossATakeover) {
  admission.room = admission.largest = 400;
  std::vector<Command> writes;
  while (writes.size() < 400)
    writes.push_back(set_bid(numbered_key(writes.size() % 300), static_cast<std::int64_t>(random())));
  send_train(connect(1), writes);
  pass(100ms);
  ASSERT_THAT(apart, testing::IsEmpty());
  ASSERT_EQ(bid(writes[0].key), writes[0].fields[0].second);
  take_over();
  pass(900ms);
  EXPECT_EQ(apart, std::vector(writes.size(), Status::kAcknowledged));
  for (const Command& last : std::span(writes).last(300)) EXPECT_EQ(bid(last.key), last.fields[0].second);
}

}  // namespace
}  // namespace kestrel::ingest
