#include "server/ingest/publisher_watch.h"

#include <algorithm>

#include "server/resp/writer.h"

namespace kestrel::ingest {
namespace {

/// Each of up to five servers counts the first write that it refuses. To look alive for longer than those
/// explain, a publisher must have given a true sign of life.
constexpr int kDeadlinesOfRefusal = 5;

}  // namespace

PublisherWatch::PublisherWatch(const std::vector<settings::PublisherConfig>& publishers, Instant now)
    : unheard_since_(now) {
  reload(publishers, now);
  for (auto& [name, watched] : watched_) watched.added.reset();
}

void PublisherWatch::reload(const std::vector<settings::PublisherConfig>& publishers, Instant now) {
  const std::scoped_lock lock(mutex_);
  const auto before = std::exchange(watched_, {});
  for (const settings::PublisherConfig& publisher : publishers) {
    if (!publisher.silence_deadline) continue;
    const auto known = before.find(publisher.name);
    Watched& watched = watched_[publisher.name];
    watched = known == before.end() ? Watched{.added = now} : known->second;
    watched.deadline = *publisher.silence_deadline;
    watched.key_prefixes = compact_scope({publisher.key_prefixes}).key_prefixes;
    watched.fields = publisher.fields;
  }
}

void PublisherWatch::heard_from(const std::string& name, Instant when) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = watched_.find(name); found != watched_.end()) found->second.hear_here(when);
}

void PublisherWatch::offered_write(const std::string& name, Instant when) {
  const std::scoped_lock lock(mutex_);
  const auto found = watched_.find(name);
  if (found == watched_.end()) return;
  Watched& watched = found->second;
  const bool alive = when - quiet_since(watched) <= watched.deadline;
  if (!watched.refused || (alive && when - *watched.refused > kDeadlinesOfRefusal * watched.deadline))
    watched.hear_here(when);
}

void PublisherWatch::judged_write(const std::string& name, resp::Receipt::Status status, Instant when) {
  const std::scoped_lock lock(mutex_);
  const auto found = watched_.find(name);
  if (found == watched_.end()) return;
  Watched& watched = found->second;
  if (status == resp::Receipt::Status::kRejected) watched.refused = when;
  if (status != resp::Receipt::Status::kAcknowledged) return;
  watched.repeating.reset();
  if (std::exchange(watched.refused, std::nullopt)) watched.hear_here(when);
}

void PublisherWatch::repeated_write(const std::string& name, Instant when) {
  const std::scoped_lock lock(mutex_);
  const auto found = watched_.find(name);
  if (found == watched_.end()) return;
  Watched& watched = found->second;
  watched.repeating = watched.repeating.value_or(when);
  if (when - *watched.repeating >= watched.deadline) watched.refused = when;
}

bool PublisherWatch::has_deadline(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return watched_.contains(name);
}

void PublisherWatch::count_writes(const Batch& batch) {
  const std::size_t reads = std::ranges::count(batch.commands, Command::Kind::kRead, &Command::kind);
  const std::scoped_lock lock(mutex_);
  writes_[batch.publisher] += batch.commands.size() - reads;
}

std::map<std::string, std::uint64_t> PublisherWatch::writes() const {
  const std::scoped_lock lock(mutex_);
  return writes_;
}

void PublisherWatch::take(const peers::Heartbeat& heartbeat, std::optional<FeedTime> feed_time, Instant now) {
  // A heartbeat that a partition held up must not pass a publisher's old sign of life for a new one.
  const Duration held_up = feed_time && heartbeat.feed_time
                               ? std::max(*feed_time - *heartbeat.feed_time, Duration::zero())
                               : Duration::zero();
  take(heartbeat.publishers, now - held_up);
}

void PublisherWatch::take(const sequencer::ForwardRequest& request, std::optional<FeedTime> feed_time,
                          Instant now) {
  // A request may have waited in the socket of a broadcaster that was paused, and has been replaced since.
  const Instant when = feed_time && *feed_time > request.accepted
                           ? now - (*feed_time - std::max(request.accepted, FeedTime()))
                           : now;
  for (const sequencer::Submission& submission : request.submissions) {
    const Batch& batch = *submission.batch;
    if (!batch.spoilt) offered_write(resp::writer_of(batch), when);
  }
}

void PublisherWatch::take(const std::map<std::string, Duration>& ages, Instant made) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, ago] : ages) {
    if (const auto found = watched_.find(name); found != watched_.end())
      found->second.heard = std::max(found->second.heard, std::optional(made - ago));
  }
}

void PublisherWatch::take(const std::map<std::string, Duration>& ages, FeedTime stamp) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, ago] : ages) {
    if (const auto found = watched_.find(name); found != watched_.end())
      found->second.replayed = std::max(found->second.replayed, std::optional(stamp - ago));
  }
}

void PublisherWatch::last_version_at(Instant when, FeedTime stamp) {
  const std::scoped_lock lock(mutex_);
  for (auto& [name, watched] : watched_) {
    if (const std::optional<FeedTime> replayed = std::exchange(watched.replayed, std::nullopt))
      watched.heard =
          std::max(watched.heard, std::optional(when - std::max(stamp - *replayed, Duration::zero())));
  }
  unheard_since_ = std::min(unheard_since_, when);
}

std::map<std::string, Duration> PublisherWatch::ages(Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Duration> ages;
  for (const auto& [name, watched] : watched_) {
    if (watched.heard_here) ages[name] = now - *watched.heard_here;
  }
  return ages;
}

std::map<std::string, Duration> PublisherWatch::news(Instant now) {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Duration> ages;
  for (auto& [name, watched] : watched_) {
    const std::optional<Instant> heard = watched.heard;
    if (heard && heard != std::exchange(watched.logged, heard)) ages[name] = now - *heard;
  }
  return ages;
}

std::map<std::string, Duration> PublisherWatch::reminder(const std::vector<std::string>& silent,
                                                         Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Duration> ages;
  for (const auto& [name, watched] : watched_) {
    if (!std::ranges::binary_search(silent, name)) ages[name] = now - quiet_since(watched);
  }
  return ages;
}

std::vector<std::string> PublisherWatch::silent(const std::vector<std::string>& before, Instant now,
                                                std::set<std::string> removed) const {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> names = std::move(removed);
  for (const auto& [name, watched] : watched_) {
    const bool overdue = now - quiet_since(watched) > watched.deadline;
    const bool was_silent = std::ranges::binary_search(before, name);
    if (overdue || (was_silent && !watched.heard)) names.insert(name);
  }
  return {names.begin(), names.end()};
}

WriteScopes PublisherWatch::scopes(const std::vector<std::string>& names, const Schema& schema) const {
  const std::scoped_lock lock(mutex_);
  WriteScopes scopes;
  for (const std::string& name : names) {
    const auto watched = watched_.find(name);
    if (watched == watched_.end()) continue;
    WriteScope scope{watched->second.key_prefixes};
    for (const std::string& field : watched->second.fields) {
      if (const std::optional<FieldIndex> index = schema.find(field)) scope.fields.push_back(*index);
    }
    scope = compact_scope(std::move(scope));
    if (scope != WriteScope()) scopes[name] = std::move(scope);
  }
  return scopes;
}

}  // namespace kestrel::ingest
