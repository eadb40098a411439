// Serves a few fixed paths over plain HTTP, to anybody. It takes no request body and no method but GET.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/config/address.h"

namespace kestrel::status {

inline constexpr const char* kMetricsType = "text/plain; version=0.0.4";

class PageServer {
 public:
  struct Page {
    std::string body;
    const char* type = "text/plain";
    int status = 200;
  };
  /// By a regular expression for the whole path. Each may be called from several threads.
  using Pages = std::map<std::string, std::function<Page()>>;

  /// Throws InputError if the address is taken.
  PageServer(const config::HostPort& address, const Pages& pages);
  ~PageServer();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::status
