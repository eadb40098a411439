// A server's status in Prometheus's text format.
#pragma once

#include <string>

namespace kestrel::status {

/// `status` is from server_status, so that the two can never disagree.
std::string metrics_text(const std::string& status);

}  // namespace kestrel::status
