#include "server/broadcast/loss_limit.h"

#include <cmath>

#include "server/broadcast/pacer.h"
#include "server/broadcast/report_sender.h"

namespace kestrel::broadcast {
namespace {

/// About the most that an idle feed's block takes, with its signature and a beacon.
constexpr std::size_t kIdleBlockBytes = 800;

bool is_bearable(const AirSettings& settings) {
  const std::size_t bytes =
      (1 + spare_seals(1, settings)) * std::min(settings.max_packet_bytes, kIdleBlockBytes);
  return static_cast<double>(bytes) <= Pacer(settings).rate() * seconds(kLongestHold);
}

}  // namespace

double bearable_loss(AirSettings settings) {
  for (auto percent = static_cast<int>(std::ceil(settings.design_loss * 100));
       percent > 0 && !is_bearable(settings);)
    settings.design_loss = --percent / 100.0;
  return settings.design_loss;
}

}  // namespace kestrel::broadcast
