#include "server/sequencer/logged_writes.h"

#include <algorithm>

namespace kestrel::sequencer {

void LoggedWrites::applied(const Entry& entry, Instant now) {
  reached(entry.lineage, entry.commit.version - 1, now);
  if (!entry.footprints) return reached(entry.lineage, entry.commit.version, now);
  position_ = {entry.lineage, entry.commit.version};
  if (generations_[0].applied_at.size() >= kFootprints) {
    unknown_until_ = std::max(unknown_until_, generations_[1].latest);
    generations_[1] = std::exchange(generations_[0], {});
  }
  for (const Footprint& footprint : *entry.footprints) {
    Applied& applied = generations_[0].applied_at[{footprint.key, footprint.fields}];
    if (std::exchange(applied.connection, footprint.connection) != footprint.connection)
      applied.by_another = applied.latest;
    applied.latest = now;
  }
  generations_[0].latest = now;
}

void LoggedWrites::reached(Lineage lineage, Version version, Instant now) {
  const std::pair position(lineage, version);
  if (std::exchange(position_, position) != position) unknown_until_ = now;
}

bool LoggedWrites::written_after(const Submission& submission, Instant since) const {
  const Batch& batch = *submission.batch;
  const std::uint64_t own = logged_connection(submission);
  if (since < unknown_until_) return true;
  if (since >= generations_[0].latest) return false;
  return written_after(Footprint::of_any_key(batch.publisher), own, since) ||
         any_write(batch, [&](const CommandView& command) {
           return written_after(Footprint::of(batch.publisher, command), own, since);
         });
}

bool LoggedWrites::written_after(Footprint footprint, std::uint64_t own, Instant since) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return std::any_of(generation.applied_at.lower_bound({footprint.key, 0}),
                       generation.applied_at.upper_bound({footprint.key, kWholeRecord}), [&](const auto& at) {
                         const bool is_own = own != 0 && at.second.connection == own;
                         return (at.first.fields & footprint.fields) != 0 &&
                                (is_own ? at.second.by_another : at.second.latest) > since;
                       });
  });
}

}  // namespace kestrel::sequencer
