#include "server/sequencer/racing_writes.h"

#include "server/sequencer/footprint.h"

namespace kestrel::sequencer {
namespace {

/// In an endless race every write has a later one, so none gives way in one version after this long.
constexpr Duration kLongestRace = std::chrono::milliseconds(250);
/// These bound the work of one version.
constexpr std::size_t kMostRacingWrites = 16'384;
constexpr std::size_t kMostRacersOfKey = 1024;

bool may_race(const Batch& batch) {
  return batch.opening && !batch.sequence && batch.load_steps.empty() && batch.claims.empty();
}

}  // namespace

void RacingWrites::begin_version() {
  racers_.reset();
  if (!std::exchange(gave_way_, false)) racing_since_.reset();
}

void RacingWrites::list_racers(const AdmissionQueue& queue) {
  auto& racers = racers_.emplace();
  std::size_t room = kMostRacingWrites;
  queue.for_each([&](const Waiting& waiting) {
    const Batch& batch = *waiting.submission.batch;
    if (!may_race(batch) || batch.commands.size() > room || !queue.has_ended(waiting)) return;
    room -= batch.commands.size();
    const Opening& opening = batch.opening.value();
    for_each_write(batch, [&](const CommandView& write) {
      std::vector<Racer>& of_key = racers[{batch.publisher_id, write.key_hash}];
      if (of_key.size() == kMostRacersOfKey) return;
      of_key.push_back({waiting.submission.origin, queue.open_until(waiting).earliest, waiting.latest,
                        opening.wall_at(opening.likely_open), write.written});
    });
  });
}

bool RacingWrites::gives_way(const Waiting& batch, const AdmissionQueue& queue, Instant now) {
  const Batch& written = *batch.submission.batch;
  if (!may_race(written) || now - racing_since_.value_or(now) > kLongestRace) return false;
  if (!racers_) list_racers(queue);
  const FeedTime sent = written.opening.value().wall_at(written.received);
  const std::optional<Instant> open_until = queue.open_until(batch).earliest;
  const auto is_last = [&](const CommandView& write) {
    return std::ranges::none_of(racers_.value()[{written.publisher_id, write.key_hash}],
                                [&](const Racer& racer) {
                                  return racer.origin != batch.submission.origin &&
                                         racer.open_until < batch.latest && open_until < racer.latest &&
                                         racer.likely_open >= sent && (write.written & ~racer.fields) == 0;
                                });
  };
  if (any_write(written, is_last)) return false;
  gave_way_ = true;
  racing_since_ = racing_since_.value_or(now);
  return true;
}

}  // namespace kestrel::sequencer
