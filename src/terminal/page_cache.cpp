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

std::size_t PageCache::keys_position(std::string_view key) const {
  const auto lower = [&](PageNumber page) { return groups_[kKeyGroup][page].lower(); };
  return static_cast<std::size_t>(std::ranges::upper_bound(keys_in_order_, key, {}, lower) -
                                  keys_in_order_.begin());
}

std::optional<PageNumber> PageCache::page_for(std::string_view key) const {
  const std::size_t after = keys_position(key);
  if (after == 0) return std::nullopt;
  const PageNumber page = keys_in_order_[after - 1];
  const HeldPage* held = readable(kKeyGroup, page);
  return held != nullptr && held->range().contains(key) ? std::optional(page) : std::nullopt;
}

void PageCache::unregister(GroupIndex group, PageNumber number) {
  const HeldPage& page = groups_[group][number];
  if (!page.held()) return;
  bytes_ -= page.heap();
  --(page.current() ? current_ : suspect_);
  if (group != kKeyGroup || !page.current()) return;
  const auto before = keys_in_order_.begin() + static_cast<std::ptrdiff_t>(keys_position(page.lower()));
  const auto found = std::find(std::make_reverse_iterator(before), keys_in_order_.rend(), number);
  keys_in_order_.erase(std::prev(found.base()));
}

void PageCache::register_page(GroupIndex group, PageNumber number) {
  const HeldPage& page = groups_[group][number];
  bytes_ += page.heap();
  ++(page.current() ? current_ : suspect_);
  if (group != kKeyGroup || !page.current()) return;
  keys_in_order_.insert(keys_in_order_.begin() + static_cast<std::ptrdiff_t>(keys_position(page.lower())),
                        number);
}

void PageCache::put(GroupIndex group, PageNumber number, HeldPage page) {
  std::deque<HeldPage>& pages = groups_[group];
  if (number >= pages.size()) {
    bytes_ += (number + 1 - pages.size()) * kCacheEntryBytes;
    pages.resize(number + 1);
  }
  unregister(group, number);
  pages[number] = std::move(page);
  register_page(group, number);
}

void PageCache::drop(GroupIndex group, PageNumber number) {
  std::deque<HeldPage>& pages = groups_[group];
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

bool PageCache::has_room_for(GroupIndex group, PageNumber page, std::size_t coded_bytes) const {
  const std::size_t held = groups_[group].size();
  if (page < held) return true;
  if (bytes_ + (page - held) * kCacheEntryBytes + page_cost(coded_bytes, 0) <= budget_) return true;
  const auto later = std::ranges::find(order_, group) + 1;
  return std::any_of(later, order_.end(), [&](GroupIndex other) { return !groups_[other].empty(); });
}

bool PageCache::wants(const PageFrame& frame) const {
  const HeldPage* held = readable(frame.group, frame.page);
  if (held == nullptr) return has_room_for(frame.group, frame.page, frame.coded.size());
  return reader_.knows(frame.model) && (!held->log().empty() || held->model() != frame.model);
}

void PageCache::apply_rebounds(const std::vector<Rebound>& rebounds, FeedTime time) {
  // Ranges may pass through each other, so all leave the index before any returns.
  std::vector<std::pair<PageNumber, HeldPage>> key_pages;
  for (const Rebound& rebound : rebounds) {
    if (rebound.kind == Rebound::Kind::kResized) {
      const HeldPage* keys = find(kKeyGroup, rebound.page);
      if (keys != nullptr && keys->current())
        key_pages.emplace_back(rebound.page, keys->with_range(rebound.range));
      drop(kKeyGroup, rebound.page);
      continue;
    }
    for (const GroupIndex group : order_) {
      drop(group, rebound.page);
      if (rebound.kind == Rebound::Kind::kClosed || !has_room_for(group, rebound.page, 0)) continue;
      if (group == kKeyGroup) {
        key_pages.emplace_back(rebound.page, HeldPage(0, &rebound.range, {}, time));
      } else {
        put(group, rebound.page, HeldPage(0, nullptr, {}, time));
      }
    }
  }
  for (auto& [number, page] : key_pages) put(kKeyGroup, number, std::move(page));
}

void PageCache::append(GroupIndex group, PageNumber number, std::span<const Edit> edits, FeedTime time) {
  if (find(group, number) == nullptr) return;
  HeldPage& page = groups_[group][number];
  if (!page.current()) {
    drop(group, number);  // No window will clear it now.
    return;
  }
  scratch_.clear();
  append_group(layout_, group, edits, page.anchor(), scratch_);
  bytes_ -= page.heap();
  page.append_log(scratch_);
  bytes_ += page.heap();
  if (page.log().size() <= fold_threshold(page.body_size())) return;
  if (std::optional<HeldPage> folded = reader_.folded(group, page, time)) {
    put(group, number, std::move(*folded));
  } else if (page.log().size() > kMaxFrameBytes) {
    drop(group, number);
  }
}

void PageCache::apply(const Changes& changes, FeedTime time) {
  apply_rebounds(changes.rebounds, time);
  for (PageEdits page(changes); page.next();) {
    for (GroupSet touched = layout_.touched_by(page.edits()); touched != 0;) {
      append(take_lowest(touched), page.page(), page.edits(), time);
    }
  }
}

void PageCache::suspect_all(Version version) {
  for (std::deque<HeldPage>& pages : groups_) {
    for (HeldPage& page : pages) {
      if (page.current()) page.set_good_until(version);
    }
  }
  suspect_ += std::exchange(current_, 0);
  keys_in_order_.clear();
}

std::vector<PageNumber> PageCache::revalidate(const WindowFrame& window) {
  std::vector<PageNumber> cleared;
  for (std::size_t at = 0; at < window.spans.size() && suspect_ > 0; ++at) {
    const auto number = static_cast<PageNumber>(window.first_page + at);
    const HeldPage* page = find(window.group, number);
    if (page == nullptr || page->current() || window.spans[at] >= window.span_starts.size()) continue;
    if (window.span_starts[window.spans[at]] > page->good_until()) continue;
    unregister(window.group, number);
    groups_[window.group][number].set_good_until(HeldPage::kCurrent);
    register_page(window.group, number);
    cleared.push_back(number);
  }
  return cleared;
}

void PageCache::each_page(const std::function<void(GroupIndex, PageNumber, const HeldPage&)>& visit) const {
  for (const GroupIndex group : order_) {
    for (PageNumber number = 0; number < groups_[group].size(); ++number) {
      if (const HeldPage* page = find(group, number)) visit(group, number, *page);
    }
  }
}

bool PageCache::uses(GroupIndex group, ModelId model) const {
  return std::ranges::any_of(groups_[group],
                             [&](const HeldPage& page) { return page.held() && page.model() == model; });
}

}  // namespace kestrel
