// The thread that runs the server's core, and does its errands to the log, the disk and the other servers.
#pragma once

#include "server/engine/server_core.h"
#include "server/node/node_context.h"

namespace kestrel::node {

class Engine {
 public:
  explicit Engine(NodeContext& node);

  /// Throws whatever has stopped the thread, if anything has. The process must then end.
  void check() const;

 private:
  void run(const std::stop_token& stop);
  void stop_following();
  void take_saved_models();
  void wait_for_step();
  /// Also carries out the effects of the answers to its errands.
  void carry_out(engine::Effects effects);
  engine::Effects perform(const engine::LoadCheckpoint& errand);
  engine::Effects perform(const engine::FetchCheckpoint& errand);
  engine::Effects perform(engine::WriteMarker errand);
  engine::Effects perform(const failover::Claim& errand);
  engine::Effects perform(const engine::AppendEntry& errand);

  NodeContext& node_;
  engine::ServerCore core_;
  std::optional<sequencer::LogInbox> inbox_;
  std::stop_token stop_;

  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace kestrel::node
