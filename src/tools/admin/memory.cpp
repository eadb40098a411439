#include "tools/admin/memory.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "server/cluster/log_folder.h"
#include "server/peers/peer_calls.h"
#include "tools/admin/salvage.h"

namespace kestrel::admin {
namespace {

constexpr Duration kRecallTimeout = std::chrono::minutes(10);
/// A server that is starting opens its peer port after its supervisor's.
constexpr Duration kPeerPortPatience = std::chrono::seconds(15);

}  // namespace

Memory memory_of(const checkpoint::Checkpoint& state) {
  return {state.lineage, state.store.version(), sequencer::decode_server_state(state.server_state),
          state.store.schema().channels};
}

std::optional<checkpoint::Checkpoint> disk_state(const settings::ServerConfig& server) {
  try {
    const cluster::LogFolder folder(server.log_folder(), cluster::LogFolder::Unlocked());
    return replay(server, folder.best_log(cluster::LogFolder::Accept::kDamagedToo)).state;
  } catch (const std::runtime_error&) {
    return std::nullopt;  // A disk that cannot be read is the usual reason for a restore.
  }
}

Bytes answer_recall(const settings::ServerConfig& server) {
  Bytes answer;
  if (const std::optional<checkpoint::Checkpoint> state = disk_state(server)) {
    Writer out(answer);
    out.varint(state->lineage);
    out.varint(state->store.version());
    write_schema(out, state->store.schema());
    out.raw(state->server_state);
  }
  return answer;
}

std::optional<Memory> recall_from(const settings::ServerConfig& config,
                                  const settings::ServerAddress& server) {
  peers::PeerClient client(config, server);
  for (const Instant deadline = os::local_now() + kPeerPortPatience;;) {
    try {
      const Bytes answer = client.ask(peers::PeerRequest::kRecall, {}, kRecallTimeout);
      if (answer.empty()) return std::nullopt;
      Reader in(answer);
      Memory memory{.lineage = in.varint(), .version = in.varint(), .channels = read_schema(in).channels};
      memory.state = sequencer::decode_server_state(in.rest());
      return memory;
    } catch (const peers::PeerError& error) {
      if (os::local_now() > deadline) {
        throw InputError(fmt::format(
            "{} has not said what it knows of publishers and seats, so nothing has been changed: {}. Run "
            "this again, or switch it off and name it in --confirm-off",
            server.name, error.what()));
      }
    }
    os::sleep_until(os::local_now() + std::chrono::milliseconds(100));
  }
}

bool Progress::is_within(const Memory& memory) const {
  return publishers <= memory.state.controls.publishers.revision && seats <= memory.state.seats.changes &&
         routes <= memory.channels.routes.size();
}

std::optional<Progress> hold_changes(const settings::ServerConfig& config,
                                     const settings::ServerAddress& server, std::chrono::seconds hold) try {
  Bytes question;
  Writer(question).varint(hold.count());
  const Bytes answer =
      peers::PeerClient(config, server).ask(peers::PeerRequest::kHoldChanges, question, kPeerPortPatience);
  Reader in(answer);
  return Progress{in.varint(), in.varint(), in.varint(), in.varint()};
} catch (const peers::PeerError&) {
  return std::nullopt;
}

}  // namespace kestrel::admin
