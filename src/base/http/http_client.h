// Makes one HTTP request, and reads its reply as it comes.
#pragma once

#include <sys/types.h>

#include <functional>

#include "base/config/address.h"
#include "base/http/http_message.h"

namespace kestrel::http {

/// How long the server may be silent from now on. It is asked before each wait.
using Patience = std::function<Duration()>;

struct TlsIdentity;
/// For a client that trusts the certificates in this PEM file, and no others. Throws InputError.
std::shared_ptr<TlsIdentity> load_authority(const std::string& file);

struct Server {
  config::HostPort address;
  std::shared_ptr<TlsIdentity>
      authority;  ///< Null without TLS. Otherwise the certificate must name the host.
  std::uint64_t most_reply_bytes = UINT64_MAX;
  /// For a server on loopback. It is told who runs that before anything is sent, and throws to refuse them.
  std::function<void(uid_t)> check_user;
};

/// Passes on each line of the reply's body, whatever its status. Gives true once the body has come whole,
/// and false if `take` gives false, the connection fails or the server is silent for `patience`.
bool fetch_lines(const Server& server, HttpRequest request, const Patience& patience,
                 const std::function<bool(const std::string&)>& take);

}  // namespace kestrel::http
