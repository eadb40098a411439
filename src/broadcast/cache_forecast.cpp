#include "broadcast/cache_forecast.h"

#include "codec/packed_page.h"

namespace kestrel {
namespace {

// A page frame's own header, and a key page's range with its place in the index.
constexpr double kFrameBytes = 18;
constexpr double kRangeBytes = 50;

}  // namespace

void CacheForecast::match_store() {
  while (groups_.size() < store_.schema().groups.size()) {
    order_.push_back(static_cast<GroupIndex>(groups_.size()));
    groups_.emplace_back();
  }
  for (Group& group : groups_) group.pages.resize(store_.page_count());
}

void CacheForecast::committed(const Layout& layout, const Changes& changes) {
  match_store();
  anchor_ = anchor_for(changes, anchor_);
  for (PageEdits page(changes); page.next() && page.page() < store_.page_count();) {
    for (GroupSet touched = layout.touched_by(page.edits()); touched != 0;) {
      const GroupIndex group = take_lowest(touched);
      PageLoad& load = groups_[group].pages[page.page()];
      const std::size_t before = load.log.view().size();
      load.log.append(layout, group, page.edits(), anchor_);
      groups_[group].log_meter.add(load.log.view().size() - std::min(before, load.log.view().size()));
      if (group == kFirstGroup || load.log.outweighs(load.coded)) load.log = {};
    }
  }
}

void CacheForecast::aired(GroupIndex group, PageNumber page, std::size_t coded) {
  if (group >= groups_.size() || page >= groups_[group].pages.size()) return;
  PageLoad& load = groups_[group].pages[page];
  load.coded = static_cast<std::uint32_t>(std::max<std::size_t>(coded, 1));
  load.heap = static_cast<std::uint32_t>(
      PageBody::heap_after(load.heap, static_cast<std::size_t>(coded_bytes(group, page)) + 2));
  if (const Page* live = store_.peek(page); group == kFirstGroup && live != nullptr) {
    const Bytes packed = pack_columns(columns_of(*live, store_.schema().groups[group]));
    load.heap = static_cast<std::uint32_t>(PageBody::heap_after(0, packed.size() + 2));
  }
  if (load.log.worth_dropping()) load.log = {};
}

double CacheForecast::coded_bytes(GroupIndex group, PageNumber page) const {
  const std::uint32_t known = groups_[group].pages[page].coded;
  const double guess = group < models_.count() ? models_.of(group).bytes_per_page : 0;
  return (known != 0 ? known : guess) + (group == kKeyGroup ? kRangeBytes : 0);
}

double CacheForecast::total_bytes() const {
  double bytes = 0;
  for (const Group& group : groups_) bytes += group.bytes;
  return bytes;
}

double CacheForecast::log_rate() const {
  double rate = 0;
  for (const Group& group : groups_) rate += group.log_meter.per_second();
  return rate;
}

void CacheForecast::reorder(Instant now, GroupSet unpaged) {
  // After the keys and the first group come those whose logs cost least for what they hold. The margin keeps
  // the order steady, since terminals must load whatever moves up.
  const auto churn = [&](GroupIndex group) {
    if ((unpaged & only(group)) != 0) return 1e9;
    return groups_[group].log_meter.per_second() / (groups_[group].bytes + 1);
  };
  for (std::size_t rank = kFirstGroup + 1; rank + 1 < order_.size(); ++rank) {
    if (churn(order_[rank]) <= 3 * churn(order_[rank + 1]) + 1e-3) continue;
    std::swap(order_[rank], order_[rank + 1]);
    if (!boundaries_.empty() && boundaries_.back().second.first <= rank + 1)
      boundaries_.push_back({now, {rank, 0}});
  }
}

CacheForecast::Boundary CacheForecast::boundary_for(double room, GroupSet unpaged) const {
  for (std::size_t rank = 0; rank < order_.size(); ++rank) {
    const GroupIndex group = order_[rank];
    if ((unpaged & only(group)) != 0) continue;
    for (PageNumber page = 0; page < groups_[group].pages.size(); ++page) {
      const PageLoad& load = groups_[group].pages[page];
      room -= (load.heap != 0 ? load.heap : coded_bytes(group, page)) +
              static_cast<double>(kCacheEntryBytes + load.log.heap());
      if (room < 0) return {rank, page};
    }
  }
  return {order_.size(), 0};
}

void CacheForecast::adopt(Boundary boundary) {
  loads_ = {std::vector<KeptDisk>(groups_.size())};
  for (std::size_t rank = 0; rank < order_.size(); ++rank) {
    const GroupIndex index = order_[rank];
    Group& group = groups_[index];
    if (rank != boundary.first) {
      group.kept_end = rank < boundary.first ? kMaxPages : 0;
    } else {
      group.kept_end = boundary.second;
    }
    group.bytes = 0;
    KeptDisk& kept = loads_.kept[index];
    for (PageNumber page = 0; page < group.pages.size(); ++page) {
      const double bytes = coded_bytes(index, page) + kFrameBytes;
      group.bytes += bytes;
      (page < group.kept_end && (unpaged_ & only(index)) == 0 ? kept.bytes : loads_.unkept_bytes) += bytes;
    }
    if (index != kFirstGroup) kept.log_rate = group.log_meter.per_second() * kept.bytes / (group.bytes + 1);
  }
}

void CacheForecast::update(Instant now, double room, GroupSet unpaged, Duration settle) {
  match_store();
  for (Group& group : groups_) group.log_meter.settle(now - updated_);
  updated_ = now;
  unpaged_ = unpaged;
  reorder(now, unpaged);
  boundaries_.emplace_back(now, boundary_for(room, unpaged));
  while (now - boundaries_.front().first > settle) boundaries_.pop_front();
  adopt(std::ranges::min(boundaries_, {}, &std::pair<Instant, Boundary>::second).second);
}

}  // namespace kestrel
