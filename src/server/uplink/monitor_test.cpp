#include "server/uplink/monitor.h"

#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"
#include "base/os/udp_sender.h"
#include "format/wire/block_encoder.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

TEST(Monitor, PassesOnNoBlockThatItsSenderLeftUnfinished) {
  const os::ScratchFolder folder;
  const wire::KeySeed root{1};
  const os::UdpAddress address = os::UdpReceiver({os::UdpAddress::parse("127.0.0.1:0")}).address();
  settings::ServerConfig config{
      .feed = 1, .root_key = wire::public_key_of(root), .data_folder = folder.path()};
  config.servers.resize(3);
  config.air.monitor.address = {"127.0.0.1", address.port};
  peers::FoldedLog warnings;
  HighestAir highest(config, warnings);
  std::atomic<int> passed_on = 0;
  Monitor monitor(config, highest, {[] {}, [&](const wire::Block&) { ++passed_on; }});
  monitor.listen_for(1);
  monitor.vouch(true);

  Bytes payload;
  while (payload.size() < 80'000) wire::write_frame(payload, wire::ModelFrame{0, Bytes(900)});
  wire::BlockEncoder encoder(1, wire::certify(root, 1, wire::KeySeed{2}, 1), 1500);
  const wire::BlockLabel label{
      .channel = wire::Channel::kBulk, .epoch = 1, .lineage = 1, .with_certificate = true};
  os::UdpSender sender({{address}});

  const std::vector<Bytes> unfinished = encoder.encode(label, payload, 4);
  ASSERT_TRUE(sender.send(std::span(unfinished).first(unfinished.size() / 2)));
  while (monitor.view().counters.blocks_salvaged == 0) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(passed_on, 0);

  ASSERT_TRUE(sender.send(encoder.encode(label, payload, 4)));
  while (monitor.view().counters.blocks == 0) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(passed_on, 1);
}

}  // namespace
}  // namespace kestrel::uplink
