#include "server/checkpoint/checkpoint.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "base/os/thread_pool.h"
#include "server/checkpoint/checkpoint_codec.h"
#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

class CheckpointTest : public testing::Test {
 protected:
  void expect_refused(ByteView bytes) const {
    std::ofstream(file_, std::ios::binary) << as_text(bytes);
    EXPECT_THROW(checkpoint::read_checkpoint(file_), FormatError);
  }

  const os::ScratchFolder scratch_;
  const std::filesystem::path folder_ = scratch_.path();
  const std::filesystem::path file_ = folder_ / "file";
};

/// Has closed pages, empty slots, missing values and extreme numbers.
store::Store worn_store() {
  store::Store store = loaded_store(800);
  std::vector<Command> commands = {set_bid("A", INT64_MIN), set_bid("B", INT64_MAX)};
  for (std::size_t number = 150; number < 500; ++number) commands.push_back(delete_key(numbered_key(number)));
  commit(store, commands);
  commit(store, {{Command::Kind::kSet, numbered_key(700), {{kAsk, -5}, {kName, {}}}}});
  return store;
}

void expect_equal_pages(const store::Page& page, const store::Page& original) {
  EXPECT_EQ(page.range, original.range);
  EXPECT_EQ(page.changed_at, original.changed_at);
  EXPECT_EQ(page.used_slots(), original.used_slots());
  for (std::size_t field = 0; field < original.field_count(); ++field) {
    EXPECT_EQ(*page.column(field), *original.column(field));
  }
}

TEST(Checkpoint, LetsGoOfEachPageOnceItIsWritten) {
  checkpoint::Checkpoint state{.store = loaded_store(800)};
  const std::weak_ptr<const store::Page> first = state.store[0].page(0);
  const std::weak_ptr<const store::Page> last = state.store[0].page(state.store[0].page_count() - 1);
  checkpoint::Snapshot snapshot(state);
  snapshot.pages[0]->part();
  state.store = loaded_store(1);
  bool one_without_the_other = false;
  checkpoint::encode_checkpoint(
      std::move(snapshot), [&](ByteView) { one_without_the_other |= first.expired() && !last.expired(); });
  EXPECT_TRUE(one_without_the_other);
}

TEST_F(CheckpointTest, ReadsAPieceOfOverAGibibyteThatItWrote) {
  constexpr std::size_t kBytes = (std::size_t{1} << 30U) + 1;
  const checkpoint::Checkpoint state{.store = loaded_store(1)};
  checkpoint::Snapshot snapshot(state);
  snapshot.encode_server_state = [] { return Bytes(kBytes); };
  checkpoint::write_snapshot(file_, std::move(snapshot));
  EXPECT_EQ(checkpoint::read_checkpoint(file_).server_state.size(), kBytes);
}

TEST_F(CheckpointTest, GivesBackTheSameStore) {
  for (const store::Store& store :
       {worn_store(), store::Store(quote_schema()), loaded_store(20 * kLeastSharedRecords)}) {
    checkpoint::write_checkpoint(file_, {7, 3, FeedTime(Duration(99)), store, {1, 2, 3}});
    const checkpoint::Checkpoint read =
        checkpoint::read_checkpoint(file_, os::ThreadPool("pool", 3).as_for_each());
    EXPECT_EQ(std::tuple(read.feed, read.lineage, read.time, read.server_state),
              std::tuple(7, 3, FeedTime(Duration(99)), Bytes{1, 2, 3}));
    EXPECT_EQ(read.store.schema(), store.schema());
    EXPECT_EQ(read.store.version(), store.version());
    EXPECT_EQ(read.store.record_count(), store.record_count());
    ASSERT_EQ(read.store[0].page_count(), store.page_count());
    for (PageNumber number = 0; number < store.page_count(); ++number) {
      ASSERT_EQ(read.store[0].peek(number) == nullptr, store.peek(number) == nullptr);
      if (store.peek(number) != nullptr) expect_equal_pages(*read.store[0].peek(number), *store.peek(number));
    }
  }
}

TEST_F(CheckpointTest, RefusesEveryFlippedByteAndEveryTruncation) {
  checkpoint::write_checkpoint(file_, {.store = loaded_store(5)});
  const Bytes whole = os::read_file(file_);
  for (std::size_t place = 0; place < whole.size(); ++place) {
    Bytes flipped = whole;
    flipped[place] ^= 0x10U;
    expect_refused(flipped);
    expect_refused(std::span(whole).first(place));
  }
}

TEST_F(CheckpointTest, AFailedWriteKeepsTheOldFileAndLeavesNothingElse) {
  checkpoint::write_checkpoint(file_, {.lineage = 1, .store = loaded_store(5)});
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{4096, usual.rlim_max};
  ASSERT_NE(std::signal(SIGXFSZ, SIG_IGN), SIG_ERR);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small), 0);
  bool failed = false;
  try {
    checkpoint::write_checkpoint(file_, {.lineage = 2, .store = loaded_store(5000)});
  } catch (const std::system_error&) {
    failed = true;
  }
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &usual), 0);
  EXPECT_TRUE(failed);
  EXPECT_EQ(checkpoint::read_checkpoint(file_).lineage, 1);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder_), {}), 1);
}

TEST_F(CheckpointTest, ListsNewestFirstAndIgnoresOtherFiles) {
  os::write_file(checkpoint::checkpoint_path(folder_, 1, 900), {});
  os::write_file(checkpoint::checkpoint_path(folder_, 2, 5), {});
  os::write_file(checkpoint::checkpoint_path(folder_, 1, 1000), {});
  os::write_file(checkpoint::checkpoint_path(folder_, 3, 1).concat(".partial"), {});
  os::write_file(file_, {});
  std::vector<std::pair<Lineage, Version>> found;
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(folder_))
    found.emplace_back(file.lineage, file.version);
  EXPECT_EQ(found, (decltype(found){{2, 5}, {1, 1000}, {1, 900}}));
  EXPECT_TRUE(checkpoint::list_checkpoints(folder_ / "missing").empty());
}

}  // namespace
}  // namespace kestrel::store_testing
