// Gives tracked keys and items what they lack, from cached pages and from pages and rows as they pass.
#pragma once

#include "terminal/cache/page_lookup.h"
#include "terminal/cache/tracked_keys.h"

namespace kestrel::core {

/// Any call may throw FormatError.
class TrackedRecords {
 public:
  /// All must outlive it.
  TrackedRecords(const Layout& layout, PageReader& reader, const PageLookup& lookup,
                 const BySection<ReportRing>& rings)
      : layout_(layout),
        reader_(reader),
        lookup_(lookup),
        rings_(rings),
        items_(layout, rings),
        keys_(items_, rings[kFirstSection]) {}

  [[nodiscard]] TrackedKeys& keys() { return keys_; }
  [[nodiscard]] const TrackedKeys& keys() const { return keys_; }
  [[nodiscard]] TrackedItems& items() { return items_; }

  /// Copies what the cached pages have for these keys, which are in order, or for these items.
  void fetch(std::span<TrackedKeys::Entry* const> entries);
  void fetch(std::vector<ItemPlace> places);
  /// Has the cached pages tried again for everything that is lacking, over the next calls of catch_up().
  void retry() { retry_ = {"", 0}; }
  /// Brings copies up to date, which makes them count.
  void catch_up();

  /// These two return false if the frame would be of use, but its model is not known.
  bool take(const wire::PageFrame& frame);
  bool take(const wire::RowsFrame& frame);

  /// Rises whenever a record gains or loses a group or its place.
  [[nodiscard]] std::uint64_t generation() const { return keys_.generation() + items_.generation(); }
  [[nodiscard]] std::size_t memory_bytes() const { return keys_.memory_bytes() + items_.memory_bytes(); }

 private:
  /// Where the retry has got to.
  struct Retry {
    std::optional<std::string> key;
    std::optional<RecordId> id;
  };

  void catch_up_keys(std::vector<ItemPlace> lacking = {});
  void retry_some();
  [[nodiscard]] PageImage image_of(const wire::RowsFrame::Part& part);
  std::vector<ItemCopy> copy_rows(const wire::RowsFrame& frame, const wire::RowsFrame::Part& part,
                                  const std::function<bool(RecordId)>& wants);

  const Layout& layout_;
  PageReader& reader_;
  const PageLookup& lookup_;
  const BySection<ReportRing>& rings_;
  TrackedItems items_;
  TrackedKeys keys_;
  Retry retry_;
};

}  // namespace kestrel::core
