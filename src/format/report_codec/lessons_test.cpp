#include <gtest/gtest.h>

#include <random>

#include "format/report_codec/flat_report.h"

namespace kestrel::report_codec {
namespace {

class Lessons : public testing::Test {
 protected:
  using Draw = std::function<std::int64_t()>;

  /// The second field follows the first, and some records lack either.
  CellList ticks(const Draw& step) {
    CellList list;
    for (RecordId id = 0; list.cells.size() < 5000; id += 1 + random_() % 2 * (random_() % 50)) {
      const std::int64_t moved = step();
      for (const FieldIndex field : {1, 2}) {
        if (random_() % 8 == 0) continue;
        const auto old = static_cast<std::int64_t>(random_() % 1'000'000);
        list.set_old(list.add(id, field, ValueView(wrapping_add(old, moved))), ValueView(old));
      }
    }
    return list;
  }

  /// The bytes of some reports with lessons, for each byte without them.
  double cost(const Draw& step, int reports) {
    double taught = 0;
    double afresh = 0;
    for (; reports > 0; --reports) {
      const CellList list = ticks(step);
      const Bytes with = encode_cells(schema_, {}, list, nullptr, {}, &lessons_);
      const Bytes without = encode_cells(schema_, {}, list);
      std::array<FlatChanges, 2> decoded;
      decode_report(schema_, with, decoded[0]);
      decode_report(schema_, without, decoded[1]);
      EXPECT_EQ(decoded[0].cell_count(), list.cells.size());
      EXPECT_TRUE(decoded[0].runs == decoded[1].runs);
      taught += static_cast<double>(with.size());
      afresh += static_cast<double>(without.size());
    }
    return taught / afresh;
  }

  Draw steps_of(std::int64_t grid, unsigned widest) {
    return [=, this] { return grid * static_cast<std::int64_t>(random_() % (2U << random_() % widest)); };
  }

  const Schema schema_{
      .fields = {{"key", FieldType::kText}, {"bid", FieldType::kInt}, {"ask", FieldType::kInt}},
      .groups = {{kKeyField}, {1, 2}}};
  std::mt19937_64 random_{3};
  ReportLessons lessons_;
};

TEST_F(Lessons, CostFewBytesWhileTheNumbersStayAlike) { EXPECT_LT(cost(steps_of(100, 12), 60), 1.03); }

TEST_F(Lessons, AreRenewedAtOnceWhenTheNumbersChange) {
  cost(steps_of(1, 2), 3);
  EXPECT_LT(cost(steps_of(1, 30), 3), 1.1);
}

TEST_F(Lessons, NeverChangeANumberThatIsOffTheirGridOrAtEitherEnd) {
  const Draw usual = steps_of(100, 12);
  for (const std::int64_t odd :
       {std::int64_t{7}, std::int64_t{-100}, INT64_MAX, INT64_MIN, INT64_MAX / 100 * 100}) {
    lessons_ = {};
    cost(usual, 2);
    EXPECT_LT(cost([&] { return random_() % 500 == 0 ? odd : usual(); }, 3), 1.15) << odd;
  }
}

}  // namespace
}  // namespace kestrel::report_codec
