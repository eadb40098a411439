#include "format/wire/seal.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/record/limits.h"

namespace kestrel::wire {
namespace {

constexpr unsigned kWithCertificate = 1;
constexpr unsigned kChained = 2;
constexpr unsigned kNamed = 4;
constexpr unsigned kInParts = 8;
constexpr unsigned kKnownFlags = 15;
constexpr std::size_t kCertificateBytes = sizeof(PublicKey) + sizeof(Signature);

/// Ed25519 hashes its message with SHA-512, twice to sign. A chained seal needs only this cheaper hash.
Digest signed_message(FeedId feed, const AirPacket& packet) {
  const std::array identity{feed, packet.id.seed() | (std::uint64_t{packet.channel} << 48U)};
  return digest_of({as_bytes("kestrel seal 4"),
                    {reinterpret_cast<const std::uint8_t*>(identity.data()), sizeof identity},
                    packet.body.subspan(sizeof(Signature))});
}

void fill(std::span<std::uint8_t> field, Reader& in) {
  std::ranges::copy(in.raw(field.size()), field.begin());
}

Seal read_fields(const AirPacket& packet) {
  Seal seal{.label = {.traffic = traffic_of(packet.id.flow), .channel = packet.channel}};
  BlockLabel& label = seal.label;
  Reader in(packet.body);
  fill(seal.signature, in);
  seal.feed_tag = in.fixed<std::uint32_t>();
  const unsigned flags = in.fixed<std::uint8_t>();
  seal.is_plain = flags <= kKnownFlags;
  label.with_certificate = (flags & kWithCertificate) != 0;
  label.chained = (flags & kChained) != 0;
  label.lineage = in.varint();
  label.epoch = in.bounded<Epoch>();
  label.schema_version = in.bounded<std::uint32_t>();
  seal.key_serial = in.bounded<std::uint32_t>();
  if ((flags & kNamed) != 0) {
    label.name = in.fixed<LineageName>();
    label.origin = label.lineage - in.varint();
    label.reach = in.varint();
  }
  if (label.with_certificate) {
    fill(seal.key, in);
    fill(seal.certificate, in);
  }
  if (label.chained) fill(seal.link, in);
  if ((flags & kInParts) != 0) {
    seal.part = in.bounded<std::uint8_t>();
    seal.parts = in.bounded<std::uint8_t>(kMostSealsInBlock);
    if (seal.part >= seal.parts) throw FormatError("a seal lies outside its block");
  }
  seal.payload = in.rest();
  return seal;
}

}  // namespace

ShortDigest shorten(const Digest& digest) {
  ShortDigest half{};
  std::copy_n(digest.begin(), half.size(), half.begin());
  return half;
}

std::optional<Seal> read_seal(FeedId feed, const AirPacket& packet) {
  try {
    Seal seal = read_fields(packet);
    seal.digest = signed_message(feed, packet);
    return seal;
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

SealWriter::SealWriter(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes)
    : feed_(feed), key_(key), signer_(key.seed) {
  change_packet_bytes(max_packet_bytes);
}

void SealWriter::change_key(const SigningKey& key) {
  key_ = key;
  signer_ = Signer(key.seed);
}

void SealWriter::change_packet_bytes(std::size_t max_packet_bytes) {
  if (max_packet_bytes + kCipherBytes < kMinPacketBytes || max_packet_bytes > kMaxPacketBytes) {
    throw InputError(fmt::format("the packet size must be from {} to {} bytes, not {}", kMinPacketBytes,
                                 kMaxPacketBytes, max_packet_bytes));
  }
  most_bytes_ = body_bytes_in(max_packet_bytes) - kSealSumBytes;
}

Bytes SealWriter::heading(const Seal& seal) const {
  const BlockLabel& label = seal.label;
  Bytes bytes(sizeof(Signature));
  Writer out(bytes);
  out.fixed(feed_tag(feed_));
  out.fixed(static_cast<std::uint8_t>((label.with_certificate ? kWithCertificate : 0) |
                                      (label.chained ? kChained : 0) | (label.name != 0 ? kNamed : 0) |
                                      (seal.parts > 1 ? kInParts : 0)));
  out.varint(label.lineage);
  out.varint(label.epoch);
  out.varint(label.schema_version);
  out.varint(key_.serial);
  if (label.name != 0) {
    out.fixed(label.name);
    out.varint(label.lineage - label.origin);
    out.varint(label.reach);
  }
  if (label.with_certificate) {
    out.raw(signer_.public_key());
    out.raw(key_.certificate);
  }
  if (label.chained) out.raw(seal.link);
  if (seal.parts > 1) {
    out.varint(seal.part);
    out.varint(seal.parts);
  }
  return bytes;
}

Bytes SealWriter::sign(Seal& seal, PacketId id) const {
  Bytes body = heading(seal);
  Writer(body).raw(seal.payload);
  const AirPacket packet{id, body, seal.label.channel};
  const Digest digest = signed_message(feed_, packet);
  std::ranges::copy(signer_.sign(digest), body.begin());
  seal.link = shorten(digest);
  return write_packet(packet);
}

std::size_t SealWriter::overhead(const BlockLabel& label) const {
  return heading({.label = label, .parts = 2}).size();
}

std::size_t SealWriter::seals_for(BlockLabel label, std::size_t payload_bytes) const {
  if (payload_bytes <= room(label)) return 1;
  if (std::exchange(label.with_certificate, false)) payload_bytes += kCertificateBytes;
  label.chained = true;
  return (payload_bytes - 1) / room(label) + 1;
}

std::vector<Bytes> SealWriter::write(BlockLabel label, ByteView payload) {
  const std::size_t count = seals_for(label, payload.size());
  if (count > kMostSealsInBlock) throw std::length_error("a block has too many seals");
  const bool of_reports = label.traffic == Traffic::kReport;
  std::vector<Bytes> datagrams;
  Seal seal{.label = label, .link = last_seal_, .parts = static_cast<std::uint8_t>(count)};
  for (; seal.part < count; ++seal.part) {
    // Their sums are as long as the longest, so all are of about one size.
    const std::size_t certificate = seal.label.with_certificate ? kCertificateBytes : 0;
    const std::size_t left = count - seal.part;
    seal.payload = payload.first((payload.size() + certificate + left - 1) / left - certificate);
    payload = payload.subspan(seal.payload.size());
    datagrams.push_back(sign(seal, of_reports ? PacketId{Flow::kSeals, label.sender(), seals_++}
                                              : PacketId{Flow::kManifests, label.sender(), manifests_++}));
    seal.label.with_certificate = false;
    seal.label.chained = true;
  }
  if (of_reports) last_seal_ = seal.link;
  return datagrams;
}

Bytes SealWriter::write_keys(const BlockLabel& label, std::uint32_t number, ByteView payload) const {
  Seal seal{.label = label, .payload = payload};
  return sign(seal, {Flow::kKeys, label.sender(), number});
}

std::vector<Bytes> SealWriter::write_manifests(BlockLabel label, std::span<const Bytes> payloads) {
  const PacketId first{Flow::kManifests, label.sender(), manifests_};
  std::vector<Bytes> datagrams(payloads.size());
  Seal seal{.label = label};
  for (std::size_t place = payloads.size(); place-- > 0; ++manifests_) {
    seal.label.with_certificate = place == 0;
    seal.label.chained = place + 1 < payloads.size();
    seal.payload = payloads[place];
    datagrams[place] = sign(seal, first + place);
  }
  return datagrams;
}

}  // namespace kestrel::wire
