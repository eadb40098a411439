#include "server/broadcast/block_maker.h"

#include <algorithm>
#include <cmath>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

// A lost report stalls a terminal until its second chance, and there are forty a second.
constexpr double kReportResidual = 2e-7;
// A lost bulk block costs a read one more turn of the disk. Bursts survive interleaving in part, and they
// act on a block like a higher independent loss.
constexpr double kBulkResidual = 1e-5;
constexpr double kBurstAllowance = 2.6;
constexpr std::size_t kMostParity = 100;
constexpr std::size_t kMostParityForBursts = 7;

static_assert((wire::kMaxBlockPackets - kMostParity) * (kMinPacketBytes - 100) > kMaxFrameBytes,
              "the largest frame fits a block at the smallest packet size");

}  // namespace

BlockMaker::BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings)
    : label_{.lineage = lineage}, encoder_(feed, key, settings.max_packet_bytes) {
  configure(key, settings);
}

void BlockMaker::configure(const wire::SigningKey& key, const AirSettings& settings) {
  encoder_.change_key(key);
  encoder_.change_packet_bytes(settings.max_packet_bytes);
  packet_bytes_ = settings.max_packet_bytes;
  for (std::size_t data = 1; data <= wire::kMaxBlockPackets; ++data) {
    const auto sized = [&](double loss, double residual) {
      return static_cast<std::uint8_t>(std::min(kMostParity, wire::parity_for(data, loss, residual)));
    };
    parity_[static_cast<std::size_t>(wire::Channel::kReport)][data] =
        sized(settings.design_loss, kReportResidual);
    parity_[static_cast<std::size_t>(wire::Channel::kBulk)][data] =
        sized(settings.design_loss * kBurstAllowance, kBulkResidual);
  }
}

std::size_t BlockMaker::capacity(wire::Channel channel, double packets) const {
  // One short of the most, because parity that reaches the most may have been cut to fit.
  const auto total = static_cast<std::size_t>(std::clamp<double>(packets, 1, wire::kMaxBlockPackets - 1));
  std::size_t data = total;
  while (data > 1 && data + parity(channel, data) > total) --data;
  return encoder_.capacity(data);
}

double BlockMaker::efficiency() const {
  return static_cast<double>(capacity(wire::Channel::kBulk, wire::kMaxBlockPackets)) /
         static_cast<double>((wire::kMaxBlockPackets - 1) * packet_bytes_);
}

std::vector<Bytes> BlockMaker::seal(wire::Channel channel, ByteView payload, bool with_certificate,
                                    double burst_share) {
  label_.channel = channel;
  label_.with_certificate = with_certificate;
  const std::size_t data = encoder_.data_packets_for(payload.size(), with_certificate);
  const auto for_bursts = static_cast<std::size_t>(std::lround(burst_share * static_cast<double>(data + 2)));
  const std::size_t wanted = std::max(parity(channel, data), std::min(for_bursts, kMostParityForBursts));
  return encoder_.encode(label_, payload, std::min(wanted, wire::kMaxBlockPackets - data));
}

}  // namespace kestrel::broadcast
