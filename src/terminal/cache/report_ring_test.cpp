#include "terminal/cache/report_ring.h"

#include <gmock/gmock.h>

#include <random>

#include "format/repair/stream_record.h"
#include "server/store/test_support.h"
#include "terminal/cache/copies.h"
#include "terminal/cache/page_lookup.h"

namespace kestrel::core {
namespace {

using namespace store_testing;

constexpr GroupIndex kNames = 2;
constexpr std::size_t kKeys = 600;

/// A store, and both sections' rings of all that has happened to it.
class Rings : public testing::Test {
 public:
  /// Prices move, names change, and runs of keys come and go, so that pages split and merge.
  void run(std::size_t versions) {
    while (versions-- > 0) {
      const std::size_t step = store.version();
      std::vector<Command> commands{
          set_bid(numbered_key(step * 14 % kKeys), static_cast<std::int64_t>(1000 + step)),
          {Command::Kind::kSet,
           numbered_key(step * 6 % kKeys),
           {{kName, std::string(300, 'a' + step % 26)}}}};
      for (std::size_t number = 100; number < 500 && step % 10 == 5; ++number)
        commands.push_back(step % 20 == 5 ? set_bid(numbered_key(number), 1)
                                          : delete_key(numbered_key(number)));
      commit(std::move(commands));
    }
  }

  void commit(std::vector<Command> commands) {
    store::Planner planner(store);
    planner.add({.commands = commands});
    const Changes changes = planner.plan().changes;
    const Replaced replaced = store.apply(changes);
    const BySection<Bytes> bodies =
        report_codec::encode_sections(*schema, layout, {.version = store.version()}, changes, replaced);
    for (const Section section : kSections) push(section, bodies[section]);
    states.push_back(store);
  }

  [[nodiscard]] std::vector<ItemCopy> items_at(Version version, GroupIndex group) const {
    std::vector<ItemCopy> copies;
    for (RecordId id = 0; id < record_id(6, 0); ++id) {
      Row row = page_of(id) < states[version].page_count() ? states[version].row(id) : Row();
      row.resize(layout.field_count());
      ItemCopy& copy = copies.emplace_back(ItemCopy{id, group, version});
      for (const FieldIndex field : layout.fields(group)) copy.values.push_back(row[field]);
    }
    return copies;
  }

  void expect_to_roll(Version from, Version to) const {
    SCOPED_TRACE(fmt::format("from {} to {}", from, to));
    for (const GroupIndex group : {kFirstGroup, kNames}) {
      std::vector<ItemCopy> copies = items_at(from, group);
      roll_forward(layout, rings[section_of(group)], copies, to);
      EXPECT_TRUE(std::ranges::equal(copies, items_at(to, group), {}, &ItemCopy::values, &ItemCopy::values));
    }
    std::vector<KeyCopy> keys;
    for (std::size_t number = 0; number < kKeys; ++number)
      keys.push_back({numbered_key(number), from, states[from].find(numbered_key(number))});
    roll_forward(rings[kFirstSection], keys, to);
    for (const KeyCopy& copy : keys) ASSERT_EQ(copy.id, states[to].find(copy.key)) << copy.key;
  }

  store::Store store = loaded_store(kKeys / 2, 2);
  std::vector<store::Store> states{store.version() + 1, store};  ///< By version.
  const std::shared_ptr<const Schema> schema = std::make_shared<Schema>(store.schema());
  const Layout layout{*schema};
  BySection<repair::ReportStream> streams;
  BySection<ReportRing> rings{ReportRing(kFirstSection, streams[kFirstSection], schema, one_by_one),
                              ReportRing(kOtherSection, streams[kOtherSection], schema, one_by_one)};

 protected:
  void push(Section section, ByteView body) {
    const Bytes record = repair::make_record(store.version(), body);
    const auto size = static_cast<std::uint32_t>(record.size());
    const wire::StreamOffset offset = std::exchange(ends_[section], ends_[section] + size);
    streams[section].take({{.row_bytes = 100}, section, store.version(), offset, size, 0, record}, 1, {});
    ReportRing::Entry entry{streams[section].next().value()};
    streams[section].advance(entry.record, {});
    report_codec::SectionReader reader(section, body);
    for (report_codec::Piece piece; reader.next(piece);) entry.groups |= piece.groups;
    if (offset == 0) rings[section].skip_to(store.version() - 1);
    rings[section].push(entry);
  }

  BySection<wire::StreamOffset> ends_{};
};

TEST_F(Rings, BringKeysAndItemsFromAnyVersionToAnyLaterOne) {
  run(40);
  for (Version from = rings[kFirstSection].tail(); from <= store.version(); from += 3) {
    for (Version to = from; to <= store.version(); to += 4) expect_to_roll(from, to);
  }
}

TEST_F(Rings, BringItemsThroughMoreReportsThanAreSearchedAtOnce) {
  std::minstd_rand random(1);
  run(200);
  while (rings[kOtherSection].memory_bytes() < 10'000'000) {
    std::string name(4000, ' ');
    std::vector<Command> commands;
    for (std::size_t number = 0; number <= store.version() % 100; ++number) {
      std::ranges::generate(name, [&] { return static_cast<char>('0' + random() % 64); });
      commands.push_back({Command::Kind::kSet, numbered_key(random() % kKeys), {{kName, name}}});
    }
    commit(std::move(commands));
  }
  expect_to_roll(rings[kOtherSection].tail(), store.version());
}

TEST_F(Rings, BringEachItemForwardThroughTheirIndexAsWithoutIt) {
  const auto expect_each_to_roll = [&](Version from, Version to) {
    for (const GroupIndex group : {kFirstGroup, kNames}) {
      const std::vector<ItemCopy> expected = items_at(to, group);
      for (ItemCopy& copy : items_at(from, group)) {
        roll_forward(layout, rings[section_of(group)], {&copy, 1}, to);
        ASSERT_EQ(copy.values, expected[copy.id].values) << copy.id << " from " << from << " to " << to;
      }
    }
  };
  for (ReportRing& ring : rings) ring.allow_index(1'000'000);
  for (int round = 0; round < 3; ++round) {
    run(37);
    const std::size_t plain = rings[kFirstSection].memory_bytes();
    expect_each_to_roll(store.version() - 20, store.version());
    expect_each_to_roll(rings[kFirstSection].tail(), store.version() - 3);
    EXPECT_GT(rings[kFirstSection].memory_bytes(), plain);
    for (ReportRing& ring : rings) {
      while (ring.entries().size() > 30) ring.pop();
    }
  }
}

TEST_F(Rings, BringItemsForwardByTheirNotesHoweverFewTheyKeep) {
  ReportRing& ring = rings[kOtherSection];
  run(21);
  // The notes begin late, lose their oldest, stop for a while, and are of another group.
  for (const auto& [group, bytes] : {std::pair<GroupIndex, std::size_t>(kNames, 1'000'000),
                                     {kNames, 6000},
                                     {kNames, 0},
                                     {kNames, 1'000'000},
                                     {kNames + 1, 1'000'000},
                                     {kNames, 1'000'000}}) {
    ring.note_changes_of(only(group));
    ring.allow_notes(bytes);
    for (int step = 0; step < 3; ++step) {
      run(13);
      expect_to_roll(ring.tail(), store.version());
      expect_to_roll(store.version() - 7, store.version() - 2);
    }
    while (ring.entries().size() > 50) ring.pop();
  }
}

TEST(ChangeNotes, NameOnlyTheVersionsThatChangeAWantedRecordOrWereNotNoted) {
  ChangeNotes notes;
  notes.allow(1000);
  for (RecordId version = 18; version < 46; ++version) notes.note(version, std::array{version, RecordId{7}});
  IdFilter ids;
  for (const RecordId id : {20, 21, 33}) ids.add(id);
  const auto wants = [](RecordId id, Version) { return id != 21; };
  EXPECT_EQ(notes.search(0, ids, wants), ReportIndex::kEveryVersion);
  EXPECT_EQ(notes.search(16, ids, wants), 0b1'0011);
  EXPECT_EQ(notes.search(32, ids, wants), 0b1100'0000'0000'0010);
  notes.allow(notes.memory_bytes() - 1);
  EXPECT_EQ(notes.search(16, ids, wants), ReportIndex::kEveryVersion);
  notes.note(47, {});
  EXPECT_EQ(notes.search(32, ids, wants), 0x7FFF);
}

TEST(ReportIndex, IsMadeOnlyForRunsThatAreSearchedAgainAndOnlyWithinItsMemory) {
  constexpr Version kRun = ReportIndex::kVersionsInRun;
  const auto list = [](Version version, std::vector<RecordId>& ids) {
    ids.insert(ids.end(), {7, static_cast<RecordId>(1000 * version)});
  };
  ReportIndex index;
  const auto settled = [&](Version first, std::vector<RecordId> ids) {
    for (int search = 0; search < 10; ++search) index.search(first, ids, list);
    return index.search(first, ids, list);
  };
  EXPECT_EQ(settled(kRun, {8}), ReportIndex::kEveryVersion);
  index.allow(300);
  EXPECT_EQ(index.search(2 * kRun, std::array{RecordId{8}}, list), ReportIndex::kEveryVersion);
  EXPECT_EQ(index.memory_bytes(), 0U);
  EXPECT_EQ(settled(2 * kRun, {8, 33'000, 47'000, 47'000 + 4096, 1'000'000}), 0b1000'0000'0000'0010);
  EXPECT_EQ(settled(kRun, {7}), ReportIndex::kEveryVersion);
  EXPECT_EQ(settled(kRun, {8, 33'000}), 0);
  EXPECT_EQ(settled(3 * kRun, {8}), ReportIndex::kEveryVersion) << "it has no room";
  EXPECT_LE(index.memory_bytes(), 300U);
  index.forget_through(3 * kRun - 1);
  EXPECT_EQ(index.memory_bytes(), 0U);
}

TEST_F(Rings, FreeWhatHasLeftThemAndKeepTheRestReadable) {
  run(1500);
  const std::size_t full = streams[kOtherSection].memory_bytes();
  for (ReportRing& ring : rings) {
    while (ring.entries().size() > 25) ring.pop();
    ring.release_bytes(false);
  }
  EXPECT_EQ(streams[kOtherSection].memory_bytes(), full) << "repair's window has not moved";
  for (ReportRing& ring : rings) ring.release_bytes(true);
  EXPECT_LT(streams[kOtherSection].memory_bytes(), full / 2);
  EXPECT_EQ(rings[kFirstSection].head(), store.version());
  expect_to_roll(store.version() - 25, store.version());
}

TEST_F(Rings, KnowTheLastChangeToARangeUntilItsVersionLeaves) {
  using enum RangeChange::Kind;
  run(2);
  ReportRing& ring = rings[kFirstSection];
  const Version first = ring.tail() + 1;
  ring.note(first, {3, kClosed});
  ring.note(first, {4, kClosed});
  ring.note(first, {5, kResized});
  ring.note(first + 1, {4, kOpened});
  EXPECT_EQ(ring.range_change_after(first - 1, 4)->kind, kOpened);
  EXPECT_EQ(ring.range_change_after(first, 5), nullptr);
  ring.pop();
  EXPECT_EQ(ring.range_change_after(first - 1, 3), nullptr);
  EXPECT_EQ(ring.range_change_after(first, 4)->kind, kOpened);
}

TEST_F(Rings, AKeyThatWasRemovedFromAPageOnItsWayIsAbsent) {
  const std::string key = "MOVED";
  // Pages 1 and 129 are alike in the low bits of their ids.
  const FoundKey start{store.version(), record_id(129, 0)};
  const RecordId on_its_way = record_id(1, 0);
  Row row(layout.field_count());
  row[kKeyField] = key;
  Changes moved;
  moved.removals = {*start.id};
  moved.listings = {{on_its_way, row}};
  Changes removed;
  removed.removals = {on_its_way};
  for (const Changes& changes : {moved, removed}) {
    store.apply({});
    push(kFirstSection, report_codec::encode_sections(*schema, layout, {.version = store.version()}, changes,
                                                      {})[kFirstSection]);
  }
  const std::array<std::string_view, 1> keys{key};
  std::array places{start};
  roll_forward(rings[kFirstSection], keys, places, store.version(), [](std::string_view) { return 129; });
  EXPECT_EQ(places[0].id, std::nullopt);
}

TEST_F(Rings, GiveNoCopyAVersionThatTheirReportsDoNotLeadTo) {
  run(10);
  ReportRing& ring = rings[kFirstSection];
  ring.pop();
  for (const auto& [from, to] :
       {std::pair(ring.head(), ring.head() - 1), std::pair(ring.start() - 1, ring.head()),
        std::pair(ring.head(), ring.head() + 1)}) {
    std::vector<ItemCopy> items = items_at(from, kFirstGroup);
    std::vector<KeyCopy> keys{{numbered_key(0), from}};
    EXPECT_THROW(roll_forward(layout, ring, items, to), FormatError);
    EXPECT_THROW(roll_forward(ring, keys, to), FormatError);
  }
}

}  // namespace
}  // namespace kestrel::core
