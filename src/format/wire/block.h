// What a receiver makes of the air: blocks of frames that a signature vouches for, and its counts.
#pragma once

#include "base/record/lineage.h"
#include "format/wire/keys.h"
#include "format/wire/packet.h"

namespace kestrel::wire {

/// Who sent some frames, and of which history they are.
struct BlockLabel {
  Traffic traffic = Traffic::kBulk;
  Epoch epoch = 0;
  Lineage lineage = 0;
  std::uint32_t schema_version = 0;
  bool with_certificate = false;  ///< Lets a terminal that does not know the signing key accept it.
  /// Its seal names the digest of another: the one before for reports, and the next for a manifest.
  bool chained = false;
  LineageName name = 0;  ///< Without one, the next two are not on air either.
  Lineage origin = 0;
  Version reach = 0;  ///< Nothing in the block, or that it vouches for, is of a later version.
  std::uint8_t channel = 0;

  /// A lineage without a name is a site of its own.
  [[nodiscard]] LineageRank rank() const { return {name != 0 ? origin : lineage, lineage}; }
  /// The tag in its sender's packets.
  [[nodiscard]] constexpr std::uint8_t sender() const { return static_cast<std::uint8_t>(name + epoch); }
  bool operator==(const BlockLabel&) const = default;
};

struct Block {
  BlockLabel label;
  ByteView payload;        ///< Whole frames. Good only during the call that gives the block.
  Instant arrival;         ///< Of its last datagram.
  bool from_rows = false;  ///< It is one frame of a bulk stream, under the label of its manifest.
};

/// A row, or a sum of rows. Nothing vouches for it yet, and it points into its datagram.
struct RowPacket {
  PacketId id;
  ByteView row;
};

/// How long a receiver waits for the rest of what it has a part of. A second line may be that late.
inline constexpr Duration kPacketPatience = std::chrono::seconds(4);

struct ReceiverCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t damaged = 0;  ///< Truncated, or with a bad checksum.
  std::uint64_t other_feed = 0;
  std::uint64_t other_channel = 0;
  std::uint64_t unknown_format = 0;  ///< Packets of another format, and seals of a later release.
  std::uint64_t earlier_format = 0;  ///< Of those, the packets of an earlier release.
  std::uint64_t bad_signature = 0;   ///< Seals, including those under an unknown or retired key.
  std::uint64_t before_key = 0;      ///< Seals that came before their key's certificate.
  std::uint64_t signatures_checked = 0;
  std::uint64_t blocks = 0;           ///< Of reports, and manifests.
  std::uint64_t report_blocks = 0;    ///< Of those.
  std::uint64_t blocks_repaired = 0;  ///< Seals that were solved for.
  std::uint64_t blocks_lost = 0;      ///< Seals of reports that had not come by the time of a later one.
  /// Of the bulk streams' frames: the bytes that repair has had time for, and those of them that have not
  /// come.
  std::int64_t bulk_bytes = 0;
  std::int64_t bulk_bytes_lost = 0;
  std::uint64_t rows_recovered = 0;  ///< From the bulk streams' sums.
  std::uint64_t rows_refused = 0;  ///< Solved for, and failing their checks. Only a faulty program makes any.

  /// Adds another channel's.
  ReceiverCounters& operator+=(const ReceiverCounters& other) {
    using Self = ReceiverCounters;
    for (const auto count :
         {&Self::datagrams, &Self::damaged, &Self::other_feed, &Self::unknown_format, &Self::earlier_format,
          &Self::bad_signature, &Self::before_key, &Self::signatures_checked, &Self::blocks,
          &Self::report_blocks, &Self::blocks_repaired, &Self::blocks_lost, &Self::rows_recovered,
          &Self::rows_refused})
      this->*count += other.*count;
    bulk_bytes += other.bulk_bytes;
    bulk_bytes_lost += other.bulk_bytes_lost;
    return *this;
  }
};

}  // namespace kestrel::wire
