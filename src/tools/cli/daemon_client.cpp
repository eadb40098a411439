#include "tools/cli/daemon_client.h"

#include <fmt/format.h>

#include <utility>

#include "base/config/settings_table.h"
#include "base/http/http_client.h"
#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "terminal/http/http_input.h"
#include "terminal/http/http_output.h"
#include "tools/cli/daemon_replies.h"

namespace kestrel::cli {
namespace {

/// A watch sends a line at least once a second, and a call that waits sends more.
constexpr Duration kWatchPatience = std::chrono::seconds(5);
constexpr Duration kCallPatience = std::chrono::seconds(30);
/// The daemon keeps a call's deadline, and may then still be spelling a large answer.
constexpr Duration kPatiencePastDeadline = std::chrono::seconds(3);
/// A busy daemon may take this many times as long as the command did.
constexpr int kSlowestParsing = 3;

/// A line that waits longer has been kept waiting by this command.
constexpr Duration kMostWait = std::chrono::seconds(1);

std::string in_milliseconds(Duration span) {
  return std::to_string(std::clamp(span, Duration{}, http::kMaxTimeout) / std::chrono::milliseconds(1));
}

/// How long ago the daemon sent a live line, which loses its date. Nothing if it has none.
std::optional<Duration> take_wait(std::string& line) {
  // It is the line's own last member. A record's field of that name is followed by more brackets.
  if (!line.ends_with("\"}")) return {};
  const std::size_t digits = line.find_last_not_of("0123456789", line.size() - 3) + 1;
  if (!std::string_view(line).substr(0, digits).ends_with(http::kSentMember)) return {};
  const std::size_t sent = digits - http::kSentMember.size();
  const Instant then = Instant() + Duration(std::stoll(line.substr(digits)));
  line.replace(sent, std::string::npos, "}");
  return std::max(os::local_now() - then, Duration{});
}

/// Adds the time that a live line waited in the socket to its age. Gives nothing if that was so long that the
/// feed may have gone stale meanwhile. A long line is allowed the time that it takes to carry.
std::optional<std::string> aged(std::string line) {
  constexpr Duration kWaitPerByte = std::chrono::nanoseconds(50);
  const std::optional<Duration> waited = take_wait(line);
  if (!waited) throw InputError("the daemon does not date its lines. Is it of another release?");
  if (*waited > kMostWait + kWaitPerByte * static_cast<std::int64_t>(line.size())) return {};
  return older_by(std::move(line), *waited);
}

}  // namespace

DaemonClient::DaemonClient(config::HostPort address, FeedId feed)
    : address_(std::move(address)), feed_(feed) {
  if (!config::is_loopback(address_.host))
    throw InputError(
        fmt::format("{} is not a loopback address, and daemons listen on no other", address_.host));
}

std::string DaemonClient::ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at) const {
  std::string answer;
  ask(std::move(call), wait, at, [&](const std::string& json) { answer = json; });
  return answer;
}

void DaemonClient::ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at,
                       const std::function<void(const std::string&)>& take) const {
  call.query.emplace_back("progress", "1");
  const Duration left = wait.deadline - Wait::Clock::now();
  call.query.emplace_back("timeout_ms", in_milliseconds(left));
  if (at) call.query.emplace_back("at_ns", to_text(*at));
  std::optional<Progress> last;
  const Duration patience = std::clamp(left, Duration{}, kCallPatience - kPatiencePastDeadline) +
                            kPatiencePastDeadline + kSlowestParsing * call.parsing;
  const bool whole = post(std::move(call), patience, [&](const std::string& line) {
    last = progress_from_json(line);
    if (last->readiness == Readiness::kLive) {
      std::string answer = line;
      const Duration waited = take_wait(answer).value_or(Duration{});
      take(older_by(std::move(answer), waited));
    } else if (wait.on_progress) {
      wait.on_progress(*last);
    }
    return true;
  });
  if (!whole && Wait::Clock::now() < wait.deadline) throw InputError(silence());
  if (!whole) throw Unavailable({Readiness::kWaiting, Cause::kCollecting, silence()});
  if (last.value().readiness != Readiness::kLive) throw Unavailable(last.value());
}

void DaemonClient::follow(DaemonCall call, Duration interval,
                          const std::function<void(const DaemonUpdate&)>& take) const {
  os::catch_stop_signals();
  os::catch_resumptions();
  call.query.emplace_back("interval_ms", in_milliseconds(interval));
  bool behind = false;
  bool held_up = false;
  const auto take_line = [&](const std::string& line) {
    if (line.empty()) return !os::stop_requested();
    if (Progress progress = progress_from_json(line); progress.readiness != Readiness::kLive) {
      take({std::move(progress), line});
    } else if (std::optional<std::string> answer = aged(line)) {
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
  while (!post(call, kWatchPatience + kSlowestParsing * call.parsing, take_line) && !os::stop_requested()) {
    const bool was_suspended = os::take_resumption();
    if (!std::exchange(held_up, false) && !was_suspended) throw InputError(silence());
  }
}

std::string DaemonClient::silence() const {
  return fmt::format("the daemon at {} is not answering", address_.to_string());
}

bool DaemonClient::post(DaemonCall call, Duration patience,
                        const std::function<bool(const std::string&)>& take) const {
  http::HttpRequest request{
      .method = "POST",
      .path = std::move(call.path),
      .query = std::move(call.query),
      .headers = {{"content-type", call.content_type}, {"kestrel-feed", config::feed_id_text(feed_)}},
      .body = std::move(call.body)};
  return http::fetch_lines(address_, std::move(request), patience, take);
}

}  // namespace kestrel::cli
