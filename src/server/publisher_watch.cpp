#include "server/publisher_watch.h"

#include <algorithm>

namespace kestrel::server {

PublisherWatch::PublisherWatch(const std::vector<PublisherConfig>& publishers, Instant now)
    : unheard_since_(now) {
  for (const PublisherConfig& publisher : publishers) {
    if (publisher.silence_deadline) watched_[publisher.name].deadline = *publisher.silence_deadline;
  }
}

void PublisherWatch::heard_from(const std::string& name, Instant when) {
  const std::scoped_lock lock(mutex_);
  const auto found = watched_.find(name);
  if (found != watched_.end()) found->second.heard = std::max(found->second.heard.value_or(when), when);
}

void PublisherWatch::take(const Pulse& pulse, std::optional<FeedTime> feed_time, Instant now) {
  // A pulse that a partition held up must not pass a publisher's old sign of life for a new one.
  const Duration held_up = feed_time && pulse.feed_time
                               ? std::max(*feed_time - *pulse.feed_time, Duration::zero())
                               : Duration::zero();
  for (const auto& [name, ago] : pulse.publishers) heard_from(name, now - held_up - ago);
}

void PublisherWatch::last_version_at(Instant when) {
  const std::scoped_lock lock(mutex_);
  unheard_since_ = std::min(unheard_since_, when);
}

std::map<std::string, Duration> PublisherWatch::ages(Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Duration> ages;
  for (const auto& [name, watched] : watched_) {
    if (watched.heard) ages[name] = now - *watched.heard;
  }
  return ages;
}

std::vector<std::string> PublisherWatch::silent(const std::vector<std::string>& before, Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, watched] : watched_) {
    const bool overdue = now - watched.heard.value_or(unheard_since_) > watched.deadline;
    const bool was_silent = std::ranges::find(before, name) != before.end();
    if (overdue || (was_silent && !watched.heard)) names.push_back(name);
  }
  return names;
}

}  // namespace kestrel::server
