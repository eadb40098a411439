// The tree whose leaves are the seats, and its two kinds of keys: one for all the seats under a node, and one
// for all of those but a hole. The second are the subset differences of Naor, Naor and Lotspiech.
#pragma once

#include <optional>

#include "format/cipher/secret.h"

namespace kestrel::cipher {

/// From 1. Nobody has seat 0, so that every cover can have a hole.
using Seat = std::uint32_t;
inline constexpr unsigned kTreeHeight = 24;
inline constexpr Seat kLastSeat = (1U << kTreeHeight) - 1;

struct Subtree {
  static constexpr unsigned kHeightBits = 5;

  Seat first = 0;
  unsigned height = 0;

  static constexpr Subtree above(Seat seat, unsigned height) { return {seat >> height << height, height}; }
  static constexpr Subtree at(std::uint32_t place) {
    return above(place >> kHeightBits, place % (1U << kHeightBits));
  }
  [[nodiscard]] constexpr std::uint32_t place() const { return first << kHeightBits | height; }
  [[nodiscard]] constexpr Seat size() const { return 1U << height; }
  [[nodiscard]] constexpr bool has(Seat seat) const { return above(seat, height).first == first; }
};

/// The seats under the hole's ancestor of this height, but for those in the hole.
struct Difference {
  unsigned height = 0;
  Subtree hole;
};

Secret key_of(const Secret& master, Subtree subtree);
Secret key_of(const Secret& master, Difference difference);
/// Has every seat once, but none of `left_out`, which rise and are at least one. It has fewer than two parts
/// for each of those.
std::vector<Difference> cover_without(std::span<const Subtree> left_out);

/// What one seat is given for good.
class SeatKeys {
 public:
  SeatKeys(const Secret& master, Seat seat);
  /// Throws FormatError.
  explicit SeatKeys(Reader& in);
  void write(Writer& out) const;

  [[nodiscard]] Seat seat() const { return seat_; }
  /// Tells it from every other seat, of any feed.
  [[nodiscard]] Name name() const { return name_of(path_.front()); }
  /// These give nothing unless the seat is among those.
  [[nodiscard]] std::optional<Secret> key_of(Subtree subtree) const;
  [[nodiscard]] std::optional<Secret> key_of(Difference difference) const;

 private:
  Seat seat_;
  std::vector<Secret> path_;  ///< By height.
  /// For each ancestor, from the lowest: its label of each subtree that hangs off the path below it, by
  /// height.
  std::vector<Secret> labels_;
};

}  // namespace kestrel::cipher
