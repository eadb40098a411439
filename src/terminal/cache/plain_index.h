// The keys and the first group at the newest version, kept plainly in memory that nothing else needs.
#pragma once

#include "terminal/cache/page_lookup.h"
#include "terminal/cache/plain_keys.h"
#include "terminal/cache/plain_rows.h"

namespace kestrel::core {

/// A read from it decodes no page and searches no report. It may have any of the pages, and each that it has
/// is true at the head of the first section's ring, since it takes every report as the ring does.
class PlainIndex {
 public:
  /// All must outlive it.
  PlainIndex(const Layout& layout, const PageCache& pages, const PageLookup& lookup)
      : layout_(layout), pages_(pages), lookup_(lookup) {}

  /// Takes the report that the ring is about to. Throws FormatError.
  void apply(const ReportRing::Entry& entry);
  /// Call when the ring skips versions.
  void clear();
  /// Adds a few of the cached pages, if it takes less than `bytes`. Throws FormatError.
  void grow(std::size_t bytes, Instant now);
  /// Frees at least this many bytes, or all.
  void give_up(std::size_t bytes);
  /// Taking reports costs time, so it empties itself if this is not called for some minutes.
  void note_read() { is_read_ = true; }

  /// One for each key, at a version that the ring has. That of one which it cannot tell is kNever.
  [[nodiscard]] std::vector<FoundKey> find_keys(std::span<const std::string_view> keys,
                                                Version version) const;
  /// The first group of a record's page, or null if it does not have that at this version.
  [[nodiscard]] const PlainRows* rows_of(RecordId id, Version version) const;

  [[nodiscard]] std::size_t memory_bytes() const { return heap_bytes_ + plain_.capacity() * sizeof(Page); }

 private:
  struct Page {
    [[nodiscard]] std::size_t heap_bytes() const;

    std::optional<PlainKeys> keys;  ///< Nothing if it does not have the page.
    std::optional<PlainRows> rows;  ///< Nothing either if they cannot be packed, or too often must be.
    std::uint32_t debt = 0;         ///< How many rows must fit in place to pay for packing them afresh.
  };

  [[nodiscard]] const ReportRing& ring() const { return pages_.rings()[kFirstSection]; }
  [[nodiscard]] const PlainKeys* keys_of(PageNumber page) const;
  /// Whether a page's keys and first group are cached, and no later than the ring's head.
  [[nodiscard]] bool can_add(PageNumber page) const;
  void add(std::span<const PageNumber> pages);
  /// Every change to a page is made by this, which keeps the count of bytes.
  template <typename Change>
  void change(PageNumber page, const Change& make);
  void apply_to_keys(const Changes& changes);
  void apply_to_rows(const Changes& changes);
  /// Takes the edits of one record.
  void apply_to_row(std::span<const Edit> edits);

  const Layout& layout_;
  const PageCache& pages_;
  const PageLookup& lookup_;
  std::vector<Page> plain_;  ///< By page number.
  std::size_t page_count_ = 0;
  std::size_t heap_bytes_ = 0;
  std::vector<Value> row_;
  bool is_read_ = true;
  Instant last_read_;
  Instant grown_;
};

}  // namespace kestrel::core
