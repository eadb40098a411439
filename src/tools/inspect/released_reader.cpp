#include "tools/inspect/released_reader.h"

#include <isa-l/crc.h>

#include <algorithm>

#include "tools/inspect/released_frames.h"
#include "tools/inspect/released_parity.h"

namespace kestrel::inspect::released {
namespace {

constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kManifestEntryBytes = 18;
constexpr std::size_t kIpAndUdpBytes = 28;
constexpr std::size_t kMostPacketBytes = 9000;
constexpr std::size_t kMostBlockPackets = 255;
constexpr std::size_t kMostBlocks = 8192;
constexpr std::uint8_t kCertified = 1;
constexpr std::uint8_t kChained = 2;
constexpr std::uint8_t kNamed = 4;
constexpr Duration kPatience = std::chrono::seconds(4);
constexpr Duration kReadBlocksStay = std::chrono::seconds(10);

std::size_t header_bytes(std::uint8_t format) { return format == 2 ? 21 : 20; }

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
  std::uint64_t block = 0;  ///< From the low bits up: the epoch, a 24-bit number, and the traffic.
  std::size_t data_packets = 0;
  std::size_t parity_packets = 0;
  std::size_t head_packets = 0;  ///< Those that the signature covers. They hold a digest of each of the rest.
  std::uint8_t index = 0;
  ByteView shard;

  [[nodiscard]] std::uint64_t traffic() const { return block >> 56U; }
  [[nodiscard]] std::size_t packets() const { return data_packets + parity_packets + head_parity(); }
  [[nodiscard]] std::size_t head_parity() const { return head_packets < data_packets ? head_packets + 1 : 0; }
};

struct BlockReader::Seal {
  /// Throws FormatError.
  Seal(std::uint8_t format, const Packet& packet, ByteView block) {
    Reader in(block);
    signature = read_array<wire::Signature>(in);
    lineage = in.fixed<std::uint64_t>();
    in.fixed<std::uint32_t>();  // The schema's version.
    key_serial = in.fixed<std::uint32_t>();
    const std::size_t length = in.fixed<std::uint32_t>();
    if (format > 1) in.fixed<std::uint8_t>();  // The cipher, which no release used.
    const auto flags = in.fixed<std::uint8_t>();
    if ((flags & kCertified) != 0) {
      key = read_array<wire::PublicKey>(in);
      certificate = read_array<wire::Signature>(in);
    }
    for (std::size_t shard = packet.head_packets; shard < packet.data_packets; ++shard) {
      const ByteView bytes = block.subspan(shard * packet.shard.size(), packet.shard.size());
      Reader entry(in.raw(kManifestEntryBytes));
      if (read_array<wire::ShortDigest>(entry) != wire::short_digest_of(bytes))
        throw FormatError("a shard does not match its digest");
    }
    if ((flags & kChained) != 0) in.raw(sizeof(wire::ShortDigest));
    payload = in.raw(length);
    if ((flags & kNamed) != 0) in.raw(3 * sizeof(std::uint64_t));
    padding = in.remaining();
    covered = block.first(format == 1 ? block.size() - padding : packet.head_packets * packet.shard.size())
                  .subspan(signature.size());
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
  if (packet && packet->data_packets == 0) return take_row(*packet);
  // Neither repair nor the parity of a head is of use to a survey.
  if (!packet || packet->traffic() > 1 || packet->index >= packet->data_packets + packet->parity_packets)
    return std::nullopt;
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
  if (datagram[kChecksumBytes] != format_) return refuse(reception_.unknown_format);
  if (datagram.size() <= header_bytes(format_) || datagram.size() > kMostPacketBytes)
    return refuse(reception_.damaged);
  Reader in(datagram.subspan(kChecksumBytes + 1));
  Packet packet{in.fixed<std::uint32_t>(), in.fixed<std::uint64_t>(), in.fixed<std::uint8_t>(),
                in.fixed<std::uint8_t>()};
  packet.head_packets = format_ != 2 ? packet.data_packets : in.fixed<std::uint8_t>();
  packet.index = in.fixed<std::uint8_t>();
  packet.shard = in.rest();
  const bool is_row = format_ == 3 && packet.data_packets == 0;
  if (!is_row && (packet.head_packets == 0 || packet.head_packets > packet.data_packets ||
                  packet.packets() > kMostBlockPackets || packet.index >= packet.packets())) {
    return refuse(reception_.damaged);
  }
  if (packet.feed_tag != static_cast<std::uint32_t>(source_.feed ^ (source_.feed >> 32U)))
    return refuse(reception_.other_feed);
  return packet;
}

std::optional<BlockAired> BlockReader::open(const Packet& packet, const Gathered& block) {
  std::vector<Shard> shards;
  for (const auto& [index, bytes] : block.shards) shards.push_back({index, bytes});
  Bytes joined(shards.size() * packet.shard.size());
  place_shards(shards, joined);
  const std::size_t rebuilt = rebuild_shards(shards, joined);
  std::optional<Seal> seal;
  try {
    seal.emplace(format_, packet, joined);
  } catch (const FormatError&) {
    ++reception_.bad_signatures;
    return std::nullopt;
  }
  if (!verify(packet, *seal)) return std::nullopt;
  ++reception_.blocks;
  if (rebuilt > 0) ++reception_.blocks_repaired;

  const std::size_t headers = packet.packets() * (kIpAndUdpBytes + header_bytes(format_));
  const std::size_t parity = (packet.packets() - packet.data_packets) * packet.shard.size();
  BlockAired aired{.lineage = seal->lineage,
                   .epoch = static_cast<std::uint32_t>(packet.block),
                   .bytes = headers + parity + joined.size(),
                   .uses = {{"headers", headers},
                            {packet.traffic() == 0 ? "report_parity" : "bulk_parity", parity},
                            {"signatures", joined.size() - seal->payload.size() - seal->padding},
                            {"padding", seal->padding}}};
  aired.readable = read_frames(format_, seal->payload, aired.uses);
  for (const AirUse& use : aired.uses) aired.bytes += use.bytes_beside;
  lineage_ = seal->lineage;
  if (format_ < 3 || seal->payload.empty() || seal->payload.front() != kManifestKind) return aired;
  const std::size_t own_uses = aired.uses.size();
  try {
    rows_.take_manifest(aired.epoch, Reader(Reader(seal->payload.subspan(1)).sized()), aired.uses);
  } catch (const FormatError&) {
    aired.readable = false;
  }
  for (const AirUse& use : std::span(aired.uses).subspan(own_uses)) aired.bytes += use.bytes;
  return aired;
}

std::optional<BlockAired> BlockReader::take_row(const Packet& packet) {
  BlockAired aired{.lineage = lineage_, .epoch = static_cast<std::uint32_t>(packet.block)};
  if (packet.traffic() == 1)
    rows_.take_row(aired.epoch, (packet.block >> 32U) & 0xFF'FFFFU, packet.shard, aired.uses);
  if (aired.uses.empty()) return std::nullopt;
  for (const AirUse& use : aired.uses) aired.bytes += use.bytes;
  return aired;
}

bool BlockReader::verify(const Packet& packet, const Seal& seal) {
  const bool known = key_ && seal.key_serial == key_serial_;
  const bool retired = seal.key_serial < key_serial_;
  if (!known && !retired && !seal.key) return false;  // It only came before its key's certificate.
  const wire::PublicKey key = seal.key ? *seal.key : key_.value_or(wire::PublicKey{});
  Bytes identity;
  Writer(identity).fixed(source_.feed);
  Writer(identity).fixed(packet.block);
  if (format_ == 2) {
    for (const std::size_t count : {packet.data_packets, packet.head_packets})
      identity.push_back(static_cast<std::uint8_t>(count));
  }
  const bool trusted = (known && key == key_) || wire::is_certified_by(source_.root_key, source_.feed, key,
                                                                       seal.key_serial, seal.certificate);
  const wire::Digest message =
      wire::digest_of({as_bytes("kestrel block " + std::to_string(format_)), identity, seal.covered});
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

}  // namespace kestrel::inspect::released
