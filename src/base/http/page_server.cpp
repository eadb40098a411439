#include "base/http/page_server.h"

namespace kestrel::http {
namespace {

// Anybody may connect, so a connection gets one request and little time to make it.
constexpr std::size_t kMaxConnections = 256;
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
// Nor may a crowd of them take the processors from the program's real work.
constexpr std::size_t kMaxThreads = 4;

Reply bare_status(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const HttpRefusal& error) {
    return {"", error.status(), "text/plain"};
  } catch (const InputError&) {
    return {"", 400, "text/plain"};
  } catch (const std::exception&) {
    return {"", 500, "text/plain"};
  }
}

Service service_of(const PageServer::Pages& pages) {
  const auto refuse_unknown = [&pages](const HttpRequest& request) {
    if (!pages.contains(request.path) || (request.method != "GET" && request.method != "HEAD"))
      throw HttpRefusal(404, "no such path, or not with this method");
  };
  return {.handle = [&pages](const HttpRequest& request, Caller&) { return pages.at(request.path)(); },
          .check_head = refuse_unknown,
          .reply_to_failure = bare_status,
          .max_connections = kMaxConnections,
          .max_threads = kMaxThreads,
          .idle_timeout = kIdleTimeout,
          .keeps_connections = false};
}

}  // namespace

PageServer::PageServer(const config::HostPort& address, Pages pages)
    : pages_(std::move(pages)), server_(address, service_of(pages_)) {}

}  // namespace kestrel::http
