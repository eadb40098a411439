#include "server/sequencer/recent_writes.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

std::size_t hash_of(const Batch& batch, const Command& command) {
  constexpr std::size_t kOdd = 31;
  return std::hash<std::string>()(command.key) * kOdd + std::hash<std::string>()(batch.publisher);
}

}  // namespace

void RecentWrites::note(const Waiting& batch) {
  for (const Command& command : batch.submission.batch->commands) {
    if (command.kind == Command::Kind::kRead) continue;
    if (generations_[0].size() == kKeys) {
      generations_[1] = std::exchange(generations_[0], {});
      generations_[0].reserve(kKeys);
    }
    generations_[0][hash_of(*batch.submission.batch, command)] = {batch.submission.connection(), batch.place,
                                                                  batch.accepted};
  }
}

bool RecentWrites::overtook(const Waiting& batch) const {
  const Batch& written = *batch.submission.batch;
  return std::ranges::any_of(written.commands, [&](const Command& command) {
    const Write* last = command.kind == Command::Kind::kRead ? nullptr : find(hash_of(written, command));
    if (last == nullptr || last->connection == batch.submission.connection()) return false;
    return last->place > batch.place ||
           (written.silence > Duration::zero() && last->accepted > batch.accepted - written.silence);
  });
}

const RecentWrites::Write* RecentWrites::find(std::size_t key_hash) const {
  for (const auto& generation : generations_) {
    if (const auto found = generation.find(key_hash); found != generation.end()) return &found->second;
  }
  return nullptr;
}

}  // namespace kestrel::sequencer
