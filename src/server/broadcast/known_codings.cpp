#include "server/broadcast/known_codings.h"

namespace kestrel::broadcast {

std::vector<CodedSlice> KnownCodings::find(const GroupCoder& coder, const store::Page& page,
                                           Slice slice) const {
  std::vector<CodedSlice> parts;
  std::size_t bytes = 0;
  for (std::uint16_t slot = slice.first_slot; slot != slice.end_slot; slot = parts.back().slice.end_slot) {
    const auto found = known_.find({coder.group, slice.page, slot});
    if (found == known_.end()) return {};
    const auto& [version, model, part] = found->second;
    if (model != coder.model || page.changed_at[coder.group] > version ||
        part.slice.end_slot > slice.end_slot)
      return {};
    bytes += parts.emplace_back(part).bytes.size();
  }
  // A page that was cut finer than it need be is worth coding once more.
  if (parts.size() > 1 && bytes <= kMaxCodedPageBytes) return {};
  return parts;
}

void KnownCodings::note(const wire::PageFrame& frame) {
  auto first = known_.lower_bound({frame.group, frame.page, 0});
  const auto end = known_.lower_bound({frame.group, frame.page, frame.end_slot});
  while (first != end && first->second.part.slice.end_slot <= frame.first_slot) ++first;
  known_.emplace_hint(
      known_.erase(first, end), std::tuple(frame.group, frame.page, frame.first_slot),
      Known{frame.version,
            frame.model,
            {{frame.page, frame.first_slot, frame.end_slot}, {frame.coded.begin(), frame.coded.end()}}});
}

}  // namespace kestrel::broadcast
