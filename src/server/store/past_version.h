// One version's pages, for a reader that takes them in turn while the store goes on to later versions.
#pragma once

#include <mutex>

#include "server/store/store.h"

namespace kestrel::store {

/// A copy of the store would share its pages, so the next versions would have to copy one for nearly every
/// edit. This keeps the values that the edits replace instead, and puts them back as each page is taken. One
/// thread may take pages while another calls the rest.
class PastVersion {
 public:
  /// Until part(), `store` must stay where it is, and must change only through apply().
  explicit PastVersion(const Store& store);

  [[nodiscard]] const Schema& schema() const { return schema_; }
  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] PageNumber page_count() const { return page_count_; }

  /// Store::apply.
  void apply(Store& store, FlatChanges& changes, const ForEach& for_each = nullptr);
  /// Shares the pages that are still to be taken, and needs the store no more.
  void part();

  /// Gives the pages by number, and null for one that was closed. Throws FormatError if apply() has ruined
  /// the store.
  PagePointer take_page();

 private:
  /// Whether the page is still to be taken, and from the store.
  [[nodiscard]] bool follows(PageNumber page) const;
  void share(PageNumber page);
  void share_all();
  void keep_replaced(const CellList& run);

  const Schema schema_;
  const Version version_;
  const PageNumber page_count_;

  std::mutex mutex_;
  const Store* store_;
  bool ruined_ = false;
  PageNumber next_ = 0;
  /// By number: pages as they were just before something other than an edit changed them.
  std::vector<std::optional<PagePointer>> shared_;
  /// By number: the slot, the field and the replaced value of each edit, until the page was shared.
  std::vector<Bytes> undo_;
};

}  // namespace kestrel::store
