#include "terminal/sharing/link.h"

#include <fmt/format.h>

#include "terminal/runtime/translate.h"

namespace kestrel::sharing {
namespace {

constexpr std::size_t kMostIdleConnections = 4;
/// A host that is alive keeps the deadline itself, unless its terminal is stuck.
constexpr Duration kLongestPastDeadline = 30s;

Progress silent_host() { return no_terminal("the machine's terminal does not answer"); }

}  // namespace

Progress no_terminal(std::string reason) {
  return {Readiness::kStale, Cause::kNoTerminal, std::move(reason)};
}

Link::Link(Door door, Connection first, Instant knocked) : door_(std::move(door)), anchor_(std::move(first)) {
  os::Descriptor bulletin;
  welcome_ = join(
      anchor_, [](Duration) { throw Broken(); }, &bulletin);
  if (welcome_.now < knocked || welcome_.now > os::local_now())
    throw Refused(
        "the machine's terminal has another CLOCK_BOOTTIME, so ages cannot be judged. Name another state "
        "folder");
  if (bulletin.get() < 0) throw Broken();
  bulletin_.emplace(bulletin);
}

void Link::close() {
  anchor_.shut();
  const std::lock_guard lock(mutex_);
  closed_ = true;
  idle_.clear();
}

[[gnu::hot]] runtime::Standing Link::standing(const Stamp& stamp) const {
  const ChannelSet read = ChannelSet::from_bits(stamp.basis.channels);
  const std::uint64_t revoked =
      bulletin().editions.last_revocation(read.empty() ? ChannelSet::every() : read);
  runtime::Standing standing{{}, revoked > stamp.basis.gaps, stamp.max_age, os::local_now()};
  // A host that is paused or dead revokes nothing.
  if (standing.now - runtime::to_instant(stamp.given) > kBoardLife &&
      (standing.now - bulletin().alive_at.load() > kBoardLife || is_lost()))
    standing.hindrance = silent_host();
  return standing;
}

Welcome Link::join(const Connection& connection, const Patience& patience, os::Descriptor* bulletin) const {
  connection.send(make_frame(CallKind::kJoin, 0, secret_), patience);
  const Bytes body = connection.receive_body(connection.receive_head(patience, bulletin), patience);
  Reader in(body);
  return decode<Welcome>(in);
}

Connection Link::connect(const Patience& patience) {
  if (std::optional<Connection> idle = take_idle()) return std::move(*idle);
  std::optional<Connection> made = is_lost() ? std::nullopt : door_.knock();
  if (!made || join(*made, patience, nullptr).host != welcome_.host) throw Broken();
  return std::move(*made);
}

std::optional<Connection> Link::take_idle() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return std::nullopt;
  Connection last = std::move(idle_.back());
  idle_.pop_back();
  return last;
}

void Link::put_back(Connection connection) {
  const std::lock_guard lock(mutex_);
  if (!closed_ && idle_.size() < kMostIdleConnections) idle_.push_back(std::move(connection));
}

Patience Link::patience_for(const Wait& wait) const {
  return [this, &wait](Duration idle) {
    if (wait.stop.stop_requested() || is_lost()) throw Broken();
    const bool is_late = Wait::Clock::now() >= wait.deadline;
    const bool is_silent = bulletin().is_silent(os::local_now());
    if (is_late && (is_silent || idle > kLongestPastDeadline)) throw Broken();
    if (is_silent && wait.on_progress) wait.on_progress(silent_host());
  };
}

runtime::Attempt<Bytes> Link::exchange(const Bytes& frame, const std::vector<ObjectId>& released,
                                       const Wait& wait, os::Descriptor* passed) {
  bool sent = false;
  try {
    if (frame.size() > kMostCallBytes)
      throw Refused(
          fmt::format("a request to the machine's terminal takes at most {} bytes", kMostCallBytes));
    if (bulletin().is_silent(os::local_now())) throw Broken();
    Connection connection = connect(patience_for(wait));
    connection.send(frame, patience_for(wait));
    sent = true;
    return await_reply(std::move(connection), wait, passed);
  } catch (const Broken&) {
    release_later(released);
    if (wait.stop.stop_requested()) throw Cancelled("the call was cancelled");
    return is_lost() ? no_terminal("the machine's terminal has ended") : silent_host();
  } catch (const std::exception&) {
    if (!sent) release_later(released);
    throw;
  }
}

runtime::Attempt<Bytes> Link::await_reply(Connection connection, const Wait& wait, os::Descriptor* passed) {
  const Patience patience = patience_for(wait);
  ReplyKind kind{};
  Bytes body;
  bool is_behind = false;
  for (const std::stop_callback on_stop(wait.stop, [&] { connection.shut(); });;) {
    const FrameHead head = connection.receive_head(patience, passed);
    body = connection.receive_body(head, patience);
    kind = ReplyKind(head.kind);
    if (kind != ReplyKind::kProgress) break;
    if (is_lost()) throw Broken();
    // Of the reports that piled up behind a slow call, only the last is news.
    is_behind = is_behind && connection.await(0s);
    if (is_behind || !wait.on_progress) continue;
    const Instant begun = os::local_now();
    Reader in(body);
    wait.on_progress(decode<Progress>(in));
    is_behind = os::local_now() - begun > kHeartbeat;
  }
  if (!wait.stop.stop_requested()) put_back(std::move(connection));
  if (kind == ReplyKind::kResult) return body;
  Reader in(body);
  if (kind == ReplyKind::kUnavailable) return decode<Progress>(in);
  const auto failure = decode<Failure>(in);
  if (kind == ReplyKind::kAborted) throw Aborted(failure.reason, failure.cause);
  throw Refused(failure.reason);
}

std::vector<ObjectId> Link::take_released() {
  const std::lock_guard lock(mutex_);
  return std::exchange(released_, {});
}

void Link::release_later(const std::vector<ObjectId>& objects) {
  const std::lock_guard lock(mutex_);
  released_.insert(released_.end(), objects.begin(), objects.end());
}

// The anchor frees it soon. The next call names it too, so that the host has let go before it serves that.
void Link::release(ObjectId object) try {
  if (!process_.is_this_one()) return;
  release_later({object});
  if (bulletin().is_silent(os::local_now())) return;
  const std::lock_guard lock(mutex_);
  anchor_.send(make_frame(CallKind::kRelease, 0, std::vector{object}), [](Duration) { throw Broken(); });
} catch (const Broken&) {
  return;
}

}  // namespace kestrel::sharing
