// Serves a server's status, metrics and readiness over HTTP. Nothing here changes anything or shows a record.
#pragma once

#include <functional>
#include <memory>

#include "base/config/address.h"

namespace kestrel::status {

class StatusServer {
 public:
  struct Sources {
    std::function<bool()> ready;
    std::function<std::string()> status;  ///< JSON.
  };

  /// Throws InputError if the address is taken.
  StatusServer(const config::HostPort& address, const Sources& sources);
  ~StatusServer();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::status
