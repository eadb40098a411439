// What all our gRPC calls have in common.
#pragma once

#include <grpcpp/grpcpp.h>

#include <mutex>
#include <optional>

#include "base/record/basics.h"

namespace kestrel::etcd_log {

/// On the monotonic clock, so that a step of the wall clock changes no timeout.
inline gpr_timespec rpc_deadline(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

/// For a channel that goes straight to its address, and reconnects as soon as the other end is back.
inline grpc::ChannelArguments direct_channel_arguments() {
  // gRPC leaks a little whenever it shuts down with its last channel, so it is kept up.
  static std::once_flag started;
  std::call_once(started, grpc_init);
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS,
                   3000);  // Despite its name, the time allowed to connect.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  return arguments;
}

/// Call after a failed call. gRPC's timers sleep on the wall clock, so after that steps back the channel
/// would not reconnect for as long as the step.
inline void reconnect_now(grpc::Channel& channel) {
  grpc::experimental::ChannelResetConnectionBackoff(&channel);
}

template <typename Stub, typename Request, typename Response>
using RpcMethod = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Response*);

/// Gives nothing on any failure, after which the request may or may not take effect.
template <typename Stub, typename Request, typename Response>
std::optional<Response> call(Stub& stub, RpcMethod<Stub, Request, Response> method, const Request& request,
                             Duration timeout) {
  grpc::ClientContext context;
  context.set_deadline(rpc_deadline(timeout));
  Response response;
  if (!(stub.*method)(&context, request, &response).ok()) return std::nullopt;
  return response;
}

/// The queue must have nothing that can stay pending.
inline void drain(grpc::CompletionQueue& queue) {
  queue.Shutdown();
  void* tag = nullptr;
  for (bool ok = false; queue.Next(&tag, &ok);) {
  }
}

}  // namespace kestrel::etcd_log
