// Turns what the operator asks for into a change of the seats. Failures throw InputError.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/seats/seat_state.h"
#include "server/settings/key_files.h"

namespace kestrel::admin {

/// One that changes nothing yet. It has a new seed, and the air that these settings can spare for keys.
seats::SeatChange new_seat_change(const settings::ServerConfig& config);
/// It follows from the root key, so that seats' files outlast a rebuild.
seats::Secret seats_master(const settings::RootKey& root);

struct SeatDifference {
  std::vector<seats::Grant> grants;
  std::size_t entitled_before = 0;
  std::size_t gaining = 0;  ///< The seats that get a channel.
  std::size_t losing = 0;
};
/// What makes `wanted` the whole list. A seat that it leaves out is cut off.
SeatDifference compare_seats(const seats::SeatState& state, std::span<const seats::Grant> wanted);

/// Gives a state that may have lost changes the seats of `list`, and secrets that no seat has had. It demands
/// the list if that state, `present` or `root` has seats. Gives lines for the operator.
std::string restore_seats(const settings::ServerConfig& config, const std::filesystem::path& list,
                          const std::optional<settings::RootKey>& root, const checkpoint::Checkpoint* present,
                          checkpoint::Checkpoint& state);

}  // namespace kestrel::admin
