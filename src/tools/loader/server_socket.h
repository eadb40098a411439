// A blocking connection to one server, over TCP or TLS.
#pragma once

#include <filesystem>
#include <memory>

#include "base/config/address.h"
#include "base/record/basics.h"

namespace kestrel::loader {

/// A failure after which another try may succeed, perhaps on another server.
class TemporaryError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Every call throws TemporaryError if the server fails, or does nothing for `timeout`.
class ServerSocket {
 public:
  /// `authority` is empty for plain TCP. A certificate that it does not vouch for is an InputError.
  ServerSocket(const config::HostPort& server, const std::filesystem::path& authority, Duration timeout);
  ~ServerSocket();
  ServerSocket(const ServerSocket&) = delete;
  ServerSocket& operator=(const ServerSocket&) = delete;

  void send(std::string_view bytes);
  /// Appends at least one byte.
  void receive(std::string& bytes);

 private:
  class Socket;
  std::unique_ptr<Socket> socket_;
};

}  // namespace kestrel::loader
