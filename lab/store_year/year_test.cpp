#include "lab/store_year/year.h"

#include <gtest/gtest.h>

namespace kestrel::lab::store_year {
namespace {

TEST(Year, ASecondYearOfChurnLeavesPagesMemoryAndDiskAsTheFirstDid) {
  Year year(20'000, 1);
  year.pass_days(364);
  const Footprint first = year.footprint();
  year.pass_days(364);
  const Footprint second = year.footprint();

  EXPECT_GT(second.listed, 4 * second.records);
  EXPECT_GT(second.records, 100 * second.live_pages);
  for (const auto measure : {&Footprint::live_pages, &Footprint::page_numbers, &Footprint::memory_bytes,
                             &Footprint::checkpoint_bytes}) {
    EXPECT_LT(1.0 * (second.*measure) / second.records, 1.15 * (first.*measure) / first.records);
  }
}

}  // namespace
}  // namespace kestrel::lab::store_year
