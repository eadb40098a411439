// Counts what one monitor hears of the seals of keys. It owns no socket, thread or clock.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <unordered_map>

#include "format/cipher/key_frame.h"
#include "server/seats/seat_state.h"

namespace kestrel::seats {

/// A carrier with no seal for this long has lost its keys. The slowest sends three in that time.
inline constexpr Duration kLongestWithoutSeal = std::chrono::seconds(15);
static_assert(kLongestWithoutSeal < kKeyNotice,
              "its channels are refused before a key that it missed is used");

class KeyTally {
 public:
  /// Call for each revision.
  void follow(const SeatState& state);
  /// `is_true` checks the seal's signature, and is called only if the frame matters.
  void take(std::uint8_t carrier, ByteView payload, Instant arrival, const std::function<bool()>& is_true);

  /// What has been heard on every carrier that has not lost its keys. Under a coming key's name is the number
  /// of its wraps that have come twice, since a seat can open some only after others. Under the renewal's,
  /// and under a stranding's revision, is 1 once every seat's package has come since.
  [[nodiscard]] std::map<cipher::Name, std::uint64_t> heard() const;

 private:
  struct Wraps {
    std::unordered_map<std::uint64_t, std::uint32_t> hearings;
    std::uint64_t heard_twice = 0;
  };
  struct HeardCarrier {
    Instant last_seal;
    std::map<cipher::Name, Wraps> coming;
    std::map<cipher::Name, boost::icl::interval_set<Seat>> listed;
  };

  std::vector<cipher::Name> coming_;
  cipher::Name week_ = 0;  ///< Its first step's.
  std::optional<cipher::Name> renewal_;
  std::optional<std::uint64_t> stranding_;
  std::map<std::uint8_t, HeardCarrier> carriers_;
  Instant last_seal_;
};

}  // namespace kestrel::seats
