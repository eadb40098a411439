#include "terminal/reads/pinned_keys.h"

namespace kestrel::core {
namespace {

/// The cached page whose range holds a key at the ring's head.
std::optional<PageNumber> page_now(const LocalCache& cache, std::string_view key) {
  const std::optional<PageNumber> page = cache.pages().page_for(key);
  const bool ahead = page && cache.pages().usable(kKeyGroup, record_id(*page, 0))->version >
                                 cache.ring(kFirstSection).head();
  return ahead ? std::nullopt : page;
}

}  // namespace

PinnedKeys::PinnedKeys(const Query& query, GroupSet groups, Version version, std::size_t limit)
    : groups_(groups), version_(version), limit_(limit) {
  if (query.prefix) {
    unscanned_ = range_of(query);
    return;
  }
  for (const std::string& key : query.keys) places_.push_back({key});
  order_.resize(places_.size());
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::sort(order_, {}, [&](std::size_t place) { return std::string_view(places_[place].key); });
}

void PinnedKeys::try_pages(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found) {
  std::vector<std::size_t> some;
  for (const std::size_t end = std::min(tried_ + count, order_.size()); tried_ < end; ++tried_) {
    auto& [key, id] = places_[order_[tried_]];
    const TrackedKey* tracked = cache.tracked().keys().find(key);
    const bool known = tracked != nullptr && tracked->resolved() && tracked->since <= version_;
    if (known && tracked->state == TrackedKey::State::kListed) id = tracked->id;
    (known ? found : some).push_back(order_[tried_]);
  }
  std::vector<std::string_view> keys;
  for (const std::size_t place : some) keys.emplace_back(places_[place].key);
  std::vector<KeyCopy> copies = cache.lookup().copy_keys(keys, version_);
  roll_forward(cache.ring(kFirstSection), copies, version_);

  std::vector<TrackedKeys::Entry*> entries;
  auto copy = copies.begin();
  for (const std::size_t place : some) {
    if (copy != copies.end() && copy->key == places_[place].key) {
      places_[place].id = copy++->id;
      found.push_back(place);
    } else {
      late_.push_back(
          {place, entries.emplace_back(&cache.tracked().keys().hold(places_[place].key, groups_))});
    }
  }
  if (!entries.empty()) cache.tracked().fetch(entries);
}

void PinnedKeys::follow(const LocalCache& cache) {
  rewind_->follow(cache.ring(kFirstSection));
  rewind_->hear(*cache.schema(), cache.old_values());
}

void PinnedKeys::rewind_late(LocalCache& cache, std::vector<std::size_t>& found) {
  if (!rewind_) {
    rewind_.emplace(version_, [this](std::string_view key) {
      return std::ranges::binary_search(
          order_, key, {}, [&](std::size_t place) { return std::string_view(places_[place].key); });
    });
  }
  const ReportRing& ring = cache.ring(kFirstSection);
  follow(cache);
  waiting_ = false;
  for (Late& late : late_) {
    if (late.found_at || !late.entry->second.resolved()) continue;
    const TrackedKey& key = late.entry->second;
    if (key.state == TrackedKey::State::kListed) {
      places_[late.place].id = key.id;
    } else {
      late.absent_from = page_now(cache, late.entry->first);
    }
    late.found_at = ring.head();
  }
  std::erase_if(late_, [&](const Late& late) {
    if (!late.found_at) return false;
    auto& [key, id] = places_[late.place];
    const bool unmoved = rewind_->unmoved(key, id, late.absent_from, *late.found_at);
    if (!unmoved && rewind_->awaited() <= *late.found_at) {
      waiting_ = true;
      return false;
    }
    if (!unmoved) id = rewind_->earlier_id(key, id, *late.found_at);
    route_ = std::max(route_, unmoved ? Route::kRing : Route::kHistory);
    found.push_back(late.place);
    cache.tracked().keys().release(*late.entry);
    return true;
  });
}

void PinnedKeys::accept(KeyScan scan, std::vector<std::size_t>& found) {
  if (scan.resume) {
    unscanned_->lower = std::move(*scan.resume);
  } else {
    unscanned_.reset();
  }
  if (places_.empty()) places_.reserve(scan.keys.size());
  for (auto& [key, id] : scan.keys) {
    more_ = places_.size() == limit_;
    if (more_) return unscanned_.reset();
    found.push_back(places_.size());
    places_.push_back({std::move(key), id});
  }
}

bool PinnedKeys::rewind_scan(const LocalCache& cache) {
  auto& [scan, scanned_at] = *late_scan_;
  follow(cache);
  const Version last_move = rewind_->last_move(scan, unscanned_->lower, scanned_at);
  const bool unmoved = last_move == 0;
  waiting_ = rewind_->awaited() <= last_move;
  if (waiting_) return false;
  route_ = std::max(route_, unmoved ? Route::kRing : Route::kHistory);
  if (unmoved) return true;
  std::map<std::string, RecordId> keys(scan.keys.begin(), scan.keys.end());
  rewind_->each_moved(last_move,
                      [&, &resume = scan.resume](const std::string& key, std::optional<RecordId> id) {
                        if (!KeyRange{unscanned_->lower, resume}.contains(key)) return;
                        keys.erase(key);
                        if (id) keys.emplace(key, *id);
                      });
  scan.keys.assign(keys.begin(), keys.end());
  return true;
}

void PinnedKeys::hold_scanned(LocalCache& cache) {
  // A scan gives whole pages.
  const auto& keys = late_scan_->first.keys;
  for (const auto& [key, id] : std::span(keys).first(std::min(keys.size(), limit_ + 1 - places_.size())))
    scanned_.push_back(&cache.tracked().keys().hold(key, groups_));
  cache.tracked().fetch(scanned_);
}

void PinnedKeys::release_scanned(LocalCache& cache) {
  for (TrackedKeys::Entry* entry : std::exchange(scanned_, {})) cache.tracked().keys().release(*entry);
}

bool PinnedKeys::scan(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found) {
  const ReportRing& ring = cache.ring(kFirstSection);
  const std::size_t wanted = limit_ + 1 - places_.size();
  if (!late_scan_) {
    KeyScan scan = cache.scan(*unscanned_, std::min(count, wanted), version_);
    if (!scan.pages.empty()) {
      scan_needs_ = {};
      accept(std::move(scan), found);
      return unscanned_.has_value();
    }
    if (!rewind_) {
      rewind_.emplace(version_,
                      [this](std::string_view key) { return unscanned_ && unscanned_->contains(key); });
    }
    follow(cache);
    // One wait for old keys can serve many pages.
    scan = cache.scan(*unscanned_, wanted, ring.head());
    scan_needs_ = {.key = scan.pages.empty() ? std::optional(unscanned_->lower) : std::nullopt};
    if (scan.pages.empty()) return false;
    late_scan_.emplace(std::move(scan), ring.head());
  }
  if (!rewind_scan(cache)) {
    if (scanned_.empty()) hold_scanned(cache);
    return false;
  }
  release_scanned(cache);
  accept(std::exchange(late_scan_, std::nullopt)->first, found);
  return unscanned_.has_value();
}

bool PinnedKeys::work(LocalCache& cache, std::size_t count, std::vector<std::size_t>& found) {
  if (unscanned_) return scan(cache, count, found);
  if (tried_ < order_.size()) try_pages(cache, count, found);
  if (!late_.empty()) rewind_late(cache, found);
  return tried_ < order_.size();
}

void PinnedKeys::detach(LocalCache& cache) {
  release_scanned(cache);
  for (const Late& late : std::exchange(late_, {})) cache.tracked().keys().release(*late.entry);
}

}  // namespace kestrel::core
