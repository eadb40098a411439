// A time for people.
#pragma once

#include <fmt/chrono.h>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {

/// In ISO 8601, to the nanosecond.
inline std::string utc_text(FeedTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(std::time_t{second.time_since_epoch().count()}),
                     (time - second).count());
}

/// ISO 8601 with a zone, and perhaps a fraction of a second. Throws InputError.
FeedTime parse_time_option(std::string_view option, const std::string& text);

}  // namespace record
}  // namespace kestrel
