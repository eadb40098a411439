#include "gateway/gateway.h"

#include <fmt/format.h>

namespace kestrel {
namespace {

const HostPort& on_loopback(const HostPort& address) {
  if (is_loopback(address.host)) return address;
  throw InputError(
      fmt::format("{} is not a loopback address, and the terminal's HTTP has no credentials", address.host));
}

}  // namespace

Gateway::Gateway(Terminal& terminal, FeedId feed, const HostPort& address)
    : routes_(terminal, feed),
      server_(on_loopback(address), std::bind_front(&gateway::Routes::handle, &routes_)) {}

}  // namespace kestrel
