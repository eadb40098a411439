#include "server/engine/key_gate.h"

namespace kestrel::engine {
namespace {

/// Under heavy loss, or through restarts, no one monitor may ever hear every seat's package.
constexpr int kMostTurnsAfterRestore = 3;

bool has_been_heard(std::span<const peers::Heartbeat> monitors, cipher::Name name, std::uint64_t wanted) {
  return std::ranges::any_of(monitors, [&](const peers::Heartbeat& monitor) {
    return monitor.heard_keys.contains(name) && monitor.heard_keys.at(name) >= wanted;
  });
}

}  // namespace

KeyGate::Verdict KeyGate::judge(const seats::SeatState& state, std::span<const peers::Heartbeat> monitors,
                                uplink::Transmitter& transmitter) {
  if (!state.is_encrypting()) return {};
  if (revision_ != state.revision)
    transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) {
      read_plan(state, multiplex.cipher());
      if (revision_ == state.revision)
        transmitter.set_turn_of_keys(multiplex.cipher().plan().turn_of_any_key());
    });
  const bool is_planned = revision_ == state.revision;
  const bool awaits = awaits_seats(state, monitors);
  using enum seats::KeyPlan::Urgent;
  const auto urgent = !awaits ? kNothing : all_seats_heard_ ? kWeeklySecrets : kPackages;
  if (is_planned && std::exchange(urgent_, urgent) != urgent)
    transmitter.with_multiplex(
        [&](broadcast::Multiplex& multiplex) { multiplex.cipher().plan().hurry(urgent); });
  return {.holds_key = !state.coming.empty() &&
                       (!(is_planned && has_aired_next_key(state, monitors)) || (awaits && !state.current)),
          .refusal = awaits && state.current
                         ? "the seats' new keys have yet to air, after a restore or a wrong date"
                         : ""};
}

bool KeyGate::has_aired_next_key(const seats::SeatState& state,
                                 std::span<const peers::Heartbeat> monitors) const {
  const seats::AirKey& key = state.coming.front().key;
  const bool awaits_week = state.renewal && state.renewal->week == key.week;
  return has_been_heard(monitors, key.name(), wraps_of_next_key_) &&
         (!awaits_week || has_been_heard(monitors, key.week.name(), 1));
}

void KeyGate::read_plan(const seats::SeatState& state, seats::AirCipher& cipher) {
  // A large plan is slow to make. After the first, that is left to the thread that airs it.
  if (revision_ != 0 && !cipher.has_plan()) return;
  seats::KeyPlan& plan = cipher.plan();
  revision_ = state.revision;
  if (!state.coming.empty()) wraps_of_next_key_ = plan.wraps_of(state.coming.front().key.name());
  weekly_turn_ = plan.turn_of_weekly_secrets();
  seats_turn_ = plan.turn_of_all_seats();
  plan.hurry(urgent_);
}

bool KeyGate::awaits_seats(const seats::SeatState& state, std::span<const peers::Heartbeat> monitors) {
  if (!state.stranding) return false;
  const auto [revision, aired] = *state.stranding;
  if (std::exchange(stranding_, revision) != revision) all_seats_heard_.reset();
  if (revision_ < revision) return true;
  const Duration wait = seats_turn_ + weekly_turn_;
  if (wait < kOnAirDeadline / 2 || aired >= kMostTurnsAfterRestore * wait) return false;
  if (!all_seats_heard_ && has_been_heard(monitors, revision, 1)) all_seats_heard_ = aired;
  return !all_seats_heard_ || aired < *all_seats_heard_ + weekly_turn_ - kOnAirDeadline / 2;
}

}  // namespace kestrel::engine
