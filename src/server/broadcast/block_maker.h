// Seals payloads into blocks under the current epoch, with parity sized for the link.
#pragma once

#include <array>

#include "format/wire/block_encoder.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// The packets of parity that go with a block of reports.
std::size_t report_parity(std::size_t data_packets, const AirSettings& settings);

struct SealedPackets {
  std::vector<Bytes> datagrams;
  std::size_t data_packets = 0;
};

class BlockMaker {
 public:
  BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings);

  /// Takes effect from the next block.
  void configure(const wire::SigningKey& key, const AirSettings& settings);
  void set_lineage(LineageRank rank, LineageName name);
  void set_reach(Version version) { label_.reach = version; }
  void set_epoch(Epoch epoch) { label_.epoch = epoch; }
  void set_schema_version(std::uint32_t version) { label_.schema_version = version; }
  [[nodiscard]] std::uint32_t schema_version() const { return label_.schema_version; }
  [[nodiscard]] Epoch epoch() const { return label_.epoch; }
  [[nodiscard]] Lineage lineage() const { return label_.lineage; }
  [[nodiscard]] std::size_t most_seal_bytes() const { return wire::most_seal_bytes(label_.name); }
  [[nodiscard]] std::size_t packet_bytes() const { return packet_bytes_; }
  [[nodiscard]] std::size_t shard_bytes() const { return wire::shard_bytes_in(packet_bytes_); }

  /// The payload of a report block that has about `packets`, parity included.
  [[nodiscard]] std::size_t capacity(double packets) const;
  /// The share of such a block's air that is payload.
  [[nodiscard]] double efficiency(double packets) const;
  /// How many sums over the recent rows follow so many rows of reports, in place of parity.
  [[nodiscard]] std::size_t recent_sums(std::size_t rows) const {
    return recent_sums_[std::min(rows, recent_sums_.size() - 1)];
  }
  /// About what the bulk streams' block for a manifest takes.
  [[nodiscard]] double manifest_air(std::size_t payload_bytes) const;

  SealedPackets seal(wire::Traffic traffic, ByteView payload, bool with_certificate, bool chained = false);
  /// A block of reports whose rows follow it.
  SealedPackets seal_before_rows(ByteView payload, bool with_certificate);
  [[nodiscard]] Bytes wrap_row(wire::BlockId id, ByteView row) const {
    return encoder_.encode_row(id, row, label_.channel);
  }
  /// The id of the next packet that is no block, in the reports' traffic or in repair's.
  [[nodiscard]] wire::BlockId next_id(wire::Traffic traffic) const {
    return wire::block_id(label_.epoch, traffic,
                          traffic == wire::Traffic::kRepair ? report_sums_ : report_rows_);
  }
  Bytes wrap_next(wire::Traffic traffic, ByteView row) {
    Bytes datagram = wrap_row(next_id(traffic), row);
    ++(traffic == wire::Traffic::kRepair ? report_sums_ : report_rows_);
    return datagram;
  }

 private:
  [[nodiscard]] std::size_t parity_of(wire::Traffic traffic, std::size_t data_packets) const;
  /// The data packets of the largest report block that has at most so many in all.
  [[nodiscard]] std::size_t largest_within(double packets) const;

  wire::BlockLabel label_;
  wire::BlockEncoder encoder_;
  std::size_t packet_bytes_ = 0;
  std::array<std::uint8_t, wire::kMaxBlockPackets + 1> report_parity_{};  ///< By the count of data packets.
  std::array<std::uint8_t, wire::kMaxBlockPackets + 1> recent_sums_{};    ///< By the count of rows.
  std::uint32_t report_rows_ = 0;
  std::uint32_t report_sums_ = 0;
};

}  // namespace kestrel::broadcast
