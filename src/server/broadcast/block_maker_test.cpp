#include "server/broadcast/block_maker.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

TEST(SumsFor, AreTheFewestThatMeetTheResidual) {
  EXPECT_EQ(sums_for(1, 0.01, 1.1e-6), 2);
  EXPECT_EQ(sums_for(1, 0.01, 0.9e-6), 3);
  EXPECT_EQ(sums_for(6, 0.01, 1e-7), 4);  // Five of ten are lost with the chance 2.4e-8.
  EXPECT_EQ(sums_for(100, 0, 1e-9), 0);
}

TEST(BlockMaker, CopiesASealOnceMoreIfItVouchesForMuch) {
  BlockMaker maker(1, 1, wire::certify({}, 1, {}, 1), {});
  const SealedBlock small = maker.seal(Bytes(60), false);
  EXPECT_EQ(small.spares, small.seals);
  EXPECT_LT(wire::air_bytes(small.seals.at(0)), 200);
  EXPECT_EQ(maker.seal(Bytes(300), false, true, 10'000).spares.size(), 2);
}

TEST(BlockMaker, ProtectsSuchASealNoBetterThanItsRows) {
  for (const auto& [loss, alone, before_rows] : {std::tuple(0.1, 3, 2), {0.2, 5, 3}}) {
    BlockMaker maker(1, 1, wire::certify({}, 1, {}, 1), {.design_loss = loss});
    EXPECT_EQ(maker.seal(Bytes(300), false).spares.size(), alone);
    EXPECT_EQ(maker.seal(Bytes(300), false, true, 10'000).spares.size(), before_rows);
  }
}

TEST(BlockMaker, KeepsSmallRecordsInTheirSeals) {
  const BlockMaker maker(1, 1, wire::certify({}, 1, {}, 1), {});
  EXPECT_FALSE(maker.suits_rows(800, 2));
  EXPECT_TRUE(maker.suits_rows(10'000, 2));
}

}  // namespace
}  // namespace kestrel::broadcast
