// An answer has the fields and the silent publishers of its own version.
#include "expected_failure.h"
#include "format/wire/silent_list.h"
#include "terminal/core/test_relay.h"

namespace kestrel::terminal_testing {
namespace {

class OwnVersion : public testing::Test, public Rig {
 public:
  OwnVersion() : Rig(loaded_store(2000)) { loss = 0; }

  void SetUp() override {
    ASSERT_TRUE(read({.keys = {numbered_key(1)}}, 60s));
    run(10s);
  }

  std::size_t width_of(const core::Query& query) {
    const core::CoreAnswer answer = read(query, 5s).value();
    EXPECT_EQ(core::values_of(answer.table, 0).value().size(), answer.fields.size());
    return answer.fields.size();
  }

  /// Their list takes about forty versions to air.
  void silence_many() {
    for (std::size_t number = 0; number < 60; ++number) silent[numbered_key(number)];
    amend = [this](Commit& commit) { writer.write(silent, 1000, commit); };
  }

  std::vector<std::string> silent_at(FeedTime time) {
    return read({.keys = {numbered_key(1)}, .pin = pin({time})}, 5s).value().silent_publishers;
  }

  const std::size_t fields_at_first = store.schema().fields.size();
  wire::SilentList silent;
  wire::SilentListWriter writer;
};

TEST_F(OwnVersion, ASnapshotsWholeRecordsLackAFieldThatIsAddedLater) {
  const core::PinId before = pin();
  add_field("volume");
  run(1s);
  EXPECT_EQ(width_of({.keys = {numbered_key(1)}, .pin = before}), fields_at_first);
  EXPECT_EQ(width_of({.prefix = "K", .limit = 10, .pin = before, .piece = true}), fields_at_first);
  EXPECT_EQ(width_of({.keys = {numbered_key(1)}, .fields = {{"volume"}}, .pin = before}), 1);
  EXPECT_EQ(width_of({.keys = {numbered_key(1)}, .pin = pin()}), fields_at_first + 1);
}

TEST_F(OwnVersion, ASnapshotUnderASchemaThatWasNeverHeardHasItsOwnFields) {
  std::vector<core::PinId> pins;
  for (const Duration after : {300ms, 800ms, 1300ms}) pins.push_back(pin({wall() + after}));
  loss = 1;
  for (const char* name : {"volume", "turnover", "trades"}) {
    add_field(name);
    run(500ms);
  }
  add_field("halts");
  run(100ms);
  loss = 0;
  for (std::size_t added = 1; const core::PinId between : pins) {
    EXPECT_EQ(width_of({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = between}), 1);
    EXPECT_EQ(width_of({.keys = {numbered_key(1)}, .pin = between}), fields_at_first + added++);
  }
}

TEST(UnheardSchema, ASnapshotUnderItEndsThoughTheSenderHasOnlyJustStarted) {
  Rig rig(loaded_store(2000));
  // Such a sender knows no counts of fields, and so its beacons have none.
  const FrameRelay relay(rig, [](wire::Frame& frame) {
    if (auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) beacon->field_counts.clear();
    return true;
  });
  rig.run(15s);
  const core::PinId pin = rig.pin({rig.wall() + 300ms});
  rig.loss = 1;
  rig.add_field("volume");
  rig.run(500ms);
  rig.add_field("turnover");
  rig.run(100ms);
  rig.loss = 0;
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = pin}, 5s))
      << rig.pending.reason;
  expect_failure("did not hear which fields", [&] {
    EXPECT_TRUE(rig.read({.keys = {numbered_key(1)}, .pin = pin}, 5s)) << rig.pending.reason;
  });
}

TEST_F(OwnVersion, AnUnknownFieldIsNotRefusedWhileTheTerminalTunesIn) {
  power_on();
  run_until([&] { return terminal->schema() != nullptr; });
  ASSERT_EQ(status().condition, core::Condition::kTuningIn);
  const core::ReadId early = terminal->open({.keys = {numbered_key(1)}, .fields = {{"volume"}}});
  EXPECT_FALSE(await(early, 0s));
  EXPECT_EQ(pending.condition, core::Condition::kTuningIn);
  add_field("volume");
  EXPECT_TRUE(await(early, 60s)) << pending.reason;
}

TEST_F(OwnVersion, APastTimeHasEverySilentPublisherOfAListThatAirsInParts) {
  silence_many();
  run(10s);
  const FeedTime before = wall() - 100ms;
  silent.erase(numbered_key(3));
  silent.erase(numbered_key(4));
  silent["later"];
  run(500ms);
  const std::vector<std::string> then = silent_at(before);
  ASSERT_EQ(then.size(), 60);
  EXPECT_EQ(then.back(), numbered_key(59));
  const std::vector<std::string> lately = silent_at(wall() - 100ms);
  ASSERT_EQ(lately.size(), 59);
  EXPECT_EQ(lately.back(), "later");
}

TEST_F(OwnVersion, APastTimeSaysThatThereAreOthersWhileTheirListIsStillAiring) {
  silence_many();
  const FeedTime early = wall() + 100ms;
  run(500ms);
  EXPECT_EQ(std::ranges::count(silent_at(early), wire::kUnnamedPublishers), 1);
}

TEST_F(OwnVersion, AColdScanWaitsOneTurnThoughPagesHaveClosed) {
  std::vector<Command> deletes;
  for (std::size_t number = 200; number < 1000; ++number)
    deletes.push_back({Command::Kind::kDelete, numbered_key(number)});
  commit_now(deletes);
  run_until([&] { return store.closed_pages() > 0; });
  run(20s);
  power_on();
  ASSERT_TRUE(read({.prefix = "K", .limit = 10}, 60s));
  run_until([&] { return status().pages_held == status().pages_on_air; });
  EXPECT_TRUE(read({.prefix = "K", .limit = 10, .pin = pin({.with_first_answer = true}), .piece = true},
                   status().cycle));
}

TEST(RefusedSnapshot, AbortsRatherThanTakeAVersionThatHasTheMissingField) {
  for (const bool by_time : {false, true}) {
    for (const bool adds : {false, true}) {
      Rig rig(loaded_store(100));
      rig.run(10s);
      const core::PinId pin = rig.pin(by_time ? core::PinStart{.time = rig.wall() + 3s}
                                              : core::PinStart{.with_first_answer = true});
      ASSERT_FALSE(
          rig.read({.keys = {numbered_key(1)}, .fields = std::vector<std::string>{"lot"}, .pin = pin}, 1s));
      ASSERT_EQ(rig.pending.condition, core::Condition::kRefused);
      if (adds) rig.add_field("lot");
      rig.run(2s);
      EXPECT_EQ(rig.read({.keys = {numbered_key(1)}, .pin = pin}, 10s).has_value(), !adds) << by_time;
      EXPECT_EQ(rig.pending.condition == core::Condition::kAborted, adds) << by_time;
    }
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
