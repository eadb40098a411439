#include "format/live_code/packing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "format/live_code/table.h"

namespace kestrel::live_code {
namespace {

Cell cell_for(FieldIndex field, bool textual, const std::vector<Value>& values) {
  Column column(textual);
  std::vector<SampledValue> sample;
  for (const Value& value : values) {
    column.set(sample.size(), value);
    sample.push_back({&column, sample.size()});
  }
  return fit_cell(field, sample);
}

struct PackedValues {
  Bytes bytes;
  bool fits = false;
};

PackedValues pack_values(const Packing& packing, const std::vector<Value>& values) {
  std::vector<Column> columns;
  for (const Cell& cell : packing.cells()) columns.emplace_back(cell.alphabet.has_value());
  ColumnRefs refs;
  for (Column& column : columns) {
    column.set(0, values[refs.size()]);
    refs.push_back(&column);
  }
  PackedValues packed{Bytes(packing.record_bytes())};
  packed.fits = packing.pack(refs, 0, packed.bytes);
  return packed;
}

std::string random_text(std::mt19937_64& random, std::size_t length, std::size_t letters) {
  std::string text(length, 0);
  for (char& letter : text) letter = static_cast<char>('a' + random() % letters);
  return text;
}

TEST(Packing, TakesNoMoreBitsThanTheSampleNeeds) {
  EXPECT_EQ(cell_for(1, false, {1000, 1255}).bits(), 8U);
  EXPECT_EQ(cell_for(1, false, {7, 7}).bits(), 0U);
  EXPECT_EQ(cell_for(1, false, {INT64_MIN, INT64_MAX, Value()}).bits(), 65U);
  EXPECT_EQ(cell_for(1, true, {"0123456789abcdef", "0000000000000000"}).bits(), 64U);
}

TEST(Packing, GivesBackEveryRecordOrSaysThatItHasSpilled) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  std::size_t spills = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const std::size_t letters = 1 + random() % 256;
    const std::size_t shift = random() % 64;
    const auto draw = [&]() -> std::vector<Value> {
      std::vector<Value> values{static_cast<std::int64_t>(random()) >> shift,
                                random_text(random, random() % 40, letters)};
      if (random() % 8 == 0) values[random() % 2] = Value();
      return values;
    };
    const std::vector<Value> first = draw();
    const std::vector<Value> second = draw();
    Bytes written;
    Writer out(written);
    Packing({cell_for(1, false, {first[0], second[0]}), cell_for(2, true, {first[1], second[1]})}).write(out);
    Reader in(written);
    const Packing packing = Packing::read(in);
    for (const std::vector<Value>& values : {first, second, std::vector<Value>(2)})
      ASSERT_EQ(packing.unpack(pack_values(packing, values).bytes), values);
    const std::vector<Value> other = draw();
    const auto [bytes, fits] = pack_values(packing, other);
    ASSERT_EQ(packing.unpack(bytes), fits ? std::optional(other) : std::nullopt);
    spills += fits ? 0 : 1;
  }
  EXPECT_GT(spills, 100U);
  EXPECT_LT(spills, 1990U);
}

TEST(Packing, AMaskChangesThePackedBitsAlikeWhetherOrNotItsTextFits) {
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (int trial = 0; trial < 2000; ++trial) {
    const std::size_t letters = 2 + random() % 20;
    const Packing packing({cell_for(1, false, {0, 5}), cell_for(2, true, {random_text(random, 300, letters)}),
                           cell_for(3, false, {0, 99})});
    const Alphabet& alphabet = packing.cells()[1].alphabet.value();
    const std::size_t length = 290 + random() % 20;
    const std::string before = random_text(random, length, letters);
    const std::string after = random_text(random, length, letters);
    Bytes change;
    ASSERT_EQ(packing.effect_of({0, 2, true, alphabet.mask(before, after)}, change), Packing::Effect::kKnown);
    std::ranges::transform(change, pack_values(packing, {3, before, 50}).bytes, change.begin(),
                           std::bit_xor());
    ASSERT_EQ(change, pack_values(packing, {3, after, 50}).bytes);
  }
}

TEST(Packing, AnyOtherEditOfItsFieldsHasAnUnknownEffect) {
  const Packing packing({cell_for(1, false, {0, 5}), cell_for(2, true, {"abcd"})});
  const Alphabet other = cell_for(2, true, {"abce"}).alphabet.value();
  const std::string like_a_mask = packing.cells()[1].alphabet.value().mask("abca", "bbca");
  Bytes change;
  for (const Edit& edit : {Edit{0, 1, true, 1}, Edit{0, 2, false, like_a_mask}, Edit{0, kEveryField},
                           Edit{0, 2, true, other.mask("abca", "bbca")}})
    EXPECT_EQ(packing.effect_of(edit, change), Packing::Effect::kUnknown);
  EXPECT_EQ(packing.effect_of({0, 3, true, 1}, change), Packing::Effect::kNone);
}

TEST(Table, GivesEachOfItsSlotsAPlaceOfItsOwn) {
  const std::vector<std::uint16_t> slots{0, 208, 208, 0, 0, 256, 1, 77, 0};
  const Table table(only(2), Packing({cell_for(1, false, {0, 999})}), slots, 7, {16, 8});
  EXPECT_EQ(table.stripes(), 7U);
  std::uint32_t position = 0;
  for (RecordId id = 0; page_of(id) < 12; ++id) {
    const std::optional<Table::Place> place = table.place_of(id);
    ASSERT_EQ(place.has_value(), page_of(id) < slots.size() && slot_of(id) < slots[page_of(id)]);
    if (!place) continue;
    ASSERT_EQ(table.position_of(*place), position);
    ASSERT_EQ(table.id_at(position++), id);
  }
  EXPECT_EQ(table.positions(), position);
  EXPECT_FALSE(table.place_of(table.id_at(position)));
}

TEST(Table, ADamagedLayoutIsRefusedOrSound) {
  const std::vector<std::uint16_t> slots{208, 208, 5};
  const Table table(only(2), Packing({cell_for(1, true, {"abc"})}), slots, 7, {16, 8});
  std::size_t refused = 0;
  for (std::size_t bit = 0; bit < 8 * table.bytes().size(); ++bit) {
    Bytes bytes = table.bytes();
    bytes[bit / 8] ^= 1U << bit % 8;
    try {
      const Table damaged(bytes);
      EXPECT_NE(damaged.name(), table.name());
      EXPECT_TRUE(damaged.place_of(damaged.id_at(damaged.positions() - 1)));
    } catch (const FormatError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace kestrel::live_code
