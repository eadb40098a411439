// The lists of wraps that air round and round. A frame is enciphered only when its turn comes.
#pragma once

#include <functional>

#include "format/cipher/key_frame.h"
#include "server/seats/seat_state.h"

namespace kestrel::seats {

/// A change that grants more than this reaches its seats only with the whole list.
inline constexpr std::size_t kMostRecentGrants = 2000;

class Carousel {
 public:
  /// All that any seat needs for that key, beside its weekly secrets.
  static Carousel of_key(const SeatState& state, const AirKey& key);
  /// The latest grants, every package's weekly secrets, and its keys that are from before the last grant.
  static Carousel of_recent_grants(const SeatState& state);
  /// Every seat's package.
  static Carousel of_all_seats(const SeatState& state);

  /// How many wraps it has.
  [[nodiscard]] std::size_t size() const { return items_.size(); }
  /// About, for one turn.
  [[nodiscard]] double air_bytes() const;
  /// The frame that begins with that wrap, in at most `room` bytes.
  [[nodiscard]] cipher::KeyFrame frame_at(std::size_t first, std::size_t room) const;

 private:
  using Kind = cipher::KeyFrame::Kind;
  struct Item {
    std::uint32_t place = 0;
    std::uint16_t detail = 0;
    Kind kind = Kind::kSeats;
    std::uint8_t key = 0;  ///< Among `keys_`. Weekly secrets have 1 if they are the renewal's.
  };

  explicit Carousel(const SeatState& state, std::vector<AirKey> keys = {})
      : state_(state), keys_(std::move(keys)) {}
  /// The fewest subtrees that hold just the chosen seats, each with one package.
  void add_seats(Kind kind, const std::function<bool(const SeatRow&)>& is_chosen);
  void add_packages(Kind kind, const std::function<bool(const SeatRow&)>& is_chosen);
  /// Those of its first and second secret.
  [[nodiscard]] std::pair<const Week&, const Week&> weeks_of(const Item& item) const;
  [[nodiscard]] cipher::KeyFrame heading_of(const Item& item) const;
  /// The wrap in the clear, and its key.
  [[nodiscard]] std::pair<cipher::Wrap, Secret> wrap_of(const Item& item) const;

  SeatState state_;
  std::vector<AirKey> keys_;
  std::vector<Item> items_;
  bool lists_all_ = false;
};

}  // namespace kestrel::seats
