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

}  // namespace
}  // namespace kestrel::client_testing
