// What each page takes on air in each group.
#pragma once

#include "format/wire/frames.h"
#include "server/broadcast/models.h"

namespace kestrel::broadcast {

/// Standbys keep it from what they overhear.
class PageSizes {
 public:
  /// Both must outlive it.
  PageSizes(const store::Store& store, const Models& models) : store_(store), models_(models) {}

  /// Call with each frame that has been coded or overheard. The last one of a page completes its size.
  void measure(const wire::PageFrame& frame, std::size_t frame_bytes);
  /// Of a live page. It is a guess until the page has aired.
  [[nodiscard]] double of(GroupIndex group, PageNumber page) const;
  /// Of all live pages, for each group that has a model.
  [[nodiscard]] std::vector<double> by_group() const;

 private:
  struct Group {
    std::vector<std::uint32_t> pages;
    RecordId next_slot = 0;  ///< Where the slices that have been added up end.
    std::uint32_t slice_bytes = 0;
  };

  const store::Store& store_;
  const Models& models_;
  std::array<Group, kMaxGroups> groups_;
};

}  // namespace kestrel::broadcast
