#include "format/live_code/strand.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace kestrel::live_code {
namespace {

/// A stripe with one record in each row, kept whole at every version.
class ModelStripe {
 public:
  ModelStripe(StripeShape stripe_shape, std::size_t record_bytes, std::uint64_t seed)
      : shape(stripe_shape), width(record_bytes), random(seed), versions_{Bytes(shape.rows * width)} {
    std::ranges::generate(versions_[0], std::ref(random));
  }

  [[nodiscard]] Version head() const { return versions_.size() - 1; }
  [[nodiscard]] Bytes symbol(SymbolIndex index, Version version) const {
    if (index >= shape.rows) return make_parity(shape, versions_[version], index, 1)[0];
    const ByteView row = ByteView(versions_[version]).subspan(index * width, width);
    return {row.begin(), row.end()};
  }

  void change(bool is_known) {
    const auto row = static_cast<SymbolIndex>(random() % shape.rows);
    Bytes& rows = versions_.emplace_back(Bytes(versions_.back()));
    std::ranges::generate(std::span(rows).subspan(row * width, width), std::ref(random));
    changes_.emplace_back(row, is_known);
  }

  void bring_forward(Strand& strand, Version through) const {
    for (Version done = strand.oldest(); done < through; ++done) {
      const auto [row, is_known] = changes_[done];
      Bytes mask = symbol(row, done);
      std::ranges::transform(mask, symbol(row, done + 1), mask.begin(), std::bit_xor());
      is_known ? strand.patch(row, done + 1, mask) : strand.patch_unknown(row, done + 1);
    }
    strand.reach(through);
  }

  /// Gives how many records it knows.
  [[nodiscard]] std::size_t check(const Strand& strand) const {
    std::size_t known = 0;
    for (SymbolIndex row = 0; row != shape.rows; ++row) {
      const std::optional<Strand::Record> record = strand.record(row);
      EXPECT_TRUE(!record || std::ranges::equal(record->packed, symbol(row, record->version)));
      known += record ? 1 : 0;
    }
    return known;
  }

  StripeShape shape;
  std::size_t width;
  std::mt19937_64 random;

 private:
  std::vector<Bytes> versions_;
  std::vector<std::pair<SymbolIndex, bool>> changes_;
};

TEST(Strand, IsSolvedByAsManySymbolsAsItHasRowsWhateverTheirVersions) {
  for (std::uint32_t seed = 0; seed < 96; ++seed) {
    ModelStripe stripe({1 + seed, 48}, 1 + seed * 7 % 180, seed);
    std::vector<SymbolIndex> order(stripe.shape.symbols());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, stripe.random);
    Strand strand(stripe.shape, stripe.width);
    for (const SymbolIndex index : std::span(order).first(stripe.shape.rows)) {
      ASSERT_FALSE(strand.solve());
      strand.add(index, stripe.head(), stripe.symbol(index, stripe.head()));
      stripe.change(true);
    }
    stripe.bring_forward(strand, stripe.head());
    ASSERT_TRUE(strand.solve());
    EXPECT_EQ(stripe.check(strand), stripe.shape.rows);
  }
}

TEST(Strand, NeverGivesAWrongRecordAmongLateSymbolsUnknownChangesAndGaps) {
  std::size_t solved = 0;
  std::size_t failed = 0;
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    ModelStripe stripe({12, 6}, 20, seed);
    Strand strand(stripe.shape, stripe.width);
    for (std::size_t step = 0; step < 200; ++step) {
      stripe.change(stripe.random() % (2 + seed % 20) != 0);
      const Version version = stripe.head() - std::min<Version>(stripe.head(), stripe.random() % 4);
      const auto index = static_cast<SymbolIndex>(step % stripe.shape.symbols());
      if (stripe.random() % 8 != 0) strand.add(index, version, stripe.symbol(index, version));
      if (stripe.random() % 100 == 0) strand.drop_before(version);
      const bool is_ready = strand.held().count() >= strand.needed();
      const bool is_level = stripe.random() % 3 == 0;
      stripe.bring_forward(strand, is_level ? stripe.head() : version);
      const bool should_solve = is_level && strand.held().count() >= strand.needed();
      const std::size_t unknown = strand.needed() - stripe.shape.rows;
      const bool is_solved = is_ready && strand.solve();
      ASSERT_GE(stripe.check(strand), is_solved ? stripe.shape.rows : 0);
      failed += is_ready && should_solve && stripe.check(strand) + unknown < stripe.shape.rows ? 1 : 0;
      solved += is_solved ? 1 : 0;
      if (is_solved) strand.drop_before(UINT64_MAX);
    }
  }
  EXPECT_GT(solved, 1000U);
  EXPECT_LT(failed, solved / 20);
}

TEST(Strand, ASpareSymbolShowsAContradiction) {
  const ModelStripe stripe({2, 2}, 8, 1);
  Strand strand(stripe.shape, stripe.width);
  for (const SymbolIndex index : {0, 2}) strand.add(index, 0, stripe.symbol(index, 0));
  strand.add(3, 0, Bytes(8));
  EXPECT_THROW(strand.solve(), FormatError);
}

}  // namespace
}  // namespace kestrel::live_code
