#include "server/resp/reopening.h"

#include "base/record/text.h"
#include "base/record/time_spelling.h"

namespace kestrel::resp {

FeedTime reopening_in(Words words) {
  if (words.size() == 2 && is_named(words[1], "open")) return {};
  if (words.size() != 3 || !is_named(words[1], "closed"))
    throw InputError("syntax error: KESTREL.SESSION CLOSED reopening-time, or KESTREL.SESSION OPEN");
  const auto read = [&](const char* utc_offset) {
    return TimeSpelling({"nanoseconds"}, utc_offset).read(words[2]);
  };
  // A count of seconds or milliseconds would be a time in 1970, and a time without an offset could be
  // anywhere's.
  constexpr Duration kEarliest = std::chrono::years(30);
  const std::optional<std::int64_t> time = read("+00:00");
  if (!time || *time < kEarliest.count() || time != read("+01:00")) {
    throw InputError(
        "give the time of reopening with its offset, as 2027-01-11T09:30:00-05:00, or in nanoseconds since "
        "1970, and not as " +
        in_quotes(words[2]));
  }
  return FeedTime(Duration(*time));
}

}  // namespace kestrel::resp
