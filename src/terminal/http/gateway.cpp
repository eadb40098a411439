#include "terminal/http/gateway.h"

#include <fmt/format.h>

namespace kestrel::http {
namespace {

const config::HostPort& on_loopback(const config::HostPort& address) {
  if (config::is_loopback(address.host)) return address;
  throw InputError(
      fmt::format("{} is not a loopback address, and the terminal's HTTP has no credentials", address.host));
}

}  // namespace

Gateway::Gateway(Terminal& terminal, FeedId feed, const config::HostPort& address,
                 const OnListening& on_listening)
    : routes_(terminal, feed),
      server_(on_loopback(address), std::bind_front(&Routes::handle, &routes_), on_listening) {}

}  // namespace kestrel::http
