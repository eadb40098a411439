#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

class PinnedRead : public testing::Test, public Story {};

TEST_F(PinnedRead, WaitsForHistoryAsNewAsItsOwnRecords) {
  updates_per_version = 0;
  query.pin = desk.pin({}, now);
  reopen();
  const core::CoreAnswer at_pin = await_answer(30s);
  fate = [](const wire::Frame& frame) { return std::holds_alternative<wire::HistoryFrame>(frame) ? 3s : 0s; };
  run(3s);
  for (const std::string& key : query.keys) next_batch.commands.push_back({Command::Kind::kDelete, key});
  run(500ms);
  reopen();
  EXPECT_EQ(await_answer(6s).records, at_pin.records);
}

}  // namespace
}  // namespace kestrel::lab::simulate
