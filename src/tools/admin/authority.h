// Decides who may sign, publish and read in a new history. Records may go back, but that never does.
#pragma once

#include "server/peers/air_rank.h"
#include "server/settings/key_files.h"
#include "tools/admin/memory.h"

namespace kestrel::admin {

/// What the operator says, since no disk may know it.
struct OperatorsWord {
  std::optional<settings::RootKey> root;
  std::filesystem::path root_file;
  peers::AirRank heard;  ///< By terminals. The key's serial is zero if it is not given.
  std::optional<std::vector<std::string>> publishers;
  std::vector<std::string> deadlines;  ///< Each is NAME=MILLISECONDS, NAME=occasional or NAME=default.
  bool no_login = false;               ///< The feed has never had a publisher.
  std::filesystem::path seat_list;
  bool lists_used_numbers = false;    ///< That list has every number that has had a seat.
  bool channels_unchanged = false;    ///< No keys have moved between channels since the state was saved.
  std::size_t confirmed_returns = 0;  ///< Of seats that have been cut off.
  bool encrypted = false;
  bool clear_air = false;
};

enum class Past : std::uint8_t {
  kMayBeLost,
  kWhole,          ///< The state has every change that was confirmed.
  kOfAnotherFeed,  ///< As in a rehearsal, which takes its publishers from the settings.
  kRebuilt,        ///< The state is new, and has the publishers of its settings.
};

/// A state from which a history may begin.
struct SettledState {
  checkpoint::Checkpoint state;
  peers::AirRank heard;                 ///< With the serial of the current signing key.
  std::string lines;                    ///< For the operator.
  std::filesystem::path unmarked_root;  ///< A root.key that has yet to record the seats of this state.
};

std::uint32_t current_key_serial(const Memory& state, std::span<const Memory> memories,
                                 const OperatorsWord& word);

/// Merges into `state` all that the `memories` and the operator know. Encryption, revocations, used seat
/// numbers, the need for a login and the key's serial only grow. Throws InputError if something is unknown.
SettledState settle_authority(const settings::ServerConfig& server, checkpoint::Checkpoint state, Past past,
                              std::vector<Memory> memories, const OperatorsWord& word);

}  // namespace kestrel::admin
