// The shipped servers with several channels, under bursts, silences, takeovers and a live split.
#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"

namespace kestrel::lab::simulate {
namespace {

/// Shares are under S, options under O, and futures under F. A publisher changes, lists and deletes them.
class ServerChannels : public testing::Test {
 protected:
  static constexpr ChannelIndex kOptions = 1;
  static constexpr std::size_t kKeysOfKind = 1500;

  void start(std::uint64_t seed = 1) {
    std::vector<Row> rows;
    for (const char kind : {'F', 'O', 'S'}) {
      for (std::size_t number = 0; number < kKeysOfKind; number += 2)
        rows.push_back({key(kind, number), 0, noise(60)});
    }
    const Schema schema{
        .fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}, {.name = "note"}},
        .groups = {{kKeyField}, {1}, {2}},
        .channels = {{"shares", "options"}, {{"O", kOptions}}}};
    now = {};
    exchange = std::make_unique<Exchange>(
        Dice(seed, 1), broadcast::AirSettings{.rate_bits_per_second = 1'000'000}, schema, rows,
        [this](const Chronicle&) { return next_batch(); }, ClusterSettings{.checkpoint_interval = 2s}, 3);
    run(4s);
  }

  template <typename Condition>
  bool run_until(Duration most, const Condition& done) {
    for (const Time end = now + most; now < end && !done();) exchange->step(now += 2ms);
    return done();
  }
  void run(Duration span) {
    run_until(span, [] { return false; });
  }
  void cut_everywhere(ChannelSet channels) {
    for (Troubles& machine : exchange->cluster().machines) machine.cut_channels = channels;
  }
  void begin_split() {
    Schema later = exchange->chronicle().schema();
    ++later.version;
    later.channels.names.emplace_back("futures");
    for (const char* prefix : {"F", "O01"}) later.channels.routes.push_back({prefix, 2, KeyRoute::kFilling});
    exchange->extend_schema(later);
    ASSERT_TRUE(run_until(2s, [&] { return filling(); }));
  }

  [[nodiscard]] bool filling() const { return !exchange->chronicle().schema().channels.filling().empty(); }
  [[nodiscard]] std::uint64_t count(const char* name) const {
    return Tally(exchange->publishing().tally())[name];
  }
  [[nodiscard]] Epoch epoch() const { return exchange->cluster().log.head().epoch; }
  [[nodiscard]] const store::ChannelStores& stores() const {
    return exchange->cluster().servers[exchange->cluster().broadcaster()]->parts().state_machine.store();
  }

  Dice dice{1, 0};
  Time now{};
  std::string_view kinds = "FOS";  ///< Those that each batch writes.
  std::unique_ptr<Exchange> exchange;

  static std::string key(char kind, std::size_t number) { return fmt::format("{}{:04}", kind, number); }
  std::string noise(std::size_t size) {
    std::string text(size, ' ');
    for (char& letter : text) letter = static_cast<char>('!' + dice.below(90));
    return text;
  }

 private:
  Batch next_batch() {
    Batch batch;
    for (const char kind : kinds) {
      for (int writes = 0; writes < 6; ++writes)
        batch.commands.push_back({.key = key(kind, dice.below(kKeysOfKind)), .fields = {{1, now / 1ms}}});
      batch.commands.push_back({Command::Kind::kDelete, key(kind, dice.below(kKeysOfKind))});
    }
    return batch;
  }
};

TEST_F(ServerChannels, ASuccessorReplaysEachChannelFromItsOwnWatermark) {
  start();
  exchange->senders_troubles().cut_channels = ChannelSet::only(kOptions);
  run(400ms);
  const Version head = exchange->chronicle().head();
  ASSERT_TRUE(exchange->tap().has_report(head - 2) && !exchange->tap(kOptions).has_report(head - 2));
  exchange->senders_troubles().dead_until = kForEver;
  EXPECT_TRUE(run_until(2s, [&] { return exchange->publishing().acknowledged() > head; }));
}

TEST_F(ServerChannels, AServerThatIsNotHeardOnOneChannelHandsOver) {
  start();
  exchange->senders_troubles().cut_channels = ChannelSet::only(kOptions);
  run(5s);
  EXPECT_EQ(epoch(), 2);
  EXPECT_GT(exchange->aired() + 10, exchange->chronicle().head());
}

TEST_F(ServerChannels, AChannelThatNobodyGetsThroughRefusesOnlyItsOwnBatches) {
  start();
  kinds = "FS";
  run(1s);
  const std::uint64_t refused = count("batches refused for now");
  cut_everywhere(ChannelSet::only(kOptions));
  run(40s);
  EXPECT_EQ(count("batches refused for now"), refused);
  EXPECT_GT(exchange->publishing().acknowledged() + 10, exchange->chronicle().head());
  EXPECT_EQ(epoch(), 3) << "each server has one turn";
  kinds = "OS";
  run(3s);
  EXPECT_GT(count("batches refused for now"), refused);
  EXPECT_EQ(count("batches of unknown outcome"), 0);
  cut_everywhere({});
  const Version head = exchange->chronicle().head();
  EXPECT_TRUE(run_until(5s, [&] { return exchange->aired() > head; }));
}

TEST_F(ServerChannels, ASplitLosesNoWriteWhereverItsBroadcasterDies) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    start(seed);
    begin_split();
    run(1s * seed);
    exchange->senders_troubles().dead_until = now + 3s;
    ASSERT_TRUE(run_until(30s, [&] { return !filling(); }));
    run(8s);
    exchange->check_stores();
    EXPECT_TRUE(
        run_until(30s, [&] { return stores().spare_copies(0) + stores().spare_copies(kOptions) == 0; }));
    exchange->check_stores();
    EXPECT_GT(stores()[2].record_count(), kKeysOfKind / 2);
  }
}

TEST_F(ServerChannels, NoKeyMovesToAChannelThatIsNotHeard) {
  start();
  const std::uint64_t refused = count("batches refused for now");
  cut_everywhere(ChannelSet::only(2));
  begin_split();
  run(30s);
  EXPECT_TRUE(filling());
  EXPECT_EQ(count("batches refused for now"), refused);
  cut_everywhere({});
  EXPECT_TRUE(run_until(20s, [&] { return !filling(); }));
  exchange->check_stores();
}

TEST_F(ServerChannels, ASplitCopiesItsKeysThoughAnotherChannelFillsTheLink) {
  kinds = "S";
  start();
  const auto flood = [&] {
    Batch batch;
    for (int writes = 0; writes < 10; ++writes) {
      const std::string share = key('S', dice.below(kKeysOfKind));
      batch.commands.push_back({.key = share, .fields = {{2, noise(200)}}});
    }
    exchange->publishing().publish_on(0, std::move(batch), now);
    run(6ms);
  };
  for (const Time end = now + 5s; now < end;) flood();
  begin_split();
  const std::uint64_t acknowledged = exchange->publishing().acknowledged();
  const auto copied = [&] { return stores().channels().has(2) ? stores()[2].record_count() : 0; };
  for (const Time end = now + 60s; copied() < kKeysOfKind / 2; flood()) ASSERT_LT(now, end) << copied();
  EXPECT_GT(exchange->publishing().acknowledged(), acknowledged + 20);
}

}  // namespace
}  // namespace kestrel::lab::simulate
