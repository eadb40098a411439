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
/// Rows that their own sums do not mend are not lost, since the next sums cover them too.
constexpr double kRowsResidual = 5e-3;
constexpr std::size_t kMostParity = 100;

}  // namespace

std::size_t report_parity(std::size_t data_packets, const AirSettings& settings) {
  const double residual =
      kReportResidual *
      std::max(1.0, kSlowBitsPerSecond / static_cast<double>(settings.rate_bits_per_second));
  return std::min(kMostParity, wire::parity_for(data_packets, settings.design_loss, residual));
}

BlockMaker::BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings)
    : label_{.lineage = lineage}, encoder_(feed, key, settings.max_packet_bytes) {
  configure(key, settings);
}

void BlockMaker::configure(const wire::SigningKey& key, const AirSettings& settings) {
  label_.channel = settings.channel;
  encoder_.change_key(key);
  encoder_.change_packet_bytes(settings.max_packet_bytes);
  packet_bytes_ = settings.max_packet_bytes;
  for (std::size_t data = 1; data <= wire::kMaxBlockPackets; ++data) {
    report_parity_[data] = static_cast<std::uint8_t>(report_parity(data, settings));
    // Parity is cut short in a block that is nearly full.
    recent_sums_[data] = static_cast<std::uint8_t>(std::max<std::size_t>(
        recent_sums_[data - 1], wire::parity_for(data, settings.design_loss, kRowsResidual)));
  }
}

void BlockMaker::set_lineage(LineageRank rank, LineageName name) {
  label_.lineage = rank.lineage;
  label_.origin = rank.origin;
  label_.name = name;
}

std::size_t BlockMaker::parity_of(wire::Traffic traffic, std::size_t data_packets) const {
  const std::size_t for_loss = report_parity_.at(data_packets);
  // A manifest that is lost takes its whole run with it. So it can be had from the parity after the run
  // alone.
  const std::size_t parity =
      traffic == wire::Traffic::kBulk ? std::max(for_loss, data_packets + 1) : for_loss;
  return std::min(parity, wire::kMaxBlockPackets - data_packets);
}

std::size_t BlockMaker::largest_within(double packets) const {
  // One short of the most, because parity that reaches the most may have been cut to fit.
  const auto total = static_cast<std::size_t>(std::clamp<double>(packets, 1, wire::kMaxBlockPackets - 1));
  std::size_t data = total;
  while (data > 1 && data + report_parity_[data] > total) --data;
  return data;
}

std::size_t BlockMaker::capacity(double packets) const {
  return encoder_.capacity(largest_within(packets), label_.name);
}

double BlockMaker::efficiency(double packets) const {
  const std::size_t data = largest_within(packets);
  return static_cast<double>(encoder_.capacity(data, label_.name)) /
         static_cast<double>((data + report_parity_[data]) * packet_bytes_);
}

double BlockMaker::manifest_air(std::size_t payload_bytes) const {
  const std::size_t data =
      encoder_.data_packets({.with_certificate = true, .name = label_.name}, payload_bytes);
  const std::size_t packet = packet_bytes_ - shard_bytes() + (most_seal_bytes() + payload_bytes) / data;
  return static_cast<double>((data + parity_of(wire::Traffic::kBulk, data)) * packet);
}

SealedPackets BlockMaker::seal(wire::Traffic traffic, ByteView payload, bool with_certificate, bool chained) {
  label_.traffic = traffic;
  label_.with_certificate = with_certificate;
  label_.chained = chained;
  const std::size_t data = encoder_.data_packets(label_, payload.size());
  return {encoder_.encode(label_, payload, parity_of(traffic, data)), data};
}

SealedPackets BlockMaker::seal_before_rows(ByteView payload, bool with_certificate) {
  label_.traffic = wire::Traffic::kReport;
  label_.with_certificate = with_certificate;
  // A terminal may leave a chained block unchecked for a while, and could not take its rows meanwhile.
  label_.chained = false;
  // Parity over two halves takes half the air of copies.
  const std::size_t data = std::max<std::size_t>(encoder_.data_packets(label_, payload.size()), 2);
  return {encoder_.encode(label_, payload, report_parity_.at(data), data), data};
}

}  // namespace kestrel::broadcast
