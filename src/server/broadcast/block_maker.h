// Makes one sender's packets: it seals blocks under the current epoch, and protects them as the link needs.
#pragma once

#include <array>

#include "base/record/for_each.h"
#include "format/wire/seal.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// A terminal keeps a block's rows while it waits for a copy of their seal, which bounds them.
inline constexpr std::size_t kMostRowsInBlock = 56;
/// About what a frame adds to a report. On a slow link that is a good part of a small one.
inline constexpr std::size_t kFrameHeadingBytes = 20;

/// The fewest sums with which so many packets are lost with at most the chance `residual`, under independent
/// `loss`.
std::size_t sums_for(std::size_t packets, double loss, double residual);
/// The copies or sums that go with so many seals of reports.
std::size_t spare_seals(std::size_t seals, const AirSettings& settings);

struct SealedBlock {
  std::vector<Bytes> seals;
  std::vector<Bytes> spares;  ///< Copies of a lone seal, or sums of several.
};

class BlockMaker {
 public:
  BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings,
             ForEach for_each = one_by_one);

  /// Takes effect from the next block.
  void configure(const wire::SigningKey& key, const AirSettings& settings);
  void set_lineage(LineageRank rank, LineageName name);
  void set_reach(Version version) { label_.reach = version; }
  void set_epoch(Epoch epoch) { label_.epoch = epoch; }
  void set_schema_version(std::uint32_t version) { label_.schema_version = version; }
  [[nodiscard]] std::uint32_t schema_version() const { return label_.schema_version; }
  [[nodiscard]] Epoch epoch() const { return label_.epoch; }
  [[nodiscard]] Lineage lineage() const { return label_.lineage; }
  [[nodiscard]] std::size_t packet_bytes() const { return packet_bytes_; }
  [[nodiscard]] std::size_t row_bytes() const { return wire::body_bytes_in(packet_bytes_); }

  /// The bytes of reports in a block that takes about `packets`, with its rows and their short sums.
  [[nodiscard]] std::size_t capacity(double packets) const;
  /// The share of such a block's air that is reports.
  [[nodiscard]] double efficiency(double packets) const;
  /// Whether so many bytes, in so many records, are better sent as rows than inside their seals.
  [[nodiscard]] bool suits_rows(std::size_t bytes, std::size_t records) const;
  /// How many short sums follow so many rows. Fewer do if the next block's will cover them at once.
  [[nodiscard]] std::size_t short_sums(std::size_t rows, bool more_follow) const;

  /// `vouched_bytes` is what the packets take whose digests it has.
  SealedBlock seal(ByteView payload, bool with_certificate, bool chained = false,
                   std::size_t vouched_bytes = 0);
  /// The payload that fits a manifest, by whether it is the first of its run.
  [[nodiscard]] std::size_t manifest_room(bool is_first) const;
  std::vector<Bytes> seal_manifests(std::span<const Bytes> payloads) {
    return writer_.write_manifests(label_, payloads);
  }
  Bytes sum_seals(wire::Flow flow, std::span<const Bytes> seals);

  /// For the flows that are no seals.
  [[nodiscard]] wire::PacketId next_id(wire::Flow flow) const {
    return {flow, label_.sender(), numbers_.at(static_cast<std::size_t>(flow))};
  }
  wire::PacketId take_id(wire::Flow flow);
  [[nodiscard]] Bytes wrap(wire::PacketId id, ByteView body) const {
    return wire::write_packet({id, body, label_.channel});
  }
  Bytes wrap_next(wire::Flow flow, ByteView body) { return wrap(take_id(flow), body); }

  /// Runs tasks that make packets: on several threads, if the link is fast enough to need them.
  void share_work(std::size_t count, const std::function<void(std::size_t)>& task) const;

 private:
  [[nodiscard]] std::size_t spares(std::size_t seals, std::size_t seal_bytes,
                                   std::size_t vouched_bytes) const;
  /// The air of a block's seals and their spares.
  [[nodiscard]] std::size_t sealed_air(std::size_t payload_bytes, std::size_t vouched_bytes) const;
  [[nodiscard]] std::size_t air_in_seals(std::size_t bytes, std::size_t records) const;
  [[nodiscard]] std::size_t air_in_rows(std::size_t bytes, std::size_t records, bool more_follow) const;
  /// Of a block that is full, with so many rows' worth.
  [[nodiscard]] std::size_t full_air(std::size_t rows) const;

  wire::BlockLabel label_;
  wire::SealWriter writer_;
  ForEach for_each_;
  bool is_fast_ = false;
  std::size_t packet_bytes_ = 0;
  std::array<std::uint8_t, wire::kMostSealsInBlock + 1> spare_seals_{};  ///< By the count of seals.
  std::array<std::uint8_t, kMostRowsInBlock + 1> short_sums_{};          ///< By the count of rows.
  double short_sums_per_row_ = 0;                                        ///< In a long run of blocks.
  std::array<std::uint32_t, static_cast<std::size_t>(wire::Flow::kBulk) + 1> numbers_{};
};

}  // namespace kestrel::broadcast
