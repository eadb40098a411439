#include "server/status/page_server.h"

#include <httplib.h>

#include <future>

#include "base/record/basics.h"

namespace kestrel::status {

struct PageServer::Parts {
  httplib::Server http;
  std::future<bool> serving;
};

PageServer::PageServer(const config::HostPort& address, const Pages& pages)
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
  for (const auto& [path, source] : pages) {
    http.Get(path, [make = source](const Request&, Response& reply) {
      const Page page = make();
      reply.status = page.status;
      reply.set_content(page.body, page.type);
    });
  }
  if (!http.bind_to_port(address.host, address.port)) {
    throw InputError("cannot listen for status requests on " + address.to_string());
  }
  parts_->serving = std::async(std::launch::async, [&http] { return http.listen_after_bind(); });
  // A stop before it runs would be lost.
  while (!http.is_running() &&
         parts_->serving.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
  }
}

PageServer::~PageServer() { parts_->http.stop(); }

}  // namespace kestrel::status
