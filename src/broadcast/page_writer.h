// Writes the store's current values as frames.
#pragma once

#include <deque>

#include "broadcast/models.h"
#include "record/layout.h"

namespace kestrel {

/// Finished frames, waiting for a block.
using FrameQueue = std::deque<Bytes>;

class PageWriter {
 public:
  PageWriter(const Store& store, const Models& models) : store_(store), models_(models) {}

  /// Writes one group of a live page, as rows if it is too large for a frame. Returns its coded size.
  std::size_t write_page(GroupIndex group, PageNumber number, FrameQueue& out);
  /// `ids` are ascending, in live pages, and at most kSlotsPerPage.
  void write_rows(std::span<const RecordId> ids, GroupSet groups, FrameQueue& out) const;
  /// Says how long each page of a run has gone unchanged.
  void write_window(GroupIndex group, PageNumber first, PageNumber end, FrameQueue& out) const;

 private:
  /// A page as it was last coded.
  struct Coded {
    Version version = 0;
    ModelId model = 0;
    Bytes bytes;  ///< Kept only for a page that seems not to change.
  };

  [[nodiscard]] Bytes code_page(GroupIndex group, PageNumber number, const Page& page);
  [[nodiscard]] Bytes code_rows(std::span<const RecordId> ids, GroupIndex group) const;

  const Store& store_;
  const Models& models_;
  std::vector<std::vector<Coded>> coded_;  ///< By group, then page.
};

}  // namespace kestrel
