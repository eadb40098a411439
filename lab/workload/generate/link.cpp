#include "lab/workload/generate/link.h"

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

namespace kestrel::lab::generate {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kLoss = 0.01;
constexpr double kPacketBytes = 1500;
constexpr double kBurstPackets = 8;

Json loss_class(Weather weather, double bits_per_s) {
  if (weather != Weather::kBurstyLoss) return {{"share", 1}, {"model", "independent"}, {"loss", kLoss}};
  const double burst_ms = kBurstPackets * kPacketBytes * 8 / bits_per_s * 1000;
  return {{"share", 1},
          {"model", "gilbert-elliott"},
          {"mean_good_ms", burst_ms * (1 - kLoss) / kLoss},
          {"mean_bad_ms", burst_ms},
          {"loss_good", 0},
          {"loss_bad", 1}};
}

/// Each tenth of the terminals has fades of one length, and the last tenth has none.
Json fades(const Scenario& scenario) {
  constexpr std::array kLengthsMs = {200, 500, 1000, 3000, 10'000, 30'000, 120'000, 600'000, 780'000};
  constexpr int kFirstFadeMs = 75'000;
  constexpr int kClearMs = 60'000;
  Json list = Json::array();
  for (int region = 0; scenario.weather == Weather::kFades && region < std::ssize(kLengthsMs); ++region) {
    const int length = kLengthsMs[region];
    for (int start = kFirstFadeMs + 1700 * region; start + length < scenario.seconds * 1000;
         start += length + kClearMs) {
      list.push_back({{"start_ms", start},
                      {"length_ms", length},
                      {"first", region / 10.0},
                      {"share", 0.1},
                      {"loss", 1}});
    }
  }
  return list;
}

}  // namespace

void write_link(TextFile& out, const Scenario& scenario) {
  const double bits_per_s = 40e6 * scenario.scale;
  const Json link = {{"rate_bits_per_s", std::llround(bits_per_s)},
                     {"max_packet_bytes", std::llround(kPacketBytes)},
                     {"terminals", scenario.terminals},
                     {"terminal_cache_bytes", std::llround(64e6 * scenario.scale)},
                     {"seed", scenario.seed},
                     {"delay_ms", 270},
                     {"jitter_ms", 2},
                     {"reorder", {{"share", 0.0005}, {"extra_delay_ms", 5}}},
                     {"duplicate_share", 0.0005},
                     {"loss", Json::array({loss_class(scenario.weather, bits_per_s)})},
                     {"fades", fades(scenario)}};
  out.print("{}\n", link.dump(2));
}

}  // namespace kestrel::lab::generate
