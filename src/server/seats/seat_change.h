// What the operator commits about seats. docs/formats/keys.md describes its bytes.
#pragma once

#include "base/record/channel_set.h"
#include "base/record/commit.h"
#include "format/cipher/seat_tree.h"

namespace kestrel::seats {

using cipher::Seat;
using cipher::Secret;

/// Counted from 1970-01-01, in UTC.
using Day = std::uint32_t;
inline constexpr Day kNoLastDay = UINT32_MAX;
inline Day day_of(FeedTime time) { return static_cast<Day>(time.time_since_epoch() / std::chrono::days(1)); }

inline constexpr std::size_t kMostSeats = 1'000'000;
/// Every package's secrets air in each turn of the recent grants.
inline constexpr std::size_t kMostPackages = 250;
/// In bytes a second. With one more packet, no second has over 50 kB.
inline constexpr std::uint32_t kMostKeyRate = 46'000;

struct Grant {
  Seat seat = 0;
  ChannelSet channels;  ///< None cuts it off.
  Day last_day = kNoLastDay;

  [[nodiscard]] ChannelSet package_on(Day day) const { return day <= last_day ? channels : ChannelSet(); }
  bool operator==(const Grant&) const = default;
};

/// `before` is the seat of the grant before, or 0. Seats rise.
void write_grant(Writer& out, const Grant& grant, Seat before);
/// Throws FormatError.
Grant read_grant(Reader& in, Seat before);

struct SeatChange {
  std::uint64_t number = 0;      ///< It does nothing unless it follows the last that was applied.
  std::optional<Secret> master;  ///< The first change must have it, and no later one counts.
  Secret seed{};  ///< Random. It also tells its author whether this change was the one that committed.
  bool encrypts = false;
  std::uint32_t key_rate = kMostKeyRate;  ///< What the slowest carrier can spare.
  std::vector<Grant> grants;              ///< Those that differ, in the order of their seats.
  /// The seats' day may go back as far as this. The operator has confirmed those that return by it.
  std::optional<Day> back_to;
};

Bytes encode_seat_change(const SeatChange& change);
/// Throws FormatError.
SeatChange decode_seat_change(ByteView bytes);

}  // namespace kestrel::seats
