// A gRPC server for a port that strangers can reach.
#pragma once

#include <grpcpp/grpcpp.h>

#include "base/config/address.h"

namespace kestrel::cluster {

/// gRPC's own listener takes any number of connections before their handshakes, and never accepts again once
/// it has run out of descriptors. So this accepts the connections, and hands them to gRPC.
class RpcServer {
 public:
  /// Of the connections that have made no call yet, only this many of the newest stay open.
  static constexpr std::size_t kMostStrangers = 32;

  /// Serves what `builder` has registered. Throws InputError if it cannot listen.
  RpcServer(grpc::ServerBuilder& builder, const config::HostPort& address,
            std::shared_ptr<grpc::ServerCredentials> credentials);
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;
  ~RpcServer();

  [[nodiscard]] std::uint16_t port() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace kestrel::cluster
