// How the gateway answers: one JSON object, or a stream of them.
#pragma once

#include "kestrel/terminal.h"
#include "terminal/forms/json_forms.h"
#include "terminal/http/access.h"

namespace kestrel::http {

/// The status and JSON that suit a failure.
Reply reply_to_failure(const std::exception_ptr& failure);

/// Gives a watch's next update as JSON, dated if it is live, or nothing at the deadline. For a live one it
/// sets the channels that were read, as in its Basis.
using NextUpdate = std::function<std::optional<Reply>(const Wait&, std::uint16_t& channels)>;

/// A stream's live line ends with these three members. By the first, which has the time since the request
/// came, or the last, which has the machine's boot clock, a reader can tell how long the line waited for it.
inline constexpr std::string_view kElapsedMember = R"(,"elapsed_ns":")";
inline constexpr std::string_view kMaxAgeMember = R"(,"max_age_ns":")";
inline constexpr std::string_view kSentMember = R"(,"sent_ns":")";
Reply dated(Reply live, const Client& client, Duration max_age);

/// Sends each update as a line, at most one answer in each `interval`, and an empty line in each second
/// without. The interval is cut short when the terminal goes stale. It ends only by throwing.
/// There is no interval after an answer while `has_more` says that the next is ready and cannot be skipped.
[[noreturn]] void stream(Client& caller, const Terminal& terminal, Duration interval, const NextUpdate& next,
                         const std::function<bool()>& has_more = nullptr);

/// In Prometheus's text format.
std::string metrics_text(const TerminalStatus& status, std::size_t open_calls, const TokenUses& uses);

}  // namespace kestrel::http
