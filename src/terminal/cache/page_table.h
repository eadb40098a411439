// Where one group's cached pages are.
#pragma once

#include <functional>
#include <span>

#include "base/record/limits.h"
#include "terminal/cache/page_arena.h"

namespace kestrel::core {

inline constexpr Version kNever = UINT64_MAX;

/// A page in one group, or a slice of one. It is true at its version, and unless it is suspect the ring has
/// every edit since.
struct CachedPage {
  static constexpr Version kMostVersion = (Version{1} << 40U) - 1;

  [[nodiscard]] std::size_t end_slot() const { return last_slot + std::size_t{1}; }
  [[nodiscard]] bool is_whole() const { return first_slot == 0 && end_slot() == kSlotsPerPage; }

  Version version : 40 = 0;
  std::uint64_t place : 4 = 0;  ///< Its page's number, within its shelf.
  std::uint64_t first_slot : 8 = 0;
  std::uint64_t last_slot : 8 = kSlotsPerPage - 1;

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
  void prefetch(PageNumber page) const;
  /// Those that hold any of these slots of a page.
  [[nodiscard]] std::span<const CachedPage> overlapping(PageNumber page, std::size_t first_slot = 0,
                                                        std::size_t end_slot = kSlotsPerPage) const;
  /// Replaces those that it overlaps, and gives their bytes back to the arena.
  void put(PageNumber page, CachedPage cached, PageArena& arena);
  void erase(PageNumber page, std::size_t first_slot, std::size_t end_slot, PageArena& arena);
  /// For one of that page's entries that is not suspect.
  void set_version(PageNumber page, CachedPage& cached, Version version);

  /// No page that is not suspect has a lower version.
  [[nodiscard]] Version oldest() const;
  /// Whether any of these records has a page that is not suspect and has a lower version.
  [[nodiscard]] bool any_older(std::span<const RecordId> ids, Version version) const;

  /// Visits the pages from `first` up to `end`, in order. The visitor may change a page, but not its slots.
  void each(const std::function<void(PageNumber, CachedPage&)>& visit, PageNumber first = 0,
            PageNumber end = kMaxPages);
  void each(const std::function<void(PageNumber, const CachedPage&)>& visit) const;
  /// Visits those that are not suspect and are older than a version.
  void each_before(Version version, const std::function<void(PageNumber, const CachedPage&)>& visit) const;
  /// The lowest page from `first` on of which anything is cached, or `end` if there is none below that.
  [[nodiscard]] PageNumber first_between(PageNumber first, PageNumber end) const;

  [[nodiscard]] std::size_t pages() const { return pages_; }
  [[nodiscard]] std::size_t suspect_pages() const { return suspect_pages_; }
  /// What its pages take in the arena.
  [[nodiscard]] std::size_t page_bytes() const { return page_bytes_; }

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr PageNumber kPagesOnShelf = 16;
  using Shelf = std::vector<CachedPage>;  ///< By place, then slot.

  static std::size_t shelf_of(PageNumber page) { return page / kPagesOnShelf; }
  /// Does what put() does if the page replaces one with the same slots, as nearly every airing does.
  bool put_in_place(PageNumber page, const CachedPage& cached, PageArena& arena);
  /// Every other change to a shelf happens between these two.
  void count_out(const Shelf& shelf);
  void count_in(std::size_t index);
  void remove_overlapping(PageNumber page, std::size_t first_slot, std::size_t end_slot, PageArena& arena);

  std::vector<Shelf> shelves_;
  std::vector<Version> oldest_;  ///< By shelf.
  std::size_t pages_ = 0;
  std::size_t suspect_pages_ = 0;
  std::size_t page_bytes_ = 0;
  std::size_t entry_bytes_ = 0;
};

}  // namespace kestrel::core
