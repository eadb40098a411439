// As much of the market as fits, compressed and kept current.
#pragma once

#include <set>

#include "terminal/core/key_index.h"
#include "terminal/core/page_reader.h"

namespace kestrel::core {

class PageCache {
 public:
  /// Both must outlive the cache.
  PageCache(const Layout& layout, PageReader& reader) : layout_(layout), reader_(reader), logs_(layout) {}

  /// Groups are kept in this order, and low pages before high. Any that it leaves out come last.
  void set_keep_order(const std::vector<GroupIndex>& order);
  /// Evicts from the end of the order until the cache fits `bytes`, which then bounds what it admits.
  void fit(std::size_t bytes);
  /// The bytes, counted up to `most`, in pages that the schedule does not count on this cache to keep.
  /// Nothing if the cache has already given up some that it does count on.
  [[nodiscard]] std::optional<std::size_t> spare_bytes(const std::vector<wire::DiskPlan>& disks,
                                                       std::size_t most) const;
  /// Folds a few long logs into their pages, which frees memory at the cost of processor time.
  void fold_some();
  /// Pages of keys that stay whatever their place in the order.
  void protect(std::set<PageNumber> key_pages) { protected_ = std::move(key_pages); }

  /// Null unless the page is current and can be decoded.
  [[nodiscard]] const HeldPage* readable(GroupIndex group, PageNumber page) const;
  [[nodiscard]] const page_logs::PageLogs& logs() const { return logs_; }
  /// The current page of keys whose range holds `key`.
  [[nodiscard]] std::optional<PageNumber> page_for(std::string_view key) const;

  /// Whether an airing of the page would add to the cache, or shorten a log.
  [[nodiscard]] bool wants(const wire::PageFrame& frame) const;
  /// Keeps an airing, with its latest range. No edit after its version may have been settled.
  const HeldPage& put(const wire::PageFrame& frame, const KeyRange* range);

  /// Takes a version's changes, or the next part of them.
  void apply(Version version, const Changes& changes);
  /// Ends the version, and returns the memory that its edits take until they are settled.
  std::size_t finish(Version version);
  /// Sorts the edits up to `version` into their pages' logs.
  void settle(Version version);
  /// After a gap. Every page was right at `version`, and is not served again until a window or an airing.
  void suspect_all(Version version);
  /// Returns the pages that the window clears. It must cover the latest gap.
  std::vector<PageNumber> revalidate(const wire::WindowFrame& window);

  /// Visits each page with the last version at which it is known to have been right, which is `version` if it
  /// is current.
  void each_page(Version version,
                 const std::function<void(GroupIndex, PageNumber, const LoggedPage&, Version)>& visit) const;
  void put_suspect(GroupIndex group, PageNumber number, HeldPage page, page_logs::LogPiece log,
                   Version good_until);
  [[nodiscard]] bool uses(GroupIndex group, wire::ModelId model) const;
  /// Without the edits that are not yet settled.
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_ + logs_.shelved_bytes(); }
  [[nodiscard]] std::size_t pages_current() const { return current_; }
  [[nodiscard]] std::size_t pages_suspect() const { return suspect_; }

 private:
  [[nodiscard]] const HeldPage* find(GroupIndex group, PageNumber page) const;
  /// What the cache would take once its logs were tidied.
  [[nodiscard]] std::size_t live_bytes() const { return memory_bytes() - logs_.untidy_bytes(); }
  [[nodiscard]] bool has_room_for(GroupIndex group, PageNumber page, std::size_t coded_bytes) const;
  /// Every change to an entry's state or range happens between these two.
  void unregister(GroupIndex group, PageNumber number);
  void register_page(GroupIndex group, PageNumber number);
  /// Makes sure of an entry, and unregisters it.
  HeldPage& vacate(GroupIndex group, PageNumber number);
  /// Its log starts afresh, after the latest version.
  void put(GroupIndex group, PageNumber number, HeldPage page);
  /// Codes a page afresh with its log. False if its group has no model yet.
  bool fold(GroupIndex group, PageNumber number);
  void drop(GroupIndex group, PageNumber number);
  std::uint32_t gap_after(Version version);
  void apply_range_changes(const std::vector<RangeChange>& range_changes);
  void prefetch_after(GroupIndex group, PageNumber number) const;
  [[nodiscard]] KeyIndex::LowerOf lower_of() const;

  const Layout& layout_;
  PageReader& reader_;
  page_logs::PageLogs logs_;
  Version latest_ = 0;
  std::vector<std::vector<HeldPage>> groups_;  ///< Each ends with a page that is held.
  std::vector<GroupIndex> order_;
  KeyIndex key_index_;  ///< The current pages of keys.
  std::set<PageNumber> protected_;
  std::size_t budget_ = 0;
  std::size_t fold_cursor_ = 0;
  std::size_t bytes_ = 0;
  std::size_t current_ = 0;
  std::size_t suspect_ = 0;
  /// By gap, from the first: the last version before it. Emptied whenever no page is suspect.
  std::vector<Version> before_gap_;
};

}  // namespace kestrel::core
