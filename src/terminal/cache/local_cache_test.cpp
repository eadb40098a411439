#include "terminal/cache/local_cache.h"

#include <gtest/gtest.h>

#include "format/page_codec/page_model.h"
#include "server/store/test_support.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

TEST(LocalCache, ForgetsReplacedModelsAtOnceWhenNothingElseIsLeftToGiveUp) {
  const Schema schema = store_testing::quote_schema();
  repair::ReportReceiver reports;
  LocalCache cache(schema, reports, {.cache_bytes = 256'000});
  page_codec::PageModel model = page_codec::plain_model(schema.fields_of(kFirstGroup));
  const auto air_another = [&] {
    --model.segment_rows;
    EXPECT_TRUE(cache.take(wire::ModelFrame{kFirstGroup, page_codec::write_page_model(model)}));
  };
  air_another();
  cache.give_up(Saving::kRecentRecords, 1, Instant(100s));
  const std::size_t one_model = cache.reader().memory_bytes();
  for (int count = 0; count < 5; ++count) air_another();
  cache.give_up(Saving::kRecentRecords, 1, Instant(101s));
  EXPECT_EQ(cache.reader().memory_bytes(), one_model);
}

TEST(LocalCache, KeepsForASnapshotOnlyAPageWhoseModelItHas) {
  const Schema schema = store_testing::quote_schema();
  repair::ReportReceiver reports;
  LocalCache cache(schema, reports, {.cache_bytes = 256'000});
  const Bytes model = page_codec::write_page_model(page_codec::plain_model(schema.fields_of(kFirstGroup)));
  cache.take(wire::ModelFrame{kFirstGroup, model});
  const wire::ModelId heard = wire::model_id(kFirstGroup, model);
  const Bytes coded{1, 2, 3};
  const auto air = [&](Version version, wire::ModelId id) {
    cache.take(wire::PageFrame{.version = version, .group = kFirstGroup, .model = id, .coded = coded});
    const CachedPage* cached = cache.pages().usable(kFirstGroup, record_id(0, 0));
    return cached != nullptr ? Version{cached->version} : 0;
  };
  EXPECT_EQ(air(1, heard + 1), 0);
  cache.policy().hold_for({2, 4});
  EXPECT_EQ(air(3, heard), 3);
  EXPECT_EQ(air(5, heard), 3);
}

TEST(LocalCache, ForgetsKeysThatNoReadHoldsWhenNothingElseIsLeftToGiveUp) {
  repair::ReportReceiver reports;
  LocalCache cache(store_testing::quote_schema(), reports, {.cache_bytes = 256'000});
  TrackedKeys& keys = cache.tracked().keys();
  keys.hold("held", only(kFirstGroup));
  keys.release(keys.hold("released", only(kFirstGroup)));
  cache.tidy(256'000, 0, Instant(100s));
  EXPECT_EQ(keys.size(), 2);
  cache.give_up(Saving::kRecentRecords, 1, Instant(101s));
  EXPECT_EQ(keys.size(), 1);
}

}  // namespace
}  // namespace kestrel::core
