// Asio and Beast's HTTP, and the gateway's short names for them.
#pragma once

#include <utility>  // Asio 1.81 uses it without including it.

// clang-format off
#include <boost/asio.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
// clang-format on

namespace kestrel::http {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;

inline constexpr auto kBodyTimeout = std::chrono::seconds(30);
inline constexpr auto kWriteTimeout = std::chrono::seconds(5);

}  // namespace kestrel::http
