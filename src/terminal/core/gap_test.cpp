// Gaps in one section or both. The air is signed afresh, so that single frames can be taken out of it.
#include <gmock/gmock.h>

#include "format/repair/air_receiver.h"
#include "format/wire/seal.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

using Kind = core::CoreEvent::Kind;
using testing::ElementsAre;

class Gaps : public testing::Test {
 public:
  Gaps() {
    rig.loss = 1;
    rig.tap = [this](ByteView datagram) { pass_on(datagram); };
    tick_prices(rig, 2);
    rig.run(20s);
    events();
  }

  /// Loses one section of the version that these commands make, and all repair from then on.
  void lose(Section section, std::vector<Command> commands) {
    with_repair = false;
    lost = {section, rig.store.version() + 1};
    rig.commit_now(std::move(commands));
    rig.run(100ms);
  }

  std::vector<Kind> events() const {
    std::vector<Kind> kinds;
    for (const core::CoreEvent& event : rig.terminal->take_events()) kinds.push_back(event.kind);
    return kinds;
  }

  const std::string key = numbered_key(7);
  const core::Query price{.keys = {key}, .fields = {{"bid"}}};
  const core::Query record{.keys = {key}};
  Rig rig{loaded_store(kRecords)};
  bool with_repair = true;
  std::pair<Section, Version> lost{};

 private:
  void pass_on(ByteView datagram) {
    const wire::Flow flow = wire::peek_packet(datagram).value().id.flow;
    if (flow == wire::Flow::kBulk) return rig.terminal->receive(datagram, rig.now);
    receiver_.receive(
        datagram, rig.now, [this](const wire::Block& block) { pass_on(block); },
        [&](const wire::RowPacket&, Instant) {
          if (with_repair) rig.terminal->receive(datagram, rig.now);
        });
  }

  void pass_on(const wire::Block& block) {
    Bytes payload;
    for (Reader in(block.payload); !in.done();) {
      const wire::Frame frame = wire::read_frame(in).value();
      const auto* report = std::get_if<wire::ReportFrame>(&frame);
      if (report == nullptr || std::pair(report->section, report->version) != lost)
        wire::write_frame(payload, frame);
    }
    for (const Bytes& packet : encoder_.write(block.label, payload)) rig.terminal->receive(packet, rig.now);
  }

  repair::AirReceiver receiver_{Rig::kFeed, rig.settings.root_key, 0};
  wire::SealWriter encoder_{Rig::kFeed, wire::certify(rig.root, Rig::kFeed, wire::KeySeed{2}, 1), 1500};
};

TEST_F(Gaps, InTheOtherSectionHoldBackWholeRecordsButNotPrices) {
  lose(kOtherSection, {set_name(key, "Renamed"), set_bid(key, 5)});
  EXPECT_TRUE(rig.read(price, 0s));
  EXPECT_FALSE(rig.read(record, 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kGap);
  EXPECT_FALSE(rig.status().all_groups_live);
  with_repair = true;
  EXPECT_TRUE(rig.read(record, 1s));
  EXPECT_THAT(events(), ElementsAre(Kind::kGapOpened, Kind::kFirstGroupResumed, Kind::kGapRepaired));
}

TEST_F(Gaps, InTheOtherSectionHoldBackTheWholeVersion) {
  const auto channel = [&] { return rig.terminal->channel_statuses(rig.now).front(); };
  lose(kOtherSection, {set_name(key, "Renamed")});
  EXPECT_GT(channel().whole_version, 0);
  EXPECT_LT(channel().whole_version, channel().version);
  with_repair = true;
  rig.run(1s);
  EXPECT_EQ(channel().whole_version, channel().version);
}

TEST_F(Gaps, InTheFirstSectionHoldBackEverything) {
  lose(kFirstSection, {set_name(key, "Renamed"), set_bid(key, 5)});
  for (const core::Query& query : {price, record, core::Query{.keys = {key}, .fields = {{"name"}}}})
    EXPECT_FALSE(rig.read(query, 0s));
  with_repair = true;
  EXPECT_TRUE(rig.read(record, 1s));
  EXPECT_THAT(events(), ElementsAre(Kind::kGapOpened, Kind::kGapRepaired));
}

TEST_F(Gaps, ThatAreGivenUpInTheOtherSectionLeavePricesLiveThroughout) {
  const core::ReadId watch = rig.terminal->open({.keys = {key}, .watch = true});
  ASSERT_TRUE(rig.await(watch, 0s));
  lose(kOtherSection, {set_name(key, "Renamed")});
  for (const Instant end = rig.now + 2 * kLongestRepairWindow; !rig.await(watch, 0s); rig.run(20ms)) {
    ASSERT_TRUE(rig.read(price, 0s));
    ASSERT_LT(rig.now, end);
  }
  EXPECT_THAT(events(), ElementsAre(Kind::kGapOpened, Kind::kFirstGroupResumed, Kind::kGapAbandoned));
}

TEST_F(Gaps, ThatAreGivenUpInTheFirstSectionCannotHideADeletion) {
  const core::ReadId watch = rig.terminal->open({.keys = {key}, .watch = true});
  ASSERT_TRUE(rig.await(watch, 0s));
  lose(kFirstSection, {delete_key(key)});
  rig.traffic = [] { return std::vector<Command>(); };
  EXPECT_FALSE(rig.await(watch, 2 * kLongestRepairWindow).value().table.present(0));
  EXPECT_EQ(rig.status().gaps_abandoned, 1U);
}

// A difference that was applied to a page which has it already would count twice.
TEST_F(Gaps, PagesFromBeyondAGapAreNotTakenBackToItsStart) {
  const std::vector<std::string> keys = rig.some_keys(50, kRecords);
  rig.traffic = [&] {
    std::vector<Command> commands;
    for (const std::string& moving : keys) {
      const RecordId id = rig.store.find(moving).value();
      commands.push_back(set_bid(moving, std::get<std::int64_t>(rig.store.row(id)[kBid]) + 1));
    }
    return commands;
  };
  ASSERT_TRUE(rig.await(rig.terminal->open({.keys = keys, .fields = {{"name"}}, .watch = true}), 0s));
  lose(kFirstSection, rig.traffic());
  rig.run(3s);
  const core::ReadId read = rig.terminal->open({.keys = keys, .fields = {{"bid"}}, .watch = true});
  with_repair = true;
  EXPECT_TRUE(rig.await(read, 2s));
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST_F(Gaps, OpenWithSilenceAlone) {
  rig.tap = [](ByteView) {};
  rig.run(1s);
  EXPECT_FALSE(rig.read(price, 0s));
  EXPECT_THAT(events(), ElementsAre(Kind::kGapOpened));
}

TEST_F(Gaps, DoNotOpenWhileALargeReportIsOnItsWay) {
  std::vector<Command> commands;
  for (std::string& name : rig.some_keys(100, kRecords))
    commands.push_back(set_name(std::move(name), noise(rig.random, 8000)));
  rig.commit_now(std::move(commands));
  const Version version = rig.store.version();
  const Instant committed = rig.now;
  rig.run_until([&] { return rig.status().version >= version; });
  ASSERT_GT(rig.now - committed, 1s);
  EXPECT_THAT(events(), testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::terminal_testing
