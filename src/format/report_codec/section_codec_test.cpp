#include "format/report_codec/section_codec.h"

#include <gmock/gmock.h>

#include "base/record/limits.h"
#include "format/report_codec/stored_samples.h"
#include "format/report_codec/undo_codec.h"

namespace kestrel::report_codec {
namespace {

using testing::ElementsAre;

constexpr FieldIndex kBid = 1;
constexpr FieldIndex kName = 2;
constexpr GroupIndex kNames = 2;

class Sections : public testing::Test {
 public:
  [[nodiscard]] BySection<Bytes> encode(const ForEach& for_each = nullptr) const {
    return encode_sections(schema, layout, {.version = 9}, changes, replaced, for_each);
  }

  [[nodiscard]] std::vector<Changes> pieces(Section section) const {
    const Bytes body = encode()[section];
    SectionReader reader(section, body);
    std::vector<Changes> all;
    for (Piece piece; reader.next(piece);) {
      decode_changes(schema, piece.coded, all.emplace_back());
      each_slot_edit(all.back(), [&](const Edit& edit) {
        EXPECT_TRUE(edit.id >= piece.first && edit.id <= piece.last);
        EXPECT_NE(piece.groups & layout.touched_by({&edit, 1}), 0U);
      });
    }
    return all;
  }

  /// Several megabytes, old and new.
  void rename_many() {
    for (RecordId id = 0; id < 500; ++id) {
      std::string name;
      for (std::size_t number = id; name.size() < 8000; number = number * 31 % 1'000'003 + 1)
        name += std::to_string(number);
      changes.edits.push_back({id, kName, false, name});
      replaced.edited.emplace_back(name.substr(1));
    }
  }

  const Schema schema{
      .fields = {{"key", FieldType::kText}, {"bid", FieldType::kInt}, {"name", FieldType::kText}},
      .groups = {{kKeyField}, {kBid}, {kName}}};
  const Layout layout{schema};
  Changes changes;
  Replaced replaced;
};

TEST_F(Sections, ACutLeavesJustTheChunksThatAreNeededAndAllThatHappensToKeys) {
  constexpr RecordId kRecords = 1000;
  changes = {.removals = {5000}, .listings = {{5001, {"B", 20, "Bee"}}}};
  replaced.removed = {{"A", 10}};
  for (RecordId id = 0; id < 3 * kRecords; id += 3) {
    changes.edits.push_back({id, kBid, false, std::int64_t{id} * id % 977});
    changes.edits.push_back({id, kName, false, "Name " + std::to_string(id % 700)});
    replaced.edited.insert(replaced.edited.end(), {std::int64_t{id}, "Old"});
  }
  const auto edits_in = [&](Section section, ByteView body) {
    std::vector<Edit> edits;
    SectionReader reader(section, body);
    Changes some;
    for (Piece piece; reader.next(piece);
         each_slot_edit(some, [&](const Edit& edit) { edits.push_back(edit); }))
      decode_changes(schema, piece.coded, some);
    return edits;
  };
  for (const Section section : kSections) {
    Bytes body = encode()[section];
    std::vector<Edit> expected = edits_in(section, body);
    for (const RecordId divisor : {7, 3, 2, 1}) {
      // The last chunk is short, and stays throughout.
      const auto goes = [&](RecordId id) { return id / 96 < kRecords / 32 && id / 96 % divisor == 0; };
      const std::size_t before = body.size();
      body = cut_section(schema, section, body, [&](auto ids, GroupSet) { return !goes(ids.front()); });
      std::erase_if(expected, [&](const Edit& edit) { return goes(edit.id); });
      EXPECT_EQ(edits_in(section, body), expected) << divisor;
      EXPECT_LT(body.size(), before);
    }
    body = cut_section(schema, section, body, [](auto, GroupSet) { return false; });
    EXPECT_EQ(edits_in(section, body).size(), section == kFirstSection ? 4 : 2);
  }
}

TEST_F(Sections, EachHaveTheirOwnFieldsAndEveryRemoval) {
  changes = {
      .removals = {1}, .listings = {{2, {"B", 20, "Bee"}}}, .edits = {{3, kBid}, {3, kName, false, "New"}}};
  replaced = {.removed = {{"A", 10}}, .edited = {30, "Old"}};
  EXPECT_THAT(pieces(kFirstSection),
              ElementsAre(Changes{.removals = {1}, .listings = {{2, {"B", 20}}}, .edits = {{3, kBid}}}));
  EXPECT_THAT(pieces(kOtherSection),
              ElementsAre(Changes{.removals = {1, 2},
                                  .edits = {{2, kName, false, "Bee"}, {3, kName, false, "New"}}}));
  const Bytes first = encode()[kFirstSection];
  EXPECT_EQ(SectionReader(kFirstSection, first).heading().version, 9U);
}

TEST_F(Sections, WithoutGroupsStillEmptySlotsForTheGroupsToCome) {
  const Schema narrow{.fields = {schema.fields[kKeyField], schema.fields[kBid]},
                      .groups = {{kKeyField}, {kBid}}};
  changes = {.removals = {1}, .listings = {{2, {"B", 20}}}};
  replaced = {.removed = {{"A", 10}}};
  const Bytes body = encode_sections(narrow, Layout(narrow), {}, changes, replaced)[kOtherSection];
  Piece piece;
  ASSERT_TRUE(SectionReader(kOtherSection, body).next(piece));
  EXPECT_NE(piece.groups & only(kNames), 0U);
  Changes heard;
  decode_changes(schema, piece.coded, heard);
  EXPECT_EQ(heard, (Changes{.removals = {1, 2}}));
}

TEST_F(Sections, CutALargeReportIntoPiecesWhicheverIsCodedFirst) {
  rename_many();
  std::vector<Edit> edits;
  for (const Changes& piece : pieces(kOtherSection)) {
    EXPECT_LT(piece.edits.size(), changes.edits.size() / 2);
    std::ranges::copy(piece.edits, std::back_inserter(edits));
  }
  EXPECT_TRUE(edits == changes.edits);
  EXPECT_TRUE(encode() == encode([](std::size_t count, const auto& task) {
                while (count > 0) task(--count);
              }));
}

TEST_F(Sections, AirAsTheyWereLoggedAndJoinToTheChangesAgain) {
  rename_many();
  changes.range_changes = {{4, RangeChange::Kind::kOpened, {"B"}}};
  changes.removals = {600, 1025};
  changes.listings = {{1024, {"B", 20, "Bee"}}, {1025, {"C", Value(), "Sea"}}, {1026, {"D", 40}}};
  changes.edits.insert(changes.edits.begin() + 1, {1, kBid});
  replaced.edited.insert(replaced.edited.begin() + 1, 5);
  const Commit commit{.version = 9, .changes = encode_report(schema, changes, replaced.edited)};

  const BySection<Bytes> aired = encode_sections(schema, layout, commit, {}, {});
  EXPECT_TRUE(aired == encode());
  EXPECT_NEAR(aired[kFirstSection].size() + aired[kOtherSection].size(), commit.changes.size(), 20);
  Changes joined;
  decode_report(schema, commit.changes, joined);
  EXPECT_TRUE(joined == changes);
}

TEST_F(Sections, AreCodedAfreshFromWhatAnEarlierReleaseLogged) {
  const Schema old_schema = stored::schema();
  const Layout old_layout(old_schema);
  Changes absolute = stored::changes();
  for (Edit& edit : absolute.edits) {
    replaced.edited.push_back(std::exchange(edit.relative, false) ? Value(std::int64_t{0}) : Value());
  }
  const auto aired = encode_sections(old_schema, old_layout, {.version = 9}, absolute, replaced);
  for (const auto& [logged, expected] :
       {std::pair(stored::plain(), stored::changes()), {stored::in_sections(), absolute}}) {
    const Commit commit{.version = 9, .changes = logged};
    decode_report(old_schema, commit.changes, changes);
    EXPECT_EQ(changes, expected);
    EXPECT_EQ(encode_sections(old_schema, old_layout, commit, changes, replaced), aired);
  }
}

TEST_F(Sections, InTheLogAreRefusedInALaterCodingOrOutOfOrder) {
  Bytes report = encode_report(schema, {.edits = {{3, kName, false, "New"}}}, std::vector<Value>(1));
  Bytes twice = report;
  twice.insert(twice.end(), report.begin() + 3, report.end());
  EXPECT_THROW(decode_report(schema, twice, changes), FormatError);
  ++report[1];
  EXPECT_THROW(decode_report(schema, report, changes), NewerFormat);
}

TEST_F(Sections, OfALaterCodingAreToldFromDamage) {
  Bytes body = encode()[kOtherSection];
  ++body.front();
  EXPECT_THROW(SectionReader(kOtherSection, body), NewerFormat);
}

TEST_F(Sections, OldValuesPutBackRemovedMovedAndEditedRecords) {
  changes = {.removals = {1, 2},
             .listings = {{2, {"N"}}, {300, {"B", 20}}},
             .edits = {{3, kBid, false, 5}, {4, kBid, true, 5}}};
  replaced = {.removed = {{"A", 10, "Ay"}, {"B", 20}}, .edited = {30, 40}};
  const std::vector<Undo> undo = undo_of(layout, {changes, replaced}, layout.all_groups());
  const auto on_air = [&](GroupIndex group) {
    return decode_undo(schema, group, encode_undo(schema, group, undo[group]).at(0));
  };
  EXPECT_THAT(on_air(kKeyGroup).keys, ElementsAre(KeyUndo{"A", 1}, KeyUndo{"B", 2}, KeyUndo{"N"}));
  EXPECT_THAT(on_air(kFirstGroup).edits,
              ElementsAre(Edit{1, kBid, false, 10}, Edit{2, kBid, false, 20}, Edit{3, kBid, false, 30}));
  EXPECT_THAT(on_air(kNames).edits, ElementsAre(Edit{1, kName, false, "Ay"}));
  const std::vector<Undo> implied = undo_of(layout, {changes, replaced}, layout.all_groups(), true);
  EXPECT_THAT(implied[kNames].edits, ElementsAre(Edit{2, kName}));
  EXPECT_THAT(implied[kFirstGroup].edits, ElementsAre(Edit{4, kBid, false, 40}, Edit{300, kBid}));
}

TEST_F(Sections, OldValuesComeInPartsThatFitAFrame) {
  rename_many();
  std::vector<Value> names;
  for (const Bytes& part :
       encode_undo(schema, kNames, undo_of(layout, {changes, replaced}, only(kNames))[kNames])) {
    EXPECT_LE(part.size(), kMaxCodedPageBytes);
    for (const Edit& edit : decode_undo(schema, kNames, part).edits) names.push_back(edit.value);
  }
  EXPECT_TRUE(names == replaced.edited);
}

TEST_F(Sections, OldKeysOfASeriesTakeAFewBytesEachInPartsThatDecodeAlone) {
  Undo series;
  for (RecordId number = 0; number < 10'000; ++number)
    series.keys.push_back({"OPT:ACME:2027-03-19:" + std::to_string(100'000 + number), 2'000'000 - number});
  const std::vector<Bytes> parts = encode_undo(schema, kKeyGroup, series);
  std::vector<KeyUndo> keys;
  std::size_t bytes = 0;
  for (const Bytes& part : parts) {
    std::ranges::move(decode_undo(schema, kKeyGroup, part).keys, std::back_inserter(keys));
    bytes += part.size();
  }
  EXPECT_GT(parts.size(), 1U);
  EXPECT_TRUE(keys == series.keys);
  EXPECT_LT(bytes, 5 * keys.size());
}

TEST_F(Sections, AnOldKeyThatSharesTooMuchOrHasNoSuchIdIsRefused) {
  EXPECT_THROW(decode_undo(schema, kKeyGroup, Bytes{0, 1, 'A', 0, 2, 1, 'B', 0}), FormatError);
  EXPECT_THROW(decode_undo(schema, kKeyGroup, Bytes{0, 1, 'A', 2}), FormatError);
}

TEST_F(Sections, AnOldValueThatIsADifferenceIsRefused) {
  EXPECT_THROW(decode_undo(schema, kFirstGroup, encode_changes(schema, {.edits = {{3, kBid, true, 5}}})),
               FormatError);
}

}  // namespace
}  // namespace kestrel::report_codec
