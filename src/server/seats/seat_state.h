// The committed seats and keys. They are a function of the log, so every server has the same.
#pragma once

#include "base/record/commit.h"
#include "base/record/lineage.h"
#include "format/cipher/packet_cipher.h"
#include "server/seats/key_schedule.h"
#include "server/seats/seat_change.h"

namespace kestrel::seats {

/// These three count only the time in which the air is heard, so no outage or jump of a clock hurries them.
inline constexpr Duration kWeek = std::chrono::weeks(1);
inline constexpr Duration kKeyNotice = std::chrono::seconds(20);
/// Cut-offs that follow each other more closely share a key.
inline constexpr Duration kLeastKeyGap = std::chrono::seconds(7);
inline constexpr std::size_t kMostComingKeys = 3;
/// Of the keys' air, for all the coming keys together.
inline constexpr double kComingShare = 0.5;
/// That of the whole list of seats, and again of the recent grants. During a renewal they have the coming
/// keys' too, while none is coming.
inline constexpr double kSeatsShare = 0.125;
inline constexpr int kRenewalHaste = 3;

struct SeatRow {
  Grant grant;
  /// It has lost a channel whose secrets it may hold up to this week, so it gets no common secret until then.
  std::uint32_t barred_through = 0;
  std::uint64_t gained_at = 0;  ///< The revision at which it last gained a channel.

  bool operator==(const SeatRow&) const = default;
};

struct ComingKey {
  AirKey key;
  Duration aired{};
  Duration air_owed{};  ///< Until its carousel has turned often enough, if it were the only one coming.

  [[nodiscard]] bool is_due() const { return aired >= kKeyNotice && air_owed == Duration(); }
};

/// Weeks that are to take the place of those which a barred seat holds.
struct Renewal {
  Week week;
  Week next_week;
  Duration air_owed{};  ///< Until every seat has had them often enough, if that is never hastened.
};

/// Seats that pay have been left without their secrets, by a new history or by a date that went back.
struct Stranding {
  std::uint64_t revision = 0;
  Duration aired{};
};

/// What an entry says of the keys, beside any change.
struct KeyOrders {
  bool holds_key = false;    ///< No key comes into use at it.
  bool is_outdated = false;  ///< It must have the effect that it had in release 0.5.0.
  bool doubts_time = false;  ///< The servers' clocks do not bear its time out, so no seat returns by it.
  bool day_follows_clock = false;  ///< It is of release 0.6.0 or earlier, where a clock took the day back.
};

/// It is cheap to copy.
struct SeatState {
  std::uint64_t changes = 0;     ///< While there is none the feed has no seats, and the rest means nothing.
  cipher::Name last_change = 0;  ///< The name of its seed.
  std::uint64_t revision = 0;    ///< Rises whenever anything changes but the times.
  Secret master{};
  Secret seed{};
  std::uint32_t key_rate = kMostKeyRate;
  /// In the order of their seats. One that is cut off stays, so that the operator sees that its number is
  /// taken.
  std::shared_ptr<const std::vector<SeatRow>> table;
  Day today = 0;  ///< It goes on with the clock, and back only by a change.
  Week week;
  Week next_week;
  std::optional<Renewal> renewal;
  std::uint32_t barred_through = 0;  ///< The latest of the rows'.
  std::optional<AirKey> previous;    ///< Its packets may still be on their way to the monitors.
  std::optional<AirKey> current;     ///< Without one, the air is clear.
  std::vector<ComingKey> coming;
  bool owes_key = false;
  std::uint64_t keys_used = 0;  ///< With the current one.
  std::uint64_t lost_at = 0;    ///< The revision at which a seat last lost a channel.

  std::optional<Stranding> stranding;

  /// Only entries of release 0.6.0 use these three, and must have the effect that they had then. Their day
  /// is never before this: the clock at the last change, or as it has stood for a day on air, and the air
  /// since.
  FeedTime sure_time;
  FeedTime untried_time;  ///< What will be sure after that day.
  Duration untried_age{};
  Duration week_age{};
  Version heard = 0;
  FeedTime heard_at;

  /// Call for every entry, with its change if it has one, and the furthest version that it knows was heard.
  /// Throws FormatError.
  void apply(const Commit& commit, ByteView change, Version furthest_heard, KeyOrders orders = {});

  [[nodiscard]] bool exists() const { return changes > 0; }
  [[nodiscard]] bool is_encrypting() const { return current || !is_settled(); }
  /// Whether every cut-off so far is in force.
  [[nodiscard]] bool is_settled() const {
    return (coming.empty() && !owes_key) || (current && current->announced_at > lost_at);
  }
  /// Otherwise a change that grants anything must wait for the next key.
  [[nodiscard]] bool can_grant() const { return !current || current->step < cipher::kMostKeySteps; }
  /// The current and coming keys that are from before the last grant, so that its seats cannot work them out.
  [[nodiscard]] std::vector<AirKey> keys_before_grant() const;
  [[nodiscard]] std::span<const SeatRow> rows() const { return table ? *table : std::span<const SeatRow>(); }
  [[nodiscard]] ChannelSet package_of(Seat seat) const;
  /// Of the previous, current and coming keys.
  [[nodiscard]] std::vector<cipher::ChannelKey> channel_keys() const;
  /// The secret part of its file, with the weekly secrets of the channels that it has now. These outrank
  /// whatever the seat has heard earlier. `lineage` is the one on air.
  [[nodiscard]] Bytes issue(Seat seat, LineageRank lineage) const;
};

/// For a new history: a first change, whose key is in use from the start if it encrypts. It keeps what
/// `earlier` knew of the date.
SeatState first_seat_state(SeatChange change, FeedTime now, const SeatState& earlier = {});

void write_seat_state(Writer& out, const SeatState& state);
/// `is_outdated` if release 0.5.0 wrote it. Throws FormatError.
SeatState read_seat_state(Reader& in, bool is_outdated = false);

}  // namespace kestrel::seats
