#include "tools/loader/feed_link.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/os/clock.h"
#include "server/resp/resp_writer.h"

namespace kestrel::loader {
namespace {

constexpr Duration kShortestPause = std::chrono::milliseconds(50);
constexpr Duration kLongestPause = std::chrono::seconds(1);

}  // namespace

std::string request_of(const std::vector<std::string_view>& words) {
  std::string request;
  resp::RespWriter out(request);
  out.array(words.size());
  for (const std::string_view word : words) out.bulk(word);
  return request;
}

FeedLink::Open::Open(const config::HostPort& server, const std::filesystem::path& authority)
    : socket(server, authority, kReplyTimeout),
      replies([this](std::string& bytes) { socket.receive(bytes); }) {}

FeedLink::FeedLink(FeedAccess access, std::function<void(std::string_view)> on_trouble)
    : access_(std::move(access)), on_trouble_(std::move(on_trouble)) {
  if (access_.servers.empty()) throw InputError("name the feed with --config or --server");
  for (const config::HostPort& server : access_.servers) {
    if (!access_.authority.empty() || config::is_loopback(server.host)) continue;
    throw InputError(fmt::format("{} is not on loopback, so it needs TLS: give --authority", server.host));
  }
}

FeedLink::Open& FeedLink::connection() {
  if (open_) return *open_;
  open_ = std::make_unique<Open>(access_.servers[turn_ % access_.servers.size()], access_.authority);
  if (!access_.credential.empty()) {
    open_->socket.send(
        request_of({"AUTH", access_.publisher.empty() ? "default" : access_.publisher, access_.credential}));
    open_->replies.next();
  }
  return *open_;
}

void FeedLink::run(const Exchange& exchange) {
  std::deque<std::string> unanswered;
  std::size_t sent = 0;
  for (bool more = true; more || !unanswered.empty();) {
    if (more && sent == unanswered.size() && sent < exchange.window) {
      std::optional<std::string> request = exchange.next();
      more = request.has_value();
      if (request) unanswered.push_back(std::move(*request));
      continue;
    }
    try {
      if (sent < unanswered.size()) {
        connection().socket.send(unanswered[sent++]);
        continue;
      }
      exchange.read(connection().replies);
      unanswered.pop_front();
      --sent;
      failing_since_.reset();
    } catch (const TemporaryError& error) {
      sent = 0;
      give_up_or_wait(error);
    } catch (const Refusal&) {
      open_.reset();  // It may have replies that were not read.
      failing_since_.reset();
      throw;
    }
  }
}

void FeedLink::send(std::string request, const std::function<void(ReplyReader&)>& read) {
  std::optional unsent = std::move(request);
  run({.next = [&] { return std::exchange(unsent, std::nullopt); }, .read = read});
}

void FeedLink::ask(const std::vector<std::string_view>& words,
                   const std::function<void(ReplyReader&)>& read) {
  send(request_of(words), read);
}

void FeedLink::give_up_or_wait(const TemporaryError& error) {
  open_.reset();
  ++turn_;
  const Instant now = os::local_now();
  if (!failing_since_) {
    failing_since_ = now;
    on_trouble_(error.what());
  }
  const Duration failing = now - *failing_since_;
  if (failing >= access_.patience) {
    throw InputError(
        fmt::format("no server has worked for {:.0f} s. The last said: {}", seconds(failing), error.what()));
  }
  os::sleep_until(now + std::clamp(failing / 2, kShortestPause, kLongestPause));
}

}  // namespace kestrel::loader
