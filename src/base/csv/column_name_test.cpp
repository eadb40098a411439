#include "base/csv/column_name.h"

#include <gmock/gmock.h>

namespace kestrel::csv {
namespace {

TEST(ColumnName, IsKnownThroughItsDecoration) {
  const std::vector<std::string> header = {"Qty (Quantity)", " QTY* ",    "#qty",    "<Qty>",
                                           "Qty.",           "Qty [1]:",  "Qty (%)", "Qty (000s)",
                                           "Qty sold",       "STÜCK_ZAHL"};
  EXPECT_THAT(columns_called(header, std::to_array<std::string_view>({"qty", "stück zahl"})),
              testing::ElementsAre(0, 1, 2, 3, 4, 5, 9));
}

TEST(ColumnName, IsNumberedWhereItRepeats) {
  const std::vector<std::string> header = {"Bid", "", "Bid", "", "Bid_2", "Bid"};
  EXPECT_THAT(distinct_names(header), testing::ElementsAre("Bid", "", "Bid_3", "", "Bid_2", "Bid_4"));
}

}  // namespace
}  // namespace kestrel::csv
