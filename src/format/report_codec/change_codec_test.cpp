#include "format/report_codec/change_codec.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "base/record/limits.h"
#include "format/bits/test_support.h"
#include "format/page_training/sample_table.h"
#include "format/report_codec/stored_samples.h"

namespace kestrel::report_codec {
namespace {

const Schema& schema() {
  static const Schema kSchema{.fields = page_training::SampleTable::fields()};
  return kSchema;
}

Changes every_kind() {
  return {.range_changes = {{3, RangeChange::Kind::kResized, {"A", "M"}},
                            {4, RangeChange::Kind::kClosed, {"", ""}},
                            {kMaxPages - 1, RangeChange::Kind::kOpened, {"M", {}}}},
          .removals = {0, 771, kMaxPages * kSlotsPerPage - 1},
          .listings = {{2304, {"MSFT", std::int64_t{-5}}}, {2305, {"N", Value(), INT64_MAX, Value()}}},
          .edits = {{1, 1, false, INT64_MIN},
                    {1, 9, false, ""},
                    {7, 1, false, Value()},
                    {8, 1, true, std::int64_t{3}}}};
}

struct Report {
  Changes changes;
  std::vector<Value> previous;
};

Report random_report(page_training::SampleTable& table, std::int64_t records, const Schema& of = schema()) {
  Report report;
  const bool wild = table.below(2) == 0;
  RecordId id = 0;
  for (; records > 0; --records) {
    id += 1 + table.below(table.below(2) == 0 ? 2 : 2000);
    const Row before = table.next_row();
    const Row row = table.next_row();
    if (table.below(20) == 0) {
      report.changes.listings.push_back({id, row});
      continue;
    }
    for (std::size_t field = 1 + table.below(3); field < of.fields.size(); field += 1 + table.below(4)) {
      const bool textual = is_textual(of.fields[field].type);
      const bool made_up = wild || field >= row.size();
      report.changes.edits.push_back(
          {id, static_cast<FieldIndex>(field), false, made_up ? table.wild_value(textual) : row[field]});
      report.previous.push_back(made_up ? table.wild_value(textual) : before[field]);
    }
  }
  return report;
}

/// What a reader ends up with, as absolute edits.
Changes resolved(const Schema& of, const Bytes& bytes, const std::vector<Value>& previous) {
  Changes changes = every_kind();
  decode_changes(of, bytes, changes);
  for (std::size_t at = 0; at < std::min(previous.size(), changes.edits.size()); ++at) {
    Value value = previous[at];
    changes.edits[at].apply_to(value);
    changes.edits[at].value = value;
    changes.edits[at].relative = false;
  }
  return changes;
}

bool is_well_formed(const Changes& changes) {
  const auto fits = [](std::size_t field, const Value& value) {
    return field < schema().fields.size() &&
           (!has_value(value) ||
            std::holds_alternative<std::string>(value) == is_textual(schema().fields[field].type));
  };
  const auto place = [](const Edit& edit) { return std::pair(edit.id, edit.field); };
  return std::ranges::adjacent_find(changes.edits, std::ranges::greater_equal(), place) ==
             changes.edits.end() &&
         std::ranges::all_of(
             changes.edits,
             [&](const Edit& edit) { return edit.field != kKeyField && fits(edit.field, edit.value); }) &&
         std::ranges::all_of(changes.listings, [&](const Listing& listing) {
           std::size_t field = 0;
           return has_value(listing.row.at(kKeyField)) &&
                  std::ranges::all_of(listing.row, [&](const Value& value) { return fits(field++, value); });
         });
}

TEST(ChangeCodec, NoChangesTakeNoBytes) {
  EXPECT_TRUE(encode_changes(schema(), {}).empty());
  EXPECT_EQ(resolved(schema(), {}, {}), Changes());
}

TEST(ChangeCodec, RoundTripsEveryKindOfChange) {
  EXPECT_EQ(resolved(schema(), encode_changes(schema(), every_kind()), {}), every_kind());
}

TEST(ChangeCodec, RoundTripsReportsOfEverySize) {
  page_training::SampleTable table(1);
  for (std::int64_t records = 1; records < 20'000; records += 1 + records / 12) {
    const auto [changes, previous] = random_report(table, records);
    ASSERT_EQ(resolved(schema(), encode_changes(schema(), changes, previous), previous), changes) << records;
    ASSERT_EQ(resolved(schema(), encode_changes(schema(), changes), {}), changes) << records;
  }
}

TEST(ChangeCodec, ALaterSchemaReadsEarlierReportsAndTheWidestOnes) {
  Schema widest = schema();
  widest.fields.resize(kMaxFields, {"added", FieldType::kInt});
  EXPECT_EQ(resolved(widest, encode_changes(schema(), every_kind()), {}), every_kind());
  page_training::SampleTable table(2);
  const auto [changes, previous] = random_report(table, 300, widest);
  EXPECT_EQ(resolved(widest, encode_changes(widest, changes, previous), previous), changes);
}

TEST(ChangeCodec, SmallMovesOfLargeNumbersTakeFewBits) {
  page_training::SampleTable table(3);
  Report report;
  for (RecordId id = 0; id < 1000; ++id) {
    const std::int64_t price = table.below(1'000'000'000);
    report.previous.emplace_back(price);
    report.changes.edits.push_back({id, 2, false, price + 500 * (table.below(4) - 2)});
  }
  EXPECT_LT(encode_changes(schema(), report.changes, report.previous).size(), 1000 * 3 / 8);
}

TEST(ChangeCodec, RandomBytesCostLittleMoreThanTheirLength) {
  page_training::SampleTable table(4);
  Changes changes;
  for (RecordId record = 0, id = 0; record < 500; ++record) {
    std::string payload(200, ' ');
    for (char& byte : payload) byte = static_cast<char>(table.below(256));
    changes.edits.push_back({id += 1 + table.below(12'800), 12, false, payload});
  }
  EXPECT_LE(encode_changes(schema(), changes).size(), 500U * 202);
}

TEST(ChangeCodec, PerfectlyRegularChangesStillPayForWhatTheyExpandTo) {
  Changes changes;
  for (RecordId id = 0; id < 100'000; ++id) changes.edits.push_back({id, 10, false, std::string(40, 'x')});
  Bytes bytes = encode_changes(schema(), changes);
  EXPECT_TRUE(resolved(schema(), bytes, {}) == changes);
  bytes.resize(bytes.size() - 100);
  EXPECT_THROW(resolved(schema(), bytes, {}), FormatError);
}

/// What a filter should give of some changes.
Changes only_those(Changes changes, const std::function<bool(RecordId)>& wanted) {
  changes.range_changes.clear();
  std::erase_if(changes.removals, std::not_fn(wanted));
  std::erase_if(changes.listings, [&](const Listing& listing) { return !wanted(listing.id); });
  std::erase_if(changes.edits, [&](const Edit& edit) { return !wanted(edit.id); });
  return changes;
}

Changes sought(const Bytes& bytes, const std::set<RecordId>& ids) {
  IdFilter passed(ids.size() / 64);
  for (const RecordId id : ids) passed.add(id);
  const RecordFilter filter{&passed, [&](RecordId id) { return ids.contains(id); }};
  const CodedChanges coded(schema(), bytes);
  Changes changes;
  coded.read_removals(changes.removals, filter);
  coded.read_listings(changes.listings, filter);
  coded.read_edits(changes.edits, filter);
  return changes;
}

TEST(ChangeCodec, AnyRecordsCanBeReadWithoutTheOthers) {
  page_training::SampleTable table(6);
  for (std::int64_t records = 1; records < 8000; records += 1 + records / 6) {
    const auto [changes, previous] = random_report(table, records);
    const Bytes bytes = encode_changes(schema(), changes, previous);
    Changes whole;
    decode_changes(schema(), bytes, whole);
    for (const std::int64_t one_in : {2, 30, 700}) {
      std::set<RecordId> ids;
      for (const Edit& edit : whole.edits) {
        if (table.below(4 * one_in) == 0) ids.insert(edit.id + table.below(2));
      }
      for (const Listing& listing : whole.listings) {
        if (table.below(one_in) == 0) ids.insert(listing.id);
      }
      ASSERT_EQ(sought(bytes, ids), only_those(whole, [&](RecordId id) { return ids.contains(id); }))
          << records;
    }
  }
}

TEST(ChangeCodec, RoundTripsIdsOfEverySpacing) {
  page_training::SampleTable table(7);
  constexpr RecordId kLast = kMaxPages * kSlotsPerPage - 1;
  for (std::size_t round = 0; round < 3000; ++round) {
    const std::array<std::int64_t, 3> reaches = {1 << table.below(4), 1 << table.below(14),
                                                 1 << table.below(29)};
    const std::int64_t rarity = 1 + table.below(200);
    Changes changes;
    for (std::int64_t id = table.below(reaches[1]);
         id < kLast && std::ssize(changes.removals) < 2 * rarity;) {
      changes.removals.push_back(static_cast<RecordId>(id));
      id += 1 + table.below(reaches[table.below(rarity) == 0 ? 2 : table.below(2)]);
    }
    if (round % 2 == 0) changes.removals.push_back(kLast);
    const Bytes bytes = encode_changes(schema(), changes);
    ASSERT_EQ(resolved(schema(), bytes, {}), changes) << round;
    const RecordId one = changes.removals[table.below(std::ssize(changes.removals))];
    ASSERT_EQ(sought(bytes, {one}).removals, std::vector{one}) << round;
  }
}

TEST(ChangeCodec, IdsInClustersCostLittleMoreThanTheClusters) {
  page_training::SampleTable table(8);
  Changes alone;
  Changes in_fours;
  for (RecordId id = 0; alone.removals.size() < 500;) {
    alone.removals.push_back(id += 4 + table.below(10'000));
    for (RecordId next = id; next < id + 4; ++next) in_fours.removals.push_back(next);
  }
  EXPECT_LT(encode_changes(schema(), alone).size(), 500 * 14 / 8);
  EXPECT_LT(encode_changes(schema(), in_fours).size(), 500 * (15 + 3 * 1.1) / 8);
}

TEST(ChangeCodec, RoundTripsTextsThatRepeatOrShareTheirEnds) {
  page_training::SampleTable table(9);
  for (const std::int64_t kinds : {1, 2, 9, 400, 1'000'000}) {
    for (const std::string frame : {"", "a", "aaaaaaaa", "The Northern Trust"}) {
      Changes changes;
      for (RecordId id = 0; id < 700; id += 1 + table.below(3)) {
        const std::string middle(table.below(kinds) % 5, 'a');
        changes.edits.push_back(
            {id, 10, false, fmt::format("{0}{1}{2}{0}", frame, middle, kinds > 9 ? table.below(kinds) : 0)});
        changes.edits.push_back({id, 12, false, middle});
      }
      ASSERT_EQ(resolved(schema(), encode_changes(schema(), changes), {}), changes) << kinds << frame;
    }
  }
}

TEST(ChangeCodec, ReadsWhatEarlierReleasesLoggedAndRefusesItsDamage) {
  EXPECT_EQ(resolved(stored::schema(), stored::plain(), {}), stored::changes());
  const Bytes good = stored::plain();
  for (std::size_t size = 1; size < good.size(); ++size)
    EXPECT_THROW(resolved(stored::schema(), {good.data(), good.data() + size}, {}), FormatError) << size;
}

TEST(ChangeCodec, DamageNeverMakesASeekDifferFromAWholeDecoding) {
  page_training::SampleTable table(10);
  const Changes good = random_report(table, 100).changes;
  std::size_t compared = 0;
  for (const Bytes& bytes : bits::damaged_copies(encode_changes(schema(), good), 20'000)) {
    Changes whole;
    try {
      decode_changes(schema(), bytes, whole);
    } catch (const FormatError&) {
      continue;
    }
    if (whole.edits.empty() || (bytes.front() & 1U) != 0) continue;
    const RecordId last = whole.edits.back().id;
    ASSERT_EQ(sought(bytes, {last}), only_those(whole, [&](RecordId id) { return id == last; }));
    ++compared;
  }
  EXPECT_GT(compared, 0U);
}

TEST(ChangeCodec, DamagedBytesAreRefusedOrWellFormed) {
  page_training::SampleTable table(5);
  std::size_t refused = 0;
  for (const Changes& good : {every_kind(), random_report(table, 60).changes}) {
    for (const Bytes& bytes : bits::damaged_copies(encode_changes(schema(), good), 5000)) {
      try {
        ASSERT_TRUE(is_well_formed(resolved(schema(), bytes, {})));
      } catch (const FormatError&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace kestrel::report_codec
