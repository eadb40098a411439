#include "terminal/cache/change_notes.h"

#include "base/record/assert.h"
#include "base/record/limits.h"

namespace kestrel::core {

static_assert(kMaxPages * kSlotsPerPage * ReportIndex::kVersionsInRun - 1 <= UINT32_MAX,
              "a note fits 32 bits");

void ChangeNotes::choose(GroupSet groups) {
  if (groups != groups_) forget_through(UINT64_MAX);
  groups_ = groups;
}

void ChangeNotes::allow(std::size_t bytes) {
  allowed_bytes_ = bytes;
  while (bytes_ > bytes) forget_oldest();
}

void ChangeNotes::note(Version version, std::span<const RecordId> ids) {
  if (version != end_) forget_through(UINT64_MAX);
  if (runs_.empty()) begin_ = version;
  if (runs_.empty() || version % kVersionsInRun == 0) bytes_ += bytes_of(runs_.emplace_back());
  end_ = version + 1;
  Run& run = runs_.back();
  bytes_ -= bytes_of(run);
  for (const RecordId id : ids) run.push_back(id * kVersionsInRun + version % kVersionsInRun);
  if (end_ % kVersionsInRun == 0) run.shrink_to_fit();
  bytes_ += bytes_of(run);
  allow(allowed_bytes_);
}

void ChangeNotes::forget_through(Version version) {
  while (!runs_.empty() && (begin_ | (kVersionsInRun - 1)) <= version) forget_oldest();
}

void ChangeNotes::forget_oldest() {
  bytes_ -= bytes_of(runs_.front());
  runs_.pop_front();
  begin_ = (begin_ | (kVersionsInRun - 1)) + 1;
}

ReportIndex::Versions ChangeNotes::search(Version first, const report_codec::IdFilter& ids,
                                          const std::function<bool(RecordId, Version)>& wants) const {
  KESTREL_ASSERT(first % kVersionsInRun == 0);
  if (runs_.empty() || first + kVersionsInRun <= begin_ || first >= end_) return ReportIndex::kEveryVersion;
  unsigned versions = 0;
  for (Version place = 0; place < kVersionsInRun; ++place)
    versions |= first + place < begin_ || first + place >= end_ ? 1U << place : 0;
  const std::size_t number = first / kVersionsInRun - begin_ / kVersionsInRun;
  const std::span<const std::uint64_t> words = ids.words();
  for (const std::uint32_t note : runs_[number]) {
    const RecordId id = note / kVersionsInRun;
    if (report_codec::IdFilter::has_bit(words, id) && wants(id, first + note % kVersionsInRun)) [[unlikely]]
      versions |= 1U << note % kVersionsInRun;
  }
  return static_cast<ReportIndex::Versions>(versions);
}

}  // namespace kestrel::core
