// Lets the programs and browsers on one machine share a terminal, over HTTP and JSON.
#pragma once

#include "config/address.h"
#include "kestrel/terminal.h"

namespace kestrel {

class Gateway {
 public:
  /// Starts serving. Port 0 takes any free port. The terminal outlives it.
  /// Throws InputError if the address is not loopback or is in use.
  Gateway(Terminal& terminal, const HostPort& address);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  /// Cancels the calls and watches under way.
  ~Gateway();

  [[nodiscard]] HostPort address() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel
