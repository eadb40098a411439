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
// A page that is lost costs a cold read one more turn of its disk, so bulk blocks bear this much more loss
// than is usual. That also covers the bursts that interleaving spreads.
constexpr double kBulkLossMargin = 0.04;
constexpr double kBulkResidual = 1e-4;
constexpr std::size_t kMostParity = 100;
constexpr std::size_t kMostHeadParity = 12;

static_assert((wire::kMaxBlockPackets - kMostParity - kMostHeadParity) *
                      (wire::shard_bytes_in(kMinPacketBytes) - wire::kManifestEntryBytes) >
                  kMaxFrameBytes + wire::seal_bytes(true),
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
        sized(settings.design_loss,
              kReportResidual *
                  std::max(1.0, kSlowBitsPerSecond / static_cast<double>(settings.rate_bits_per_second)));
    parity_[static_cast<std::size_t>(wire::Channel::kBulk)][data] =
        sized(settings.design_loss + kBulkLossMargin, kBulkResidual);
  }
}

wire::BlockShape BlockMaker::with_parity(wire::Channel channel, wire::BlockShape shape) const {
  shape.parity = parity_[static_cast<std::size_t>(channel)][shape.data];
  return shape;
}

wire::BlockShape BlockMaker::largest_within(wire::Channel channel, double packets) const {
  // One short of the most, because parity that reaches the most may have been cut to fit.
  const auto total = static_cast<std::size_t>(std::clamp<double>(packets, 1, wire::kMaxBlockPackets - 1));
  for (std::size_t data = total;; --data) {
    const wire::BlockShape shape = with_parity(channel, encoder_.shape_of(channel, data));
    if (data == 1 || shape.packets() <= total) return shape;
  }
}

std::size_t BlockMaker::capacity(wire::Channel channel, double packets) const {
  return encoder_.capacity(largest_within(channel, packets));
}

double BlockMaker::efficiency(wire::Channel channel, double packets) const {
  const wire::BlockShape shape = largest_within(channel, packets);
  return static_cast<double>(encoder_.capacity(shape)) / static_cast<double>(shape.packets() * packet_bytes_);
}

SealedPackets BlockMaker::seal(wire::Channel channel, ByteView payload, bool with_certificate) {
  label_.channel = channel;
  label_.with_certificate = with_certificate;
  const wire::BlockShape bare = encoder_.shape_for(label_, payload.size());
  const std::size_t parity =
      std::min<std::size_t>(with_parity(channel, bare).parity, wire::kMaxBlockPackets - bare.packets());
  return {encoder_.encode(label_, payload, parity), bare.data};
}

}  // namespace kestrel::broadcast
