// What has changed in each group of each page since it aired. A version's edits are written once, in
// sequence, and are sorted to their pages later, many versions at a time.
#pragma once

#include "format/page_logs/log_shelves.h"

namespace kestrel::page_logs {

class PageLogs {
 public:
  /// `layout` must outlive it, and may grow.
  explicit PageLogs(const Layout& layout) : layout_(layout) {}

  /// Takes the next version's changes, or the next part of them.
  void add(Version version, const Changes& changes);
  /// Ends the version, and returns the memory that it takes while it is recent.
  std::size_t finish();
  /// Moves a group's edits up to `version` to the shelves, and returns how many bytes those grew by. No page
  /// can then start before `version`. Throws FormatError.
  std::size_t settle(GroupIndex group, Version version, const LogShelves::Hooks& hooks);
  void tidy();

  [[nodiscard]] LogShelves& shelves(GroupIndex group) { return at(group).shelves; }
  [[nodiscard]] const LogShelves& shelves(GroupIndex group) const { return at(group).shelves; }

  /// A page's whole log.
  [[nodiscard]] PageLog of(GroupIndex group, PageNumber page) const;
  /// The edits after `version`, none of which may have been settled.
  [[nodiscard]] PageLog after(GroupIndex group, PageNumber page, Version version) const;

  [[nodiscard]] std::size_t recent_bytes() const;
  /// The part of recent_bytes() that does not depend on the rate of change.
  [[nodiscard]] std::size_t index_bytes() const;
  [[nodiscard]] std::size_t shelved_bytes() const;
  /// The part of shelved_bytes() that tidy() would give back.
  [[nodiscard]] std::size_t untidy_bytes() const;

 private:
  struct Group {
    RecentEdits recent;
    LogShelves shelves;
  };

  Group& at(GroupIndex group);
  [[nodiscard]] const Group& at(GroupIndex group) const;
  template <typename Measure>
  [[nodiscard]] std::size_t sum(const Measure& measure) const {
    std::size_t total = 0;
    for (const Group& group : groups_) total += measure(group);
    return total;
  }
  void write(const Edit& edit);
  void end_batch();
  void choose_anchor(Version version, const Changes& changes);

  const Layout& layout_;
  std::vector<Group> groups_;
  Version version_ = 0;
  std::size_t version_bytes_ = 0;
  bool anchored_ = false;  ///< Whether the version in hand has its anchor.
  Anchor anchor_ = 0;
  Version anchor_stays_until_ = 0;
};

}  // namespace kestrel::page_logs
