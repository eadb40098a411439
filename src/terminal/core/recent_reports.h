// Decides how long reports count as recent, so that a page that was coded before them can be brought forward.
#pragma once

#include <deque>

#include "base/record/changes.h"
#include "base/record/commit.h"

namespace kestrel::core {

class RecentReports {
 public:
  /// Forgets everything. The next report will be the one after `version`.
  void restart(Version version);
  void add(Version version, const RangeChange& range_change) {
    range_changes_.emplace_back(version, range_change);
  }
  /// Its edits take `bytes` while they are recent.
  void add(const Commit& commit, std::size_t bytes);
  /// Notes the version of a page that has just come, so that enough is kept for others as late as that.
  void expect(Version version);
  /// Once there are enough of them, forgets the reports before `time` that no page is expected to need. It
  /// also forgets the oldest if the cache has no room for them. Returns the last version that it forgot.
  std::optional<Version> trim(FeedTime time, std::size_t cache_bytes);

  /// Whether every report after `version` is recent.
  [[nodiscard]] bool reaches(Version version) const { return version >= base_; }
  /// The page's last range change after `version`, if any.
  [[nodiscard]] const RangeChange* range_change_after(Version version, PageNumber page) const;

 private:
  struct Report {
    FeedTime time;
    std::uint64_t bytes_before = 0;  ///< In all the reports since the start.
  };

  /// In the oldest `count` reports.
  [[nodiscard]] std::size_t bytes_in(std::size_t count) const;

  Version base_ = 0;  ///< The version before the first report.
  std::deque<Report> reports_;
  std::deque<std::pair<Version, RangeChange>> range_changes_;
  std::uint64_t bytes_ = 0;
  double lateness_ = 0;  ///< In versions: the most seen lately.
  bool heard_page_ = false;
};

}  // namespace kestrel::core
