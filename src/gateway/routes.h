// The gateway's paths, and what each does.
#pragma once

#include <atomic>

#include "gateway/http_input.h"

namespace kestrel::gateway {

/// Reads and watches under way. Each holds a thread, and the other threads stay free to refuse the rest.
inline constexpr std::size_t kMaxOpenCalls = 48;
inline constexpr std::size_t kThreads = 2 * kMaxOpenCalls;

class Routes {
 public:
  /// The terminal outlives it, and it outlives the server's threads.
  Routes(httplib::Server& server, Terminal& terminal, std::stop_token stop);

 private:
  /// Counts as an open call while any copy lives.
  using Slot = std::shared_ptr<void>;
  using Action = std::function<void(Body, const httplib::Params&, httplib::Response&, const Slot&)>;

  void post(httplib::Server& server, const std::string& path, Action action);
  /// Null, with the refusal in the response, if too many calls are open.
  Slot take_slot(httplib::Response& response);

  void read(const ReadCall& call, httplib::Response& response);
  void watch(const ReadCall& call, httplib::Response& response, const Slot& slot);
  void value(ValueCall call, httplib::Response& response);
  void watch_value(ValueCall call, httplib::Response& response, const Slot& slot);

  Terminal& terminal_;
  std::stop_token stop_;
  std::atomic<std::size_t> open_calls_ = 0;
};

}  // namespace kestrel::gateway
