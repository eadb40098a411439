// The codings of quiet pages, so that one which has not changed is not coded again.
#pragma once

#include <map>

#include "server/broadcast/page_frames.h"

namespace kestrel::broadcast {

/// It holds each slot of each group at most once, and so takes no more than the market does on air.
class KnownCodings {
 public:
  /// Empty unless the slice would code to the same bytes again.
  [[nodiscard]] std::vector<CodedSlice> find(const GroupCoder& coder, const store::Page& page,
                                             Slice slice) const;
  /// Call with each frame that has been coded, and its page as that is now.
  void note(const wire::PageFrame& frame, const store::Page* page);

 private:
  struct Known {
    Version version = 0;
    wire::ModelId model = 0;
    CodedSlice part;
  };

  /// By group, page and first slot.
  std::map<std::tuple<GroupIndex, PageNumber, std::uint16_t>, Known> known_;
};

}  // namespace kestrel::broadcast
