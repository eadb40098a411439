// How the gateway answers: one JSON object, or a stream of them.
#pragma once

#include <httplib.h>

#include "gateway/json_forms.h"
#include "record/basics.h"

namespace kestrel::gateway {

void reply(httplib::Response& response, int status, std::string json);
/// Replies with the status and JSON that suit a failure.
void reply_to_failure(httplib::Response& response, const std::exception_ptr& failure);

/// Gives a watch's next update as JSON, or nothing at the deadline.
using NextUpdate = std::function<std::optional<std::string>(const Wait&)>;

/// Sends each update as a line, at most one in each `interval`, and an empty line in each second without.
/// A failure is the last line.
void stream(httplib::Response& response, NextUpdate next, Duration interval, const std::stop_token& stop);

/// In Prometheus's text format.
std::string metrics_text(const TerminalStatus& status, std::size_t open_calls);

}  // namespace kestrel::gateway
