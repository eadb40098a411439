// An upgraded feed has the mark of a dropped key in a group of its own.
#include "base/record/drop_mark.h"
#include "expected_failure.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kUpgradedRecords = 40'000;

/// The market is four times the cache. With any other name the field takes about 20 s, for both reads.
TEST(AddedMark, IsReadAsSoonAsThePricesAre) {
  Rig rig(noisy_store(kUpgradedRecords, 200), 2'000'000);
  rig.loss = 0.01;
  std::size_t listed = kUpgradedRecords;
  rig.traffic = [&] {
    const auto any_key = [&] { return numbered_key(rig.random() % kUpgradedRecords); };
    const auto bid = static_cast<std::int64_t>(rig.random() % 100);
    const Command tick = set_bid(any_key(), bid);
    const std::string name = noise(rig.random, 200);
    return std::vector{tick, set_name(any_key(), name), set_bid(numbered_key(listed++), 1)};
  };
  rig.run(5s);
  const FieldIndex field = rig.add_field(std::string(kDropMarkName));
  rig.commit_now({{Command::Kind::kSet, numbered_key(7), {{field, std::int64_t{20250225}}}}});
  rig.run(40s);
  const core::Query query{.keys = rig.some_keys(500, kUpgradedRecords),
                          .fields = {{"bid", std::string(kDropMarkName)}}};
  EXPECT_TRUE(rig.read(query, 100ms)) << rig.pending.reason;
  rig.power_on();
  EXPECT_TRUE(rig.read(query, 6s)) << rig.pending.reason;
}

// The format puts every added group in a report's second section, which is repaired after the first.
TEST(AddedMark, IsReadAsSoonAsThePricesAreAfterAFade) {
  Rig rig(noisy_store(kUpgradedRecords / 10, 200));
  rig.traffic = [&] {
    const auto any_key = [&] { return numbered_key(rig.random() % (kUpgradedRecords / 10)); };
    const Command tick = set_bid(any_key(), 1);
    const std::string name = noise(rig.random, 1600);
    return std::vector{tick, set_name(any_key(), name)};
  };
  rig.add_field(std::string(kDropMarkName));
  rig.run(10s);
  const std::vector<std::string> keys = rig.some_keys(500, kUpgradedRecords / 10);
  rig.black_out(3s);
  ASSERT_TRUE(rig.read({.keys = keys, .fields = {{"bid"}}}, 10s));
  const core::Query marked{.keys = keys, .fields = {{"bid", std::string(kDropMarkName)}}};
  expect_failure("the mark", [&] { EXPECT_TRUE(rig.read(marked, 100ms)) << "the mark is not back"; });
  EXPECT_TRUE(rig.read(marked, 10s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
