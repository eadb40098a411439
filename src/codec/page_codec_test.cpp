#include "codec/page_codec.h"

#include <gtest/gtest.h>

#include "codec/test_support.h"

namespace kestrel {
namespace {

const std::vector<Field> kFields = {{"name", FieldType::kText}, {"price", FieldType::kDecimal}};

std::vector<Column> some_page(std::size_t rows) {
  std::vector<Column> columns = {Column(true), Column(false)};
  for (Column& column : columns) column.grow(rows);
  for (std::size_t row = 0; row < rows; ++row) {
    if (row % 7 != 3) columns[0].set(row, std::string(row % 5, 'a'));
    if (row % 4 != 1) columns[1].set(row, static_cast<std::int64_t>(row * 0x9E3779B97F4A7C15U));
  }
  return columns;
}

TEST(PageCodec, RoundTripsEverySize) {
  const PageCodec codec = PageCodec::train(kFields, {}, DecodeBudget::kRelaxed, 1000);
  const PageCodec parsed = PageCodec::parse(kFields, codec.serialize());
  std::vector<Column> decoded;
  for (std::size_t rows = 0; rows <= kSlotsPerPage; ++rows) {
    const std::vector<Column> page = some_page(rows);
    parsed.decode(codec.encode({page.data(), &page[1]}), decoded);
    ASSERT_EQ(decoded, page);
  }
}

TEST(PageCodec, DamagedPagesAreRefusedOrWellFormed) {
  const PageCodec codec = PageCodec::train(kFields, {}, DecodeBudget::kRelaxed, 1000);
  const std::vector<Column> page = some_page(40);
  std::vector<Column> decoded;
  std::size_t refused = 0;
  for (const Bytes& bytes : damaged_copies(codec.encode({page.data(), &page[1]}), 2000)) {
    try {
      codec.decode(bytes, decoded);
      ASSERT_EQ(decoded[0].size(), decoded[1].size());
    } catch (const FormatError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace kestrel
