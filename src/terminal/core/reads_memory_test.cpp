// Reads that wait for the air share one bound, whichever channels they read.
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

TEST(ReadsMemory, AReadThatWouldPassTheBoundOfAllChannelsIsRefusedAsItOpens) {
  ChannelRig rig(2000, 150);
  rig.settings.cache_bytes = 1'000'000;
  rig.power_on();
  rig.run(20s);
  const auto open_all_of = [&](char letter) {
    core::Query query{.pin = rig.terminal->pin({.time = rig.wall() + 1h}, rig.now)};
    while (query.keys.size() < 1800) query.keys.push_back(ChannelRig::key(letter, query.keys.size()));
    const core::ReadId read = rig.terminal->open(query);
    while (rig.terminal->prepare(read)) continue;
    return read;
  };
  const std::array reads{open_all_of('A'), open_all_of('B'), open_all_of('D')};
  EXPECT_FALSE(rig.terminal->is_refused(reads[0]));
  EXPECT_FALSE(rig.terminal->is_refused(reads[1]));
  EXPECT_TRUE(rig.terminal->is_refused(reads[2]));

  for (const core::ReadId read : reads) rig.terminal->close(read);
  rig.run(300ms);
  EXPECT_FALSE(rig.terminal->is_refused(open_all_of('D')));
}

}  // namespace
}  // namespace kestrel::terminal_testing
