#include "tools/admin/seat_changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/seats/air_cipher.h"

namespace kestrel::admin {
namespace {

/// Not a constant, since a release that took it for the master would encrypt under a secret that all know.
seats::Secret stand_in_master(const seats::SeatState& state) {
  return cipher::derive(state.seed, "no master", 0);
}

}  // namespace

seats::SeatChange new_seat_change(const settings::ServerConfig& config) {
  std::uint64_t slowest = config.air.settings.rate_bits_per_second;
  for (const auto& [name, cap] : config.air.settings.channel_caps) slowest = std::min(slowest, cap);
  return {.seed = cipher::random_secret(), .key_rate = seats::key_rate_on(slowest)};
}

seats::Secret seats_master(const settings::RootKey& root) {
  return cipher::derive(root.seed, "seats", root.feed);
}

void forget_secrets(seats::SeatState& state) {
  state.seed = cipher::random_secret();
  state.master = stand_in_master(state);
  const auto forget_week = [](seats::Week& week) { week = {week.number, cipher::random_secret()}; };
  const auto forget_key = [&](seats::AirKey& key) {
    forget_week(key.week);
    key.common = cipher::random_secret();
  };
  forget_week(state.week);
  forget_week(state.next_week);
  state.renewal.reset();
  state.previous.reset();
  if (state.current) forget_key(*state.current);
  for (seats::ComingKey& coming : state.coming) forget_key(coming.key);
}

bool has_master(const seats::SeatState& state) {
  return state.exists() && state.master != stand_in_master(state);
}

SeatDifference compare_seats(const seats::SeatState& state, std::span<const seats::Grant> wanted) {
  SeatDifference difference;
  const auto compare = [&](const seats::Grant& old, const seats::Grant& later) {
    const ChannelSet before = old.package_on(state.today);
    const ChannelSet after = later.package_on(state.today);
    difference.entitled_before += before.empty() ? 0 : 1;
    difference.gaining += before.covers(after) ? 0 : 1;
    difference.losing += after.covers(before) ? 0 : 1;
    if (later != old) difference.grants.push_back(later);
  };
  auto next = wanted.begin();
  for (const seats::SeatRow& row : state.rows()) {
    for (; next != wanted.end() && next->seat < row.grant.seat; ++next) compare({}, *next);
    const bool stays = next != wanted.end() && next->seat == row.grant.seat;
    compare(row.grant, stays ? *next++ : seats::Grant{row.grant.seat});
  }
  for (; next != wanted.end(); ++next) compare({}, *next);
  return difference;
}

void require_confirmed_returns(const seats::SeatState& state, std::span<const seats::Grant> wanted,
                               std::size_t confirmed) {
  constexpr std::size_t kMostNamed = 10;
  std::vector<seats::Seat> returning;
  for (const seats::SeatRow& row : state.rows()) {
    // A list takes the seats' day back to the clock's.
    const bool ended_by_a_later_date = row.grant.last_day < state.today &&
                                       row.grant.last_day >= seats::day_of(state.heard_at) &&
                                       state.heard != 0;
    if (!ended_by_a_later_date && (row.gained_at == 0 || !row.grant.channels.empty())) continue;
    const auto grant = std::ranges::lower_bound(wanted, row.grant.seat, {}, &seats::Grant::seat);
    if (grant != wanted.end() && grant->seat == row.grant.seat && !grant->channels.empty())
      returning.push_back(grant->seat);
  }
  const std::size_t count = returning.size();
  if (count <= confirmed) return;
  returning.resize(std::min(count, kMostNamed));
  throw InputError(fmt::format(
      "the list has numbers that were cut off, whose old files would work again: {}{}. Nothing has been "
      "changed. Give a new customer a new number. If the same customers are back, add --confirm-returns {}",
      fmt::join(returning, ", "), count > kMostNamed ? " and others" : "", count));
}

}  // namespace kestrel::admin
