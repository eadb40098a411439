#include "format/page_codec/page_codec.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/record/limits.h"
#include "format/bits/test_support.h"
#include "format/page_training/page_trainer.h"
#include "format/page_training/sample_table.h"

namespace kestrel::page_training {
namespace {

using Page = std::vector<Column>;

ColumnRefs refs_of(const Page& page) {
  ColumnRefs refs;
  for (const Column& column : page) refs.push_back(&column);
  return refs;
}

page_codec::PageCodec train(std::size_t page_count, DecodeBudget budget, std::size_t max_bytes = 60'000) {
  SampleTable table(1);
  std::vector<Page> pages(page_count);
  std::vector<ColumnRefs> sample;
  for (Page& page : pages) sample.push_back(refs_of(page = table.next_page(160)));
  return train_page_codec(SampleTable::fields(), sample, budget, max_bytes);
}

const page_codec::PageCodec& trained() {
  static const page_codec::PageCodec kCodec = train(24, DecodeBudget::kRelaxed);
  return kCodec;
}

Page round_trip(const page_codec::PageCodec& codec, const Page& page) {
  Page decoded;
  codec.decode(codec.encode(refs_of(page)), decoded);
  return decoded;
}

bool is_well_formed(const Page& page) {
  return std::ranges::all_of(page, [&](const Column& column) {
    if (column.size() != page.front().size() || column.numbers.size() != column.size()) return false;
    if (!column.textual || column.size() == 0) return column.characters.empty();
    return std::ranges::is_sorted(column.numbers) && column.numbers.back() == std::ssize(column.characters);
  });
}

constexpr std::array kEveryVectors = {page_codec::Vectors::kNone, page_codec::Vectors::kPortable,
                                      page_codec::Vectors::kAvx2, page_codec::Vectors::kAvx512};

using Rows = std::vector<std::vector<Value>>;

/// Only the pages and slots of `wanted` count.
Rows read_rows(const page_codec::PageCodec& codec, std::vector<page_codec::WantedRow> wanted,
               std::size_t fields) {
  page_codec::FlatValues values;
  for (page_codec::WantedRow& row : wanted) row.first_cell = values.add(fields);
  codec.read_rows(wanted, values);
  Rows rows;
  for (const page_codec::WantedRow& row : wanted) rows.push_back(values.get(row.first_cell, fields));
  return rows;
}

std::vector<Value> row_of(const Page& page, std::size_t slot) {
  std::vector<Value> row;
  for (const Column& column : page) row.push_back(column.get(slot));
  return row;
}

/// Reads so many slots, some of them twice or past a page's end, with each set of instructions.
void expect_reads_agree(const page_codec::PageCodec& codec, const std::vector<Page>& pages,
                        std::size_t count) {
  std::vector<Bytes> coded;
  for (const Page& page : pages)
    coded.push_back(codec.encode(refs_of(page), page.front().textual ? page.data() : nullptr));
  std::vector<Page> decoded(pages.size());
  codec.decode(std::vector<ByteView>(coded.begin(), coded.end()), decoded);
  ASSERT_EQ(decoded, pages);
  std::minstd_rand random(count);
  std::vector<page_codec::WantedRow> wanted;
  Rows expected;
  for (std::size_t at = 0; wanted.size() < count; at = random() % 3 == 0 ? at : random() % pages.size()) {
    wanted.push_back({coded[at], random() % (pages[at].front().size() + 2)});
    expected.push_back(row_of(pages[at], wanted.back().slot));
  }
  for (const page_codec::Vectors vectors : kEveryVectors)
    ASSERT_EQ(read_rows(codec.with(vectors), wanted, pages.front().size()), expected)
        << static_cast<int>(vectors);
}

/// Returns how many of the pages were refused.
std::size_t decode_all(const page_codec::PageCodec& codec, const std::vector<Bytes>& pages) {
  std::size_t refused = 0;
  Page decoded;
  for (const Bytes& bytes : pages) {
    try {
      codec.decode(bytes, decoded);
      EXPECT_TRUE(is_well_formed(decoded));
    } catch (const FormatError&) {
      ++refused;
    }
  }
  return refused;
}

TEST(PageCodec, RoundTripsEverySizeWithEveryKindOfModel) {
  for (const page_codec::PageCodec& codec :
       {trained(), train(6, DecodeBudget::kInstant), train(1, DecodeBudget::kRelaxed),
        train(0, DecodeBudget::kRelaxed)}) {
    SampleTable table(2);
    for (std::size_t slots = 0; slots <= kSlotsPerPage; slots += slots < 40 ? 1 : 8) {
      const Page page = table.next_page(slots);
      ASSERT_EQ(round_trip(codec, page), page) << slots;
    }
  }
}

TEST(PageCodec, RoundTripsDataUnlikeTheSample) {
  SampleTable table(3);
  for (int round = 0; round < 300; ++round) {
    Page page = table.next_page(table.below(kSlotsPerPage) + 1);
    for (std::int64_t left = table.below(400); left > 0; --left) {
      Column& column = page[table.below(std::ssize(page))];
      column.set(table.below(std::ssize(column.present)), table.wild_value(column.textual));
    }
    ASSERT_EQ(round_trip(trained(), page), page) << round;
  }
}

TEST(PageCodec, LearnsFromDataWithoutPattern) {
  SampleTable table(4);
  const std::vector<Field> fields = {
      {"a", FieldType::kText}, {"b", FieldType::kInt}, {"c", FieldType::kBytes}};
  std::vector<Page> pages(12, {Column(true), Column(false), Column(true)});
  std::vector<ColumnRefs> sample;
  for (Page& page : pages) {
    for (std::size_t cell = 0; cell < 3 * kSlotsPerPage; ++cell) {
      page[cell % 3].set(cell / 3, table.wild_value(page[cell % 3].textual));
    }
    sample.push_back(refs_of(page));
  }
  sample.resize(6);
  const page_codec::PageCodec codec = train_page_codec(fields, sample, DecodeBudget::kRelaxed, 60'000);
  for (const Page& page : pages) ASSERT_EQ(round_trip(codec, page), page);
}

TEST(PageCodec, RoundTripsTheLongestText) {
  Page page = SampleTable(5).next_page(160);
  for (std::size_t field : {10, 11, 12}) page[field].set(field, std::string(kMaxRecordBytes, '0'));
  EXPECT_EQ(round_trip(trained(), page), page);
}

TEST(PageCodec, ReadsAnyNumberOfRowsSideBySideWithEverySetOfInstructions) {
  SampleTable table(6);
  std::vector<Page> pages(40);
  for (std::size_t wildness = 0; Page & page : pages) {
    page = table.next_page(table.below(kSlotsPerPage + 1));
    for (std::size_t left = wildness++ % 4 * page.front().size() / 2; left > 0; --left) {
      Column& column = page[table.below(std::ssize(page))];
      column.set(table.below(std::ssize(column.present)), table.wild_value(column.textual));
    }
  }
  for (const page_codec::PageCodec& codec :
       {trained(), train(6, DecodeBudget::kInstant), train(0, DecodeBudget::kRelaxed)}) {
    for (const std::size_t count : {0, 1, 9, 16, 20, 40, 64, 90, 500})
      expect_reads_agree(codec, pages, count);
  }
}

/// With every set of instructions, and so many pages in one call.
void expect_codings_agree(const page_codec::PageCodec& codec, std::span<const Page> pages) {
  std::vector<page_codec::PageToCode> batch;
  std::vector<Bytes> expected;
  for (const Page& page : pages) {
    batch.push_back({refs_of(page)});
    expected.push_back(codec.with(page_codec::Vectors::kNone).encode(refs_of(page)));
  }
  for (const page_codec::Vectors vectors : kEveryVectors) {
    ASSERT_EQ(codec.with(vectors).encode_all(batch), expected) << static_cast<int>(vectors);
    std::vector<Page> decoded(pages.size());
    codec.with(vectors).decode(std::vector<ByteView>(expected.begin(), expected.end()), decoded);
    ASSERT_TRUE(std::ranges::equal(decoded, pages)) << static_cast<int>(vectors);
  }
}

TEST(PageCodec, CodesAnyNumberOfPagesSideBySideAsItWouldEachAlone) {
  // Only pages with little text are coded side by side.
  for (const std::string_view texts : {"", "key venue", "name"}) {
    std::vector<std::size_t> chosen;
    std::vector<Field> fields;
    for (std::size_t field = 0; field < SampleTable::fields().size(); ++field) {
      const Field each = SampleTable::fields()[field];
      if (is_textual(each.type) && texts.find(each.name) == std::string_view::npos) continue;
      chosen.push_back(field);
      fields.push_back(each);
    }
    SampleTable table(22);
    std::vector<Page> pages(60);
    std::vector<ColumnRefs> sample;
    for (std::size_t count = 0; Page & page : pages) {
      const Page whole = table.next_page(table.below(kSlotsPerPage + 1));
      for (const std::size_t field : chosen) page.push_back(whole[field]);
      if (count < 20) sample.push_back(refs_of(page));
      for (std::size_t left = count++ / 20 * page.front().size(); left > 0; --left) {
        Column& column = page[table.below(std::ssize(page))];
        column.set(table.below(std::ssize(column.present)), table.wild_value(column.textual));
      }
    }
    const page_codec::PageCodec codec = train_page_codec(fields, sample, DecodeBudget::kRelaxed, 60'000);
    for (const std::size_t rows : {1, 17, 256}) {
      for (const std::size_t count : {0, 2, 12, 60})
        expect_codings_agree(codec.with_segment_rows(rows), std::span(pages).last(count));
    }
  }
}

TEST(PageCodec, ReadsTextsThatAreTooLongToDecodeSideBySide) {
  SampleTable table(21);
  std::vector<Page> pages(30);
  for (Page& page : pages) {
    page = table.next_page(20);
    for (std::size_t slot = 0; slot < 20; ++slot)
      page[10].set(slot, std::string(kMaxRecordBytes / 2 + slot, static_cast<char>('a' + slot)));
  }
  expect_reads_agree(trained(), pages, 70);
}

TEST(PageCodec, FindsTextsInAnyOrder) {
  for (const std::size_t field : {0, 11}) {
    SampleTable table(12);
    const std::vector<Column> pages = {table.next_page(256)[field], table.next_page(256)[field]};
    for (const std::vector<ColumnRefs>& sample : {std::vector<ColumnRefs>{{pages.data()}}, {}}) {
      const page_codec::PageCodec codec = train_page_codec({Field()}, sample, DecodeBudget::kInstant, 10'000);
      const std::array coded = {codec.encode({&pages[1]}), codec.encode({&pages[1]}, &pages[1])};
      std::vector<std::string> texts;
      for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
        const std::string text(pages[1].text(slot));
        texts.insert(texts.end(), {text, text + "~", "~" + text, text.substr(0, text.size() - 1) + "~"});
      }
      // Many texts that stand together on one page are found by a scan, and fewer share a search.
      for (const std::size_t together : {1, 6, 37, 64}) {
        std::vector<page_codec::WantedText> wanted;
        for (std::size_t at = 0; at < 2 * texts.size(); ++at)
          wanted.push_back({coded[(at / together + at / texts.size()) % 2], texts[at % texts.size()], 7});
        for (const page_codec::Vectors vectors : kEveryVectors) {
          codec.with(vectors).find_texts(wanted);
          for (std::size_t at = 0; at < wanted.size(); ++at) {
            const bool listed = at % 4 == 0 && !wanted[at].text.empty();
            ASSERT_EQ(wanted[at].slot, listed ? std::optional(at % texts.size() / 4) : std::nullopt);
          }
        }
      }
    }
  }
}

/// The same records, sorted by key, after which `strays` of them swap slots at random.
Page with_strays(const Page& page, std::size_t strays) {
  std::vector<std::size_t> sources(page.front().size());
  std::iota(sources.begin(), sources.end(), 0);
  std::ranges::stable_sort(sources, {}, [&](std::size_t slot) { return page.front().text(slot); });
  std::mt19937 random;
  for (std::size_t slot = 0; slot < strays; ++slot)
    std::swap(sources[slot], sources[random() % sources.size()]);
  Page moved = SampleTable(0).next_page(0);
  for (std::size_t slot = 0; slot < sources.size(); ++slot) {
    for (std::size_t field = 0; field < page.size(); ++field)
      moved[field].set(slot, page[field].get(sources[slot]));
  }
  return moved;
}

TEST(PageCodec, SlotsOutOfKeyOrderCostLessThanAByteEach) {
  const Page page = SampleTable(13).next_page(200);
  const auto size_with = [&](std::size_t strays) {
    const Page moved = with_strays(page, strays);
    return trained().encode(refs_of(moved), moved.data()).size();
  };
  EXPECT_LT(size_with(200), size_with(0) + 180);
  EXPECT_LT(size_with(5), size_with(0) + 35);
}

TEST(PageCodec, APageThatIsCodedAgainWithoutItsKeysKeepsItsSize) {
  const Page sorted = with_strays(SampleTable(19).next_page(200), 0);
  Page page = with_strays(sorted, 200);
  const Bytes earlier = train(2, DecodeBudget::kInstant).encode(refs_of(page), page.data());
  for (Column& column : page) {
    column.set(200, column.get(7));
    column.set(7, {});
  }
  const auto encode_again = [&](const Page& edited) {
    return trained().encode_all({{{refs_of(edited), nullptr, earlier}}}).front();
  };
  const Bytes again = encode_again(page);
  Page decoded;
  trained().decode(again, decoded);
  EXPECT_EQ(decoded, page);
  EXPECT_LT(again.size(), trained().encode(refs_of(page), page.data()).size() + 30);
  EXPECT_LT(again.size() + 300, trained().encode(refs_of(page)).size());
  EXPECT_EQ(encode_again(sorted), trained().encode(refs_of(sorted))) << "the slots have since been sorted";
}

TEST(PageCodec, DecodesAnyRowsThatWereCodedInKeyOrder) {
  for (const page_codec::PageCodec& codec : {trained(), train(6, DecodeBudget::kInstant)}) {
    for (const std::size_t strays : {0, 3, 60, 256}) {
      const Page page = with_strays(SampleTable(14).next_page(256), strays);
      const Bytes bytes = codec.encode(refs_of(page), page.data());
      Page decoded;
      codec.decode(bytes, decoded);
      ASSERT_EQ(decoded, page);
      expect_reads_agree(codec, {page}, 50);
      EXPECT_GT(decode_all(codec, bits::damaged_copies(bytes, 300)), 0U);
    }
  }
}

TEST(PageCodec, FindsWhatColumnsHaveInCommon) {
  const Page page = SampleTable(7).next_page(kSlotsPerPage);
  const std::vector<double> bits = trained().bits_by_column(refs_of(page));
  const auto per_row = [&](std::size_t field) { return bits[field] / kSlotsPerPage; };
  EXPECT_LT(per_row(0) + per_row(1), 4) << "the key spells the strike, which climbs a ladder";
  EXPECT_LT(per_row(2) + per_row(3), 10) << "400 ticks, and a fixed spread";
  EXPECT_LT(per_row(5) + per_row(6), 45) << "the counter follows the time, which has 40 bits of noise";
  EXPECT_LT(per_row(10), 3) << "the name is made of other columns";
  EXPECT_LT(per_row(11), 31) << "nine random digits and their check digit";
  EXPECT_LT(per_row(13), 0.1);
}

/// One column of 200 rows.
Page page_of(bool textual, const std::function<Value()>& next_value) {
  Page page = {Column(textual)};
  for (std::size_t slot = 0; slot < 200; ++slot) page.front().set(slot, next_value());
  return page;
}

/// Trains on all pages but the last, and gives the bits that each row of that one takes.
double bits_per_row(const std::vector<Page>& pages) {
  std::vector<ColumnRefs> sample;
  for (const Page& page : std::span(pages).first(pages.size() - 1)) sample.push_back(refs_of(page));
  const Field field{"field", pages.front().front().textual ? FieldType::kText : FieldType::kInt};
  const page_codec::PageCodec codec = train_page_codec({field}, sample, DecodeBudget::kRelaxed, 60'000);
  EXPECT_EQ(round_trip(codec, pages.back()), pages.back());
  expect_reads_agree(codec, pages, 100);
  EXPECT_EQ(page_codec::PageCodec::parse({field}, codec.serialize()).serialize(), codec.serialize());
  return 8 * static_cast<double>(codec.encode(refs_of(pages.back())).size()) / 200;
}

TEST(PageCodec, FindsALotSizeThatEachPageHasToItself) {
  SampleTable table(15);
  std::vector<Page> pages(60);
  for (Page& page : pages)
    page = page_of(false, [&, lot = 1000 + table.below(9000)] { return lot * table.below(256); });
  EXPECT_LT(bits_per_row(pages), 8.6);
}

TEST(PageCodec, ProseCostsLittleMoreThanTheChoiceOfItsWords) {
  SampleTable table(16);
  std::vector<std::string> words(4096);
  for (std::string& word : words) word = table.letters(4 + table.below(6), 'a', 26);
  const auto sentence = [&] {
    std::string text = words[table.below(4096)];
    for (int count = 1; count < 10; ++count) text += (count == 4 ? ", " : " ") + words[table.below(4096)];
    return text;
  };
  std::vector<Page> pages(40);
  for (Page& page : pages) page = page_of(true, sentence);
  EXPECT_LT(bits_per_row(pages), 10 * 13.0) << "each word is one of 2 ^ 12";
}

TEST(PageCodec, RoundTripsEveryMixOfListedWordsSpacesAndPunctuation) {
  SampleTable table(17);
  const std::array<std::string, 12> tokens = {"Fund", "Trust ", " ", ", ", ".", "-",
                                              "2029", "S.A.",   "é", "&",  "x", "of "};
  const auto jumble = [&] {
    std::string text;
    for (std::int64_t left = table.below(9); left > 0; --left)
      text += tokens[table.below(std::ssize(tokens))];
    return text;
  };
  std::vector<Page> pages(30);
  for (Page& page : pages) page = page_of(true, jumble);
  EXPECT_LT(bits_per_row(pages), 40);
}

TEST(PageCodec, TrainingIsDeterministicAndSurvivesSerializing) {
  const Bytes model = trained().serialize();
  EXPECT_EQ(train(24, DecodeBudget::kRelaxed).serialize(), model);
  EXPECT_EQ(page_codec::PageCodec::parse(SampleTable::fields(), model).serialize(), model);
}

TEST(PageCodec, AModelInAnUnknownCodingAsksForAnUpgrade) {
  Bytes model = trained().serialize();
  ++model.front();
  EXPECT_THROW(page_codec::PageCodec::parse(SampleTable::fields(), model), NewerFormat);
}

TEST(ContextTree, FindsTheLeafThatAWalkReaches) {
  using page_codec::ContextTree;
  SampleTable table(18);
  for (std::size_t leaves = 1; leaves <= ContextTree::kMaxLeaves; ++leaves) {
    std::vector<ContextTree::Node> nodes(1);
    while (nodes.size() < 2 * leaves - 1) {
      ContextTree::Node& node = nodes[table.below(std::ssize(nodes))];
      if (!node.is_leaf) continue;
      node = {static_cast<page_codec::TraitOffset>(table.below(leaves)),
              static_cast<std::uint8_t>(table.below(256)), false, static_cast<std::uint16_t>(nodes.size())};
      nodes.resize(nodes.size() + 2);
    }
    for (std::uint16_t leaf = 0; ContextTree::Node & node : nodes)
      node.next = node.is_leaf ? leaf++ : node.next;
    const ContextTree tree(nodes, std::vector<ContextTree::Leaf>(leaves));
    for (int round = 0; round < 8; ++round) {
      std::vector<page_codec::Lanes<std::uint8_t, page_codec::kMostLanes>> traits(leaves);
      for (auto& lanes : traits) std::ranges::copy(table.letters(lanes.size(), 0, 256), lanes.begin());
      page_codec::Lanes<std::uint8_t, page_codec::kMostLanes> places;
      tree.find_all(traits.data(), places);
      for (std::size_t lane = 0; lane < places.size(); ++lane) {
        ContextTree::Node node = nodes.front();
        while (!node.is_leaf) node = nodes[node.next + (traits[node.trait][lane] > node.threshold ? 1 : 0)];
        ASSERT_EQ(&tree.find(traits.data(), lane), &tree.leaves[node.next]);
        ASSERT_EQ(places[lane], node.next);
      }
    }
  }
}

TEST(PageCodec, ModelsKeepWithinTheirLimit) {
  const Page page = SampleTable(8).next_page(160);
  for (const std::size_t limit : {10, 1200, 3000}) {
    const page_codec::PageCodec codec = train(4, DecodeBudget::kRelaxed, limit);
    EXPECT_LE(codec.serialize().size(), limit);
    EXPECT_EQ(round_trip(codec, page), page);
  }
}

TEST(PageCodec, ATightLimitCostsEachColumnALittleAndNotTheWholeModel) {
  SampleTable table(20);
  const std::vector<Field> fields(12, {"number", FieldType::kInt});
  std::vector<Page> pages(12, Page(fields.size()));
  std::vector<ColumnRefs> sample;
  for (Page& page : pages) {
    for (std::size_t cell = 0; cell < fields.size() * 200; ++cell) {
      const bool wild = table.below(8) == 0;
      page[cell / 200].set(cell % 200,
                           wild ? table.wild_value(false) : Value(1'000'000'000 + table.below(16)));
    }
    sample.push_back(refs_of(page));
  }
  const auto size_within = [&](std::size_t limit) {
    const page_codec::PageCodec codec = train_page_codec(fields, sample, DecodeBudget::kRelaxed, limit);
    EXPECT_LE(codec.serialize().size(), limit);
    EXPECT_EQ(round_trip(codec, pages.front()), pages.front());
    return codec.encode(sample.front()).size();
  };
  EXPECT_LT(size_within(1500), size_within(10) / 3) << "10 bytes allow only for plain pages";
}

TEST(PageCodec, APageThatDoesNotSuitTheModelIsNoLargerThanItsPlainForm) {
  SampleTable table(9);
  Page page = table.next_page(0);
  for (std::size_t slot = 0; slot < 100; ++slot) {
    for (Column& column : page) column.set(slot, table.wild_value(column.textual));
  }
  EXPECT_LE(trained().encode(refs_of(page)).size(),
            train(0, DecodeBudget::kRelaxed).encode(refs_of(page)).size());
}

TEST(PageCodec, DamagedPagesAreRefusedOrWellFormed) {
  const Page page = SampleTable(10).next_page(40);
  for (const page_codec::PageCodec& codec :
       {trained(), train(2, DecodeBudget::kInstant), train(0, DecodeBudget::kRelaxed)}) {
    EXPECT_GT(decode_all(codec, bits::damaged_copies(codec.encode(refs_of(page)), 3000)), 0U);
  }
}

TEST(PageCodec, ADamagedPageGivesTheSameOnEveryPathAndSpoilsNoOtherLane) {
  const Page page = SampleTable(22).next_page(24);
  const Bytes sound = trained().encode(refs_of(page));
  const Bytes copy = sound;
  std::size_t refused = 0;
  for (const Bytes& damaged : bits::damaged_copies(sound, 150)) {
    std::vector<page_codec::WantedRow> wanted;
    for (std::size_t at = 0; at < 48; ++at)
      wanted.push_back({at % 3 == 0 ? damaged : at % 3 == 1 ? sound : copy, at / 2});
    std::vector<std::optional<Rows>> results;
    for (const page_codec::Vectors vectors : kEveryVectors) {
      try {
        results.emplace_back(read_rows(trained().with(vectors), wanted, page.size()));
        ASSERT_EQ(results.back()->back(), row_of(page, 23));
      } catch (const FormatError&) {
        results.emplace_back();
        ++refused;
      }
      ASSERT_EQ(results.back(), results.front());
    }
  }
  EXPECT_GT(refused, 0U);
}

TEST(PageCodec, DamagedModelsAreRefusedOrStillCodeCorrectly) {
  const Page page = SampleTable(11).next_page(40);
  const Bytes bytes = trained().encode(refs_of(page));
  std::size_t refused = 0;
  for (const Bytes& model : bits::damaged_copies(trained().serialize(), 2000)) {
    std::optional<page_codec::PageCodec> codec;
    try {
      codec = page_codec::PageCodec::parse(SampleTable::fields(), model);
    } catch (const FormatError&) {
      ++refused;
      continue;
    }
    decode_all(*codec, {bytes});
    ASSERT_EQ(round_trip(*codec, page), page);
  }
  EXPECT_GT(refused, 0U);
}

TEST(PageCodec, LearnsEveryPlaceOfIdentifiersThatAllHaveOneShape) {
  constexpr std::array kOffices = {"AN/", "BK/", "CR/", "DL/", "EW/", "HT/", "MS/", "NV/"};
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  std::vector<Column> pages(1000, Column(true));
  std::vector<ColumnRefs> sample;
  for (Column& page : pages) {
    for (std::size_t slot = 0; slot < 208; ++slot) {
      const std::string number = std::to_string(100'000'000 + random() % 880'000).substr(1);
      page.set(slot, kOffices.at(random() % kOffices.size()) + number);
    }
    sample.push_back({&page});
  }
  // Their entropy is 2.84 bytes.
  EXPECT_LT(train_page_codec({{"id"}}, sample, DecodeBudget::kRelaxed, 60'000).encode(sample[5]).size(),
            208 * 3.1);
}

TEST(CheckDigit, AgreesWithPublishedIdentifiers) {
  using page_codec::CheckRule;
  EXPECT_EQ(page_codec::check_digit(page_codec::CheckRule::kLuhn, "US037833100"), '5');
  EXPECT_EQ(page_codec::check_digit(page_codec::CheckRule::kLuhn, "AU0000XVGZA"), '3');
  EXPECT_EQ(page_codec::check_digit(page_codec::CheckRule::kLuhnByPosition, "38259P50"), '8');
  EXPECT_EQ(page_codec::check_digit(page_codec::CheckRule::kSedol, "026349"), '4');
  EXPECT_EQ(page_codec::check_digit(page_codec::CheckRule::kGtin, "978030640615"), '7');
}

}  // namespace
}  // namespace kestrel::page_training
