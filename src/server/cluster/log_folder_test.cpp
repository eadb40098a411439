#include "server/cluster/log_folder.h"

#include "base/os/checked_file.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

TEST(Permit, OfEachEarlierReleaseOpens) {
  for (const Bytes& bytes :
       {Bytes{90, 70}, Bytes{90, 70, 0, 0, 20}, Bytes{90, 70, 0, 0, 0, 9, 1, 1, 2, 3, 4, 5}}) {
    const os::ScratchFolder scratch;
    os::write_checked_file(scratch.path() / "permit", {"log permit", 1}, bytes);
    const LogFolder folder(scratch.path());
    EXPECT_EQ(folder.best_log().value().position.rank(), (LogPosition{.lineage = 90, .head = 70}.rank()));
    EXPECT_EQ(folder.highest_origin(), 90);
  }
}

TEST(LogFolder, KeepsAnotherSitesLogThroughFailedStarts) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(0, 1, 3);
  cluster.crash(0);
  const fs::path earlier = cluster.member_folder(0);
  rename(earlier, cluster.root() / "earlier");
  permit_new_log(cluster.folder(0), TestCluster::kLineage + 1, 0);
  cluster.start(0);
  ASSERT_TRUE(cluster.serves(0));
  cluster.crash(0);
  rename(cluster.member_folder(0), cluster.folder(0) / "etcd-00000009");
  rename(cluster.root() / "earlier", earlier);

  LogFolder(cluster.folder(0)).make_member_folder();
  EXPECT_EQ(read_stored_log(earlier).position.head, 3);
}

}  // namespace
}  // namespace kestrel::cluster
