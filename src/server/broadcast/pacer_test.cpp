#include "server/broadcast/pacer.h"

#include <gtest/gtest.h>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

TEST(Pacer, KeepsTheRateInTheSecondInWhichPacketsShrink) {
  AirSettings settings{.rate_bits_per_second = 2'000'000, .max_packet_bytes = 9000};
  Pacer pacer(settings);
  std::size_t bytes = 0;
  const auto send_all = [&](Duration at) {
    pacer.refill(Instant(at));
    for (; pacer.allows_packet(); bytes += settings.max_packet_bytes) pacer.spend(settings.max_packet_bytes);
  };
  send_all(10s);
  settings.max_packet_bytes = 576;
  pacer.change(settings);
  for (Duration at = 10s; at <= 11s; at += 1ms) send_all(at);
  EXPECT_LE(bytes * 8, settings.rate_bits_per_second);
  EXPECT_GT(bytes * 8, settings.rate_bits_per_second * 95 / 100);
}

}  // namespace
}  // namespace kestrel::broadcast
