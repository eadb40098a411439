#include "tools/upgrades/ask_daemon.h"

#include "base/os/clock.h"

namespace kestrel::upgrades {

std::optional<nlohmann::json> ask_daemon(const config::HostPort& address, http::HttpRequest request,
                                         Duration patience) {
  constexpr std::uint64_t kMostReplyBytes = std::uint64_t{16} << 20U;
  const Instant deadline = os::local_now() + patience;
  request.method = "GET";
  std::string body;
  const bool is_whole = http::fetch_lines(
      {.address = address, .most_reply_bytes = kMostReplyBytes}, std::move(request),
      [&] { return std::max(deadline - os::local_now(), Duration()); },
      [&](const std::string& line) {
        body += line;
        return true;
      });
  nlohmann::json reply = nlohmann::json::parse(body, nullptr, false);
  if (!is_whole || !reply.is_object()) return std::nullopt;
  return {std::move(reply)};
}

}  // namespace kestrel::upgrades
