// Makes one HTTP request, and reads its reply as it comes.
#pragma once

#include <functional>

#include "base/config/address.h"
#include "base/http/http_message.h"

namespace kestrel::http {

/// How long the server may be silent from now on. It is asked before each wait.
using Patience = std::function<Duration()>;

/// Passes on each line of the reply's body, whatever its status. Gives true once the body has come whole,
/// and false if `take` gives false, the connection fails or the server is silent for `patience`.
bool fetch_lines(const config::HostPort& server, HttpRequest request, const Patience& patience,
                 const std::function<bool(const std::string&)>& take);

}  // namespace kestrel::http
