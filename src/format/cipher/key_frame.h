// The payload of a seal of keys. docs/formats/keys.md describes its bytes.
#pragma once

#include "format/cipher/seat_tree.h"

namespace kestrel::cipher {

/// Up to two secrets, for whoever has one key. The frame's kind says what `place` and `detail` are.
struct Wrap {
  static constexpr std::size_t kMostSecrets = 2;
  static constexpr std::size_t kMostBytesBesideSecrets = 8;

  std::uint32_t place = 0;
  std::uint16_t detail = 0;
  std::uint8_t count = 0;
  std::array<Secret, kMostSecrets> secrets{};
};

struct KeyFrame {
  static constexpr std::size_t kMostHeadingBytes = 51;
  /// Added to a channel whose key is under its package's secret for `week`, and not that for the key.
  static constexpr std::uint32_t kUnderWeek = 1U << 20U;

  enum class Kind : std::uint8_t {
    // `name` is a key's.
    kCover,        ///< A hole, its difference's height, and the common secret. `week` is the key's.
    kBarredSeats,  ///< A subtree, its package, and that package's secret unless it is empty.
    kChannelKeys,  ///< A channel, a package, and the channel's key. See kUnderWeek.
    // `name` is a week's.
    kSeats,  ///< A subtree, its package, and that package's secret. In a renewal, that for `week` too.
    kWeeklySecrets,  ///< A channel, a package, and the channel's secrets for that week and for `week`.
  };

  Kind kind = Kind::kCover;
  std::uint64_t revision = 0;  ///< Of the seats and keys, within the seal's lineage.
  Name name = 0;
  Name week = 0;
  /// Any seat from the first and below the second that no wrap is for has no channel.
  Seat listed_from = 0;
  Seat listed_below = 0;
  Secret salt{};  ///< Differs whenever anything else does.
  std::vector<Wrap> wraps;

  /// Enciphers or deciphers the secrets of one wrap.
  void apply(const Secret& key, std::size_t wrap);
};

Bytes write_key_frame(const KeyFrame& frame);
/// Gives nothing if it is malformed, or of a kind that this release does not know.
std::optional<KeyFrame> read_key_frame(ByteView payload);

}  // namespace kestrel::cipher
