// What a seat has learnt of the feed's changing secrets, and of its own package.
#pragma once

#include <map>
#include <optional>

#include "base/record/channel_set.h"
#include "base/record/lineage.h"
#include "format/cipher/packet_cipher.h"

namespace kestrel::cipher {

struct LearntSecrets {
  /// A frame's place in the log. A replayed frame has an earlier one, and so displaces nothing.
  using Order = std::pair<LineageRank, std::uint64_t>;

  /// Of one key or one week.
  struct Known {
    /// The slots below kMaxChannels hold the channels' keys, or their weekly secrets.
    static constexpr std::uint32_t kCommonSlot = kMaxChannels;
    static constexpr std::uint32_t package_slot(std::uint16_t bits) { return kCommonSlot + 1 + bits; }

    Order order;
    Name week = 0;  ///< Of a key whose common secret is known.
    std::map<std::uint32_t, Secret> slots;

    bool operator==(const Known&) const = default;
  };
  using ByName = std::map<Name, Known>;

  ChannelSet package;
  Order package_order;
  ByName keys;
  ByName weeks;

  static std::optional<Secret> find(const ByName& among, Name name, std::uint32_t slot);
  /// Whether that is a step of one of those.
  static bool lead_to(const ByName& among, Name name);
  void add(const LearntSecrets& more);
  /// Keeps only the latest few keys and weeks, and of their steps only those that are needed. It may hash for
  /// long, so call it only once all that was added is known to be true.
  void tidy();
  /// All that follow from these, the latest last.
  [[nodiscard]] std::vector<ChannelKey> channel_keys() const;

  void write(Writer& out) const;
  /// Throws FormatError.
  static LearntSecrets read(Reader& in);

  bool operator==(const LearntSecrets&) const = default;
};

}  // namespace kestrel::cipher
