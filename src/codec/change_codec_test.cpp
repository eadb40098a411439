#include "codec/change_codec.h"

#include <gtest/gtest.h>

#include "codec/test_support.h"

namespace kestrel {
namespace {

Schema some_schema() {
  return {.fields = {{"key", FieldType::kText}, {"price", FieldType::kDecimal}, {"name", FieldType::kText}},
          .groups = {{0}, {1, 2}}};
}

Changes some_changes() {
  return {.rebounds = {{3, Rebound::Kind::kResized, {"A", "M"}}, {9, Rebound::Kind::kOpened, {"M", {}}}},
          .removals = {770, 771},
          .listings = {{2304, {"MSFT", std::int64_t{-5}, "Microsoft"}}, {2305, {"N", Value(), ""}}},
          .edits = {{1, 1, false, INT64_MIN}, {1, 2, false, "x"}, {7, 1, false, Value()}}};
}

TEST(ChangeCodec, NoChangesTakeNoBytes) {
  EXPECT_TRUE(encode_changes(some_schema(), {}).empty());
  Changes decoded = some_changes();
  decode_changes(some_schema(), {}, decoded);
  EXPECT_EQ(decoded, Changes());
}

TEST(ChangeCodec, RoundTripsEveryKindOfChange) {
  Changes decoded;
  decode_changes(some_schema(), encode_changes(some_schema(), some_changes()), decoded);
  EXPECT_EQ(decoded, some_changes());
}

TEST(ChangeCodec, DamagedBytesAreRefusedOrWellFormed) {
  std::size_t refused = 0;
  for (const Bytes& bytes : damaged_copies(encode_changes(some_schema(), some_changes()), 5000)) {
    Changes decoded;
    try {
      decode_changes(some_schema(), bytes, decoded);
    } catch (const FormatError&) {
      ++refused;
      continue;
    }
    ASSERT_TRUE(std::ranges::is_sorted(decoded.edits, {}, &Edit::id));
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace kestrel
