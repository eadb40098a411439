#include "server/cluster/restore_staging.h"

#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"

namespace kestrel::cluster {
namespace {

TEST(RestoreStaging, TakesAnOrderOnlyForTheLastCheckpointThatCameWhole) {
  const os::ScratchFolder scratch;
  RestoreStaging staging(scratch.path() / "staged");
  const auto stage = [&](Lineage lineage, std::string_view bytes, bool whole) {
    return staging.stage({lineage, 5}, [&](os::AtomicFile& file) {
      file.write(as_bytes(bytes));
      return whole;
    });
  };
  EXPECT_TRUE(stage(7, "first", true));
  EXPECT_FALSE(stage(8, "cut sh", false));
  EXPECT_FALSE(staging.order({{7, 5}}));
  EXPECT_FALSE(staging.order({{8, 5}}));
  EXPECT_TRUE(stage(9, "third", true));
  EXPECT_FALSE(staging.order({{7, 5}}));
  EXPECT_FALSE(staging.ordered());

  EXPECT_TRUE(staging.order({{9, 5}}));
  EXPECT_FALSE(stage(10, "too late", true));
  EXPECT_EQ(staging.ordered().value().state, (Checkpointed{9, 5}));
  EXPECT_EQ(as_text(os::read_file(scratch.path() / "staged")), "third");
}

}  // namespace
}  // namespace kestrel::cluster
