#include "server/uplink/monitor.h"

#include <gtest/gtest.h>

#include "server/broadcast/bulk_channel.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

TEST(Monitor, PassesOnNoRowsThatTheirSenderLeftWithoutSums) {
  const wire::KeySeed root{1};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(root)};
  config.servers.resize(3);
  HighestAir highest({}, [](peers::AirRank) { return true; });
  std::size_t passed_on = 0;
  Monitor monitor(config, highest,
                  {[] {}, [&](const wire::Block& block) { passed_on += block.payload.size(); }});
  monitor.listen_for(1);
  monitor.vouch(true);

  Bytes model;
  wire::write_frame(model, wire::ModelFrame{0, Bytes(900)});
  broadcast::BlockMaker maker(1, 1, wire::certify(root, 1, wire::KeySeed{2}, 1), {});
  maker.set_epoch(1);
  broadcast::BulkChannel channel;
  channel.plan(3000, broadcast::plan_lanes({}, {}, 0), maker);
  const auto send = [&](int packets) {
    while (packets-- > 0)
      monitor.receive(channel
                          .take_packet(
                              maker, [&](Bytes& frame) { return !(frame = model).empty(); }, Instant(1h))
                          .value(),
                      Instant(1h));
  };

  send(100);
  for (Duration later{}; later < 5s; later += 50ms) monitor.advance(Instant(1h + later));
  EXPECT_EQ(monitor.view().counters.blocks, 1);
  EXPECT_EQ(passed_on, 0);

  send(300);
  EXPECT_GT(passed_on, 200 * model.size());
}

}  // namespace
}  // namespace kestrel::uplink
