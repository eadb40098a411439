// Shares one carrier's air for keys among the carousels. It owns no socket or clock.
#pragma once

#include <map>

#include "server/seats/carousel.h"

namespace kestrel::seats {

/// All the carousels of one revision.
struct KeyPlan {
  struct Part {
    cipher::Name name = 0;  ///< The same in the next revision, so that a stream keeps its place.
    Carousel carousel;
    double share = 0;
    Duration least_turn{};  ///< A short carousel then rests, and leaves its share to the others.
    /// A seat needs its wraps in order. So a change of this starts it over, unless this turn began that way.
    std::uint32_t edition = 0;
  };

  /// What gets most of the air after a restore, when the other carousels are of no use without it.
  enum class Urgent : std::uint8_t { kNothing, kPackages, kWeeklySecrets };

  /// It walks the table several times.
  explicit KeyPlan(const SeatState& state);

  /// How many wraps that key's carousel has.
  [[nodiscard]] std::size_t wraps_of(cipher::Name key) const;
  /// About how long it takes to air every seat's package once, while no key is coming.
  [[nodiscard]] Duration turn_of_all_seats() const;
  /// The same for the weekly secrets, while they are urgent. A seat can open those only once it has its
  /// package.
  [[nodiscard]] Duration turn_of_weekly_secrets() const;
  /// About how long a seat that has the week's secrets must listen to learn the key in use or a coming one.
  [[nodiscard]] Duration turn_of_any_key() const;
  void hurry(Urgent urgent);

  std::vector<Part> parts;
  double part_of_rate = 0;  ///< Of what each carrier can spare.

 private:
  std::size_t calm_parts_ = 0;  ///< Those before the coming keys'.
  double calm_rate_;
  double seats_share_;
  double recent_share_;
};

inline Duration turn_of_all_seats(const SeatState& state) { return KeyPlan(state).turn_of_all_seats(); }

class KeyStream {
 public:
  /// `start`, from 0 to 1, is where it begins each carousel. Senders that follow each other quickly must not
  /// all begin at one place.
  explicit KeyStream(double start = 0) : start_(start) {}

  /// The packet that `seal` makes of the next frame, if one is due. A frame has at most `room` bytes, and the
  /// stream at most `most_rate` bytes a second.
  std::optional<Bytes> take(const KeyPlan& plan, std::size_t room, double most_rate, Instant now,
                            const std::function<Bytes(ByteView)>& seal);

 private:
  struct Place {
    std::size_t next = 0;
    double served = 0;  ///< Its bytes over its share. The least goes next.
    Instant turn_began;
    Instant rests_until;
    std::uint32_t edition = 0;
    bool has_started_over = false;
  };

  double start_;
  std::map<cipher::Name, Place> places_;
  double clock_ = 0;  ///< What the last one had been served. None saves turns up.
  Instant due_;
};

}  // namespace kestrel::seats
