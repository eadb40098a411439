#include "terminal/runtime/state_folder.h"
#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

TEST(SavedFloor, HoldsBackEveryAnswerUpToIt) {
  TestFeed feed;
  const FeedTime floor = os::wall_now() + std::chrono::seconds(6);
  runtime::StateFolder(feed.state("floor").parent_path(), TestFeed::kFeed)
      .save_floor({.lineage = 1, .floor = floor});
  const Answer answer = Terminal(feed.file(), feed.options()).read(moving_bids(), kPatience);
  EXPECT_GT(answer.stamp.time.time_since_epoch(), floor.time_since_epoch());
}

TEST(SavedFloor, WithFiguresThatNoClockCouldGiveCountsAsDamaged) {
  const os::ScratchFolder scratch;
  runtime::StateFolder folder(scratch.path(), TestFeed::kFeed);
  for (const core::Remembered& impossible :
       {core::Remembered{.lineage = 1, .floor = FeedTime::min()},
        core::Remembered{.lineage = 1, .clock_correction = Duration::max()},
        core::Remembered{.lineage = 1, .drift_allowance = Duration::min()}}) {
    ASSERT_TRUE(folder.save_floor(impossible));
    EXPECT_EQ(folder.load_floor().lineage, 0U);
    EXPECT_THAT(folder.warnings(), testing::ElementsAre(testing::HasSubstr("out of range")));
  }
}

TEST(SavedFloor, IsSavedAgainOnceItsFolderHasBeenDeleted) {
  const os::ScratchFolder scratch;
  const std::filesystem::path path = scratch.path() / "state" / "feed";
  runtime::StateFolder folder(path, TestFeed::kFeed);
  remove_all(path.parent_path());
  ASSERT_TRUE(folder.save_floor({.lineage = 1}));
  EXPECT_EQ(folder.load_floor().lineage, 1);
  EXPECT_THROW(runtime::StateFolder(path, TestFeed::kFeed), InputError);

  remove_all(path);
  {
    const runtime::StateFolder another(path, TestFeed::kFeed);
    EXPECT_FALSE(folder.save_floor({.lineage = 2}));
    EXPECT_THAT(folder.warnings(), testing::ElementsAre(testing::HasSubstr("in use")));
  }
  EXPECT_TRUE(folder.save_floor({.lineage = 2}));
}

TEST(SavedFloor, OutlastsACacheOfAnEarlierFormat) {
  TestFeed feed;
  const FeedTime floor = os::wall_now() + std::chrono::seconds(3);
  {
    runtime::StateFolder folder(feed.state("floor").parent_path(), TestFeed::kFeed);
    folder.save_floor({.lineage = 1, .floor = floor});
    Bytes heading;
    Writer out(heading);
    out.varint(1);
    out.fixed(TestFeed::kFeed);
    out.varint(1);
    write_schema(out, store_testing::quote_schema());
    folder.save_cache([&](os::CheckedFileWriter& file) {
      file.write(heading);
      file.write(Bytes(100, 0xFF));  // Stands for its pages, which must go unread.
    });
  }
  Terminal terminal(feed.file(), feed.options());
  EXPECT_THAT(terminal.status().warnings, testing::Each(testing::Not(testing::HasSubstr("saved"))));
  const Answer answer = terminal.read(moving_bids(), kPatience);
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_GT(answer.stamp.time.time_since_epoch(), floor.time_since_epoch());
  EXPECT_EQ(terminal.status().reading("pages_revalidated"), 0);
}

TEST(SavedCache, IsPrivateAndSoBecomesOneThatAnEarlierReleaseLeft) {
  using std::filesystem::perms;
  const os::ScratchFolder scratch;
  runtime::StateFolder(scratch.path(), TestFeed::kFeed).save_cache([](os::CheckedFileWriter& file) {
    file.write(Bytes(1));
  });
  const std::filesystem::path file = *std::filesystem::directory_iterator(scratch.path());
  EXPECT_EQ(status(file).permissions(), perms::owner_read | perms::owner_write);
  permissions(file, perms::others_read, std::filesystem::perm_options::add);
  const runtime::StateFolder later(scratch.path(), TestFeed::kFeed);
  EXPECT_EQ(status(file).permissions(), perms::owner_read | perms::owner_write);
}

}  // namespace
}  // namespace kestrel::client_testing
