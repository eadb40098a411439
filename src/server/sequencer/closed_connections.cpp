#include "server/sequencer/closed_connections.h"

#include <algorithm>

#include "server/sequencer/repeats.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {
namespace {

using enum ClosedConnections::Verdict;

bool changes_anything(const Batch& batch, const RetryTable& retries) {
  if (const std::optional<RetryKey> key = retry_key_of(batch); key && retries.committed(*key)) return false;
  return has_writes(batch);
}

}  // namespace

void ClosedConnections::begin_version() {
  writes_.begin_version();
  racing_.begin_version();
  waiting_from_ = Instant::max();
}

ClosedConnections::Verdict ClosedConnections::judge(const Waiting& batch, const AdmissionQueue& queue,
                                                    const RetryTable& retries, Instant now) {
  if (!changes_anything(*batch.submission.batch, retries)) return kMayCommit;
  const bool nameless = batch.submission.batch->publisher.empty();
  if (nameless && batch.latest > waiting_from_) return kWaits;
  Verdict verdict = kWaits;
  if (!batch.submission.batch->opening || now - batch.arrived >= kRaceWait)
    verdict = queue.has_ended(batch) ? judge_closed(batch, queue, now) : judge_open(batch, queue, now);
  if (verdict != kWaits) return verdict;
  if (now - queue.origin_heard(batch) > kMostLag) return kUnvouched;
  if (nameless) waiting_from_ = batch.latest;
  return kWaits;
}

bool ClosedConnections::may_undo(const Waiting& batch, const Moment& open, RecentWrites::Stage least) {
  return !open.earliest || earlier_.written_after(batch.submission, *open.earliest) ||
         writes_.forgotten_after(batch, open) || writes_.written_after(batch, open, least);
}

ClosedConnections::Verdict ClosedConnections::judge_closed(const Waiting& batch, const AdmissionQueue& queue,
                                                           Instant now) {
  if (!may_undo(batch, queue.open_until(batch), RecentWrites::Stage::kChosen))
    return racing_.gives_way(batch, queue, now) ? kClosed : kMayCommit;
  // The request that follows its own ties the two clocks closer, which may clear it.
  return queue.last_word(batch).at_origin == batch.forwarded ? kWaits : kClosed;
}

ClosedConnections::Verdict ClosedConnections::judge_open(const Waiting& batch, const AdmissionQueue& queue,
                                                         Instant now) {
  const Batch& written = *batch.submission.batch;
  // A connection that is kept busy has a round trip in every version, and never waits for this.
  const bool close_may_trail = written.received - written.open_until > doubtful_silence(written.round_trip) &&
                               now - batch.arrived < close_grace(written.round_trip) &&
                               may_undo(batch, queue.open_until(batch), RecentWrites::Stage::kCommitted);
  const Moment word = queue.last_word(batch);
  return close_may_trail || writes_.forgotten_after(batch, word) || writes_.written_after(batch, word)
             ? kWaits
             : kMayCommit;
}

}  // namespace kestrel::sequencer
