#include "server/broadcast/block_maker.h"

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

// A lost report stalls a terminal for about 0.1 s until repair brings it, and there are forty a second.
constexpr double kReportResidual = 9e-5;
// Below this rate there are only three a second, and a second packet of parity would take most of the pages'
// air.
constexpr double kSlowBitsPerSecond = 256'000;
constexpr std::size_t kMostParity = 100;
/// A manifest that is lost takes its whole run with it. It has as much parity as data, and at least this.
constexpr std::size_t kLeastManifestParity = 2;

}  // namespace

BlockMaker::BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings)
    : label_{.lineage = lineage}, encoder_(feed, key, settings.max_packet_bytes) {
  configure(key, settings);
}

void BlockMaker::configure(const wire::SigningKey& key, const AirSettings& settings) {
  encoder_.change_key(key);
  encoder_.change_packet_bytes(settings.max_packet_bytes);
  packet_bytes_ = settings.max_packet_bytes;
  const double residual =
      kReportResidual *
      std::max(1.0, kSlowBitsPerSecond / static_cast<double>(settings.rate_bits_per_second));
  for (std::size_t data = 1; data <= wire::kMaxBlockPackets; ++data) {
    report_parity_[data] = static_cast<std::uint8_t>(
        std::min(kMostParity, wire::parity_for(data, settings.design_loss, residual)));
  }
}

std::size_t BlockMaker::parity_of(wire::Channel channel, std::size_t data_packets) const {
  const std::size_t for_loss = report_parity_.at(data_packets);
  const std::size_t parity =
      channel == wire::Channel::kBulk ? std::max({for_loss, data_packets, kLeastManifestParity}) : for_loss;
  return std::min(parity, wire::kMaxBlockPackets - data_packets);
}

std::size_t BlockMaker::largest_within(double packets) const {
  // One short of the most, because parity that reaches the most may have been cut to fit.
  const auto total = static_cast<std::size_t>(std::clamp<double>(packets, 1, wire::kMaxBlockPackets - 1));
  std::size_t data = total;
  while (data > 1 && data + report_parity_[data] > total) --data;
  return data;
}

std::size_t BlockMaker::capacity(double packets) const { return encoder_.capacity(largest_within(packets)); }

double BlockMaker::efficiency(double packets) const {
  const std::size_t data = largest_within(packets);
  return static_cast<double>(encoder_.capacity(data)) /
         static_cast<double>((data + report_parity_[data]) * packet_bytes_);
}

double BlockMaker::manifest_air(std::size_t payload_bytes) const {
  const std::size_t data = encoder_.data_packets({.with_certificate = true}, payload_bytes);
  const std::size_t packet = packet_bytes_ - shard_bytes() + (wire::kMostSealBytes + payload_bytes) / data;
  return static_cast<double>((data + parity_of(wire::Channel::kBulk, data)) * packet);
}

SealedPackets BlockMaker::seal(wire::Channel channel, ByteView payload, bool with_certificate, bool chained) {
  label_.channel = channel;
  label_.with_certificate = with_certificate;
  label_.chained = chained;
  const std::size_t data = encoder_.data_packets(label_, payload.size());
  return {encoder_.encode(label_, payload, parity_of(channel, data)), data};
}

}  // namespace kestrel::broadcast
