#include "server/broadcast/models.h"

#include <gtest/gtest.h>

#include <random>

#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace store_testing;

constexpr GroupIndex kNames = 2;
constexpr std::size_t kModelBytes = 60'000;

/// Its names come from a list that is too long to be learned from a few pages.
store::Store listed_names() {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  std::vector<std::string> names(1500);
  for (std::string& name : names) name = fmt::format("{:x}", random());
  for (std::size_t number = 0; number < 40'000; ++number)
    builder.add({numbered_key(number), std::int64_t{1}, Value(), names[random() % names.size()]});
  return builder.finish();
}

TEST(Models, AreRoughAtFirstAndImprovedAsSoonAsTheServerSends) {
  const store::Store store = listed_names();
  Models models(store, [](const auto& job) { job(); });
  const Instant now(std::chrono::hours(1));
  ASSERT_TRUE(models.maintain(now, false, {}, kModelBytes));
  EXPECT_EQ(models.count(), store.schema().groups.size());
  EXPECT_FALSE(models.maintain(now, false, {}, kModelBytes)) << "a standby adopts the sender's";
  EXPECT_TRUE(models.maintain(now, true, {}, kModelBytes));
  EXPECT_GT(models.of(kNames).saving, 0);
  EXPECT_FALSE(models.maintain(now, true, {}, kModelBytes));
}

}  // namespace
}  // namespace kestrel::broadcast
