// One whole server: its member of the log, its state machine, the air, and the ports on which it answers.
#pragma once

#include <functional>
#include <memory>

#include "server/cluster/restore_order.h"
#include "server/settings/server_config.h"

namespace kestrel::node {

/// Serves on threads of its own from construction to destruction.
class Server {
 public:
  /// Tells a restore what the disk holds.
  using Recall = std::function<Bytes(const settings::ServerConfig&)>;
  /// Tells a rebuild what the bundle's settings say.
  using OwnSettings = std::function<Bytes()>;

  /// Throws InputError if a port or the data folder is taken, or a file cannot be used.
  Server(settings::ServerConfig config, Recall recall, OwnSettings own_settings);
  ~Server();

  /// Opens and closes all that such a server needs but its status port, and calls no other server. Throws as
  /// its start would, or if its disk has no room.
  static void try_machine(settings::ServerConfig settings);

  /// Throws whatever has made it unfit to go on, if anything has. Call it often.
  void check();
  /// Takes the publishers, the air's shares, the popularity file and the signing key afresh. Gives the names
  /// of the other settings that differ from those in use. Throws InputError, and then changes nothing.
  [[nodiscard]] std::vector<std::string> reload(const settings::ServerConfig& config);
  /// For the status: what its settings file says now.
  void note_plan(const settings::ServerConfig& config);
  /// With the keys of the popularity file.
  [[nodiscard]] broadcast::AirSettings air_in_use() const;
  /// The staged checkpoint, once a restore wants this server to start again from it.
  [[nodiscard]] std::optional<cluster::RestoreOrder> ordered_restore() const;
  /// Hands over the air and answers the batches that it has taken, so that it can stop without a gap.
  void leave();
  /// It is being moved or removed, so call leave().
  [[nodiscard]] bool is_unwanted() const;
  /// Call after leave(). Says whether the log has moved or removed this server.
  bool await_displacement(const std::function<bool()>& stopped);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::node
