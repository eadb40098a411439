#include "tools/admin/lineage.h"

#include "base/os/clock.h"
#include "server/cluster/new_lineage.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {

Lineage begin_lineage(const settings::ServerConfig& server, const cluster::LogFolder& locked,
                      checkpoint::Checkpoint records, sequencer::ServerState state, Lineage above) {
  Lineage known =
      std::max({above, records.lineage, locked.permitted_lineage(), locked.read_promise().founding});
  const peers::AirRank heard = uplink::read_highest_air(server);
  if (heard.key_serial >= state.controls.key_serial) known = std::max(known, heard.lineage);
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder()))
    known = std::max(known, file.lineage);
  const Lineage source = std::exchange(records.lineage, cluster::lineage_after(known, os::wall_now()));
  state.starts_lineage = true;
  records.server_state = sequencer::encode_server_state(state);
  start_lineage(server, records, {.source = source});
  return records.lineage;
}

}  // namespace kestrel::admin
