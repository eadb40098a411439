#include "server/node/checkpointer.h"

#include <gmock/gmock.h>

#include "base/os/clock.h"
#include "base/os/scratch_folder.h"
#include "server/store/test_support.h"

namespace kestrel::node {
namespace {

TEST(Checkpointer, ReportsAnyFailureAndWritesTheNext) {
  const os::ScratchFolder folder;
  settings::ServerConfig config;
  config.data_folder = folder.path();
  peers::FoldedLog warnings;
  const checkpoint::Checkpoint state{.store = store_testing::loaded_store(10)};
  checkpoint::Snapshot failing(state);
  failing.encode_server_state = []() -> Bytes { throw std::bad_alloc(); };
  {
    Checkpointer checkpointer(config, warnings, nullptr);
    checkpointer.start_writing(std::move(failing));
    checkpointer.start_writing(checkpoint::Snapshot(state));
  }
  EXPECT_THAT(warnings.counts(),
              testing::ElementsAre(testing::Key(testing::HasSubstr("cannot write a checkpoint"))));
  EXPECT_EQ(checkpoint::list_checkpoints(config.checkpoint_folder()).size(), 1);
}

TEST(Checkpointer, AFetchLeavesNoSpareCopies) {
  const os::ScratchFolder folder;
  settings::ServerConfig config;
  config.data_folder = folder.path();
  config.servers = {{.name = "s1"}};
  peers::FoldedLog warnings;
  Checkpointer checkpointer(config, warnings, nullptr);
  uplink::Transmitter transmitter(config.feed, {}, nullptr, os::local_now);
  engine::StateMachine state_machine(transmitter, nullptr);
  const checkpoint::Checkpoint state{.store = store_testing::loaded_store(10)};
  checkpointer.start_writing(checkpoint::Snapshot(state));
  const std::vector<std::string> sources{"s1"};  // It has no key, so each fetch fails before it calls.
  checkpointer.fetch(state_machine, sources, {});
  for (const Version version : {7, 8, 9})
    checkpoint::write_checkpoint(checkpoint::checkpoint_path(config.checkpoint_folder(), 0, version), state);
  checkpointer.fetch(state_machine, sources, {});
  EXPECT_EQ(checkpoint::list_checkpoints(config.checkpoint_folder()).size(), 1);
}

TEST(Checkpointer, PassesOverAnotherHistoryWithTheSameLineage) {
  const os::ScratchFolder folder;
  settings::ServerConfig config;
  config.data_folder = folder.path();
  peers::FoldedLog warnings;
  Checkpointer checkpointer(config, warnings, nullptr);
  uplink::Transmitter transmitter(config.feed, {}, nullptr, os::local_now);
  engine::StateMachine state_machine(transmitter, nullptr);
  const checkpoint::Checkpoint state{.lineage = 7, .store = store_testing::loaded_store(10), .name = 11};
  const Version version = state.store.version();
  checkpoint::write_checkpoint(checkpoint::checkpoint_path(config.checkpoint_folder(), 7, version), state);
  etcd_log::LogHead log{.version = version, .lineage = 7, .name = 12};
  EXPECT_FALSE(checkpointer.load(state_machine, {log}));
  log.branch(8, 13);
  EXPECT_FALSE(checkpointer.load(state_machine, {log}));
  EXPECT_THAT(warnings.counts(), testing::ElementsAre(testing::Key(testing::HasSubstr("another history"))));
  EXPECT_FALSE(log.disowns(7, 12));
  EXPECT_FALSE(log.disowns(7, 0)) << "earlier releases wrote no name";
}

}  // namespace
}  // namespace kestrel::node
