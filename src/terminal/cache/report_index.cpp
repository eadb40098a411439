#include "terminal/cache/report_index.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/record/assert.h"

namespace kestrel::core {

ReportIndex::Versions ReportIndex::search(Version first, std::span<const RecordId> ids, const Lister& list) {
  KESTREL_ASSERT(first % kVersionsInRun == 0);
  if (allowed_bytes_ == 0) return kEveryVersion;
  if (runs_.empty()) first_ = first;
  for (; first_ > first; first_ -= kVersionsInRun) runs_.emplace_front();
  const std::size_t number = (first - first_) / kVersionsInRun;
  if (number >= runs_.size()) runs_.resize(number + 1);
  Run& run = runs_[number];
  if (run.starts.empty() && run.searches++ == kSearchesBeforeIndex) build(run, first, list);
  if (run.starts.empty()) return kEveryVersion;

  unsigned versions = 0;
  for (const RecordId id : ids) {
    const std::size_t bucket = id / kIdsInBucket;
    if (bucket + 1 >= run.starts.size() || versions == kEveryVersion) break;
    for (std::uint32_t at = run.starts[bucket]; at < run.starts[bucket + 1]; ++at) {
      if (run.entries[at] / kVersionsInRun == id % kIdsInBucket) [[unlikely]]
        versions |= 1U << run.entries[at] % kVersionsInRun;
    }
  }
  return static_cast<Versions>(versions);
}

void ReportIndex::build(Run& run, Version first, const Lister& list) {
  std::vector<RecordId> ids;
  std::array<std::size_t, kVersionsInRun> ends{};
  const std::size_t room = allowed_bytes_ - bytes_;
  for (Version place = 0; place < kVersionsInRun; ++place) {
    list(first + place, ids);
    ends[place] = ids.size();
    if (ids.size() * sizeof(std::uint16_t) > room) return;
  }
  const std::size_t buckets = ids.empty() ? 0 : std::ranges::max(ids) / kIdsInBucket + 1;
  Run built{.starts = std::vector<std::uint32_t>(buckets + 1),
            .entries = std::vector<std::uint16_t>(ids.size())};
  if (built.bytes() > room) return;
  for (const RecordId id : ids) ++built.starts[id / kIdsInBucket];
  std::partial_sum(built.starts.begin(), built.starts.end(), built.starts.begin());
  for (std::size_t at = 0, place = 0; at < ids.size(); ++at) {
    while (at == ends[place]) ++place;
    built.entries[--built.starts[ids[at] / kIdsInBucket]] =
        static_cast<std::uint16_t>(ids[at] % kIdsInBucket * kVersionsInRun + place);
  }
  bytes_ += built.bytes();
  run = std::move(built);
}

void ReportIndex::allow(std::size_t bytes) {
  allowed_bytes_ = bytes;
  while (bytes_ > bytes) forget_oldest();
}

void ReportIndex::forget_through(Version version) {
  while (!runs_.empty() && first_ + kVersionsInRun - 1 <= version) forget_oldest();
}

void ReportIndex::forget_oldest() {
  bytes_ -= runs_.front().bytes();
  runs_.pop_front();
  first_ += kVersionsInRun;
}

}  // namespace kestrel::core
