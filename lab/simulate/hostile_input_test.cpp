// No legal input stops the feed: shipped servers meet hostile input, and must then acknowledge again.
#include "lab/simulate/hostile_input.h"

#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"
#include "lab/simulate/simulated_terminal.h"
#include "server/resp/scanner.h"
#include "server/sequencer/timing.h"

namespace kestrel::lab::simulate {
namespace {

constexpr Duration kStep = 5ms;
/// The largest schema's first airing takes most of this on the slowest link.
constexpr Duration kRecovery = 60s;

/// Exchange checks all the while that each report airs in time, and that every reply is true and in time.
class HostileFeed : public testing::TestWithParam<int> {
 protected:
  explicit HostileFeed(bool wide = false)
      : input(wide ? HostileInput(dice.fork()).widened() : HostileInput(dice.fork())) {
    for (ServerDisk& disk : exchange.cluster().disks) {
      disk.config.publishers.sections = publishers;
      disk.config.publishers.sections.push_back(writer);
    }
    exchange.publishing().log_in(signed_by(writer));
  }

  static Batch signed_by(const settings::PublisherConfig& publisher) {
    return {.publisher = publisher.name,
            .credential = publishers::fingerprint_of(publishers::hash_of(kFeed, publisher.credential)),
            .rights = publishers::digest_of(publisher.rights),
            .publisher_id = first_id_of(publisher.name)};
  }

  /// Gives whether `done` came true within the span.
  bool run(
      Duration most, const std::function<bool()>& done = [] { return false; }) {
    for (const Time end = now + most; now < end && !done(); now += kStep) {
      for (const Bytes& datagram : exchange.step(now)) desk.receive(datagram, now);
      desk.advance(now);
      if (!publishers.empty() && dice.chance(liveliness)) {
        SimulatedServer& server = *exchange.cluster().servers.front();
        Batch ping = signed_by(publishers[dice.below(publishers.size())]);
        ping.alive = true;
        server.parts().submit(
            UINT64_MAX - ++pings, std::move(ping), [](const publishers::Receipt&) {}, server.clock(now));
      }
    }
    return done();
  }

  void expect_acknowledgements() {
    next_batch = [&] { return input.tick(); };
    exchange.publishing().insist();
    EXPECT_TRUE(run(kRecovery, [&] { return !exchange.publishing().unacknowledged(); }))
        << exchange.publishing().unacknowledged().value_or("");
  }

  std::uint64_t replies(const std::string& kind) {
    return Tally(exchange.publishing().tally())["batches " + kind];
  }

  Dice dice{static_cast<std::uint64_t>(GetParam()), 0};
  HostileInput input;
  const std::vector<settings::PublisherConfig> publishers = input.publishers();
  const settings::PublisherConfig writer{.name = "writer", .credential = "the writer's"};
  std::uint64_t pings = 0;
  const double liveliness = dice.maybe(0.001, 1);
  std::function<Batch()> next_batch = [] { return Batch(); };
  Exchange exchange{dice.fork(),
                    input.air(),
                    input.first_schema(),
                    input.records(),
                    [this](const Chronicle& /*chronicle*/) { return next_batch(); },
                    {.servers = dice.pick<std::size_t>({1, 3, 3})},
                    /*connections=*/4};
  SimulatedTerminal desk{dice.fork(), exchange.truth(), desk_settings(64'000'000, {}), {}, {}};
  Time now{};
};

TEST_P(HostileFeed, AcknowledgesAgainAndNeverHandsOver) {
  SCOPED_TRACE(fmt::format("{} bit/s in packets of {}, {} fields in {} groups, {} publishers, {} servers",
                           input.air().rate_bits_per_second, input.air().max_packet_bytes,
                           input.first_schema().fields.size(), input.first_schema().groups.size(),
                           publishers.size(), exchange.cluster().servers.size()));
  expect_acknowledgements();
  Time next_large = now;
  next_batch = [&] {
    if (now < next_large) return input.tick();
    next_large = now + dice.span(200ms, 4s);
    if (dice.chance(0.05)) exchange.extend_schema(input.grown(exchange.chronicle().schema()));
    return input.large_batch(exchange.chronicle().schema());
  };
  run(20s);
  expect_acknowledgements();

  run(sequencer::kReceiptDeadline);
  const std::uint64_t too_large = replies("too large");
  const std::uint64_t enough = replies("acknowledged") + kSlotsPerPage;
  next_batch = [&] { return input.new_key(); };
  EXPECT_TRUE(run(3 * kRecovery, [&] { return replies("acknowledged") >= enough; }));
  EXPECT_EQ(replies("too large"), too_large) << "one new key is never too much";

  const Version acknowledged = exchange.publishing().acknowledged();
  EXPECT_TRUE(run(kOnAirDeadline, [&] { return desk.status(now).version >= acknowledged; }));
  EXPECT_EQ(exchange.takeovers(), 1);
  EXPECT_EQ(replies("of unknown outcome"), 0);
  exchange.check_stores();
}

/// A SCAN that goes to another server at each of the first calls of a walk.
class RovingScan {
 public:
  RovingScan(Dice dice, Exchange& exchange) : dice_(dice), exchange_(exchange), scanners_(kMostServers) {
    std::ranges::copy(exchange.chronicle().keys_with(
                          "", [](const std::string&) { return true; }, SIZE_MAX, 0),
                      std::inserter(lasting_, lasting_.end()));
  }

  /// The keys that the batch may delist are no longer expected.
  void note(const Batch& batch) {
    for (const Command command : batch.commands) {
      if (command.kind == Command::Kind::kDelete) lasting_.erase(command.key);
    }
  }

  void call() {
    constexpr int kRovingCalls = 6;
    if (calls_ < kRovingCalls) server_ = dice_.below(exchange_.cluster().servers.size());
    const engine::StateMachine& state = exchange_.cluster().servers[server_]->parts().state_machine;
    const store::Store& store = state.store()[kRestChannel];
    if (store.version() < version_) return;  // A read waits until its server has caught up.
    version_ = store.version();
    request_.count = dice_.pick<std::size_t>({1, 100, 1000, resp::kMaxScanCount});
    const resp::ScanResult result = scanners_[server_].scan(store, request_);
    seen_.insert(result.keys.begin(), result.keys.end());
    request_.cursor = result.cursor;
    calls_ = result.cursor == 0 ? 0 : calls_ + 1;
    if (result.cursor != 0) return;
    EXPECT_TRUE(std::ranges::includes(std::exchange(seen_, {}), lasting_)) << "a scan missed a lasting key";
    ++walks_;
  }

  [[nodiscard]] std::size_t walks() const { return walks_; }

 private:
  Dice dice_;
  Exchange& exchange_;
  std::vector<resp::Scanner> scanners_;
  /// The longest pattern that matches every key.
  resp::ScanRequest request_{.pattern = "*[" + std::string(resp::kMaxPatternBytes - 4, 'K') + "]*"};
  std::size_t server_ = 0;
  int calls_ = 0;
  Version version_ = 0;
  std::set<std::string> lasting_;
  std::set<std::string> seen_;
  std::size_t walks_ = 0;
};

class WideHostileFeed : public HostileFeed {
 protected:
  WideHostileFeed() : HostileFeed(/*wide=*/true) {}
};

TEST_P(WideHostileFeed, BearsRepeatsScansAndSlowDisks) {
  SCOPED_TRACE(fmt::format("{} bit/s, {} fields, {} servers", input.air().rate_bits_per_second,
                           input.first_schema().fields.size(), exchange.cluster().servers.size()));
  expect_acknowledgements();
  if (GetParam() % 2 == 1) {
    const Duration commit_time = dice.span(30ms, 400ms);
    for (Troubles& machine : exchange.cluster().machines) machine.disk = commit_time;
    run(8s);
  }
  RovingScan scan(dice.fork(), exchange);
  Time next_large = now;
  next_batch = [&] {
    if (dice.chance(0.3)) scan.call();
    if (now < next_large) return input.tick();
    next_large = now + dice.span(200ms, 4s);
    const Schema& schema = exchange.chronicle().schema();
    Batch batch = dice.chance(0.7) ? input.laborious_batch(schema) : input.large_batch(schema);
    scan.note(batch);
    if (dice.chance(0.4)) {
      exchange.publishing().rewind();
      for (std::size_t left = dice.count(1, 8); left > 0; --left) exchange.publishing().publish(batch, now);
    }
    return batch;
  };
  run(20s);
  expect_acknowledgements();
  for (const std::size_t walks = scan.walks(); scan.walks() == walks;) scan.call();

  const Version acknowledged = exchange.publishing().acknowledged();
  EXPECT_TRUE(run(kOnAirDeadline, [&] { return desk.status(now).version >= acknowledged; }));
  EXPECT_EQ(exchange.takeovers(), 1);
  EXPECT_EQ(replies("of unknown outcome"), 0);
  exchange.check_stores();
}

/// The environment may ask for a longer run.
int hostile_seeds() {
  const char* const wanted = std::getenv("KESTREL_HOSTILE_SEEDS");
  return wanted != nullptr ? std::stoi(wanted) : 6;
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostileFeed, testing::Range(0, hostile_seeds()));
INSTANTIATE_TEST_SUITE_P(Seeds, WideHostileFeed, testing::Range(0, hostile_seeds()));

TEST(SilentCrowd, LeavesASlowLinkFreeAndIsNamedInAnswers) {
  Dice dice(1, 0);
  const Schema schema{.fields = {{"key"}, {"bid", FieldType::kInt}}, .groups = {{kKeyField}, {1}}};
  Exchange exchange(dice.fork(), {.rate_bits_per_second = 500'000}, schema, {{"A", std::int64_t{1}}},
                    [](const Chronicle& /*chronicle*/) { return Batch(); });
  std::vector<std::string> names;
  while (names.size() < 300) {
    const std::string& name = names.emplace_back(fmt::format("market-maker-{:04}", names.size()));
    for (ServerDisk& disk : exchange.cluster().disks)
      disk.config.publishers.sections.push_back({name, name, {{name}}, 1s});
  }
  SimulatedTerminal desk(dice.fork(), exchange.truth(), desk_settings(1'000'000, {}), {}, {});
  const core::ReadId read = desk.open({.keys = {"A"}});
  Time now{};
  for (; now < 30s; now += kStep) {
    for (const Bytes& datagram : exchange.step(now)) desk.receive(datagram, now);
    desk.advance(now);
  }
  const auto answer = std::get<core::CoreAnswer>(desk.ask(read, now));
  EXPECT_LT(answer.age, 1s);
  EXPECT_EQ(answer.silent_publishers, names);
  for (const auto& server : exchange.cluster().servers)
    EXPECT_EQ(server->parts().node_status.get().silent_publishers, names);
}

}  // namespace
}  // namespace kestrel::lab::simulate
