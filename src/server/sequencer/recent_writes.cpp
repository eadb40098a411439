#include "server/sequencer/recent_writes.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

std::size_t hash_of(const Batch& batch, const Command& command) {
  constexpr std::size_t kOdd = 31;
  return std::hash<std::string>()(command.key) * kOdd + std::hash<std::string>()(batch.publisher);
}

}  // namespace

bool RecentWrites::Write::may_follow(const Waiting& batch, const Moment& since) const {
  if (latest == Instant::min() || connection == batch.submission.connection()) return false;
  if (connection.first == batch.submission.origin) return received > since.at_origin;
  return !since.earliest || latest > *since.earliest;
}

void RecentWrites::Latest::add(const Write& write) {
  Write& replaced = writes[write.connection == writes[0].connection ? 0 : 1];
  if (write.latest >= replaced.latest) replaced = write;
  if (writes[1].latest > writes[0].latest) std::swap(writes[0], writes[1]);
}

void RecentWrites::note(const Waiting& batch) {
  const Batch& written = *batch.submission.batch;
  const Write write{batch.submission.connection(), written.received, batch.latest};
  if (generations_[0].by_key.size() >= kKeys) forget_older();
  for (const Command& command : written.commands) {
    if (command.kind == Command::Kind::kRead) continue;
    generations_[0].by_key[hash_of(written, command)].add(write);
  }
  generations_[0].by_publisher[written.publisher].add(write);
}

void RecentWrites::forget_older() {
  for (const auto& [publisher, latest] : generations_[1].by_publisher) {
    for (const Write& write : latest.writes) forgotten_[publisher].add(write);
  }
  generations_[1] = std::exchange(generations_[0], {});
  generations_[0].by_key.reserve(kKeys);
}

bool RecentWrites::written_after(const Waiting& batch, const Moment& since) const {
  const Batch& written = *batch.submission.batch;
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return std::ranges::any_of(written.commands, [&](const Command& command) {
      if (command.kind == Command::Kind::kRead) return false;
      const auto last = generation.by_key.find(hash_of(written, command));
      return last != generation.by_key.end() && last->second.may_follow(batch, since);
    });
  });
}

bool RecentWrites::forgotten_after(const Waiting& batch, const Moment& since) const {
  const auto latest = forgotten_.find(batch.submission.batch->publisher);
  return latest != forgotten_.end() && latest->second.may_follow(batch, since);
}

}  // namespace kestrel::sequencer
