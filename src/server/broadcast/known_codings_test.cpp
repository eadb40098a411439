#include "server/broadcast/known_codings.h"

#include <gtest/gtest.h>

#include <random>

#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace store_testing;

constexpr GroupIndex kPrices = 1;

/// One page, whose names are too large for one frame.
store::Store long_names() {
  std::mt19937 random(1);  // NOLINT(cert-*): tests must repeat
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < 100; ++number) {
    std::string name(2000, ' ');
    for (char& character : name) character = static_cast<char>(random());
    builder.add({numbered_key(number), std::int64_t{1}, Value(), name});
  }
  return builder.finish();
}

class KnownCodingsTest : public testing::Test {
 protected:
  KnownCodingsTest() { models.maintain(Instant(std::chrono::hours(1)), false, {}, 60'000, 64'000'000); }

  std::vector<Bytes> air(GroupIndex group, Slice slice = {}) {
    std::vector<Bytes> frames =
        write_slices({{group, {store, models, group}}}, store.version(), {{group, store.page(0), slice}});
    for (const Bytes& frame : frames) known.note(wire::as_page(frame).value(), store.peek(0));
    return frames;
  }
  std::vector<Bytes> recall(GroupIndex group, Slice slice = {}) {
    const GroupCoder coder(store, models, group);
    const std::vector<CodedSlice> parts = known.find(coder, *store.page(0), slice);
    if (parts.empty()) return {};
    return write_slices({{group, coder}}, store.version(), {{group, store.page(0), slice, parts}});
  }

  store::Store store = long_names();
  Models models{store, at_once};
  KnownCodings known;
};

TEST_F(KnownCodingsTest, KeepsAPageOfSeveralFramesOnceItIsQuiet) {
  commit(store, {{Command::Kind::kSet, numbered_key(0), {{kName, std::string("Renamed")}}}});
  air(kNames);
  EXPECT_TRUE(recall(kNames).empty());
  while (store.version() < 1000) store.apply({});
  const std::vector<Bytes> frames = air(kNames);
  EXPECT_GT(frames.size(), 1);
  EXPECT_EQ(recall(kNames), frames);
}

TEST_F(KnownCodingsTest, ForgetsOnlyTheGroupThatHasChanged) {
  air(kPrices);
  air(kNames);
  commit(store, {set_bid(numbered_key(7), 2)});
  EXPECT_TRUE(recall(kPrices).empty());
  EXPECT_FALSE(recall(kNames).empty());
}

TEST_F(KnownCodingsTest, GivesNothingForAnotherModel) {
  air(kPrices);
  GroupCoder coder(store, models, kPrices);
  ++coder.model;
  EXPECT_TRUE(known.find(coder, *store.page(0), {}).empty());
}

TEST_F(KnownCodingsTest, HoldsOnlyTheLatestCutOfAPage) {
  const Slice front{0, 0, 64};
  const Slice back{0, 64, kSlotsPerPage};
  air(kPrices);
  EXPECT_TRUE(recall(kPrices, front).empty());
  const std::vector<Bytes> frames = air(kPrices, back);
  EXPECT_TRUE(recall(kPrices).empty());
  air(kPrices, front);
  EXPECT_EQ(recall(kPrices, back), frames);
  EXPECT_TRUE(recall(kPrices).empty()) << "one frame would do";
  air(kPrices);
  EXPECT_TRUE(recall(kPrices, back).empty());
}

}  // namespace
}  // namespace kestrel::broadcast
