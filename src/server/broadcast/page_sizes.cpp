#include "server/broadcast/page_sizes.h"

namespace kestrel::broadcast {
namespace {

constexpr double kFrameHeaderBytes = 18;

}  // namespace

void PageSizes::measure(const wire::PageFrame& frame, std::size_t frame_bytes) {
  Group& group = groups_[frame.group];
  if (frame.first_slot != 0 && group.next_slot != record_id(frame.page, frame.first_slot)) return;
  group.next_slot = record_id(frame.page, 0) + frame.end_slot;
  group.slice_bytes = (frame.first_slot == 0 ? 0 : group.slice_bytes) + frame_bytes;
  if (frame.end_slot < kSlotsPerPage) return;
  if (frame.page >= group.pages.size()) group.pages.resize(frame.page + 1);
  group.pages[frame.page] = group.slice_bytes;
}

double PageSizes::of(GroupIndex group, PageNumber page) const {
  const std::vector<std::uint32_t>& pages = groups_[group].pages;
  return page < pages.size() && pages[page] != 0 ? pages[page]
                                                 : models_.of(group).bytes_per_page + kFrameHeaderBytes;
}

std::vector<double> PageSizes::by_group() const {
  std::vector<double> bytes(models_.count());
  for (PageNumber page = 0; page < store_.page_count(); ++page) {
    if (store_.peek(page) == nullptr) continue;
    for (std::size_t group = 0; group < bytes.size(); ++group)
      bytes[group] += of(static_cast<GroupIndex>(group), page);
  }
  return bytes;
}

}  // namespace kestrel::broadcast
