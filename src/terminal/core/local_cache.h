// What a terminal knows of one lineage, all of it true at one version: kept pages and tracked records.
#pragma once

#include <functional>

#include "terminal/core/page_cache.h"
#include "terminal/core/recent_reports.h"
#include "terminal/core/terminal_types.h"
#include "terminal/core/tracked_records.h"

namespace kestrel::core {

/// Any call that takes data throws FormatError if it contradicts what is held. The local cache is then
/// unusable.
class LocalCache {
 public:
  using Entry = TrackedRecords::Entry;

  LocalCache(Schema schema, ForEach for_each);
  LocalCache(const LocalCache&) = delete;
  LocalCache& operator=(const LocalCache&) = delete;
  ~LocalCache() = default;

  [[nodiscard]] const std::shared_ptr<const Schema>& schema() const { return schema_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  /// The last commit applied, without its changes. After a skip only its version means anything.
  [[nodiscard]] const Commit& head() const { return head_; }

  void hear(const wire::BeaconFrame& beacon);
  /// Takes the next version.
  void apply(Commit commit);
  /// Moves on to `version` without the reports that lead to it, so that all that is held becomes suspect.
  void skip_to(Version version);

  /// These two return false if the frame is of use but must wait, for its version or for its model.
  bool take(const wire::PageFrame& frame);
  bool take(const wire::RowsFrame& frame);
  [[nodiscard]] bool holds(const wire::PageFrame& frame) const {
    return frame.group < layout_.group_count() && pages_.readable(frame.group, frame.page) != nullptr;
  }
  void take(const wire::WindowFrame& frame);
  void take(const wire::ModelFrame& frame);

  /// Gives records whatever the kept pages can supply.
  void complete(std::span<Entry* const> entries);
  /// The listed keys that start with `prefix` and follow `after`, in order. Otherwise nothing, and `needed`
  /// is the first key whose page is not here. `pages` gains the pages that were read.
  std::optional<std::vector<std::string>> scan(const std::string& prefix, const std::string& after,
                                               std::size_t limit, std::string& needed,
                                               std::set<PageNumber>& pages);
  /// Keeps these pages of keys, and any that holds one of `needed`, whatever else must go.
  void protect(std::set<PageNumber> pages, std::vector<std::string> needed);

  /// Evicts until the local cache takes at most `bytes`, of a cache of `cache_bytes`.
  void fit(std::size_t bytes, std::size_t cache_bytes);
  [[nodiscard]] std::size_t memory_bytes() const { return pages_.memory_bytes() + unevictable_bytes(); }

  [[nodiscard]] TrackedRecords& tracked() { return tracked_; }
  [[nodiscard]] PageCache& pages() { return pages_; }
  [[nodiscard]] const PageCache& pages() const { return pages_; }
  [[nodiscard]] const PageReader& reader() const { return reader_; }
  [[nodiscard]] std::uint64_t pages_loaded() const { return pages_loaded_; }
  [[nodiscard]] std::uint64_t pages_revalidated() const { return pages_revalidated_; }

 private:
  /// A current page that reads can take from.
  struct Source {
    GroupIndex group = 0;
    PageNumber number = 0;
    const HeldPage* page = nullptr;
    std::optional<Version> passing;  ///< The version of one that the cache does not keep.
  };

  [[nodiscard]] std::size_t unevictable_bytes() const;
  [[nodiscard]] bool scan_needs(const wire::PageFrame& frame) const;
  [[nodiscard]] bool reads_need(GroupIndex group, PageNumber number, const KeyRange& range);
  /// Gives tracked records what they lack from a page that is current.
  void supply(const Source& source);
  [[nodiscard]] LoggedPage logged(const Source& source) const;
  void supply_items(const std::vector<Source>& sources);
  /// Returns the entries that it resolved.
  std::vector<Entry*> supply_keys(const std::vector<Source>& sources);
  /// Lists a kept page if it is readable and not yet `seen`.
  void add_source(GroupIndex group, PageNumber number, std::set<std::pair<GroupIndex, PageNumber>>& seen,
                  std::vector<Source>& sources) const;
  void complete_items(std::span<Entry* const> entries);
  void complete_all();
  /// The record that a row of a frame may complete, if any. `key` is null if the frame has none.
  [[nodiscard]] Entry* owner_of(RecordId id, const Value* key);
  /// The places of the rows that may complete a record. `groups` gains those that the records want.
  std::vector<std::size_t> rows_needed(const wire::RowsFrame& frame, GroupSet& groups);
  void take_row(RecordId id, Version version, GroupSet groups, Row& row);

  std::shared_ptr<const Schema> schema_;
  Layout layout_;
  std::vector<wire::DiskPlan> disks_;
  ForEach for_each_;
  Commit head_;
  Version resumed_ = 0;  ///< The version after the latest gap.
  PageReader reader_{layout_};
  PageCache pages_{layout_, reader_};
  RecentReports recent_;
  TrackedRecords tracked_{layout_};
  std::set<PageNumber> scanned_pages_;
  std::vector<std::string> scan_needs_;
  std::uint64_t pages_loaded_ = 0;
  std::uint64_t pages_revalidated_ = 0;
  HeldPage passing_;  ///< A page that reads need and the cache does not keep.
  Changes changes_;
  std::vector<Entry*> found_;
  Row row_;
};

}  // namespace kestrel::core
