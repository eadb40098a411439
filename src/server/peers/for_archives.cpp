#include "server/peers/for_archives.h"

#include "server/sequencer/server_state.h"

namespace kestrel::peers {

Bytes server_state_for_archive(ByteView server_state) {
  sequencer::ServerState state = sequencer::decode_server_state(server_state);
  if (!state.seats.exists()) return {server_state.begin(), server_state.end()};
  state.seats = {};
  return sequencer::encode_server_state(state);
}

Bytes entry_for_archive(ByteView entry) {
  sequencer::Entry decoded = sequencer::decode_entry(entry);
  if (std::exchange(decoded.seat_change, {}).empty()) return {entry.begin(), entry.end()};
  return sequencer::encode_entry(decoded);
}

}  // namespace kestrel::peers
