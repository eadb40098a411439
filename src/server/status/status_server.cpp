#include "server/status/status_server.h"

#include "server/status/metrics.h"
#include "server/status/status_page.h"

namespace kestrel::status {
namespace {

using Page = http::Reply;

constexpr const char* kText = "text/plain";

http::PageServer::Pages pages_of(const StatusServer::Sources& sources) {
  return {{"/",
           [] {
             return Page{kStatusPage, 200, "text/html"};
           }},
          {"/ready",
           [=] {
             return sources.ready() ? Page{"ready\n", 200, kText} : Page{"not ready\n", 503, kText};
           }},
          {"/status.json",
           [=] {
             return Page{sources.status(), 200, "application/json"};
           }},
          {"/metrics", [=] {
             return Page{metrics_text(sources.status()), 200, http::kMetricsType};
           }}};
}

}  // namespace

StatusServer::StatusServer(const config::HostPort& address, const Sources& sources)
    : server_(address, pages_of(sources)) {}

}  // namespace kestrel::status
