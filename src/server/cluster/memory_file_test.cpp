#include "server/cluster/memory_file.h"

#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"

namespace kestrel::cluster {
namespace {

class MemoryFileTest : public testing::Test {
 protected:
  static constexpr Memory kVoted{.generation = 4, .reach = {2, 30, 9}, .member = 7};

  MemoryFileTest() { create_directory(places_.log_folder); }

  [[nodiscard]] std::unique_ptr<MemoryFile> run() const {
    return std::make_unique<MemoryFile>(places_, booted_);
  }

  /// With the same disk, on which it leaves no trace once a snapshot of that is put back.
  [[nodiscard]] std::unique_ptr<MemoryFile> run_keeping(const std::filesystem::path& file) const {
    const std::filesystem::path disk = machine_.path() / "disk that is given up";
    create_directory(disk);
    return std::make_unique<MemoryFile>(MemoryFile::Places{file, places_.machine_mark, disk}, booted_);
  }

  const os::ScratchFolder machine_{"/dev/shm"};
  const MemoryFile::Places places_{machine_.path() / "user" / "a", machine_.path() / "a",
                                   machine_.path() / "log"};
  FeedTime booted_{std::chrono::hours(1000)};
};

TEST_F(MemoryFileTest, OutlastsAnyNumberOfRunsThatKeepIt) {
  run()->set(kVoted);
  for (int runs = 0; runs < 3; ++runs) EXPECT_EQ(run()->get(), kVoted);
}

TEST_F(MemoryFileTest, KeepsNothingInAFolderThatOthersMayWrite) {
  run()->set(kVoted);
  permissions(places_.file.parent_path(), std::filesystem::perms::all);
  EXPECT_EQ(run()->get(), Memory());
}

TEST_F(MemoryFileTest, StaysCurrentThoughACopyOfItsServerStartsAndEnds) {
  {
    const auto live = run();
    live->set({.list = 1, .generation = 4});
    run_keeping(places_.file)->set({.list = 1});
    live->set({.list = 1, .generation = 5});
    run_keeping(places_.file)->set({.list = 2});
  }
  EXPECT_EQ(run()->get(), (Memory{.list = 1, .generation = 5}));
}

TEST_F(MemoryFileTest, IsNotBelievedOnceASecondProcessHasGoneOnWithoutIt) {
  for (const Memory& later : {Memory{.generation = 5}, Memory{.trusted = {5}}}) {
    auto first = run();
    first->set(kVoted);
    auto second = run_keeping(places_.file);
    EXPECT_EQ(second->get(), Memory());
    first.reset();
    EXPECT_EQ(run()->get(), Memory());
    second->set(later);
    second.reset();
    EXPECT_EQ(run()->get(), doubted(kVoted));
  }
}

TEST_F(MemoryFileTest, NorIfThatProcessHasLeftNoTraceOnTheDisk) {
  for (const Memory& later : {Memory{.generation = 5}, Memory{.trusted = {5}}}) {
    auto first = run();
    first->set(kVoted);
    auto second = run_keeping(places_.file);
    first.reset();
    second->set(later);
    second.reset();
    EXPECT_EQ(run()->get(), doubted(kVoted));
  }
}

TEST_F(MemoryFileTest, IsDoubtedAfterARunOfAnotherUserOrOneThatCouldKeepNone) {
  for (const char* file : {"other user/a", "no/such/folder/a"}) {
    run()->set(kVoted);
    run_keeping(machine_.path() / file)->set({.generation = 5});
    EXPECT_EQ(run()->get(), doubted(kVoted)) << file;
    EXPECT_EQ(run()->get(), doubted(kVoted)) << "it has not voted since";
  }
}

TEST_F(MemoryFileTest, IsDoubtedAfterItsDiskHasRunOnAnotherMachine) {
  run()->set(kVoted);
  const os::ScratchFolder other("/dev/shm");
  MemoryFile({other.path() / "user" / "a", other.path() / "a", places_.log_folder}, booted_)
      .set({.generation = 5});
  EXPECT_EQ(run()->get(), doubted(kVoted));
}

TEST_F(MemoryFileTest, IsDoubtedBesideACopyOfItsDisk) {
  run()->set(kVoted);
  copy(places_.log_folder, machine_.path() / "copy");
  remove_all(places_.log_folder);
  rename(machine_.path() / "copy", places_.log_folder);
  EXPECT_EQ(run()->get(), doubted(kVoted));
}

TEST_F(MemoryFileTest, IsDoubtedOnceItsMachineHasLostTime) {
  run()->set(kVoted);
  booted_ += std::chrono::seconds(5);
  EXPECT_EQ(run()->get(), doubted(kVoted));
}

TEST_F(MemoryFileTest, ProvesNothingBesideAMarkThatAnotherUserCouldNotTouch) {
  run()->set(kVoted);
  permissions(places_.machine_mark, std::filesystem::perms::owner_all);
  run()->set(kVoted);
  EXPECT_EQ(run()->get(), Memory());
}

TEST_F(MemoryFileTest, SaysNothingOfAnotherFolder) {
  run()->set(kVoted);
  EXPECT_EQ(run_keeping(places_.file)->get(), Memory());
}

}  // namespace
}  // namespace kestrel::cluster
