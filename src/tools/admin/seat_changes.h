// Turns what the operator asks for into a change of the seats. Failures throw InputError.
#pragma once

#include "server/seats/seat_state.h"
#include "server/settings/key_files.h"

namespace kestrel::admin {

/// One that changes nothing yet. It has a new seed, and the air that these settings can spare for keys.
seats::SeatChange new_seat_change(const settings::ServerConfig& config);
/// It follows from the root key, so that seats' files outlast a rebuild.
seats::Secret seats_master(const settings::RootKey& root);
/// For a backup. All else stays, since a restore draws new secrets, and needs only the master.
void forget_secrets(seats::SeatState& state);
/// False without seats, and after forget_secrets().
bool has_master(const seats::SeatState& state);

struct SeatDifference {
  std::vector<seats::Grant> grants;
  std::size_t entitled_before = 0;
  std::size_t gaining = 0;  ///< The seats that get a channel.
  std::size_t losing = 0;
};
/// What makes `wanted` the whole list. A seat that it leaves out is cut off.
SeatDifference compare_seats(const seats::SeatState& state, std::span<const seats::Grant> wanted);

/// An old file would work again. So this throws InputError if `wanted` gives channels to more than
/// `confirmed` numbers that have had some, and have been cut off.
void require_confirmed_returns(const seats::SeatState& state, std::span<const seats::Grant> wanted,
                               std::size_t confirmed);

}  // namespace kestrel::admin
