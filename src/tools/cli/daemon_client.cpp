#include "tools/cli/daemon_client.h"

#include <fmt/format.h>

#include <utility>

#include "base/config/settings_table.h"
#include "base/os/clock.h"
#include "base/os/socket_owner.h"
#include "base/os/stop_signal.h"
#include "terminal/http/http_input.h"
#include "terminal/http/http_output.h"
#include "terminal/sharing/doors.h"
#include "tools/cli/daemon_replies.h"

namespace kestrel::cli {
namespace {

/// A watch sends a line at least once a second, and a call that waits sends more.
constexpr Duration kWatchPatience = std::chrono::seconds(5);
constexpr Duration kCallPatience = std::chrono::seconds(30);
/// The daemon keeps a call's deadline, and may then still be spelling a large answer.
constexpr Duration kPatiencePastDeadline = std::chrono::seconds(3);
constexpr Duration kBetweenReconnections = std::chrono::milliseconds(200);
/// A busy daemon may take this many times as long as the command did.
constexpr int kSlowestParsing = 3;

/// A line that waits longer has been kept waiting by this command.
constexpr Duration kMostWait = std::chrono::seconds(1);

std::string in_milliseconds(Duration span) {
  return std::to_string(std::clamp(span, Duration{}, http::kMaxTimeout) / std::chrono::milliseconds(1));
}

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

/// A live line as this command finds it.
struct Received {
  std::string json;  ///< Its age has the time that it waited in the socket.
  std::optional<Instant>
      expiry{};          ///< When its version grows too old to serve. A daemon of 0.3.0 gives none.
  bool is_late = false;  ///< It waited so long that the feed may have gone stale meanwhile.
};

bool has_passed(std::optional<Instant> expiry) { return expiry && os::local_now() > *expiry; }

Received receive(std::string line) {
  constexpr Duration kWaitPerByte = std::chrono::nanoseconds(50);  // A long line takes time to carry.
  const std::optional<Duration> sent = take_last(line, http::kSentMember);
  const std::optional<Duration> max_age = take_last(line, http::kMaxAgeMember);
  take_last(line, http::kElapsedMember);
  if (!sent || !max_age) return {std::move(line)};
  const Instant expiry = Instant() + *sent + *max_age - age_in(line);
  const Duration waited = std::max(os::local_now() - (Instant() + *sent), Duration{});
  const bool is_late = waited > kMostWait + kWaitPerByte * static_cast<std::int64_t>(line.size());
  return {older_by(std::move(line), waited), expiry, is_late};
}

/// Nothing if the line of a watch is to be skipped.
std::optional<std::string> if_current(std::string line) {
  Received answer = receive(std::move(line));
  if (!answer.expiry) throw InputError("the daemon does not date its lines. Is it of another release?");
  if (answer.is_late || has_passed(answer.expiry)) return {};
  return std::move(answer.json);
}

void refuse_stranger(uid_t user) {
  if (std::ranges::count(sharing::trusted_users(), user) > 0 && !os::may_be_anybody(user)) return;
  throw InputError(
      fmt::format("the daemon's port is held by user {}, who is not you, root or the packaged service. If "
                  "that is your daemon, name its folder with --state instead",
                  user));
}

}  // namespace

DaemonClient::DaemonClient(config::HostPort address, FeedId feed, Announcement announcement)
    : address_(std::move(address)), feed_(feed), announcement_(std::move(announcement)) {
  if (!config::is_loopback(address_.host))
    throw InputError(
        fmt::format("{} is not a loopback address, and commands call no other machine", address_.host));
}

std::string DaemonClient::ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at) const {
  std::string answer;
  ask(std::move(call), wait, at, [&](const std::string& json) { answer = json; });
  return answer;
}

void DaemonClient::ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at,
                       const std::function<void(const std::string&)>& take) const {
  os::catch_resumptions();
  call.query.emplace_back("progress", "1");
  if (at) call.query.emplace_back("at_ns", to_text(*at));
  for (;;) {
    const bool is_last_try = Wait::Clock::now() >= wait.deadline;
    // A snapshot is good for as long as it lasts, whatever the feed has done since.
    if (try_to_ask(call, wait, at || call.is_scan || is_last_try, take)) return;
    if (is_last_try)
      throw Unavailable({Readiness::kStale, Cause::kTooOld, "this command fell behind its daemon"});
  }
}

bool DaemonClient::try_to_ask(DaemonCall call, const Wait& wait, bool takes_late_answer,
                              const std::function<void(const std::string&)>& take) const {
  call.query.emplace_back("timeout_ms", in_milliseconds(wait.deadline - Wait::Clock::now()));
  const auto patience = [&wait, parsing = call.parsing] {
    const Duration left = wait.deadline - Wait::Clock::now();
    return std::clamp(left, Duration{}, kCallPatience - kPatiencePastDeadline) + kPatiencePastDeadline +
           kSlowestParsing * parsing;
  };
  std::optional<Progress> last;
  std::optional<Instant> expiry;
  bool has_begun = false;
  bool dropped = false;
  const bool whole = post(std::move(call), patience, [&](const std::string& line) {
    last = progress_from_json(line);
    if (last->readiness != Readiness::kLive) {
      if (wait.on_progress) wait.on_progress(*last);
      return true;
    }
    const Received answer = receive(line);
    expiry = answer.expiry;
    // A line with no date may have waited for as long as this command was suspended. A command that is merely
    // slow would get the next answer no sooner.
    const bool may_be_late = !expiry || (answer.is_late && !takes_late_answer);
    dropped = has_passed(expiry) || (may_be_late && os::take_resumption());
    if (dropped) return false;
    has_begun = true;
    take(answer.json);
    return true;
  });
  const bool was_suspended = os::take_resumption();
  if (whole && last.value().readiness == Readiness::kLive) return true;
  if (whole) throw Unavailable(last.value());
  if (!has_begun && (dropped || was_suspended)) return false;
  if (dropped || has_passed(expiry))
    throw Aborted("the snapshot is older than two cycles", AbortCause::kTooOld);
  if (Wait::Clock::now() < wait.deadline) throw InputError(silence());
  throw Unavailable({Readiness::kWaiting, Cause::kCollecting, silence()});
}

void DaemonClient::follow(DaemonCall call, Duration interval,
                          const std::function<void(const DaemonUpdate&)>& take) const {
  os::catch_stop_signals();
  os::catch_resumptions();
  call.query.emplace_back("interval_ms", in_milliseconds(interval));
  bool behind = false;
  bool held_up = false;
  bool has_answered = false;
  bool is_away = false;
  const auto take_line = [&](const std::string& line) {
    if (line.starts_with(R"({"state":"cancelled")")) return false;
    has_answered = true;
    is_away = false;
    if (line.empty()) return !os::stop_requested();
    if (Progress progress = progress_from_json(line); progress.readiness != Readiness::kLive) {
      take({std::move(progress), line});
    } else if (std::optional<std::string> answer = if_current(line)) {
      behind = false;
      const Instant begun = os::local_now();
      take({std::move(progress), std::move(*answer)});
      held_up = os::local_now() - begun > kMostWait;
    } else if (!std::exchange(behind, true)) {
      held_up = true;
      take({{Readiness::kWaiting, Cause::kContended,
             "this command fell behind its daemon, and is catching up"},
            ""});
    }
    return !os::stop_requested();
  };
  // The daemon hangs up on a reader that takes nothing, as this command does while it is suspended or its own
  // reader pauses.
  const auto patience = [&] { return kWatchPatience + kSlowestParsing * call.parsing; };
  while (!post(call, patience, take_line) && !os::stop_requested()) {
    const bool was_suspended = os::take_resumption();
    if (std::exchange(held_up, false) || was_suspended) continue;
    if (!has_answered) throw InputError(silence());
    if (!std::exchange(is_away, true)) take({{Readiness::kStale, Cause::kNoTerminal, silence()}, ""});
    os::sleep_until(os::local_now() + kBetweenReconnections);
  }
}

std::string DaemonClient::silence() const {
  return fmt::format("the daemon at {} is not answering", address_.to_string());
}

bool DaemonClient::post(DaemonCall call, const http::Patience& patience,
                        const std::function<bool(const std::string&)>& take) const {
  http::HttpRequest request{
      .method = "POST",
      .path = std::move(call.path),
      .query = std::move(call.query),
      .headers = {{"content-type", call.content_type}, {"kestrel-feed", config::feed_id_text(feed_)}},
      .body = std::move(call.body)};
  if (!announcement_)
    return http::fetch_lines({.address = address_, .check_user = refuse_stranger}, std::move(request),
                             patience, take);
  const std::optional<config::HostPort> address = announcement_();
  return address && http::fetch_lines({*address}, std::move(request), patience, take);
}

}  // namespace kestrel::cli
