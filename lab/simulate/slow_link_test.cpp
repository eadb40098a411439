// A slow link that updates overload, with pages that take many seconds of the air that is left.
#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"
#include "lab/simulate/simulated_terminal.h"

namespace kestrel::lab::simulate {
namespace {

constexpr std::size_t kFewRecords = 150;
constexpr std::size_t kCacheBytes = 300'000;

std::string short_key_of(std::size_t number) { return fmt::format("K{:03}", number); }

std::string noise(Dice& dice) {
  std::string bytes(1000, ' ');
  for (char& byte : bytes) byte = static_cast<char>(dice.below(256));
  return bytes;
}

TEST(SlowLink, ASmallCacheGetsEveryRecordThroughAnOverload) {
  Dice dice(1, 0);
  const Schema schema{.version = 1,
                      .fields = {{.name = "key"},
                                 {.name = "busy", .type = FieldType::kBytes},
                                 {.name = "still", .type = FieldType::kInt}},
                      .groups = {{kKeyField}, {1, 2}}};
  std::vector<Row> rows;
  for (std::size_t number = 0; number < kFewRecords; ++number)
    rows.push_back({short_key_of(number), noise(dice), std::int64_t{7}});
  const auto publish = [&](const Chronicle& /*chronicle*/) {
    Batch batch;
    while (batch.commands.size() < 8)
      batch.commands.push_back({.key = short_key_of(dice.below(kFewRecords)), .fields = {{1, noise(dice)}}});
    return batch;
  };
  Exchange exchange(dice.fork(), {.rate_bits_per_second = 400'000, .terminal_cache_bytes = kCacheBytes},
                    schema, rows, publish);
  SimulatedTerminal desk(dice.fork(), exchange.truth(), desk_settings(kCacheBytes, {}), {}, {});

  std::optional<core::ReadId> read;
  for (Time now{}; now < 300s; now += 5ms) {
    for (const Bytes& datagram : exchange.step(now)) desk.receive(datagram, now);
    desk.advance(now);
    if (!read && now > 30s)
      read = desk.open(
          {.keys = {short_key_of(0), short_key_of(kFewRecords / 2), short_key_of(kFewRecords - 1)}});
    if (read && std::holds_alternative<core::CoreAnswer>(desk.ask(*read, now))) return;
  }
  FAIL() << "the read never finished";
}

}  // namespace
}  // namespace kestrel::lab::simulate
