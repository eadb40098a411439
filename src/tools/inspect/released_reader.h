// Reads air formats 1 to 3, which releases up to 0.4.0 sent, so that their recordings still open.
#pragma once

#include <map>
#include <tuple>

#include "tools/inspect/released_rows.h"

namespace kestrel::inspect::released {

class BlockReader final : public AirReader {
 public:
  BlockReader(const AirSource& source, std::uint8_t format) : source_(source), format_(format) {}

  std::optional<BlockAired> receive(ByteView datagram, Instant arrival) override;
  [[nodiscard]] Reception reception() const override { return reception_; }

 private:
  struct Packet;
  struct Seal;
  /// A block's id, its count of data packets and their size: a packet of another shape is gathered apart.
  using Shape = std::tuple<std::uint64_t, std::size_t, std::size_t>;
  struct Gathered {
    std::map<std::uint8_t, Bytes> shards;
    Instant last_arrival;
    bool read = false;  ///< It stays for a while, to take its spare parity.
  };

  std::optional<Packet> read_packet(ByteView datagram);
  std::optional<BlockAired> open(const Packet& packet, const Gathered& block);
  std::optional<BlockAired> take_row(const Packet& packet);
  bool verify(const Packet& packet, const Seal& seal);
  void forget_idle_blocks(Instant now);

  AirSource source_;
  std::uint8_t format_;
  std::optional<wire::PublicKey> key_;
  std::uint32_t key_serial_ = 0;
  std::map<Shape, Gathered> blocks_;
  RowReader rows_;
  Lineage lineage_ = 0;  ///< Of the last block.
  Reception reception_;
};

}  // namespace kestrel::inspect::released
