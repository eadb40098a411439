#include "server/status/status_server.h"

#include "server/status/metrics.h"
#include "server/status/status_page.h"

namespace kestrel::status {
namespace {

using Page = PageServer::Page;

PageServer::Pages pages_of(const StatusServer::Sources& sources) {
  return {{"/",
           [] {
             return Page{kStatusPage, "text/html"};
           }},
          {"/ready",
           [=] { return sources.ready() ? Page{"ready\n"} : Page{.body = "not ready\n", .status = 503}; }},
          {R"(/status\.json)",
           [=] {
             return Page{sources.status(), "application/json"};
           }},
          {"/metrics", [=] {
             return Page{metrics_text(sources.status()), kMetricsType};
           }}};
}

}  // namespace

StatusServer::StatusServer(const config::HostPort& address, const Sources& sources)
    : server_(address, pages_of(sources)) {}

}  // namespace kestrel::status
