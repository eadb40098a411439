// The last few reports, indexed by page, to bring forward a page that was coded before them.
#pragma once

#include <deque>

#include "codec/edit_log.h"
#include "record/commit.h"

namespace kestrel {

class RecentReports {
 public:
  /// Forgets everything. The next report will be the one after `version`.
  void restart(Version version);
  void add(const Commit& commit, const Changes& changes, std::int64_t anchor);
  /// Notes the version of a page that has just come, so that enough is kept for others as late as that.
  void expect(Version version);
  /// Forgets the reports before `time` that no page is expected to need, and then the oldest until
  /// `most_bytes` are left.
  void trim(FeedTime time, std::size_t most_bytes);

  /// Whether every report after `version` is here.
  [[nodiscard]] bool reaches(Version version) const { return version >= base_; }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_ + latest_.size() * sizeof(Position); }

  /// A page's edits after `version`, in order. Good until the next call.
  std::span<const Edit> edits_after(Version version, PageNumber page);
  /// The page's last rebound after `version`, if any.
  [[nodiscard]] const Rebound* rebound_after(Version version, PageNumber page) const;

 private:
  /// A place in the logs of all the reports since the restart, laid end to end. Zero is none.
  using Position = std::uint64_t;
  struct Report {
    FeedTime time;
    std::int64_t anchor = 0;
    Position start = 0;
    /// For each page: how far back its previous entry is, or zero, then the length of its edits, then those.
    Bytes log;
  };
  struct Entry {
    ByteView edits;
    std::int64_t anchor = 0;
  };

  Version base_ = 0;  ///< The version before the first report.
  std::deque<Report> reports_;
  std::deque<std::pair<Version, Rebound>> rebounds_;
  std::vector<Position> latest_;  ///< By page.
  Position end_ = 1;
  std::size_t memory_bytes_ = 0;
  double lateness_ = 0;  ///< In versions: the most seen lately.
  Bytes draft_;
  Bytes page_draft_;
  std::vector<Entry> entries_;
  std::vector<Edit> edits_;
};

}  // namespace kestrel
