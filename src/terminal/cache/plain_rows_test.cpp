#include "terminal/cache/plain_rows.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::core {
namespace {

/// A bid, an ask and a currency, in ticks of 100.
std::vector<Column> quote_columns(std::size_t slots) {
  std::vector<Column> columns{Column(), Column(), Column(true)};
  for (std::size_t slot = 0; slot < slots; ++slot) {
    const auto bid = static_cast<std::int64_t>(slot * slot * 100);
    columns[0].set(slot, bid);
    columns[1].set(slot, bid + static_cast<std::int64_t>(slot % 4 * 100));
    columns[2].set(slot, std::string(slot % 2 == 0 ? "EUR" : "USD"));
  }
  return columns;
}

TEST(PlainRows, HoldsAQuoteInThreeBytesAndMovesItInPlace) {
  PlainRows rows = PlainRows::pack(quote_columns(kSlotsPerPage)).value();
  EXPECT_LT(rows.heap_bytes(), 3 * kSlotsPerPage + 100);
  EXPECT_TRUE(rows.write(0, Row{std::int64_t{-5000}, std::int64_t{-4600}, "USD"}));
  EXPECT_FALSE(rows.write(0, Row{std::int64_t{1}, Value(), Value()}));
  EXPECT_FALSE(rows.write(0, Row{Value(), Value(), "GBP"}));
  EXPECT_FALSE(rows.write(0, Row{"EUR", Value(), Value()}));
  EXPECT_FALSE(rows.write(0, Row{Value(), Value(), std::int64_t{0}}));
}

TEST(PlainRows, GivesBackWhateverItTakes) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  std::size_t in_place = 0;
  for (unsigned round = 0; round < 128; ++round) {
    const auto any_number = [&]() -> Value {
      if (random() % 5 == 0) return {};
      if (round % 16 == 0)
        return std::array<std::int64_t, 3>{INT64_MIN, INT64_MAX, 0}[random() % (2 + round / 64)];
      return static_cast<std::int64_t>(random()) >> round % 64;
    };
    std::vector<Column> model = quote_columns(round % 2 * round);
    std::optional<PlainRows> rows = PlainRows::pack(model);
    for (int step = 0; step < 60 && rows; ++step) {
      Row row(model.size());
      for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
        rows->read(slot, row);
        for (std::size_t at = 0; at < row.size(); ++at) ASSERT_EQ(row[at], model[at].get(slot)) << round;
      }
      const std::size_t slot = random() % kSlotsPerPage;
      row = {any_number(), any_number(),
             random() % 4 == 0 ? Value() : Value(std::string(random() % 5, '\0'))};
      for (std::size_t at = 0; at < row.size(); ++at) model[at].set(slot, row[at]);
      if (rows->write(slot, row)) {
        ++in_place;
        continue;
      }
      std::vector<Column> columns = rows->unpack();
      for (std::size_t at = 0; at < row.size(); ++at) columns[at].set(slot, row[at]);
      rows = PlainRows::pack(columns);
    }
  }
  EXPECT_GT(in_place, 2000);
}

TEST(PlainRows, DoesNotHoldManyTexts) {
  Column names(true);
  for (std::size_t slot = 0; slot < 100; ++slot) names.set(slot, std::to_string(slot));
  EXPECT_FALSE(PlainRows::pack({&names, 1}));
}

}  // namespace
}  // namespace kestrel::core
