// Requests and replies as a server's handler sees them.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::http {

/// The URL and the headers together. Beast cannot hold a header of 64 KiB.
inline constexpr std::size_t kMaxHeadBytes = 65'000;

inline constexpr const char* kMetricsType = "text/plain; version=0.0.4";

/// Bad input whose status is not 400.
class HttpRefusal : public InputError {
 public:
  HttpRefusal(int status, const std::string& reason) : InputError(reason), status_(status) {}
  [[nodiscard]] int status() const { return status_; }

 private:
  int status_;
};

/// Names and values, decoded and in order.
using Parameters = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  std::string method;
  std::string path;
  Parameters query;
  std::map<std::string, std::string> headers;  ///< By name in lower case.
  std::string body;

  /// Empty if there is none.
  [[nodiscard]] std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? "" : found->second;
  }
};

struct Reply {
  std::string body;
  int status = 200;
  const char* type = "application/json; charset=utf-8";
  std::shared_ptr<void> lease{};  ///< It is released once the body has been sent.
};

/// Whoever made a request.
class Caller {
 public:
  virtual ~Caller() = default;
  /// Stops when the caller has gone or the server is stopping.
  [[nodiscard]] virtual std::stop_token stop_token() const = 0;
  /// Makes the reply a stream of lines, and waits until this one is sent. The Reply's body is then the last
  /// line. Throws if the caller has gone or does not read.
  virtual void send_line(std::string line) = 0;
  /// For the rest of this reply, the caller may take nothing for this long, if that is longer than usual.
  virtual void allow_pause(Duration) {}
  /// Nothing unless the caller is on this machine.
  [[nodiscard]] virtual std::optional<uid_t> user() const { return {}; }
};

}  // namespace kestrel::http
