// A field's list of words, in reports and in pages.
#include <gtest/gtest.h>

#include "base/record/limits.h"
#include "format/page_codec/words.h"
#include "format/page_training/page_trainer.h"
#include "format/page_training/test_prose.h"
#include "format/report_codec/change_codec.h"

namespace kestrel::report_codec {
namespace {

using page_training::made_up_prose;
using page_training::pages_of_prose;
using page_training::words_of;

class FieldWordsTest : public testing::Test {
 protected:
  FieldWordsTest() { listed.fields[2].words = {true, words_of(pages_of_prose(40)).list}; }

  static Changes setting(std::size_t count, const std::function<std::string()>& text) {
    Changes changes;
    for (RecordId id = 0; id < count; ++id) changes.edits.push_back({id, 2, false, text()});
    return changes;
  }
  static Changes decoded(const Schema& schema, ByteView bytes) {
    Changes changes;
    decode_changes(schema, bytes, changes);
    return changes;
  }
  static std::size_t checked_bytes(const Schema& schema, const Changes& changes) {
    const Bytes bytes = encode_changes(schema, changes);
    EXPECT_TRUE(decoded(schema, bytes) == changes);
    return bytes.size();
  }
  static std::size_t page_bytes(const Schema& schema, std::uint64_t language, std::size_t model_bytes) {
    const std::vector<Column> pages = pages_of_prose(30, language);
    std::vector<ColumnRefs> sample;
    for (const Column& page : pages) sample.push_back({&page});
    const page_codec::PageCodec codec = page_training::train_page_codec(
        schema.fields_of(2), sample, page_training::DecodeBudget::kRelaxed, model_bytes);
    const Column fresh = pages_of_prose(1, language).front();
    const Bytes coded = codec.encode({&fresh});
    std::vector<Column> back;
    codec.decode(coded, back);
    for (std::size_t slot = 0; slot < fresh.size(); ++slot) EXPECT_EQ(back[0].text(slot), fresh.text(slot));
    return coded.size();
  }

  const Schema plain{.fields = {{"key"}, {"bid", FieldType::kInt}, {"story"}}, .groups = {{0}, {1}, {2}}};
  Schema listed = plain;
  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
};

TEST_F(FieldWordsTest, CutReportsOfProseToAThird) {
  const Changes changes = setting(200, [&] { return made_up_prose(random); });
  EXPECT_LT(3 * checked_bytes(listed, changes), checked_bytes(plain, changes));
}

TEST_F(FieldWordsTest, KeepEverySpaceAndStrayByte) {
  const auto mangled = [&] {
    std::string text = made_up_prose(random);
    const std::size_t at = random() % (text.size() + 1);
    if (random() % 3 == 0) return text.erase(at, random() % 12);
    const char stray = random() % 2 == 0 ? " 1.,(&"[random() % 7] : static_cast<char>(random());
    return text.insert(at, random() % 8 == 0 ? 40 : 1, stray);
  };
  for (int round = 0; round < 100; ++round) {
    Changes changes = setting(100, mangled);
    std::erase_if(changes.edits, [](const Edit& edit) { return edit.value == Value(""); });
    ASSERT_LT(checked_bytes(listed, changes), checked_bytes(plain, changes));
  }
}

TEST_F(FieldWordsTest, CodeTheLongestTexts) {
  checked_bytes(listed, setting(200, [&] {
                  std::string text;
                  while (text.size() < kMaxRecordBytes) text += made_up_prose(random) + " ";
                  return text.substr(0, kMaxRecordBytes);
                }));
}

TEST_F(FieldWordsTest, CostOneBitWhereTheyDoNotSuit) {
  const std::string same = made_up_prose(random);
  for (const Changes& changes : {setting(200, [&] { return made_up_prose(random, 1); }),
                                 setting(200, [&] { return std::string(same); })})
    EXPECT_LE(checked_bytes(listed, changes), checked_bytes(plain, changes) + 1);
}

TEST_F(FieldWordsTest, LetAReaderPassOverOtherRecords) {
  const Changes changes = setting(100, [&] { return made_up_prose(random) + " #7"; });
  const Bytes bytes = encode_changes(listed, changes);
  for (const Edit& edit : changes.edits) {
    std::vector<Edit> found;
    CodedChanges(listed, bytes).read_edits(found, {nullptr, [&](RecordId id) { return id == edit.id; }});
    EXPECT_TRUE(found == std::vector{edit});
  }
}

TEST_F(FieldWordsTest, MustHaveComeBeforeAReportIsRead) {
  const Bytes bytes = encode_changes(listed, setting(9, [&] { return made_up_prose(random); }));
  for (std::size_t size = 1; size < bytes.size(); ++size)
    EXPECT_THROW(decoded(listed, ByteView(bytes).first(size)), FormatError);
  listed.fields[2].words.list = nullptr;
  EXPECT_THROW(decoded(listed, bytes), FormatError);
}

TEST_F(FieldWordsTest, AreTheSameFromTheAirAndFromAStoredSchema) {
  const Changes changes = setting(2000, [&] { return made_up_prose(random); });
  const Bytes report = encode_changes(listed, changes);
  Bytes stored;
  Writer out(stored);
  write_schema(out, listed);
  Reader in(stored);
  Schema other = read_schema(in);
  EXPECT_TRUE(decoded(other, report) == changes);
  other.fields[2].words.list = std::make_shared<WordList>(
      page_codec::read_field_words(page_codec::write_field_words(listed.fields[2].words.known())));
  EXPECT_TRUE(decoded(other, report) == changes);
}

TEST_F(FieldWordsTest, AreRefusedInTheFirstGroup) {
  listed.groups = {{0}, {2}, {1}};
  EXPECT_THROW(check_schema(listed), InputError);
}

TEST_F(FieldWordsTest, FitTheirAirAndAreNotFoundInNoise) {
  const page_training::LearnedWords few = words_of(pages_of_prose(40), 5500);
  ASSERT_TRUE(few.list);
  EXPECT_LE(page_codec::write_field_words(*few.list).size(), 5500U);
  EXPECT_LT(few.list->words.size(), listed.fields[2].words.known().words.size());
  std::vector<Column> noise(20, Column(true));
  for (Column& page : noise) {
    for (std::size_t slot = 0; slot < 100; ++slot) page.set(slot, std::to_string(random()));
  }
  EXPECT_FALSE(words_of(noise).list);
}

TEST_F(FieldWordsTest, ShortenPagesUntilTheTextsDriftAway) {
  EXPECT_LT(2 * page_bytes(listed, 0, 1000), page_bytes(plain, 0, 1000));
  EXPECT_LT(page_bytes(listed, 1, 20'000), page_bytes(plain, 1, 20'000) * 21 / 20);
}

}  // namespace
}  // namespace kestrel::report_codec
