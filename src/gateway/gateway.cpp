#include "gateway/gateway.h"

#include <fmt/format.h>

#include "gateway/http_output.h"
#include "gateway/routes.h"

namespace kestrel {
namespace {

using Handled = httplib::Server::HandlerResponse;

constexpr std::size_t kMaxRequestsPerConnection = 1'000'000;
constexpr int kBacklog = 128;

void configure_transport(httplib::Server& server) {
  server.new_task_queue = [] {
    return new httplib::ThreadPool(gateway::kThreads);
  };  // NOLINT(*-owning-memory)
  server.set_tcp_nodelay(true);
  server.set_keep_alive_max_count(kMaxRequestsPerConnection);
  server.set_keep_alive_timeout(2);
  server.set_payload_max_length(gateway::kMaxBodyBytes);
}

/// On an open connection the unread body would be taken for the next request, which would seem to have no
/// origin.
void refuse_and_close(httplib::Response& response, int status, std::string_view reason) {
  response.status = status;
  response.set_content_provider("application/json; charset=utf-8", [json = failure_json("refused", reason)](
                                                                       std::size_t, httplib::DataSink& sink) {
    sink.write(json.data(), json.size());
    return false;
  });
}

void configure_refusals(httplib::Server& server) {
  server.set_default_headers({{"Content-Security-Policy",
                               "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'"},
                              {"Cross-Origin-Resource-Policy", "same-origin"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
  server.set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    const std::optional<std::string> reason = gateway::foreign_origin(request);
    if (!reason) return Handled::Unhandled;
    refuse_and_close(response, 403, *reason);
    return Handled::Handled;
  });
  server.set_exception_handler(
      [](const httplib::Request&, httplib::Response& response, const std::exception_ptr& failure) {
        gateway::reply_to_failure(response, failure);
      });
  server.set_error_handler(
      httplib::Server::HandlerWithResponse([](const httplib::Request&, httplib::Response& response) {
        if (response.has_header("Content-Type")) return Handled::Unhandled;
        refuse_and_close(response, response.status,
                         response.status == 404 ? "no such path, or not with this method"
                                                : "the request is malformed or too long");
        return Handled::Handled;
      }));
}

HostPort bind(httplib::Server& server, const HostPort& address) {
  if (!is_loopback(address.host)) {
    throw InputError(fmt::format("{} is not a loopback address, and the terminal's HTTP has no credentials",
                                 address.host));
  }
  // httplib's default is SO_REUSEPORT, under which a second terminal would silently take half the requests.
  const auto listening = std::make_shared<int>(-1);
  server.set_socket_options([listening](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    *listening = socket;
  });
  int port = address.port;
  if (port == 0) {
    port = server.bind_to_any_port(address.host);
  } else if (!server.bind_to_port(address.host, port)) {
    port = -1;
  }
  if (port < 0)
    throw InputError(
        fmt::format("cannot listen on {}: is it in use? Choose another with --listen", address.to_string()));
  listen(*listening, kBacklog);  // With httplib's 5, some of a burst of connections would wait a second.
  return {address.host, static_cast<std::uint16_t>(port)};
}

}  // namespace

struct Gateway::Parts {
  explicit Parts(Terminal& terminal) : routes(server, terminal, stop.get_token()) {}

  std::stop_source stop;
  httplib::Server server;
  gateway::Routes routes;
  HostPort address;
  std::thread listener;
};

Gateway::Gateway(Terminal& terminal, const HostPort& address) : parts_(std::make_unique<Parts>(terminal)) {
  configure_transport(parts_->server);
  configure_refusals(parts_->server);
  parts_->address = bind(parts_->server, address);
  parts_->listener = std::thread([this] { parts_->server.listen_after_bind(); });
  while (!parts_->server.is_running()) std::this_thread::yield();  // Until then, stop() would be ignored.
}

Gateway::~Gateway() {
  parts_->stop.request_stop();
  parts_->server.stop();
  parts_->listener.join();
}

HostPort Gateway::address() const { return parts_->address; }

}  // namespace kestrel
