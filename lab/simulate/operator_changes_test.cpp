// Changes that an operator makes while the feed runs, at awkward moments.
#include <gmock/gmock.h>

#include "lab/simulate/exchange.h"

namespace kestrel::lab::simulate {
namespace {

const Schema kFirstSchema{.version = 1,
                          .fields = {{.name = "key"}, {.name = "note", .type = FieldType::kBytes}},
                          .groups = {{kKeyField}, {1}}};

TEST(OperatorChanges, ALargeReportStillAirsIfTheRateIsLoweredBeforeItIsHeard) {
  Dice dice(1, 0);
  Exchange exchange(dice.fork(), {.rate_bits_per_second = 20'000'000}, kFirstSchema, {{"A", std::string()}},
                    [](const Chronicle&) { return Batch(); });
  ServerCluster& cluster = exchange.cluster();
  Time now{};
  while (now < Time(5s)) exchange.step(now += 5ms);

  Batch large;
  for (int number = 0; number < 100; ++number) {
    std::string note(15'000, ' ');
    for (char& byte : note) byte = static_cast<char>(dice.below(256));
    large.commands.push_back({.key = fmt::format("K{:03}", number), .fields = {{1, std::move(note)}}});
  }
  const std::size_t logged = cluster.log.bytes();
  exchange.publishing().publish(std::move(large), now);
  while (cluster.log.bytes() < logged + 1'000'000) exchange.step(now += 5ms);
  for (int step = 0; step < 20; ++step) exchange.step(now += 5ms);
  const etcd_log::LogHead head = cluster.log.head();

  exchange.change_rate(600'000);
  // The report now takes over 20 s, so the exchange's deadline for a report does not apply.
  for (const Time end = now + 2min; now < end; now += 5ms) cluster.listen(cluster.transmit(now), now);
  EXPECT_GT(cluster.servers[0]->parts().monitor.view().watermarks[0].heard, head.version);
}

}  // namespace
}  // namespace kestrel::lab::simulate
