// How the gateway answers: one JSON object, or a stream of them.
#pragma once

#include "base/http/http_message.h"
#include "kestrel/terminal.h"
#include "terminal/forms/json_forms.h"

namespace kestrel::http {

/// The status and JSON that suit a failure.
Reply reply_to_failure(const std::exception_ptr& failure);

/// Gives a watch's next update as JSON, or nothing at the deadline.
using NextUpdate = std::function<std::optional<Reply>(const Wait&)>;

/// A stream's live line ends with these two members. The last has the machine's boot clock, so that a reader
/// can tell how long the line waited for it. The other has the greatest age that the terminal would serve.
inline constexpr std::string_view kMaxAgeMember = R"(,"max_age_ns":")";
inline constexpr std::string_view kSentMember = R"(,"sent_ns":")";
Reply dated(Reply live, const Terminal& terminal);

/// Sends each update as a line, at most one answer in each `interval`, and an empty line in each second
/// without. The interval is cut short when the terminal goes stale. It ends only by throwing.
[[noreturn]] void stream(Caller& caller, const Terminal& terminal, Duration interval, const NextUpdate& next);

/// In Prometheus's text format.
std::string metrics_text(const TerminalStatus& status, std::size_t open_calls);

}  // namespace kestrel::http
