// How the gateway answers: one JSON object, or a stream of them.
#pragma once

#include "base/http/http_message.h"
#include "terminal/http/json_forms.h"

namespace kestrel::http {

/// The status and JSON that suit a failure.
Reply reply_to_failure(const std::exception_ptr& failure);

/// Gives a watch's next update as JSON, or nothing at the deadline.
using NextUpdate = std::function<std::optional<std::string>(const Wait&)>;

/// Sends each update as a line, at most one in each `interval`, and an empty line in each second without.
/// It ends only by throwing.
[[noreturn]] void stream(Caller& caller, Duration interval, const NextUpdate& next);

/// In Prometheus's text format.
std::string metrics_text(const TerminalStatus& status, std::size_t open_calls);

}  // namespace kestrel::http
