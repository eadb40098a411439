// Reads that bring the places at which their keys were once found. The rig checks every answer.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

class PlacesOfKeys : public testing::Test {
 public:
  PlacesOfKeys() {
    tick_prices(rig, 200);
    rig.run(10s);
    places = rig.read({.keys = keys, .fields = {std::vector<std::string>()}, .wants_places = true}, 1s)
                 .value()
                 .places;
  }

  /// It waits first, since the terminal would track keys that were read again at once.
  void expect_answer() {
    rig.run(3s);
    EXPECT_TRUE(rig.read({.keys = keys, .fields = {{"bid"}}, .places = places}, 30s)) << rig.pending.reason;
  }

  Rig rig{loaded_store(kRecords)};
  std::vector<std::string> keys = rig.some_keys(500, kRecords + 100);
  std::vector<KeyPlace> places;
};

TEST_F(PlacesOfKeys, AreGivenForEveryListedKey) {
  ASSERT_EQ(places.size(), keys.size());
  for (std::size_t at = 0; at < keys.size(); ++at)
    EXPECT_EQ(places[at] != KeyPlace(), rig.store.find(keys[at]).has_value());
  expect_answer();
}

TEST_F(PlacesOfKeys, AreNotTrustedOnceTheKeysHaveMovedOrGone) {
  churn(rig);
  for (int round = 0; round < 10; ++round) expect_answer();
}

TEST_F(PlacesOfKeys, AreNotTrustedAcrossVersionsThatWereMissed) {
  churn(rig);
  rig.black_out(20s);
  tick_prices(rig);
  rig.black_out(2 * kLongestRepairWindow);
  rig.run(30s);
  expect_answer();
}

TEST_F(PlacesOfKeys, AreNotTrustedWithAnotherKeyOrWhenAltered) {
  for (std::size_t at = 0; at < 100; ++at) ++places[at].record;
  std::reverse(places.begin() + 100, places.end());
  expect_answer();
}

}  // namespace
}  // namespace kestrel::terminal_testing
