#include "server/broadcast/known_codings.h"

namespace kestrel::broadcast {
namespace {

/// A page that has changed within this many versions is likely to change again before its next turn. They
/// take about as long as the shortest cycle.
constexpr Version kQuietVersions = 200;

bool is_quiet(const store::Page& page, const wire::PageFrame& frame) {
  const Version changed_at = page.changed_at[frame.group];
  return changed_at == 0 || changed_at + kQuietVersions <= frame.version;
}

}  // namespace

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

void KnownCodings::note(const wire::PageFrame& frame, const store::Page* page) {
  auto first = known_.lower_bound({frame.group, frame.page, 0});
  const auto end = known_.lower_bound({frame.group, frame.page, frame.end_slot});
  while (first != end && first->second.part.slice.end_slot <= frame.first_slot) ++first;
  const auto next = known_.erase(first, end);
  if (page == nullptr || !is_quiet(*page, frame)) return;
  known_.emplace_hint(
      next, std::tuple(frame.group, frame.page, frame.first_slot),
      Known{frame.version,
            frame.model,
            {{frame.page, frame.first_slot, frame.end_slot}, {frame.coded.begin(), frame.coded.end()}}});
}

}  // namespace kestrel::broadcast
