#include "terminal/page_cache.h"

namespace kestrel {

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
    bytes_ += (number + 1 - pages.size()) * kCacheEntryBytes;
    // Room that is reserved and never touched takes no memory.
    if (number >= pages.capacity()) pages.reserve(std::max<std::size_t>(2 * std::size_t{number}, 16'384));
    pages.resize(number + 1);
  }
  unregister(group, number);
  return pages[number];
}

void PageCache::put(GroupIndex group, PageNumber number, HeldPage page) {
  if (group == kFirstGroup && page.current() && page.model() != kPacked && reader_.can_read(page))
    page = reader_.packed(page);
  vacate(group, number) = std::move(page);
  register_page(group, number);
}

const HeldPage& PageCache::put(const PageFrame& frame, const KeyRange* range, PageLog log) {
  vacate(frame.group, frame.page).refill(frame.model, range, frame.coded, std::move(log));
  register_page(frame.group, frame.page);
  if (const HeldPage* prices = frame.group == kFirstGroup ? readable(kFirstGroup, frame.page) : nullptr)
    put(kFirstGroup, frame.page, reader_.packed(*prices));
  return groups_[frame.group][frame.page];
}

void PageCache::drop(GroupIndex group, PageNumber number) {
  std::vector<HeldPage>& pages = groups_[group];
  if (number >= pages.size()) return;
  unregister(group, number);
  pages[number] = {};
  for (; !pages.empty() && !pages.back().held(); pages.pop_back()) bytes_ -= kCacheEntryBytes;
}

void PageCache::fit(std::size_t bytes) {
  budget_ = bytes;
  for (auto group = order_.rbegin(); group != order_.rend() && bytes_ > budget_; ++group) {
    for (std::size_t end = groups_[*group].size(); end > 0 && bytes_ > budget_;) {
      const auto last = static_cast<PageNumber>(end - 1);
      if (*group != kKeyGroup || !protected_.contains(last)) drop(*group, last);
      end = std::min<std::size_t>(last, groups_[*group].size());
    }
  }
}

std::optional<std::size_t> PageCache::spare_bytes(const std::vector<DiskPlan>& disks,
                                                  std::size_t most) const {
  std::size_t bytes = 0;
  for (const DiskPlan& disk : disks) {
    if (disk.kind == DiskPlan::Kind::kHotRecords || disk.group >= groups_.size()) continue;
    const std::vector<HeldPage>& pages = groups_[disk.group];
    if (disk.kind == DiskPlan::Kind::kKeptPages) {
      if (pages.size() < disk.end_page - disk.end_page / 32) return std::nullopt;
      continue;
    }
    for (std::size_t number = disk.first_page; number < pages.size() && bytes < most; ++number) {
      bytes += kCacheEntryBytes + pages[number].heap();
    }
  }
  return bytes;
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
    if (!page.current() || page.log().heap() < std::max(kShortestLog, page.body_size() / 8)) continue;
    if (std::optional<HeldPage> fresh = reader_.folded(group, page)) put(group, number, std::move(*fresh));
    ++folded;
  }
}

bool PageCache::has_room_for(GroupIndex group, PageNumber page, std::size_t coded_bytes) const {
  const std::size_t held = groups_[group].size();
  if (page < held) return true;
  if (bytes_ + (page - held) * kCacheEntryBytes + kCacheEntryBytes + coded_bytes <= budget_) return true;
  const auto later = std::ranges::find(order_, group) + 1;
  return std::any_of(later, order_.end(), [&](GroupIndex other) { return !groups_[other].empty(); });
}

bool PageCache::wants(const PageFrame& frame) const {
  const HeldPage* held = find(frame.group, frame.page);
  if (held == nullptr || !held->current()) return has_room_for(frame.group, frame.page, frame.coded.size());
  if (held->model() == kPacked) return false;
  if (held->model() == frame.model) return held->log().worth_dropping();
  return reader_.knows(frame.model) || !reader_.can_read(*held);
}

void PageCache::apply_rebounds(const std::vector<Rebound>& rebounds) {
  // Ranges may pass through each other, so all leave the index before any returns.
  std::vector<std::pair<PageNumber, HeldPage>> key_pages;
  for (const Rebound& rebound : rebounds) {
    if (rebound.kind == Rebound::Kind::kResized) {
      if (const HeldPage* keys = find(kKeyGroup, rebound.page); keys != nullptr && keys->current()) {
        unregister(kKeyGroup, rebound.page);
        key_pages.emplace_back(rebound.page, std::exchange(groups_[kKeyGroup][rebound.page], {}));
        key_pages.back().second.set_range(rebound.range);
      }
      drop(kKeyGroup, rebound.page);
      continue;
    }
    for (const GroupIndex group : order_) {
      drop(group, rebound.page);
      if (rebound.kind == Rebound::Kind::kClosed || !has_room_for(group, rebound.page, 0)) continue;
      if (group == kKeyGroup) {
        key_pages.emplace_back(rebound.page, HeldPage(0, &rebound.range, {}));
      } else {
        put(group, rebound.page, HeldPage(0, nullptr, {}));
      }
    }
  }
  for (auto& [number, page] : key_pages) put(kKeyGroup, number, std::move(page));
}

void PageCache::append(GroupIndex group, PageNumber number, std::span<const Edit> edits,
                       std::int64_t anchor) {
  if (find(group, number) == nullptr) return;
  HeldPage& page = groups_[group][number];
  if (!page.current()) {
    drop(group, number);  // No window will clear it now.
    return;
  }
  if (page.model() == kPacked) edits = reader_.edit_in_place(page, edits);
  if (edits.empty()) return;
  bytes_ -= page.log().heap();
  page.log().append(layout_, group, edits, anchor);
  bytes_ += page.log().heap();
  if (group == kFirstGroup && reader_.can_read(page)) return put(group, number, reader_.packed(page));
  if (!page.log().outweighs(page.body_size())) return;
  if (std::optional<HeldPage> folded = reader_.folded(group, page)) {
    put(group, number, std::move(*folded));
  } else if (page.log().outweighs(kMaxFrameBytes)) {
    drop(group, number);
  }
}

void PageCache::prefetch(std::span<const Edit> edits) const {
  // Each change lands on a cold entry and a cold log. Asking for them all at once overlaps the misses.
  const auto each_entry = [&](auto touch) {
    GroupSet done = 0;
    for (const Edit* edit = edits.data(); edit != edits.data() + edits.size(); ++edit) {
      if (edit != edits.data() && page_of(edit->id) != page_of((edit - 1)->id)) done = 0;
      const GroupIndex group = layout_.group_of(edit->field);
      if ((done & only(group)) != 0 || page_of(edit->id) >= groups_[group].size()) continue;
      done |= only(group);
      touch(groups_[group][page_of(edit->id)]);
    }
  };
  each_entry([](const HeldPage& page) { __builtin_prefetch(&page); });
  each_entry([](const HeldPage& page) { page.log().prefetch(); });
}

void PageCache::apply(const Changes& changes, std::int64_t anchor) {
  apply_rebounds(changes.rebounds);
  prefetch(changes.edits);
  for (PageEdits page(changes); page.next();) {
    for (GroupSet touched = layout_.touched_by(page.edits()); touched != 0;) {
      append(take_lowest(touched), page.page(), page.edits(), anchor);
    }
  }
}

std::uint32_t PageCache::gap_after(Version version) {
  if (suspect_ == 0) before_gap_.clear();
  auto found = std::ranges::find(before_gap_, version);
  if (found == before_gap_.end()) found = before_gap_.insert(found, version);
  return static_cast<std::uint32_t>(found - before_gap_.begin() + 1);
}

void PageCache::put_suspect(GroupIndex group, PageNumber number, HeldPage page, Version good_until) {
  page.set_gap(gap_after(good_until));
  put(group, number, std::move(page));
}

void PageCache::suspect_all(Version version) {
  constexpr std::size_t kMostGaps = 256;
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

std::vector<PageNumber> PageCache::revalidate(const WindowFrame& window) {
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
    const std::function<void(GroupIndex, PageNumber, const HeldPage&, Version)>& visit) const {
  for (const GroupIndex group : order_) {
    for (PageNumber number = 0; number < groups_[group].size(); ++number) {
      const HeldPage* page = find(group, number);
      if (page != nullptr)
        visit(group, number, *page, page->current() ? version : before_gap_[page->gap() - 1]);
    }
  }
}

bool PageCache::uses(GroupIndex group, ModelId model) const {
  return std::ranges::any_of(groups_[group],
                             [&](const HeldPage& page) { return page.held() && page.model() == model; });
}

}  // namespace kestrel
