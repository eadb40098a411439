#include "tools/inspect/format1_reader.h"

#include <isa-l/crc.h>

#include <algorithm>

#include "format/wire/parity.h"
#include "tools/inspect/format1_frames.h"

namespace kestrel::inspect::format1 {
namespace {

constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kIpAndUdpBytes = 28;
constexpr std::size_t kMostPacketBytes = 9000;
constexpr std::size_t kMostBlockPackets = 255;
constexpr std::size_t kMostBlocks = 8192;
constexpr Duration kPatience = std::chrono::seconds(4);
constexpr Duration kReadBlocksStay = std::chrono::seconds(10);

bool has_sound_checksum(ByteView datagram) {
  if (datagram.size() <= kChecksumBytes) return false;
  const ByteView rest = datagram.subspan(kChecksumBytes);
  return Reader(datagram).fixed<std::uint32_t>() ==
         ~crc32_iscsi(const_cast<std::uint8_t*>(rest.data()), static_cast<int>(rest.size()), ~0U);
}

template <typename Array>
Array read_array(Reader& in) {
  Array array{};
  std::ranges::copy(in.raw(array.size()), array.begin());
  return array;
}

}  // namespace

struct BlockReader::Packet {
  std::uint32_t feed_tag = 0;
  std::uint64_t block = 0;  ///< From the low bits up: the epoch, a 24-bit number, and 0 for reports or 1.
  std::size_t data_packets = 0;
  std::size_t parity_packets = 0;
  std::uint8_t index = 0;
  ByteView shard;

  [[nodiscard]] std::uint64_t channel() const { return block >> 56U; }
  [[nodiscard]] std::size_t packets() const { return data_packets + parity_packets; }
};

struct BlockReader::Seal {
  /// Throws FormatError.
  explicit Seal(ByteView block) {
    Reader in(block);
    signature = read_array<wire::Signature>(in);
    lineage = in.fixed<std::uint64_t>();
    in.fixed<std::uint32_t>();  // The schema's version.
    key_serial = in.fixed<std::uint32_t>();
    const std::size_t length = in.fixed<std::uint32_t>();
    if (in.fixed<std::uint8_t>() != 0) {
      key = read_array<wire::PublicKey>(in);
      certificate = read_array<wire::Signature>(in);
    }
    payload = in.raw(length);
    padding = in.remaining();
    covered = block.first(block.size() - padding).subspan(signature.size());
  }

  wire::Signature signature{};
  Lineage lineage = 0;
  std::uint32_t key_serial = 0;
  std::optional<wire::PublicKey> key;
  wire::Signature certificate{};
  ByteView payload;
  ByteView covered;
  std::size_t padding = 0;
};

std::optional<BlockAired> BlockReader::receive(ByteView datagram, Instant arrival) {
  const std::optional<Packet> packet = read_packet(datagram);
  if (!packet) return std::nullopt;
  const Shape shape{packet->block, packet->data_packets, packet->shard.size()};
  if (!blocks_.contains(shape)) forget_idle_blocks(arrival);
  Gathered& block = blocks_[shape];
  if (block.read) return std::nullopt;
  block.last_arrival = arrival;
  block.shards.try_emplace(packet->index, packet->shard.begin(), packet->shard.end());
  if (block.shards.size() < packet->data_packets) return std::nullopt;
  std::optional<BlockAired> aired = open(*packet, block);
  block = {.last_arrival = arrival, .read = true};
  if (!aired) blocks_.erase(shape);  // The true block may still come.
  return aired;
}

std::optional<BlockReader::Packet> BlockReader::read_packet(ByteView datagram) {
  ++reception_.packets;
  const auto refuse = [](std::uint64_t& count) {
    ++count;
    return std::nullopt;
  };
  if (!has_sound_checksum(datagram)) return refuse(reception_.damaged);
  if (datagram[kChecksumBytes] != 1) return refuse(reception_.unknown_format);
  if (datagram.size() <= kHeaderBytes || datagram.size() > kMostPacketBytes)
    return refuse(reception_.damaged);
  Reader in(datagram.subspan(kChecksumBytes + 1));
  const Packet packet{in.fixed<std::uint32_t>(), in.fixed<std::uint64_t>(), in.fixed<std::uint8_t>(),
                      in.fixed<std::uint8_t>(),  in.fixed<std::uint8_t>(),  in.rest()};
  if (packet.channel() > 1 || packet.data_packets == 0 || packet.packets() > kMostBlockPackets ||
      packet.index >= packet.packets()) {
    return refuse(reception_.damaged);
  }
  if (packet.feed_tag != static_cast<std::uint32_t>(source_.feed ^ (source_.feed >> 32U)))
    return refuse(reception_.other_feed);
  return packet;
}

std::optional<BlockAired> BlockReader::open(const Packet& packet, const Gathered& block) {
  std::vector<wire::Shard> shards;
  for (const auto& [index, bytes] : block.shards) shards.push_back({index, bytes});
  Bytes joined(shards.size() * packet.shard.size());
  wire::place_shards(shards, joined);
  const std::size_t rebuilt = wire::rebuild_shards(shards, joined);
  std::optional<Seal> seal;
  try {
    seal.emplace(joined);
  } catch (const FormatError&) {
    ++reception_.bad_signatures;
    return std::nullopt;
  }
  if (!verify(packet.block, *seal)) return std::nullopt;
  ++reception_.blocks;
  if (rebuilt > 0) ++reception_.blocks_repaired;

  const std::size_t headers = packet.packets() * (kIpAndUdpBytes + kHeaderBytes);
  const std::size_t parity = packet.parity_packets * packet.shard.size();
  BlockAired aired{.lineage = seal->lineage,
                   .epoch = static_cast<std::uint32_t>(packet.block),
                   .bytes = headers + parity + joined.size(),
                   .uses = {{"headers", headers},
                            {packet.channel() == 0 ? "report_parity" : "bulk_parity", parity},
                            {"signatures", joined.size() - seal->payload.size() - seal->padding},
                            {"padding", seal->padding}}};
  aired.readable = read_frames(seal->payload, aired.uses);
  return aired;
}

bool BlockReader::verify(std::uint64_t block, const Seal& seal) {
  const bool known = key_ && seal.key_serial == key_serial_;
  const bool retired = seal.key_serial < key_serial_;
  if (!known && !retired && !seal.key) return false;  // It only came before its key's certificate.
  const wire::PublicKey key = seal.key ? *seal.key : key_.value_or(wire::PublicKey{});
  Bytes identity;
  Writer(identity).fixed(source_.feed);
  Writer(identity).fixed(block);
  const bool trusted = (known && key == key_) || wire::is_certified_by(source_.root_key, source_.feed, key,
                                                                       seal.key_serial, seal.certificate);
  const wire::Digest message = wire::digest_of({as_bytes("kestrel block 1"), identity, seal.covered});
  if (retired || !trusted || !wire::is_signed_by(key, message, seal.signature)) {
    ++reception_.bad_signatures;
    return false;
  }
  key_ = key;
  key_serial_ = seal.key_serial;
  return true;
}

void BlockReader::forget_idle_blocks(Instant now) {
  const bool full = blocks_.size() >= kMostBlocks;
  std::erase_if(blocks_, [&](const auto& entry) {
    const Gathered& block = entry.second;
    const bool idle = full || now - block.last_arrival > (block.read ? kReadBlocksStay : kPatience);
    if (idle && !block.read) ++reception_.blocks_lost;
    return idle;
  });
}

}  // namespace kestrel::inspect::format1
