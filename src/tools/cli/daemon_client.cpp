#include "tools/cli/daemon_client.h"

#include <fmt/format.h>

#include <utility>

#include "base/config/settings_table.h"
#include "base/os/clock.h"
#include "base/os/socket_owner.h"
#include "base/os/stop_signal.h"
#include "terminal/http/http_input.h"
#include "terminal/sharing/doors.h"
#include "tools/cli/daemon_replies.h"
#include "tools/cli/dated_line.h"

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

std::string in_milliseconds(Duration span) {
  return std::to_string(std::clamp(span, Duration{}, http::kMaxTimeout) / std::chrono::milliseconds(1));
}

/// Nothing if the line of a watch is to be skipped.
std::optional<std::string> if_current(const DatedLine& answer, const DaemonClient::Format& format) {
  if (!answer.times) throw InputError("the daemon does not date its lines. Is it of another release?");
  if (answer.is_late(os::local_now())) return {};
  std::string text = format(answer.json);
  if (answer.has_lapsed(os::local_now())) return {};
  return text;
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

void DaemonClient::ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at, const Format& format,
                       const Print& print) const {
  os::catch_resumptions();
  call.query.emplace_back("progress", "1");
  if (at) call.query.emplace_back("at_ns", to_text(*at));
  for (;;) {
    const bool is_last_try = Wait::Clock::now() >= wait.deadline;
    // A snapshot is good for as long as it lasts, whatever the feed has done since.
    if (try_to_ask(call, wait, at || call.is_scan || is_last_try, format, print)) return;
    if (is_last_try)
      throw Unavailable({Readiness::kStale, Cause::kTooOld, "this command fell behind its daemon"});
  }
}

bool DaemonClient::try_to_ask(DaemonCall call, const Wait& wait, bool takes_late_answer, const Format& format,
                              const Print& print) const {
  call.query.emplace_back("timeout_ms", in_milliseconds(wait.deadline - Wait::Clock::now()));
  const auto patience = [&wait, parsing = call.parsing] {
    const Duration left = wait.deadline - Wait::Clock::now();
    return std::clamp(left, Duration{}, kCallPatience - kPatiencePastDeadline) + kPatiencePastDeadline +
           kSlowestParsing * parsing;
  };
  std::optional<Progress> last;
  ReplyClock clock(os::local_now());
  DatedLine answer;
  bool has_begun = false;
  bool dropped = false;
  const auto drops = [&] {
    // A line with no date may have waited for as long as this command was suspended. A command that is merely
    // slow would get the next answer no sooner.
    const bool may_be_late = answer.is_late(os::local_now()) && (!answer.times || !takes_late_answer);
    return dropped = answer.has_lapsed(os::local_now()) || (may_be_late && os::take_resumption());
  };
  const bool whole = post(std::move(call), patience, [&](const std::string& line) {
    last = progress_from_json(line);
    if (last->readiness != Readiness::kLive) {
      if (wait.on_progress) wait.on_progress(*last);
      return true;
    }
    answer = clock.receive(line, os::local_now());
    if (drops()) return false;
    const std::string text = format(answer.json);
    if (drops()) return false;
    has_begun = true;
    print(text);
    return true;
  });
  const bool was_suspended = os::take_resumption();
  if (whole && last.value().readiness == Readiness::kLive) return true;
  if (whole) throw Unavailable(last.value());
  if (!has_begun && (dropped || was_suspended)) return false;
  if (dropped || answer.has_lapsed(os::local_now()))
    throw Aborted("the snapshot is older than two cycles", AbortCause::kTooOld);
  if (Wait::Clock::now() < wait.deadline) throw InputError(silence());
  throw Unavailable({Readiness::kWaiting, Cause::kCollecting, silence()});
}

void DaemonClient::follow(DaemonCall call, Duration interval, const Format& format,
                          const std::function<void(const DaemonUpdate&)>& take) const {
  os::catch_stop_signals();
  os::catch_resumptions();
  call.query.emplace_back("interval_ms", in_milliseconds(interval));
  std::optional<ReplyClock> clock;
  std::optional<Instant> behind_since;
  bool held_up = false;
  bool has_answered = false;
  bool is_away = false;
  const auto take_line = [&](const std::string& line) {
    if (line.starts_with(R"({"state":"cancelled")")) return false;
    has_answered = true;
    is_away = false;
    const Instant begun = os::local_now();
    // By then no queue is to blame: the request was slow to arrive, or the daemon's clock is slow.
    if (behind_since && begun - *behind_since > kWatchPatience) return false;
    if (line.empty()) return !os::stop_requested();
    if (Progress progress = progress_from_json(line); progress.readiness != Readiness::kLive) {
      behind_since.reset();
      take({std::move(progress)});
    } else if (std::optional<std::string> text = if_current(clock->receive(line, begun), format)) {
      behind_since.reset();
      take({std::move(progress), std::move(*text)});
      held_up = os::local_now() - begun > kMostWait;
    } else if (!behind_since) {
      behind_since = os::local_now();
      held_up = true;
      take({{Readiness::kWaiting, Cause::kContended,
             "this command fell behind its daemon, and is catching up"}});
    }
    return !os::stop_requested();
  };
  // The daemon hangs up on a reader that takes nothing, as this command does while it is suspended or its own
  // reader pauses.
  const auto patience = [&] { return kWatchPatience + kSlowestParsing * call.parsing; };
  const auto request = [&] {
    clock.emplace(os::local_now());
    behind_since.reset();
    return post(call, patience, take_line);
  };
  while (!request() && !os::stop_requested()) {
    const bool was_suspended = os::take_resumption();
    if (std::exchange(held_up, false) || was_suspended) continue;
    if (!has_answered) throw InputError(silence());
    if (!std::exchange(is_away, true)) take({{Readiness::kStale, Cause::kNoTerminal, silence()}});
    os::sleep_until(os::local_now() + kBetweenReconnections);
  }
}

bool DaemonClient::is_there() const {
  return post(
      {.path = "/v1/feed"}, [] { return kWatchPatience; }, [](const std::string&) { return true; });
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
