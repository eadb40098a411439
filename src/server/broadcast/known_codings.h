// The coded bytes of pages that do not change, so that they are coded only once.
#pragma once

#include <unordered_map>

#include "server/broadcast/page_frames.h"

namespace kestrel::broadcast {

class KnownCodings {
 public:
  /// Empty unless the slice would code to the same bytes again.
  [[nodiscard]] Bytes find(const GroupCoder& coder, const store::Page& page, Slice slice) const {
    const auto found = known_.find(key_of(coder.group, slice.page, slice.first_slot));
    if (found == known_.end()) return {};
    const Known& known = found->second;
    const bool same = known.model == coder.model && known.end_slot == slice.end_slot &&
                      page.changed_at[coder.group] <= known.version;
    return same ? known.coded : Bytes();
  }

  /// Call with each frame that has been coded. Its bytes are kept if the page has gone a whole turn
  /// unchanged.
  void note(const wire::PageFrame& frame, const store::Page* page) {
    Known& known = known_[key_of(frame.group, frame.page, frame.first_slot)];
    const bool steady = page != nullptr && page->changed_at[frame.group] <= known.version;
    bytes_ -= known.coded.size();
    const bool keep = steady && bytes_ + frame.coded.size() <= kMostBytes;
    known = {frame.version, frame.model, frame.end_slot,
             keep ? Bytes(frame.coded.begin(), frame.coded.end()) : Bytes()};
    bytes_ += known.coded.size();
  }

 private:
  static constexpr std::size_t kMostBytes = 128'000'000;

  struct Known {
    Version version = 0;
    wire::ModelId model = 0;
    std::uint16_t end_slot = 0;
    Bytes coded;
  };

  static std::uint64_t key_of(GroupIndex group, PageNumber page, std::size_t first_slot) {
    return std::uint64_t{record_id(page, first_slot)} * kMaxGroups + group;
  }

  std::unordered_map<std::uint64_t, Known> known_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::broadcast
