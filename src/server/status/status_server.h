// Serves a server's status, metrics and readiness over HTTP. Nothing here changes anything or shows a record.
#pragma once

#include "base/http/page_server.h"

namespace kestrel::status {

class StatusServer {
 public:
  struct Sources {
    std::function<bool()> ready;
    std::function<std::string()> status;  ///< JSON.
  };

  /// Throws InputError if the address is taken.
  StatusServer(const config::HostPort& address, const Sources& sources);

 private:
  http::PageServer server_;
};

}  // namespace kestrel::status
