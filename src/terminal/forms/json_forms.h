// The JSON that the HTTP interface and the commands' --json share. docs/formats/http.md describes it.
#pragma once

#include "kestrel/tape.h"
#include "terminal/valuation/valuer.h"

namespace kestrel::forms {

/// Each is one object on one line. Field values are strings, since JSON's numbers are not exact.
std::string to_json(const Answer& answer, bool changes_only = false);
std::string to_json(const TapeUpdate& update);
std::string to_json(const Progress& progress);
/// A stream leaves the review out while it is unchanged.
std::string to_json(const valuation::Valuation& valuation, bool with_review = true);
std::string to_json(const FeedInfo& feed);
std::string to_json(const TerminalStatus& status);
std::string to_json(const Aborted& abort);
/// `state` is "refused", "failed" or "cancelled". `retry` says that the same request may succeed later.
std::string failure_json(std::string_view state, std::string_view reason, bool retry = false);
/// For a refusal that comes from the feed or the terminal as they are now, and not from the request alone.
std::string refusal_json(std::string_view cause, std::string_view reason);

}  // namespace kestrel::forms
