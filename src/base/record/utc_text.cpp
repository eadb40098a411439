#include "base/record/utc_text.h"

#include <ctime>

#include "base/record/text.h"

namespace kestrel {
inline namespace record {

FeedTime parse_time_option(std::string_view option, const std::string& text) {
  constexpr int kLastYear = 2261 - 1900;  // Of 64-bit nanoseconds.
  std::tm parts{};
  Duration fraction{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &parts);
  if (rest != nullptr && *rest == '.') {
    ++rest;
    for (Duration digit = std::chrono::milliseconds(100); *rest >= '0' && *rest <= '9'; digit /= 10)
      fraction += (*rest++ - '0') * digit;
  }
  if (rest != nullptr) rest = strptime(rest, "%z", &parts);
  if (rest == nullptr || *rest != '\0' || parts.tm_year < 70 || parts.tm_year > kLastYear) {
    throw InputError(fmt::format("{} wants a time with its zone, such as 2030-01-31T16:00:00Z, not {}",
                                 option, in_quotes(text)));
  }
  const std::tm stated = parts;
  const std::time_t local =
      timegm(&parts);  // It carries a day or a second that does not exist into the next.
  if (parts.tm_mday != stated.tm_mday || parts.tm_sec != stated.tm_sec)
    throw InputError(
        fmt::format("{} names a day or a second that does not exist: {}", option, in_quotes(text)));
  return FeedTime(std::chrono::seconds(local - stated.tm_gmtoff)) + fraction;
}

}  // namespace record
}  // namespace kestrel
