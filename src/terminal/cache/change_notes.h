// Tells which of a ring's reports change some groups of some records, without a look at the reports.
#pragma once

#include <deque>

#include "base/record/section.h"
#include "format/report_codec/id_filter.h"
#include "terminal/cache/report_index.h"

namespace kestrel::core {

/// A valuation reads a few groups of the other section, whose ring has every edit of a whole cycle. So the
/// records that change in those groups are noted as each report comes. See journal/quick-valuations.md.
class ChangeNotes {
 public:
  [[nodiscard]] GroupSet groups() const { return groups_; }
  /// Whether the next report is to be noted.
  [[nodiscard]] bool is_on() const { return groups_ != 0 && allowed_bytes_ > 0; }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

  void choose(GroupSet groups);
  /// It takes no more than this, and forgets the oldest reports first. At first that is nothing.
  void allow(std::size_t bytes);
  /// It forgets all if this is not the version after the last.
  void note(Version version, std::span<const RecordId> ids);
  void forget_through(Version version);

  /// As ReportIndex::search, for the records that `ids` has and `wants` picks. A version that it has not
  /// noted may name any.
  [[nodiscard]] ReportIndex::Versions search(Version first, const report_codec::IdFilter& ids,
                                             const std::function<bool(RecordId, Version)>& wants) const;

 private:
  static constexpr Version kVersionsInRun = ReportIndex::kVersionsInRun;
  /// Each is a record, and then a version's place in the run.
  using Run = std::vector<std::uint32_t>;

  static std::size_t bytes_of(const Run& run) {
    return sizeof(Run) + run.capacity() * sizeof(Run::value_type);
  }
  void forget_oldest();

  GroupSet groups_ = 0;
  std::size_t allowed_bytes_ = 0;
  std::size_t bytes_ = 0;
  Version begin_ = 0;  ///< It has noted the versions from this one, which is in the first run, up to `end_`.
  Version end_ = 0;
  std::deque<Run> runs_;
};

}  // namespace kestrel::core
