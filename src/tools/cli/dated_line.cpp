#include "tools/cli/dated_line.h"

#include "terminal/http/http_output.h"
#include "terminal/runtime/standing.h"
#include "terminal/runtime/translate.h"
#include "tools/cli/daemon_replies.h"

namespace kestrel::cli {
namespace {

/// Takes the line's own last member off it, if that is `member`. A record's field of that name is followed by
/// more brackets.
std::optional<Duration> take_last(std::string& line, std::string_view member) {
  if (!line.ends_with("\"}")) return {};
  const std::size_t digits = line.find_last_not_of("0123456789", line.size() - 3) + 1;
  if (!std::string_view(line).substr(0, digits).ends_with(member)) return {};
  const Duration value(std::stoll(line.substr(digits)));
  line.replace(digits - member.size(), std::string::npos, "}");
  return value;
}

}  // namespace

bool DatedLine::has_lapsed(Instant now) const {
  return times && runtime::lapse_of({.basis = {.born = runtime::to_boot_time(times->born)}},
                                    {.oldest_allowed = times->max_age, .now = now});
}

DatedLine ReplyClock::receive(std::string line, Instant now) {
  constexpr Duration kWaitPerByte = std::chrono::nanoseconds(50);  // A long line takes time to carry.
  take_last(line, http::kSentMember);
  const std::optional<Duration> max_age = take_last(line, http::kMaxAgeMember);
  const std::optional<Duration> elapsed = take_last(line, http::kElapsedMember);
  if (!max_age || !elapsed) return {std::move(line)};
  asked_ = std::min(asked_, now - *elapsed);  // Or a daemon's fast clock would hide ever more of a wait.
  const Instant sent = asked_ + *elapsed;
  const DatedLine::Times times{sent - age_in(line), *max_age,
                               sent + kMostWait + kWaitPerByte * static_cast<std::int64_t>(line.size())};
  return {older_by(std::move(line), now - sent), times};
}

}  // namespace kestrel::cli
