#include "server/seats/key_stream.h"

#include <algorithm>
#include <utility>

namespace kestrel::seats {
namespace {

using namespace std::chrono_literals;

/// Of the keys' air, while no key is coming.
constexpr double kCalmPartOfRate = 0.7;
constexpr double kCurrentShare = 0.25;
static_assert(kComingShare + kCurrentShare + 2 * kSeatsShare == 1);
/// That of the recent grants for some seconds after one, which the others make room for.
constexpr double kFreshShare = 0.5;
constexpr double kUrgentPartOfAir = 0.8;
constexpr double kUrgentShare = (kCurrentShare + kSeatsShare) * kUrgentPartOfAir / (1 - kUrgentPartOfAir);
/// A terminal that starts waits for the current key, and a server for a rival's seal.
constexpr Duration kLeastCurrentTurn = 250ms;
constexpr Duration kLeastOtherTurn = 1s;
/// A late poll loses no air up to this.
constexpr Duration kMostCatchingUp = 20ms;

}  // namespace

KeyPlan::KeyPlan(const SeatState& state)
    : part_of_rate(state.coming.empty() && !state.renewal ? kCalmPartOfRate : 1),
      calm_rate_(state.key_rate * (state.renewal ? 1 : kCalmPartOfRate)),
      seats_share_(kSeatsShare * (state.renewal && state.coming.empty() ? kRenewalHaste : 1)),
      recent_share_(state.keys_before_grant().empty() ? seats_share_ : kFreshShare) {
  parts.push_back({0, Carousel::of_all_seats(state), seats_share_, kLeastOtherTurn});
  parts.push_back({1, Carousel::of_recent_grants(state), recent_share_, kLeastOtherTurn, state.week.step});
  if (const std::optional<AirKey>& key = state.current)
    parts.push_back({key->name(), Carousel::of_key(state, *key), kCurrentShare, kLeastCurrentTurn});
  calm_parts_ = parts.size();
  for (const ComingKey& coming : state.coming) {
    parts.push_back({coming.key.name(), Carousel::of_key(state, coming.key),
                     kComingShare / static_cast<double>(state.coming.size()), kLeastOtherTurn});
  }
}

std::size_t KeyPlan::wraps_of(cipher::Name key) const {
  const auto part = std::ranges::find(parts, key, &Part::name);
  return part != parts.end() ? part->carousel.size() : SIZE_MAX;
}

Duration KeyPlan::turn_of_all_seats() const {
  double left = calm_rate_;
  for (const Part& other : std::span(parts).subspan(1, calm_parts_ - 1))
    left -= std::min(other.carousel.air_bytes() / seconds(other.least_turn),
                     left * other.share / (other.share + seats_share_));
  return kLeastOtherTurn + from_seconds(parts.front().carousel.air_bytes() / left);
}

Duration KeyPlan::turn_of_weekly_secrets() const {
  return from_seconds(parts[1].carousel.air_bytes() / (calm_rate_ * kUrgentPartOfAir));
}

Duration KeyPlan::turn_of_any_key() const {
  double bytes = 0;
  for (const Part& key : std::span(parts).subspan(2))
    bytes = std::max<double>(bytes, key.carousel.air_bytes());
  // A seat can open some wraps only after others.
  return 2 * std::max(kLeastOtherTurn, from_seconds(bytes / (calm_rate_ * kCurrentShare)));
}

void KeyPlan::hurry(Urgent urgent) {
  parts[0].share = urgent == Urgent::kPackages ? kUrgentShare : seats_share_;
  parts[1].share = urgent == Urgent::kWeeklySecrets ? kUrgentShare : recent_share_;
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
    Place& place =
        places_.try_emplace(part.name, Place{.next = first, .edition = part.edition}).first->second;
    if (std::exchange(place.edition, part.edition) != part.edition &&
        !std::exchange(place.has_started_over, true))
      place.next = 0;
    if (now >= place.rests_until && (chosen == nullptr || place.served < places_[chosen->name].served))
      chosen = &part;
  }
  if (chosen == nullptr) return std::nullopt;

  Place& place = places_[chosen->name];
  if (place.next >= chosen->carousel.size()) place.next = 0;
  if (place.next == 0) place.turn_began = now;
  const cipher::KeyFrame frame = chosen->carousel.frame_at(place.next, room);
  place.next += frame.wraps.size();
  if (place.next >= chosen->carousel.size()) {
    place.rests_until = place.turn_began + chosen->least_turn;
    place.has_started_over = false;
  }

  Bytes datagram = seal(write_key_frame(frame));
  const auto bytes = static_cast<double>(wire::air_bytes(datagram));
  clock_ = std::max(clock_, place.served);
  place.served = clock_ + bytes / chosen->share;
  due_ = std::max(due_, now - kMostCatchingUp) + from_seconds(bytes / (plan.part_of_rate * most_rate));
  return datagram;
}

}  // namespace kestrel::seats
