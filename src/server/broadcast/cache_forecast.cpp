#include "server/broadcast/cache_forecast.h"

namespace kestrel::broadcast {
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
  if (layout_.field_count() != store_.schema().fields.size()) layout_ = Layout(store_.schema());
  for (const GroupIndex group : order_) {
    std::vector<PageLoad>& pages = groups_[group].pages;
    for (auto page = static_cast<PageNumber>(pages.size()); page < store_.page_count(); ++page)
      logs_.shelves(group).start(page, version_);
    pages.resize(store_.page_count());
  }
}

void CacheForecast::committed(const Changes& changes) {
  constexpr Version kVersionsBetweenSettling = 32;
  match_store();
  logs_.add(++version_, changes);
  recent_meter_.add(logs_.finish());
  // The groups take turns, so that no commit waits for them all.
  for (const GroupIndex group : order_) {
    if ((version_ + std::size_t{group} * 7) % kVersionsBetweenSettling == 0) settle(group);
  }
}

void CacheForecast::settle(GroupIndex group) {
  const std::vector<PageLoad>& pages = groups_[group].pages;
  std::vector<PageNumber> folded;
  const auto merged = [&](PageNumber page, std::size_t size) {
    if (page_logs::outweighs(size, pages[page].coded)) folded.push_back(page);
  };
  const auto exists = [&](PageNumber page) { return page < pages.size(); };
  groups_[group].log_meter.add(logs_.settle(group, version_, {exists, merged}));
  for (const PageNumber page : folded) logs_.shelves(group).start(page, version_);
}

void CacheForecast::aired(GroupIndex group, PageNumber page, std::size_t coded) {
  if (group >= groups_.size() || page >= groups_[group].pages.size()) return;
  PageLoad& load = groups_[group].pages[page];
  load.coded = static_cast<std::uint32_t>(std::max<std::size_t>(coded, 1));
  load.heap = static_cast<std::uint32_t>(
      page_logs::PageBody::heap_after(load.heap, static_cast<std::size_t>(coded_bytes(group, page)) + 2));
  page_logs::LogShelves& logs = logs_.shelves(group);
  if (page_logs::worth_dropping(logs.size(page))) logs.start(page, version_);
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

double CacheForecast::recent_bytes(std::size_t cache_bytes) const {
  const double rate = recent_meter_.per_second();
  const double waiting = std::min(rate * seconds(page_logs::kSettlingInterval),
                                  static_cast<double>(page_logs::settling_bytes(cache_bytes)));
  // Late pages stretch the span by a fifth or so.
  return 1.2 * rate * seconds(page_logs::kRecentReportSpan) + waiting +
         static_cast<double>(logs_.index_bytes());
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
              static_cast<double>(page_logs::kCacheEntryBytes + logs_.shelves(group).size(page));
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
    kept.log_rate = group.log_meter.per_second() * kept.bytes / (group.bytes + 1);
  }
}

void CacheForecast::update(Instant now, double room, GroupSet unpaged, Duration settle) {
  match_store();
  for (Group& group : groups_) group.log_meter.settle(now - updated_);
  recent_meter_.settle(now - updated_);
  updated_ = now;
  unpaged_ = unpaged;
  reorder(now, unpaged);
  boundaries_.emplace_back(now, boundary_for(room, unpaged));
  while (now - boundaries_.front().first > settle) boundaries_.pop_front();
  adopt(std::ranges::min(boundaries_, {}, &std::pair<Instant, Boundary>::second).second);
}

}  // namespace kestrel::broadcast
