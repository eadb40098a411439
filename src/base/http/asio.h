// Asio and Beast's HTTP, and our short names for them.
#pragma once

#include <utility>  // Asio 1.81 uses it without including it.

// clang-format off
#include <boost/asio.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
// clang-format on

#include "base/config/address.h"

namespace kestrel::http {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;

inline constexpr auto kBodyTimeout = std::chrono::seconds(30);
inline constexpr auto kWriteTimeout = std::chrono::seconds(5);

/// Prefers IPv4, so that clients and servers agree on what a name means. Throws boost::system::system_error.
inline Tcp::endpoint resolve(asio::io_context& io, const config::HostPort& address) {
  const auto found =
      Tcp::resolver(io).resolve(address.host, std::to_string(address.port), Tcp::resolver::numeric_service);
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return entry;
  }
  return *found.begin();
}

}  // namespace kestrel::http
