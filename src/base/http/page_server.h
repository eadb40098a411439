// Serves a few fixed paths over plain HTTP, to anybody. It takes no request body, and only GET and HEAD.
#pragma once

#include "base/http/http_server.h"

namespace kestrel::http {

class PageServer {
 public:
  /// By path. Each may be called from several threads.
  using Pages = std::map<std::string, std::function<Reply()>>;

  /// Throws CannotListen.
  PageServer(const config::HostPort& address, Pages pages);

 private:
  Pages pages_;
  HttpServer server_;
};

}  // namespace kestrel::http
