// Publishers that offer more than the link carries, all the time.
#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"

namespace kestrel::lab::simulate {
namespace {

/// Five connections offer the link twice its rate, eight records at a time. A sixth tries a batch of so many
/// records again and again. Says whether that commits within 30 s.
bool gets_through_a_flood(std::size_t records) {
  constexpr std::size_t kFlooders = 5;
  Dice dice(1, 0);
  const auto batch_of = [&](char prefix, std::size_t count) {
    Batch batch;
    while (batch.commands.size() < count) {
      std::string note(1000, ' ');
      std::ranges::generate(note, [&] { return static_cast<char>(dice.bits()); });
      batch.commands.push_back(
          {.key = prefix + std::to_string(batch.commands.size()), .fields = {{1, note}}});
    }
    return batch;
  };
  Exchange exchange(
      dice.fork(), {.rate_bits_per_second = 400'000},
      {.version = 1,
       .fields = {{.name = "key"}, {.name = "note", .type = FieldType::kBytes}},
       .groups = {{kKeyField}, {1}}},
      {}, [](const Chronicle&) { return Batch(); }, {}, kFlooders + 1);
  for (Time now = 5ms; now < 40s; now += 5ms) {
    exchange.step(now);
    if (now % 160ms == 0ms) exchange.publishing().publish_on(now / 160ms % kFlooders, batch_of('F', 8), now);
    if (now > 10s && now % 1500ms == 0ms)
      exchange.publishing().publish_on(kFlooders, batch_of('B', records), now);
    if (!exchange.chronicle().row("B0", exchange.chronicle().head()).empty()) return true;
  }
  return false;
}

TEST(FullLink, TakesASmallBatchFromAConnectionBesideAFlood) { EXPECT_TRUE(gets_through_a_flood(1)); }

TEST(FullLink, TakesALargerBatchInTheEnd) {
  for (const std::size_t records : {25, 45}) EXPECT_TRUE(gets_through_a_flood(records)) << records;
}

}  // namespace
}  // namespace kestrel::lab::simulate
