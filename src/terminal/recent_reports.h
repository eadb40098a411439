// Decides how long reports count as recent, so that a page that was coded before them can be brought forward.
#pragma once

#include <deque>

#include "record/changes.h"
#include "record/commit.h"

namespace kestrel {

class RecentReports {
 public:
  /// Forgets everything. The next report will be the one after `version`.
  void restart(Version version);
  void add(Version version, const Rebound& rebound) { rebounds_.emplace_back(version, rebound); }
  /// Its edits take `bytes` while they are recent.
  void add(const Commit& commit, std::size_t bytes);
  /// Notes the version of a page that has just come, so that enough is kept for others as late as that.
  void expect(Version version);
  /// Once there are enough of them, forgets the reports before `time` that no page is expected to need. It
  /// also forgets the oldest if the cache has no room for them. Returns the last version that it forgot.
  std::optional<Version> trim(FeedTime time, std::size_t cache_bytes);

  /// Whether every report after `version` is recent.
  [[nodiscard]] bool reaches(Version version) const { return version >= base_; }
  /// The page's last rebound after `version`, if any.
  [[nodiscard]] const Rebound* rebound_after(Version version, PageNumber page) const;

 private:
  struct Report {
    FeedTime time;
    std::uint64_t bytes_before = 0;  ///< In all the reports since the start.
  };

  /// In the oldest `count` reports.
  [[nodiscard]] std::size_t bytes_in(std::size_t count) const;

  Version base_ = 0;  ///< The version before the first report.
  std::deque<Report> reports_;
  std::deque<std::pair<Version, Rebound>> rebounds_;
  std::uint64_t bytes_ = 0;
  double lateness_ = 0;  ///< In versions: the most seen lately.
  bool heard_page_ = false;
};

}  // namespace kestrel
