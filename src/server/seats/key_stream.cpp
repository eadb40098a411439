#include "server/seats/key_stream.h"

#include <algorithm>

namespace kestrel::seats {
namespace {

using namespace std::chrono_literals;

/// Of the keys' air, while no key is coming.
constexpr double kCalmPartOfRate = 0.7;
constexpr double kCurrentShare = 0.25;
constexpr double kRecentShare = 0.125;
constexpr double kAllSeatsShare = 1 - kComingShare - kCurrentShare - kRecentShare;
/// A terminal that starts waits for the current key, and a server for a rival's seal.
constexpr Duration kLeastCurrentTurn = 250ms;
constexpr Duration kLeastOtherTurn = 1s;
/// A late poll loses no air up to this.
constexpr Duration kMostCatchingUp = 20ms;

}  // namespace

KeyPlan::KeyPlan(const SeatState& state)
    : rate(state.key_rate * (state.coming.empty() ? kCalmPartOfRate : 1)) {
  parts.push_back({0, Carousel::of_all_seats(state), kAllSeatsShare, kLeastOtherTurn});
  parts.push_back({1, Carousel::of_recent_grants(state), kRecentShare, kLeastOtherTurn});
  if (const std::optional<AirKey>& key = state.current)
    parts.push_back({key->name(), Carousel::of_key(state, *key), kCurrentShare, kLeastCurrentTurn});
  for (const ComingKey& coming : state.coming) {
    parts.push_back({coming.key.name(), Carousel::of_key(state, coming.key),
                     kComingShare / static_cast<double>(state.coming.size()), kLeastOtherTurn});
  }
}

Duration turn_of_all_seats(const SeatState& state) {
  constexpr double kAirBytesOfWrap = 24;
  const auto bytes_of = [](const Carousel& carousel) {
    return static_cast<double>(carousel.size()) * kAirBytesOfWrap;
  };
  const double rate = state.key_rate * kCalmPartOfRate;
  const KeyPlan plan(state);
  double left = rate;
  for (const KeyPlan::Part& other : std::span(plan.parts).subspan(1, state.current ? 2 : 1))
    left -= std::min(bytes_of(other.carousel) / seconds(other.least_turn),
                     left * other.share / (other.share + kAllSeatsShare));
  return kLeastOtherTurn + from_seconds(bytes_of(plan.parts.front().carousel) / left);
}

std::optional<Bytes> KeyStream::take(const KeyPlan& plan, std::size_t room, double most_rate, Instant now,
                                     const std::function<Bytes(ByteView)>& seal) {
  if (now < due_) return std::nullopt;
  std::erase_if(places_, [&](const auto& each) {
    return std::ranges::count(plan.parts, each.first, &KeyPlan::Part::name) == 0;
  });
  const KeyPlan::Part* chosen = nullptr;
  for (const KeyPlan::Part& part : plan.parts) {
    const auto first = static_cast<std::size_t>(start_ * static_cast<double>(part.carousel.size()));
    const Place& place = places_.try_emplace(part.name, Place{first}).first->second;
    if (now >= place.rests_until && (chosen == nullptr || place.served < places_[chosen->name].served))
      chosen = &part;
  }
  if (chosen == nullptr) return std::nullopt;

  Place& place = places_[chosen->name];
  if (place.next >= chosen->carousel.size()) place.next = 0;
  if (place.next == 0) place.turn_began = now;
  const cipher::KeyFrame frame = chosen->carousel.frame_at(place.next, room);
  place.next += frame.wraps.size();
  if (place.next >= chosen->carousel.size()) place.rests_until = place.turn_began + chosen->least_turn;

  Bytes datagram = seal(write_key_frame(frame));
  const auto bytes = static_cast<double>(wire::air_bytes(datagram));
  clock_ = std::max(clock_, place.served);
  place.served = clock_ + bytes / chosen->share;
  due_ = std::max(due_, now - kMostCatchingUp) + from_seconds(bytes / std::min(plan.rate, most_rate));
  return datagram;
}

}  // namespace kestrel::seats
