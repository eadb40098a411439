// The recent seals of one flow: which have come, the blocks that they make, and the sums that mend them.
#pragma once

#include <deque>

#include "format/repair/linear_system.h"
#include "format/wire/seal.h"

namespace kestrel::repair {

/// The body of the sum with this id over these datagrams, which are seals whose numbers follow on.
Bytes sum_of_seals(wire::PacketId id, std::span<const Bytes> seals);

/// Nothing vouches for a sum of seals. What it gives is a seal like any other, and must be checked as one.
class SealFlow {
 public:
  struct Solved {
    wire::PacketId id;
    Bytes body;
  };

  explicit SealFlow(wire::Flow flow) : flow_(flow) {}
  /// It keeps so many bytes of the seals of finished blocks, for sums that reach back over them.
  void set_window_bytes(std::size_t bytes) { window_bytes_ = bytes; }

  /// Whether this very seal has been added lately.
  [[nodiscard]] bool has_had(wire::PacketId id, const wire::Seal& seal) const;
  /// Takes a true seal. If that completes its block, it gives that, with `joined` as room for the payload.
  std::optional<wire::Block> add(const wire::AirPacket& packet, const wire::Seal& seal, Instant arrival,
                                 Bytes& joined);
  void add_sum(const wire::AirPacket& packet, Instant arrival);
  /// The next seal that either of those has settled.
  std::optional<Solved> take_solved();
  /// Call when one proves false, since any of the sums may have been forged. It solves again
  /// without each of the last few in turn.
  void doubt_sums();

  void expire(Instant now);
  /// Keeps only the seals of unfinished blocks that no later block has passed.
  void shed();
  /// Gives up those too, but for the block that is arriving.
  void drop_unfinished();

  /// How many had not come by the time of a later one.
  [[nodiscard]] std::uint64_t missed() const { return missed_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Had {
    std::uint32_t number = 0;
    std::uint32_t mark = 0;  ///< Its sender and three bytes of its digest. Never zero.

    bool operator==(const Had&) const = default;
  };
  struct Kept {
    wire::PacketId id;
    wire::PacketId first;  ///< Of its block.
    wire::BlockLabel label;
    wire::ShortDigest digest{};
    wire::ShortDigest link{};
    Bytes body;
    std::size_t payload_bytes = 0;
    Instant arrival;
    bool awaited = false;  ///< Its block is unfinished.
  };
  struct Sum {
    wire::PacketId id;
    Bytes body;
  };

  void forget_sums();
  void enter_sum(const Sum& sum);
  static Had had(wire::PacketId id, const wire::Seal& seal);
  [[nodiscard]] bool has_had(wire::PacketId id) const;
  [[nodiscard]] Kept* find(wire::PacketId id);
  void count_missed(wire::PacketId id);
  std::optional<wire::Block> join(wire::PacketId first, std::size_t parts, Instant arrival, Bytes& joined);
  void solve(std::span<const LinearSystem::Term> terms, Bytes sum);
  /// Drops the oldest seals that there is no room for.
  void trim();
  template <typename Wanted>
  void keep_only(const Wanted& wanted);

  wire::Flow flow_;
  std::size_t window_bytes_ = 0;
  Lineage lineage_ = 0;         ///< The highest that a true seal has named.
  std::array<Had, 256> had_{};  ///< By the lowest byte of their numbers.
  std::deque<Kept> kept_;       ///< In the order of their coming.
  std::size_t kept_bytes_ = 0;
  /// The next two are of its seals. Numbers start again with each sender, and two may share a tag.
  std::pair<Lineage, Epoch> last_sender_;
  std::optional<wire::PacketId> newest_;
  std::optional<wire::PacketId> newest_finished_;
  std::uint64_t missed_ = 0;
  LinearSystem system_;
  std::uint8_t summed_sender_ = 0;  ///< Whose seals that system is about.
  Instant summed_at_;
  std::vector<Solved> solved_;
  std::vector<Sum> sums_;  ///< The last few, while anything is unsolved.
  std::size_t doubts_ =
      0;  ///< So many of them have been left out since the last came, or more if all in vain.
};

}  // namespace kestrel::repair
