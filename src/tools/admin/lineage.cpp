#include "tools/admin/lineage.h"

#include <random>

#include "base/os/clock.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/create_feed.h"

namespace kestrel::admin {
namespace {

/// In microseconds, less than a start takes, so that restarts never outrun the clock.
constexpr Lineage kLongestRandomStep = 500'000;

}  // namespace

Lineage lineage_after(Lineage known, FeedTime now) {
  const auto clock = std::chrono::floor<std::chrono::microseconds>(now.time_since_epoch()).count();
  if (std::cmp_greater(clock, known)) return clock;
  // The clock is behind, so chance must keep two starts from copies of one disk apart.
  if (known > UINT64_MAX - kLongestRandomStep) throw InputError("no lineage is left: create a new feed");
  std::random_device source;
  return known + std::uniform_int_distribution<Lineage>(1, kLongestRandomStep)(source);
}

Lineage begin_lineage(const settings::ServerConfig& server, const cluster::LogFolder& locked,
                      checkpoint::Checkpoint records, sequencer::ServerState state, Lineage above) {
  Lineage known = std::max({above, records.lineage, locked.permitted_lineage()});
  const peers::AirRank heard = uplink::read_highest_air(server);
  if (peers::supersedes(heard, {state.controls.key_serial, known})) known = heard.lineage;
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder()))
    known = std::max(known, file.lineage);
  records.lineage = lineage_after(known, os::wall_now());
  state.starts_lineage = true;
  records.server_state = sequencer::encode_server_state(state);
  start_lineage(server, records);
  return records.lineage;
}

}  // namespace kestrel::admin
