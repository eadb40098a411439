#include "server/uplink/monitor.h"

#include <gtest/gtest.h>

#include "format/wire/block_encoder.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

TEST(Monitor, PassesOnNoBlockThatItsSenderLeftUnfinished) {
  const wire::KeySeed root{1};
  settings::ServerConfig config{.feed = 1, .root_key = wire::public_key_of(root)};
  config.servers.resize(3);
  HighestAir highest({}, [](peers::AirRank) { return true; });
  int passed_on = 0;
  Monitor monitor(config, highest, {[] {}, [&](const wire::Block&) { ++passed_on; }});
  monitor.listen_for(1);
  monitor.vouch(true);

  Bytes payload;
  while (payload.size() < 80'000) wire::write_frame(payload, wire::ModelFrame{0, Bytes(900)});
  wire::BlockEncoder encoder(1, wire::certify(root, 1, wire::KeySeed{2}, 1), 1500);
  const wire::BlockLabel label{
      .channel = wire::Channel::kBulk, .epoch = 1, .lineage = 1, .with_certificate = true};

  const std::vector<Bytes> unfinished = encoder.encode(label, payload, 4);
  for (const Bytes& datagram : std::span(unfinished).first(unfinished.size() / 2))
    monitor.receive(datagram, Instant(1h));
  for (Duration later{}; later < 5s; later += 50ms) monitor.advance(Instant(1h + later));
  EXPECT_EQ(monitor.view().counters.blocks_salvaged, 1);
  EXPECT_EQ(passed_on, 0);

  for (const Bytes& datagram : encoder.encode(label, payload, 4)) monitor.receive(datagram, Instant(1h + 5s));
  EXPECT_EQ(passed_on, 1);
}

}  // namespace
}  // namespace kestrel::uplink
