// The highest `design_loss` that the settings allow on a slow link leaves air for writes.
#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"
#include "server/broadcast/loss_limit.h"

namespace kestrel::lab::simulate {
namespace {

TEST(DesignLoss, TheMostThatALinkBearsLeavesRoomForWrites) {
  for (const std::uint64_t rate : {64'000, 100'000, 128'000, 256'000}) {
    broadcast::AirSettings air{.rate_bits_per_second = rate, .design_loss = 0.3};
    air.fit_packets_to_rate();
    air.design_loss = broadcast::bearable_loss(air);
    EXPECT_GE(air.design_loss, 0.05) << rate;
    Exchange exchange(Dice(1, 0), air,
                      {.version = 1,
                       .fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}},
                       .groups = {{kKeyField}, {1}}},
                      {{std::string("A"), std::int64_t{0}}}, [](const Chronicle&) { return Batch(); });
    Time now{};
    const auto run = [&](Duration span) {
      for (const Time end = now + span; now < end;) exchange.step(now += 5ms);
    };
    run(20s);
    for (std::int64_t bid = 1; bid <= 5; ++bid) {
      exchange.publishing().publish({.commands = {{.key = "A", .fields = {{1, bid}}}}}, now);
      run(3s);
      EXPECT_EQ(exchange.chronicle().row("A", exchange.chronicle().head())[1], Value(bid)) << rate;
    }
  }
}

}  // namespace
}  // namespace kestrel::lab::simulate
