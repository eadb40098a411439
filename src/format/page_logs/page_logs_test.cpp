#include "format/page_logs/page_logs.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace kestrel::page_logs {
namespace {

constexpr PageNumber kPages = 600;
constexpr std::size_t kSlots = 6;

const Schema& schema() {
  static const Schema schema{
      .fields = {{"key"}, {"bid", FieldType::kInt}, {"name"}, {"time", FieldType::kInt}},
      .groups = {{0}, {1, 3}, {2}}};
  return schema;
}

std::vector<Edit> edits_of(const PageLog& log) {
  std::vector<Edit> edits;
  log.each_edit([&](const Edit& edit) { edits.push_back(edit); });
  return edits;
}

TEST(PageLog, MergesToOneEditForEachField) {
  const auto number = [](RecordId id, FieldIndex field, bool relative, std::int64_t value) {
    return Edit{id, field, relative, value};
  };
  Bytes log;
  report_codec::append_edits(
      std::vector{number(1, 3, true, 2), number(0, 1, false, 10), number(1, 2, true, 1),
                  number(2, 1, true, 4), number(1, 3, true, 5), number(0, 1, true, -1),
                  number(1, 2, false, 8), Edit{2, report_codec::kEveryField}, number(2, 2, false, 6)},
      {}, log);
  Bytes merged;
  PageLog{.pieces = {{log}}}.merge(7, merged);
  const std::vector expected{number(0, 1, false, 9), number(1, 2, false, 8), number(1, 3, true, 7),
                             Edit{2, report_codec::kEveryField}, number(2, 2, false, 6)};
  EXPECT_EQ(edits_of({.pieces = {{merged, 7}}}), expected);
}

TEST(PageLogs, KeepTheEditsOfFarPagesApartInLittleMemory) {
  const Layout layout(schema());
  PageLogs logs(layout);
  const PageNumber far = kMaxPages - 1;
  const PageNumber near = far % 1024 + 15 * 1024;
  for (Version version = 1; version <= 2; ++version) {
    logs.add(version, {.edits = {{record_id(near, version), 1}, {record_id(far, 9), 3}}});
    logs.finish();
  }
  EXPECT_EQ(edits_of(logs.after(1, near, 0)), (std::vector<Edit>{{1, 1}, {2, 1}}));
  EXPECT_EQ(edits_of(logs.after(1, far, 1)), (std::vector<Edit>{{9, 3}}));
  EXPECT_LT(logs.recent_bytes(), 140'000U);
}

/// Logs beside a plain model. Pages start afresh from recent versions, as they do when they air.
class PageLogsAndModel : public testing::Test {
 protected:
  using Market = std::vector<Row>;  ///< kSlots rows for each page.

  PageLogsAndModel() {
    for (PageNumber page = 0; page < kPages; ++page) {
      for (const GroupIndex group : {0, 1, 2}) start(group, page, 0);
    }
  }

  void start(GroupIndex group, PageNumber page, Version since) {
    logs.shelves(group).start(page, since);
    const auto first = versions.at(since).begin() + static_cast<std::ptrdiff_t>(page * kSlots);
    aired[{group, page}] = Market(first, first + kSlots);
  }

  void change(RecordId id, Row& row, Changes& changes) {
    if (random() % 20 == 0) {
      row = {std::to_string(version), std::int64_t{5}, Value(), Value()};
      changes.removals.push_back(id);
      changes.listings.push_back({id, row});
      return;
    }
    // The clock leaps now and then, which moves the anchor.
    const auto time = static_cast<std::int64_t>((version / 1100 + 1) << 50U | random() % 1000);
    for (const Edit& edit :
         {Edit{id, 1, true, static_cast<std::int64_t>(random() % 3)},
          Edit{id, 2, false, std::string(random() % 200, 'n')}, Edit{id, 3, false, time}}) {
      if (random() % 2 == 0) continue;
      report_codec::apply_edit(edit, row);
      changes.edits.push_back(edit);
    }
  }

  void add_version() {
    Market& market = versions.emplace(version + 1, versions.at(version)).first->second;
    Changes changes;
    for (std::size_t at = random() % 3; at < market.size(); at += 1 + random() % (at < kSlots ? 3 : 300))
      change(record_id(static_cast<PageNumber>(at / kSlots), at % kSlots), market[at], changes);
    logs.add(++version, changes);
    logs.finish();
  }

  void check(GroupIndex group, PageNumber page) {
    Market rows = aired.at({group, page});
    logs.of(group, page).each_edit([&](const Edit& edit) {
      report_codec::apply_edit(edit, rows.at(edit.id));
    });
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      for (const FieldIndex field : layout.fields(group))
        ASSERT_EQ(rows[slot][field], versions.at(version)[page * kSlots + slot][field])
            << version << " " << page;
    }
  }

  Layout layout{schema()};
  PageLogs logs{layout};
  Version version = 0;
  std::map<Version, Market> versions{
      {0, Market(kPages* kSlots, {Value(), std::int64_t{0}, Value(), Value()})}};
  std::map<std::pair<GroupIndex, PageNumber>, Market> aired;
  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
};

TEST_F(PageLogsAndModel, BringEveryPageToTheLatestVersion) {
  std::size_t merges = 0;
  const LogShelves::Hooks hooks{[](PageNumber) { return true; }, [&](PageNumber, std::size_t) { ++merges; }};
  for (Version settled = 0; version < 2500 && !HasFailure();) {
    add_version();
    const auto group = static_cast<GroupIndex>(random() % 3);
    start(group, random() % kPages, settled + random() % (version - settled + 1));
    if (random() % 3 == 0) logs.tidy();
    if (random() % 10 == 0) {
      settled += random() % (version - settled + 1);
      for (const GroupIndex each : {0, 1, 2}) logs.settle(each, settled, hooks);
      versions.erase(versions.begin(), versions.find(settled));
    }
    for (const PageNumber page : {0UL, random() % kPages, random() % kPages}) check(group, page);
  }
  EXPECT_GT(merges, 10U);
}

TEST_F(PageLogsAndModel, GiveBackTheirMemoryAndTakeNothingForAPageThatIsStoppedOrRefused) {
  while (version < 100) add_version();
  EXPECT_GT(logs.recent_bytes(), logs.index_bytes());
  logs.shelves(1).stop(0);
  for (const GroupIndex group : {0, 1, 2})
    logs.settle(group, version, {[&](PageNumber) { return group == 1; }, [](PageNumber, std::size_t) {}});
  EXPECT_EQ(logs.recent_bytes(), logs.index_bytes());
  EXPECT_GT(logs.shelved_bytes(), 0U);
  add_version();
  for (const GroupIndex group : {1, 2}) EXPECT_TRUE(logs.of(group, 0).pieces.empty());
  for (PageNumber page = 0; page < kPages; ++page) logs.shelves(1).stop(page);
  logs.tidy();
  EXPECT_EQ(logs.shelved_bytes(), 0U);
}

}  // namespace
}  // namespace kestrel::page_logs
