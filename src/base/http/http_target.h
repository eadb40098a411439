// A request's path and query.
#pragma once

#include "base/http/http_message.h"

namespace kestrel::http {

/// Fills in `path` and `query`. A value runs from the first '=' to the next '&'. Throws InputError.
HttpRequest parse_target(std::string_view target);
/// The reverse.
std::string target_of(const HttpRequest& request);

}  // namespace kestrel::http
