#include "server/status/status_server.h"

#include <httplib.h>

#include <future>

#include "base/record/basics.h"
#include "server/status/metrics.h"
#include "server/status/status_page.h"

namespace kestrel::status {

struct StatusServer::Parts {
  httplib::Server http;
  std::future<bool> serving;
};

StatusServer::StatusServer(const config::HostPort& address, const Sources& sources)
    : parts_(std::make_unique<Parts>()) {
  using httplib::Request;
  using httplib::Response;
  httplib::Server& http = parts_->http;
  http.new_task_queue = [] { return new httplib::ThreadPool(4); };  // NOLINT(*-owning-memory): it takes it
  http.set_payload_max_length(0).set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1);
  // The library's default would share the port with another process.
  http.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  http.Get("/", [](const Request&, Response& reply) { reply.set_content(kStatusPage, "text/html"); });
  http.Get("/ready", [=](const Request&, Response& reply) {
    const bool ready = sources.ready();
    reply.status = ready ? 200 : 503;
    reply.set_content(ready ? "ready\n" : "not ready\n", "text/plain");
  });
  http.Get(R"(/status\.json)",
           [=](const Request&, Response& reply) { reply.set_content(sources.status(), "application/json"); });
  http.Get("/metrics", [=](const Request&, Response& reply) {
    reply.set_content(metrics_text(sources.status()), "text/plain; version=0.0.4");
  });
  if (!http.bind_to_port(address.host, address.port)) {
    throw InputError("cannot listen for status requests on " + address.to_string());
  }
  parts_->serving = std::async(std::launch::async, [&http] { return http.listen_after_bind(); });
  // A stop before it runs would be lost.
  while (!http.is_running() &&
         parts_->serving.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
  }
}

StatusServer::~StatusServer() { parts_->http.stop(); }

}  // namespace kestrel::status
