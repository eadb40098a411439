#include "server/cluster/promise_keeper.h"

#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Promise kPromise{7, 3};

class PromiseOnDisk : public testing::Test {
 protected:
  os::ScratchFolder scratch_;
  LogFolder folder_{scratch_.path() / "log"};
  fs::path file_ = folder_.path() / "promise";
};

TEST_F(PromiseOnDisk, IsWrittenAgainIfItIsDamagedOrRemovedWhileItsServerRuns) {
  PromiseKeeper keeper(folder_);
  keeper.await_stored(keeper.set(kPromise));
  resize_file(file_, 30);
  EXPECT_TRUE(eventually([&] { return folder_.read_promise() == kPromise; }));
  remove(file_);
  EXPECT_TRUE(eventually([&] { return folder_.read_promise() == kPromise; }));
  EXPECT_FALSE(keeper.has_forgotten());
}

TEST_F(PromiseOnDisk, StaysDamagedIfNobodyKnowsWhatItWas) {
  folder_.write_promise(kPromise);
  resize_file(file_, 30);
  PromiseKeeper(folder_).try_disk();
  PromiseKeeper keeper(folder_);
  EXPECT_TRUE(keeper.has_forgotten());
  keeper.await_stored(keeper.set({8}));
  EXPECT_FALSE(keeper.has_forgotten());
}

TEST_F(PromiseOnDisk, IsStoredOnceTheDiskTakesWritesAgain) {
  PromiseKeeper keeper(folder_);
  rename(folder_.path(), scratch_.path() / "away");
  EXPECT_THROW(keeper.await_stored(keeper.set(kPromise)), std::runtime_error);
  EXPECT_EQ(keeper.disk(), Disk::kUnwritable);
  rename(scratch_.path() / "away", folder_.path());
  EXPECT_TRUE(eventually([&] { return keeper.disk() != Disk::kUnwritable; }));
  EXPECT_EQ(folder_.read_promise(), kPromise);
}

// Every use of a folder that has gone fails, reads too.
TEST(BrokenDisk, HoldsUpNoSeedAndJoinsOnceItIsBack) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 10);
  rename(cluster.folder(2), cluster.root() / "away");
  cluster.crash(0);
  cluster.crash(1);
  cluster.start_all();
  cluster.expect_entries(1, 1, 10);
  EXPECT_TRUE(cluster.says(2, "takes no writes"));
  rename(cluster.root() / "away", cluster.folder(2));
  cluster.expect_entries(2, 1, 10);
}

}  // namespace
}  // namespace kestrel::cluster
