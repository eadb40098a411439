#include "tools/admin/seat_changes.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "server/seats/air_cipher.h"
#include "server/sequencer/server_state.h"
#include "tools/admin/seat_list.h"

namespace kestrel::admin {

seats::SeatChange new_seat_change(const settings::ServerConfig& config) {
  std::uint64_t slowest = config.air.settings.rate_bits_per_second;
  for (const auto& [name, cap] : config.air.settings.channel_caps) slowest = std::min(slowest, cap);
  return {.seed = cipher::random_secret(), .key_rate = seats::key_rate_on(slowest)};
}

seats::Secret seats_master(const settings::RootKey& root) {
  return cipher::derive(root.seed, "seats", root.feed);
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

std::string restore_seats(const settings::ServerConfig& config, const std::filesystem::path& list,
                          const std::optional<settings::RootKey>& root, const checkpoint::Checkpoint* present,
                          checkpoint::Checkpoint& state) {
  sequencer::ServerState restored = sequencer::decode_server_state(state.server_state);
  const seats::SeatState later =
      present != nullptr ? sequencer::decode_server_state(present->server_state).seats : seats::SeatState();
  const seats::SeatState& known = later.exists() ? later : restored.seats;
  seats::SeatChange change = new_seat_change(config);
  if (root && root->has_seats) change.master = seats_master(*root);
  if (known.exists()) change.master = known.master;
  if (!change.master && list.empty()) return {};
  if (!change.master) {
    throw InputError(
        "neither that state nor these servers have seats, so the feed would air in the clear. To accept that "
        "until you have run `kestrel seats prepare`, `apply` and `encrypt`, leave out --seats");
  }
  if (list.empty())
    throw InputError(
        "seats may have been cut off since that state. Give the current list of seats as --seats");
  change.encrypts = later.is_encrypting() || restored.seats.is_encrypting();
  change.grants = read_seat_list(csv::unpacked_file(list), state.store.schema().channels);
  restored.seats = seats::first_seat_state(change, os::wall_now());
  state.server_state = sequencer::encode_server_state(restored);
  if (!change.encrypts)
    return "THE AIR IS CLEAR, as in that state. If it was encrypted since, run `kestrel seats encrypt`.\n";
  return fmt::format("The {} seats get new keys, which air in about {:.0f} s.\n", change.grants.size(),
                     seconds(seats::turn_of_all_seats(restored.seats)));
}

}  // namespace kestrel::admin
