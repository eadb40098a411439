// A seal: one signed packet with a label and frames. Nothing else on air is signed.
#pragma once

#include "format/wire/block.h"

namespace kestrel::wire {

/// Frames that do not fit one seal are spread over at most this many, and no sum takes more.
inline constexpr std::size_t kMostSealsInBlock = 64;
/// A sum of seals is this much longer than the longest of them.
inline constexpr std::size_t kSealSumBytes = 7;

constexpr std::uint32_t feed_tag(FeedId feed) { return static_cast<std::uint32_t>(feed ^ (feed >> 32U)); }

/// A seal as it claims to be. Nothing in it has been verified. The payload points into its packet.
struct Seal {
  BlockLabel label;
  std::uint32_t feed_tag = 0;
  std::uint32_t key_serial = 0;
  bool is_plain = true;     ///< Otherwise it has some feature of a later release.
  PublicKey key{};          ///< Only with a certificate.
  Signature certificate{};  ///< Likewise.
  ShortDigest link{};       ///< Only if it is chained. The signature thus vouches for that seal too.
  std::uint8_t part =
      0;  ///< Among the seals of its block, whose numbers follow on. All but the first are chained.
  std::uint8_t parts = 1;
  Signature signature{};
  Digest digest{};  ///< What is signed.
  ByteView payload;
};

/// Gives nothing if the body cannot be a seal.
std::optional<Seal> read_seal(FeedId feed, const AirPacket& packet);
ShortDigest shorten(const Digest& digest);

/// Numbers and signs one sender's seals.
class SealWriter {
 public:
  /// `max_packet_bytes` counts IP and UDP headers.
  SealWriter(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes);

  void change_key(const SigningKey& key);
  /// Throws InputError.
  void change_packet_bytes(std::size_t max_packet_bytes);

  /// What a seal takes of its packet's body besides the payload, at most.
  [[nodiscard]] std::size_t overhead(const BlockLabel& label) const;
  /// The payload that fits one seal.
  [[nodiscard]] std::size_t room(const BlockLabel& label) const { return most_bytes_ - overhead(label); }
  [[nodiscard]] std::size_t seals_for(BlockLabel label, std::size_t payload_bytes) const;

  /// The datagrams of one block, which is one seal if it fits. Throws std::length_error past
  /// kMostSealsInBlock.
  std::vector<Bytes> write(BlockLabel label, ByteView payload);
  /// A seal for each manifest. The first has the certificate, and each vouches for the next.
  std::vector<Bytes> write_manifests(BlockLabel label, std::span<const Bytes> payloads);
  /// One seal of Flow::kKeys, which its caller numbers.
  [[nodiscard]] Bytes write_keys(const BlockLabel& label, std::uint32_t number, ByteView payload) const;

 private:
  /// All that comes before the payload.
  [[nodiscard]] Bytes heading(const Seal& seal) const;
  /// Replaces the seal's link with its own digest.
  Bytes sign(Seal& seal, PacketId id) const;

  FeedId feed_;
  SigningKey key_;
  Signer signer_;
  std::size_t most_bytes_ = 0;
  std::uint32_t seals_ = 0;
  std::uint32_t manifests_ = 0;
  ShortDigest last_seal_{};
};

}  // namespace kestrel::wire
