#include "lab/simulate/simulation.h"

#include <gmock/gmock.h>

namespace kestrel::lab::simulate {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class QuickSeeds : public testing::TestWithParam<int> {};

TEST_P(QuickSeeds, KeepEveryPromise) {
  const RunResult result = simulate(GetParam());
  EXPECT_EQ(result.failure.value_or(""), "");
  EXPECT_GT(result.tally.at("declared answers"), 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, QuickSeeds, testing::Range(1, 7));

TEST(Simulation, ASeedReplaysExactly) { EXPECT_TRUE(simulate(7) == simulate(7)); }

/// Plants each kind of wrong answer, to show that the auditor can fail.
class Audit : public testing::Test {
 public:
  Audit() {
    Chronicle& chronicle = truth.emplace(1, Chronicle(*schema, {})).first->second;
    for (std::int64_t version = 1; version <= 3; ++version) {
      chronicle.commit(
          {.commands = {{.key = "A", .fields = {{1, version}}}, {.key = "B", .fields = {{1, version}}}}},
          kBeginning + version * 100ms);
    }
    hear(wire::BeaconFrame{.schema = wire::whole_schema(*schema), .cycle = 5s});
  }

  void hear(const wire::Frame& frame) {
    Bytes payload;
    wire::write_frame(payload, frame);
    auditor.received(encoder.encode({.lineage = 1, .with_certificate = true}, payload, 0).front(), 300ms);
  }

  core::CoreAnswer answer_at(std::int64_t version) const {
    return {.lineage = 1,
            .version = static_cast<Version>(version),
            .time = kBeginning + version * 100ms,
            .schema = schema,
            .fields = {1},
            .keys = query.keys,
            .records = {Row{version}, Row{version}}};
  }

  void expect_caught(const core::CoreAnswer& answer, Time now, const std::string& promise) {
    EXPECT_THAT([&] { auditor.check(query, answer, now); }, ThrowsMessage<Violation>(HasSubstr(promise)));
  }

  std::shared_ptr<const Schema> schema = std::make_shared<Schema>(
      Schema{.fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}}, .groups = {{0}, {1}}});
  core::Query query{.keys = {"A", "B"}, .fields = std::vector<std::string>{"bid"}};
  Truth truth;
  wire::BlockEncoder encoder{kFeed, signing_key(1), 1500};
  Auditor auditor{truth, desk_settings(1'000'000, {})};
};

TEST_F(Audit, CatchesAMixedSnapshotAndAFalseAbsence) {
  core::CoreAnswer answer = answer_at(2);
  answer.records[1] = answer_at(1).records[1];
  expect_caught(answer, 300ms, "P2");
  answer.records[1].reset();
  expect_caught(answer, 300ms, "P2");
}

TEST_F(Audit, CatchesARewindAcrossARestart) {
  auditor.check(query, answer_at(3), 300ms);
  auditor.started({});
  expect_caught(answer_at(2), 300ms, "P3");
}

TEST_F(Audit, CatchesAStaleAnswer) { expect_caught(answer_at(3), 11s, "P4"); }

TEST_F(Audit, CatchesAnAnswerInAGap) {
  expect_caught(answer_at(1), 2s, "P5");
  for (const Section section : kSections)
    hear(wire::ReportFrame{
        .stream = {.row_bytes = 1000}, .section = section, .version = 3, .size = 1, .bytes = as_bytes("x")});
  expect_caught(answer_at(1), 300ms, "P5");
}

}  // namespace
}  // namespace kestrel::lab::simulate
