// Where one group's cached pages are, and the edits to them that have outlived the ring.
#pragma once

#include "terminal/cache/edit_log.h"
#include "terminal/cache/page_arena.h"

namespace kestrel::core {

inline constexpr Version kNever = UINT64_MAX;

/// A page in one group, or a slice of one. With its log it is true at its version, and from there on the ring
/// and the log between them have every edit.
struct CachedPage {
  static constexpr Version kMostVersion = (Version{1} << 40U) - 1;

  [[nodiscard]] std::size_t end_slot() const { return last_slot + std::size_t{1}; }

  Version version : 40 = 0;
  std::uint64_t place : 4 = 0;  ///< Its page's number, within its shelf.
  std::uint64_t first_slot : 8 = 0;
  std::uint64_t last_slot : 8 = kSlotsPerPage - 1;
  bool logged : 1 = false;
  bool suspect : 1 = false;  ///< Versions since its own have been missed.
  bool indexed : 1 = false;  ///< A page of keys that is in the key index.
  PageArena::Location location = 0;
  std::uint16_t size = 0;
  std::uint16_t model = 0;  ///< The page reader's number for it.
};
static_assert(sizeof(CachedPage) == 16);

class PageTable {
 public:
  /// A pointer to a page is good until the next put() or erase().
  [[nodiscard]] const CachedPage* find(RecordId id) const;
  [[nodiscard]] CachedPage* find(RecordId id) {
    return const_cast<CachedPage*>(std::as_const(*this).find(id));
  }
  /// Those that hold any of these slots of a page.
  [[nodiscard]] std::span<const CachedPage> overlapping(PageNumber page, std::size_t first_slot = 0,
                                                        std::size_t end_slot = kSlotsPerPage) const;
  /// Replaces those that it overlaps, with their logs, and gives their bytes back to the arena.
  void put(PageNumber page, CachedPage cached, PageArena& arena);
  void erase(PageNumber page, std::size_t first_slot, std::size_t end_slot, PageArena& arena);

  /// Appends the edits of one record. Says whether the logs there have outgrown their pages.
  bool log(std::span<const Edit> record);
  /// A page's log, with its edits in order.
  [[nodiscard]] EditLog log_of(PageNumber page, const CachedPage& cached) const;

  /// No page that is not suspect has a lower version: among all, or near one record.
  [[nodiscard]] Version oldest() const;
  [[nodiscard]] Version oldest_near(RecordId id) const {
    return shelf_of(page_of(id)) < oldest_.size() ? oldest_[shelf_of(page_of(id))] : kNever;
  }

  /// Visits the pages from `first` up to `end`, in order. The visitor may change a page, but not its slots.
  void each(const std::function<void(PageNumber, CachedPage&)>& visit, PageNumber first = 0,
            PageNumber end = kMaxPages);
  void each(const std::function<void(PageNumber, const CachedPage&)>& visit) const;
  /// The highest page below `end` of which anything is cached.
  [[nodiscard]] std::optional<PageNumber> last_before(PageNumber end) const;

  [[nodiscard]] std::size_t pages() const { return pages_; }
  [[nodiscard]] std::size_t suspect_pages() const { return suspect_pages_; }
  [[nodiscard]] std::size_t log_bytes() const { return log_bytes_; }
  [[nodiscard]] std::size_t memory_bytes() const;

  static constexpr PageNumber kPagesOnShelf = 16;

 private:
  struct Shelf {
    std::vector<CachedPage> pages;  ///< By place, then slot.
    Bytes log;  ///< Runs of edits, each after its page's place, its first slot and its size.
    std::int64_t anchor = 0;
  };

  static std::size_t shelf_of(PageNumber page) { return page / kPagesOnShelf; }
  /// Every change to a shelf happens between these two.
  void count_out(const Shelf& shelf);
  void count_in(std::size_t index);
  void remove_overlapping(PageNumber page, std::size_t first_slot, std::size_t end_slot, PageArena& arena);

  std::vector<Shelf> shelves_;
  std::vector<Version>
      oldest_;  ///< By shelf. It stands apart, since every edit that leaves the ring looks here.
  std::size_t pages_ = 0;
  std::size_t suspect_pages_ = 0;
  std::size_t entry_bytes_ = 0;
  std::size_t log_bytes_ = 0;
};

}  // namespace kestrel::core
