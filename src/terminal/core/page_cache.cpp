#include "terminal/core/page_cache.h"

namespace kestrel::core {

void PageCache::set_keep_order(const std::vector<GroupIndex>& order) {
  groups_.resize(layout_.group_count());
  order_.clear();
  GroupSet left = layout_.all_groups();
  for (const GroupIndex group : order) {
    if (group >= groups_.size() || (left & only(group)) == 0) continue;
    order_.push_back(group);
    left &= ~only(group);
  }
  while (left != 0) order_.push_back(take_lowest(left));
}

const HeldPage* PageCache::find(GroupIndex group, PageNumber page) const {
  if (page >= groups_[group].size()) return nullptr;
  const HeldPage& held = groups_[group][page];
  return held.held() ? &held : nullptr;
}

const HeldPage* PageCache::readable(GroupIndex group, PageNumber page) const {
  const HeldPage* held = find(group, page);
  return held != nullptr && held->current() && reader_.can_read(*held) ? held : nullptr;
}

KeyIndex::LowerOf PageCache::lower_of() const {
  return [this](PageNumber page) { return groups_[kKeyGroup][page].lower(); };
}

std::optional<PageNumber> PageCache::page_for(std::string_view key) const {
  const std::optional<PageNumber> page = key_index_.last_up_to(key, lower_of());
  const HeldPage* held = page ? readable(kKeyGroup, *page) : nullptr;
  return held != nullptr && held->range().contains(key) ? page : std::nullopt;
}

void PageCache::unregister(GroupIndex group, PageNumber number) {
  const HeldPage& page = groups_[group][number];
  if (!page.held()) return;
  bytes_ -= page.heap();
  --(page.current() ? current_ : suspect_);
  if (group != kKeyGroup || !page.current()) return;
  key_index_.erase(number, lower_of());
  bytes_ -= KeyIndex::kBytesPerPage;
}

void PageCache::register_page(GroupIndex group, PageNumber number) {
  const HeldPage& page = groups_[group][number];
  bytes_ += page.heap();
  ++(page.current() ? current_ : suspect_);
  if (group != kKeyGroup || !page.current()) return;
  key_index_.insert(number, lower_of());
  bytes_ += KeyIndex::kBytesPerPage;
}

HeldPage& PageCache::vacate(GroupIndex group, PageNumber number) {
  std::vector<HeldPage>& pages = groups_[group];
  if (number >= pages.size()) {
    bytes_ += (number + 1 - pages.size()) * page_logs::kCacheEntryBytes;
    // Room that is reserved and never touched takes no memory.
    if (number >= pages.capacity()) pages.reserve(std::max<std::size_t>(2 * std::size_t{number}, 16'384));
    pages.resize(number + 1);
  }
  unregister(group, number);
  return pages[number];
}

void PageCache::put(GroupIndex group, PageNumber number, HeldPage page) {
  vacate(group, number) = std::move(page);
  register_page(group, number);
  logs_.shelves(group).start(number, latest_);
}

const HeldPage& PageCache::put(const wire::PageFrame& frame, const KeyRange* range) {
  vacate(frame.group, frame.page).refill(frame.model, range, frame.coded);
  logs_.shelves(frame.group).start(frame.page, frame.version);
  register_page(frame.group, frame.page);
  return groups_[frame.group][frame.page];
}

void PageCache::drop(GroupIndex group, PageNumber number) {
  std::vector<HeldPage>& pages = groups_[group];
  if (number >= pages.size()) return;
  unregister(group, number);
  pages[number] = {};
  logs_.shelves(group).stop(number);
  for (; !pages.empty() && !pages.back().held(); pages.pop_back()) bytes_ -= page_logs::kCacheEntryBytes;
}

void PageCache::fit(std::size_t bytes) {
  budget_ = bytes;
  if (memory_bytes() <= budget_) return;
  for (auto group = order_.rbegin(); live_bytes() > budget_ && group != order_.rend(); ++group) {
    for (std::size_t end = groups_[*group].size(); end > 0 && live_bytes() > budget_;) {
      const auto last = static_cast<PageNumber>(end - 1);
      if (*group != kKeyGroup || !protected_.contains(last)) drop(*group, last);
      end = std::min<std::size_t>(last, groups_[*group].size());
    }
  }
  logs_.tidy();
}

std::optional<std::size_t> PageCache::spare_bytes(const std::vector<wire::DiskPlan>& disks,
                                                  std::size_t most) const {
  std::size_t bytes = 0;
  for (const wire::DiskPlan& disk : disks) {
    if (disk.kind == wire::DiskPlan::Kind::kHotRecords || disk.group >= groups_.size()) continue;
    const std::vector<HeldPage>& pages = groups_[disk.group];
    if (disk.kind == wire::DiskPlan::Kind::kKeptPages) {
      if (pages.size() < disk.end_page - disk.end_page / 32) return std::nullopt;
      continue;
    }
    for (PageNumber number = disk.first_page; number < pages.size() && bytes < most; ++number) {
      bytes += page_logs::kCacheEntryBytes + pages[number].heap() + logs_.shelves(disk.group).size(number);
    }
  }
  return bytes;
}

bool PageCache::fold(GroupIndex group, PageNumber number) {
  std::optional<HeldPage> fresh = reader_.folded(group, {groups_[group][number], logs_.of(group, number)});
  if (fresh) put(group, number, std::move(*fresh));
  return fresh.has_value();
}

void PageCache::fold_some() {
  constexpr std::size_t kMostLookedAt = 256;
  constexpr std::size_t kMostFolded = 8;
  constexpr std::size_t kShortestLog = 256;
  for (std::size_t looked = 0, folded = 0; looked < kMostLookedAt && folded < kMostFolded; ++looked) {
    const auto group = static_cast<GroupIndex>(++fold_cursor_ % groups_.size());
    if (groups_[group].empty()) continue;
    const auto number = static_cast<PageNumber>(fold_cursor_ / groups_.size() % groups_[group].size());
    const HeldPage& page = groups_[group][number];
    if (!page.current() || logs_.shelves(group).size(number) < std::max(kShortestLog, page.body().size() / 8))
      continue;
    fold(group, number);
    ++folded;
  }
}

bool PageCache::has_room_for(GroupIndex group, PageNumber page, std::size_t coded_bytes) const {
  const std::size_t held = groups_[group].size();
  if (page < held) return true;
  if (live_bytes() + (page - held) * page_logs::kCacheEntryBytes + page_logs::kCacheEntryBytes +
          coded_bytes <=
      budget_)
    return true;
  const auto later = std::ranges::find(order_, group) + 1;
  return std::any_of(later, order_.end(), [&](GroupIndex other) { return !groups_[other].empty(); });
}

// Neighbours air in order, and the memory that they land on is cold.
void PageCache::prefetch_after(GroupIndex group, PageNumber number) const {
  constexpr std::size_t kLine = 64;
  const std::vector<HeldPage>& pages = groups_[group];
  if (number + 2 >= pages.size()) return;
  if (!page_logs::worth_dropping(logs_.shelves(group).size(number + 2))) return;
  const ByteView body = pages[number + 2].body();
  for (std::size_t at = 0; at < body.size(); at += kLine) __builtin_prefetch(&body[at], 1);
}

bool PageCache::wants(const wire::PageFrame& frame) const {
  prefetch_after(frame.group, frame.page);
  const HeldPage* held = find(frame.group, frame.page);
  if (held == nullptr || !held->current()) return has_room_for(frame.group, frame.page, frame.coded.size());
  if (held->model() == frame.model)
    return page_logs::worth_dropping(logs_.shelves(frame.group).size(frame.page));
  return reader_.knows(frame.model) || !reader_.can_read(*held);
}

void PageCache::apply_range_changes(const std::vector<RangeChange>& range_changes) {
  // Ranges may pass through each other, so all leave the index before any returns.
  std::vector<std::pair<PageNumber, HeldPage>> key_pages;
  for (const RangeChange& range_change : range_changes) {
    if (range_change.kind == RangeChange::Kind::kResized) {
      if (const HeldPage* keys = find(kKeyGroup, range_change.page); keys != nullptr && keys->current()) {
        unregister(kKeyGroup, range_change.page);
        key_pages.emplace_back(range_change.page, std::exchange(groups_[kKeyGroup][range_change.page], {}));
        key_pages.back().second.set_range(range_change.range);
      } else {
        drop(kKeyGroup, range_change.page);
      }
      continue;
    }
    for (const GroupIndex group : order_) {
      drop(group, range_change.page);
      if (range_change.kind == RangeChange::Kind::kClosed || !has_room_for(group, range_change.page, 0))
        continue;
      if (group == kKeyGroup) {
        key_pages.emplace_back(range_change.page, HeldPage(0, &range_change.range, {}));
        logs_.shelves(group).start(range_change.page, latest_);
      } else {
        put(group, range_change.page, HeldPage(0, nullptr, {}));
      }
    }
  }
  for (auto& [number, page] : key_pages) {
    vacate(kKeyGroup, number) = std::move(page);
    register_page(kKeyGroup, number);
  }
}

void PageCache::apply(Version version, const Changes& changes) {
  latest_ = version - 1;
  if (!changes.range_changes.empty()) apply_range_changes(changes.range_changes);
  logs_.add(version, changes);
}

std::size_t PageCache::finish(Version version) {
  latest_ = version;
  return logs_.finish();
}

void PageCache::settle(Version version) {
  for (const GroupIndex group : order_) {
    const std::vector<HeldPage>& pages = groups_[group];
    std::vector<PageNumber> spoiled;
    std::vector<std::pair<PageNumber, std::size_t>> merged;
    const auto admits = [&](PageNumber number) {
      // No window will clear a suspect page that has changed.
      const bool admitted = suspect_ == 0 || pages[number].current();
      if (!admitted) spoiled.push_back(number);
      return admitted;
    };
    logs_.settle(group, version,
                 {admits, [&](PageNumber number, std::size_t size) { merged.emplace_back(number, size); }});
    for (const auto& [number, size] : merged) {
      if (page_logs::outweighs(size, pages[number].body().size()) && !fold(group, number) &&
          page_logs::outweighs(size, kMaxFrameBytes))
        spoiled.push_back(number);
    }
    for (const PageNumber number : spoiled) drop(group, number);
  }
}

std::uint32_t PageCache::gap_after(Version version) {
  if (suspect_ == 0) before_gap_.clear();
  auto found = std::ranges::find(before_gap_, version);
  if (found == before_gap_.end()) found = before_gap_.insert(found, version);
  return static_cast<std::uint32_t>(found - before_gap_.begin() + 1);
}

void PageCache::put_suspect(GroupIndex group, PageNumber number, HeldPage page, page_logs::LogPiece log,
                            Version good_until) {
  page.set_gap(gap_after(good_until));
  put(group, number, std::move(page));
  logs_.shelves(group).restore(number, log);
}

void PageCache::suspect_all(Version version) {
  constexpr std::size_t kMostGaps = 256;
  settle(version);
  const bool too_many = before_gap_.size() >= kMostGaps;
  for (std::size_t group = 0; too_many && group < groups_.size(); ++group) {
    for (PageNumber number = 0; number < groups_[group].size(); ++number) {
      if (groups_[group][number].gap() != 0) drop(static_cast<GroupIndex>(group), number);
    }
  }
  const std::uint32_t gap = gap_after(version);
  for (std::vector<HeldPage>& pages : groups_) {
    for (HeldPage& page : pages) {
      if (page.current()) page.set_gap(gap);
    }
  }
  suspect_ += std::exchange(current_, 0);
  bytes_ -= key_index_.size() * KeyIndex::kBytesPerPage;
  key_index_.clear();
}

std::vector<PageNumber> PageCache::revalidate(const wire::WindowFrame& window) {
  std::vector<PageNumber> cleared;
  for (std::size_t at = 0; at < window.spans.size() && suspect_ > 0; ++at) {
    const auto number = static_cast<PageNumber>(window.first_page + at);
    const HeldPage* page = find(window.group, number);
    if (page == nullptr || page->current() || window.spans[at] >= window.span_starts.size()) continue;
    if (window.span_starts[window.spans[at]] > before_gap_[page->gap() - 1]) continue;
    unregister(window.group, number);
    groups_[window.group][number].set_gap(0);
    register_page(window.group, number);
    cleared.push_back(number);
  }
  return cleared;
}

void PageCache::each_page(
    Version version,
    const std::function<void(GroupIndex, PageNumber, const LoggedPage&, Version)>& visit) const {
  for (const GroupIndex group : order_) {
    for (PageNumber number = 0; number < groups_[group].size(); ++number) {
      const HeldPage* page = find(group, number);
      if (page == nullptr) continue;
      if (page->current()) {
        visit(group, number, {*page, logs_.of(group, number)}, version);
        continue;
      }
      // A suspect page's log stops at its gap.
      const page_logs::PageLog log{layout_.fields(group).front(), {logs_.shelves(group).piece(number)}};
      visit(group, number, {*page, log}, before_gap_[page->gap() - 1]);
    }
  }
}

bool PageCache::uses(GroupIndex group, wire::ModelId model) const {
  return std::ranges::any_of(groups_[group],
                             [&](const HeldPage& page) { return page.held() && page.model() == model; });
}

}  // namespace kestrel::core
