#include "format/report_codec/forms.h"

#include <gtest/gtest.h>

#include <random>

#include "format/bits/test_support.h"
#include "format/report_codec/section_codec.h"

namespace kestrel::report_codec {
namespace {

class EditForms : public testing::Test {
 public:
  static constexpr FieldIndex kNumber = 1;
  static constexpr FieldIndex kText = 2;
  static constexpr RecordId kCount = 200;

  std::string drawn(std::size_t length, std::string_view letters = "BCDFGHJKLMNPQRSTVWXZ") {
    std::string text;
    while (text.size() < length) text += letters[random_() % letters.size()];
    return text;
  }

  void edit(RecordId id, FieldIndex field, Value old, Value value) {
    changes.edits.push_back({id, field, false, std::move(value)});
    previous.push_back(std::move(old));
  }

  /// How many of a field's edits air in a form that can be undone. Each must give its value.
  std::size_t reversible(FieldIndex field, const Forms& forms = {}) {
    report = encode_report(schema, changes, previous, nullptr, forms);
    Changes aired;
    decode_report(schema, report, aired);
    std::vector<Value> values = previous;
    for (std::size_t at = 0; at < values.size(); ++at) {
      aired.edits.at(at).apply_to(values[at]);
      EXPECT_EQ(values[at], changes.edits[at].value);
    }
    return std::ranges::count_if(aired.edits,
                                 [&](const Edit& each) { return each.field == field && each.relative; });
  }

  const Schema schema{
      .fields = {{"key", FieldType::kText}, {"time", FieldType::kInt}, {"note", FieldType::kText}},
      .groups = {{kKeyField}, {kNumber, kText}}};
  Changes changes;
  std::vector<Value> previous;
  Bytes report;

 private:
  std::mt19937 random_{1};  // NOLINT(cert-*): tests must repeat
};

TEST_F(EditForms, NumbersAreDifferencesEvenWhereValuesWouldBeShorter) {
  for (RecordId id = 0; id < kCount; ++id) edit(id, kNumber, id * id * id % 1009, 5000);
  EXPECT_EQ(reversible(kNumber), kCount);
  EXPECT_EQ(reversible(kNumber, {.shortest = true}), 0);
}

TEST_F(EditForms, RandomTextsOfOneLengthAreMasksThatCostNoMoreThanTheirValues) {
  for (RecordId id = 0; id < kCount; ++id) edit(id, kText, drawn(26), drawn(26));
  ASSERT_EQ(reversible(kText, {.whole = only(kFirstGroup)}), 0);
  const std::size_t whole = report.size();
  EXPECT_EQ(reversible(kText), kCount);
  EXPECT_LE(report.size(), whole);
  EXPECT_EQ(reversible(kText, {.shortest = true}), kCount);
}

TEST_F(EditForms, CellsThatGainLoseOrResizeAValueStayWholeBesideMasks) {
  edit(0, kText, {}, drawn(5));
  edit(1, kText, drawn(5), {});
  edit(2, kText, drawn(5), drawn(6));
  for (RecordId id = 3; id < kCount; ++id) edit(id, kText, drawn(id), drawn(id, "xyz"));
  EXPECT_EQ(reversible(kText), kCount - 3);
}

TEST_F(EditForms, TextsThatRepeatStayWholeButTheNumbersBesideThemAreDifferences) {
  const std::array texts{drawn(40), drawn(40)};
  for (RecordId id = 0; id < kCount; ++id) {
    edit(id, kNumber, id * id * id % 1009, 5000);
    edit(id, kText, texts[id % 2], texts[1 - id % 2]);
  }
  EXPECT_EQ(reversible(kText), 0);
  EXPECT_EQ(reversible(kNumber), kCount);
}

TEST_F(EditForms, AnyMaskCanBeReadWithoutTheOthers) {
  for (RecordId id = 0; id < kCount; ++id) edit(id, kText, drawn(5 + id % 9), drawn(5 + id % 9));
  decode_report(schema, encode_report(schema, changes, previous), changes);
  const Bytes coded = encode_changes(schema, changes);
  for (const Edit& expected : changes.edits) {
    std::vector<Edit> found;
    CodedChanges(schema, coded).read_edits(found, {.wants = [&](RecordId id) { return id == expected.id; }});
    ASSERT_TRUE(expected.relative && found == std::vector{expected});
  }
}

TEST_F(EditForms, DamagedMasksAreRefusedOrKeepTheLength) {
  for (RecordId id = 0; id < 8; ++id) edit(id, kText, drawn(10), drawn(10));
  ASSERT_EQ(reversible(kText), 8);
  std::size_t refused = 0;
  for (const Bytes& bytes : bits::damaged_copies(report, 5000)) {
    try {
      decode_report(schema, bytes, changes);
      for (const Edit& each : changes.edits) {
        Value value = previous.front();
        if (each.relative) each.apply_to(value);
        ASSERT_EQ(std::get<std::string>(value).size(), 10);
      }
    } catch (const std::runtime_error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace kestrel::report_codec
