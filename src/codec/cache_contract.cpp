#include "codec/cache_contract.h"

namespace kestrel {

void PageLog::append(const Layout& layout, GroupIndex group, std::span<const Edit> edits,
                     std::int64_t anchor) {
  constexpr std::size_t kGrowthBetweenMerges = 1024;
  thread_local Bytes added;
  if (entries_.size() == 0) anchor_ = static_cast<std::int32_t>(anchor >> kAnchorShift);
  added.clear();
  append_group(layout, group, edits, basis(layout, group).anchor, added);
  entries_.splice(entries_.size(), added);
  if (entries_.size() < merged_size_ * 3 / 2 + kGrowthBetweenMerges) return;
  entries_.splice(0, merge_log(view(), basis(layout, group)));
  merged_size_ = static_cast<std::uint32_t>(entries_.size());
  if (added.size() > kMaxFrameBytes) added = Bytes();
}

void PageLog::save(Writer& out) const {
  out.fixed(anchor_);
  out.sized(view());
}

PageLog PageLog::restore(Reader& in) {
  PageLog log;
  log.anchor_ = in.fixed<std::int32_t>();
  log.entries_.splice(0, in.sized());
  return log;
}

}  // namespace kestrel
