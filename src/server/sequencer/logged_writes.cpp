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
  for (const Footprint& footprint : *entry.footprints) generations_[0].applied_at[footprint] = now;
  generations_[0].latest = now;
}

void LoggedWrites::reached(Lineage lineage, Version version, Instant now) {
  const std::pair position(lineage, version);
  if (std::exchange(position_, position) != position) unknown_until_ = now;
}

bool LoggedWrites::written_after(const Batch& batch, Instant since) const {
  if (since < unknown_until_) return true;
  if (since >= generations_[0].latest) return false;
  return written_after(Footprint::of_any_key(batch.publisher), since) ||
         any_write(batch, [&](const CommandView& command) {
           return written_after(Footprint::of(batch.publisher, command), since);
         });
}

bool LoggedWrites::written_after(Footprint footprint, Instant since) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return std::any_of(generation.applied_at.lower_bound({footprint.key, 0}),
                       generation.applied_at.upper_bound({footprint.key, kWholeRecord}), [&](const auto& at) {
                         return (at.first.fields & footprint.fields) != 0 && at.second > since;
                       });
  });
}

}  // namespace kestrel::sequencer
