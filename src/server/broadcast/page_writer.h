// Writes the store's current values as frames.
#pragma once

#include <deque>

#include "base/record/layout.h"
#include "server/broadcast/page_coder.h"

namespace kestrel::broadcast {

/// Finished frames, waiting for a block.
using FrameQueue = std::deque<Bytes>;

class PageWriter {
 public:
  PageWriter(const store::Store& store, const Models& models) : store_(store), models_(models) {}

  /// Writes one group of a live page, as rows if it is too large for a frame.
  void write_page(PagePlace place, const CodedPage& coded, FrameQueue& out) const;
  /// `ids` are ascending, in live pages, and at most kSlotsPerPage.
  void write_rows(std::span<const RecordId> ids, GroupSet groups, FrameQueue& out) const;
  /// Codes the first frame again if it holds values that have waited for long. It may become several, or
  /// none.
  void refresh_first(FrameQueue& frames) const;
  /// Says how long each page of a run has gone unchanged.
  void write_window(GroupIndex group, PageNumber first, PageNumber end, FrameQueue& out) const;

 private:
  [[nodiscard]] bool is_live(PageNumber page) const {
    return page < store_.page_count() && store_.peek(page) != nullptr;
  }
  [[nodiscard]] Bytes code_rows(std::span<const RecordId> ids, GroupIndex group) const;

  const store::Store& store_;
  const Models& models_;
};

}  // namespace kestrel::broadcast
