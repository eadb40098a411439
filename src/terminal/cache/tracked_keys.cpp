#include "terminal/cache/tracked_keys.h"

namespace kestrel::core {

using State = TrackedKey::State;

void TrackedKeys::set_state(Entry& entry, State state) {
  TrackedKey& key = entry.second;
  if (key.state == State::kListed) listed_.erase(key.id);
  if (key.state == State::kUnknown) unknown_.erase(entry.first);
  if (state == State::kUnknown) unknown_.insert(entry.first);
  key.state = state;
  ++generation_;
}

void TrackedKeys::let_item_go(TrackedKey& key) {
  if (std::exchange(key.item, nullptr) != nullptr) items_.release(key.id);
}

TrackedKeys::Entry& TrackedKeys::hold(const std::string& key, GroupSet groups) {
  const auto [entry, added] = by_key_.try_emplace(key);
  TrackedKey& tracked = entry->second;
  if (added) {
    key_bytes_ += key.size();
    unknown_.insert(entry->first);
  } else if (tracked.readers == 0) {
    --released_;
  }
  ++tracked.readers;
  if (std::exchange(tracked.wanted, tracked.wanted | groups) != tracked.wanted && tracked.item != nullptr) {
    items_.hold(tracked.id, groups);
    items_.release(tracked.id);
  }
  return *entry;
}

void TrackedKeys::release(Entry& entry) {
  if (--entry.second.readers > 0) return;
  entry.second.released = ++releases_;
  ++released_;
}

void TrackedKeys::add_needs(Needs& needs, std::span<Entry* const> held, GroupSet groups) {
  for (Entry* entry : held) {
    Need& need = needs[entry];
    need.groups |= groups;
    ++need.holders;
  }
}

void TrackedKeys::narrow(Needs needs) {
  for (const auto& [id, subscription] : subscriptions_)
    add_needs(needs, subscription.held, subscription.groups);
  for (const auto& [entry, need] : needs) {
    TrackedKey& key = entry->second;
    if (need.holders != key.readers) continue;
    key.wanted = need.groups;
    if (key.item != nullptr) items_.narrow(key.id, need.groups);
  }
}

TrackedKeys::SubscriptionId TrackedKeys::subscribe(KeyRange range, GroupSet groups, std::size_t most) {
  subscriptions_.emplace(++last_subscription_, Subscription{std::move(range), groups, most});
  return last_subscription_;
}

void TrackedKeys::unsubscribe(SubscriptionId id) {
  const auto subscription = subscriptions_.extract(id);
  for (Entry* entry : subscription.mapped().held) release(*entry);
}

void TrackedKeys::hold_for_subscribers(std::span<const Listing> listings) {
  if (subscriptions_.empty() || listings.empty()) return;
  std::vector<std::string_view> keys;
  for (const Listing& listing : listings) keys.emplace_back(std::get<std::string>(listing.row[kKeyField]));
  std::ranges::sort(keys);
  for (auto& [id, subscription] : subscriptions_) {
    auto& [range, groups, most, held] = subscription;
    auto key = std::ranges::lower_bound(keys, std::string_view(range.lower));
    for (; key != keys.end() && range.contains(*key) && held.size() < most; ++key)
      held.push_back(&hold(std::string(*key), groups));
  }
}

std::vector<TrackedKeys::Entry*> TrackedKeys::released_up_to(std::uint64_t release) {
  std::vector<Entry*> idle;
  for (Entry& entry : by_key_) {
    if (entry.second.readers == 0 && entry.second.released <= release) idle.push_back(&entry);
  }
  return idle;
}

void TrackedKeys::forget(std::span<Entry* const> entries) {
  for (Entry* entry : entries) {
    set_state(*entry, State::kAbsent);
    let_item_go(entry->second);
    key_bytes_ -= entry->first.size();
    --released_;
    by_key_.erase(by_key_.find(entry->first));
  }
  std::erase_if(staged_, [&](const KeyCopy& copy) { return !by_key_.contains(copy.key); });
  if (listed_.size() * 4 < listed_.bucket_count()) listed_.rehash(0);
}

void TrackedKeys::shed(std::size_t count) {
  if (released_ <= count) return;
  std::vector<Entry*> idle = released_up_to(releases_);
  // Going a little further makes this search rare.
  const auto kept = idle.end() - static_cast<std::ptrdiff_t>(count / 8 * 7);
  std::ranges::nth_element(idle, kept, {}, [](const Entry* entry) { return entry->second.released; });
  forget({idle.begin(), kept});
}

void TrackedKeys::sweep() {
  const std::uint64_t before = std::exchange(swept_, releases_);
  if (released_ > 0) forget(released_up_to(before));
}

std::vector<std::string_view> TrackedKeys::unknown(const KeyRange& range) const {
  return {unknown_.lower_bound(range.lower),
          range.upper ? unknown_.lower_bound(std::max(range.lower, *range.upper)) : unknown_.end()};
}

std::vector<const TrackedKeys::Entry*> TrackedKeys::held(const KeyRange& range) const {
  std::vector<const Entry*> entries;
  for (auto entry = by_key_.lower_bound(range.lower); entry != by_key_.end() && range.contains(entry->first);
       ++entry) {
    if (entry->second.readers > 0) entries.push_back(&*entry);
  }
  return entries;
}

void TrackedKeys::stage(std::vector<KeyCopy> copies) {
  for (KeyCopy& copy : copies) {
    const auto entry = by_key_.find(copy.key);
    if (entry == by_key_.end() || entry->second.state != State::kUnknown || copy.version < ring_.start())
      continue;
    set_state(*entry, State::kStaged);
    staged_.push_back(std::move(copy));
  }
}

bool TrackedKeys::catch_up(std::vector<ItemPlace>& lacking) {
  const auto due =
      std::ranges::partition(staged_, [&](const KeyCopy& copy) { return copy.version > ring_.head(); });
  const auto in_time =
      std::ranges::partition(due, [&](const KeyCopy& copy) { return copy.version < ring_.start(); });
  const bool all_in_time = in_time.size() == due.size();
  roll_forward(ring_, in_time, ring_.head());
  for (const KeyCopy& copy : due) {
    const auto entry = by_key_.find(copy.key);
    if (entry == by_key_.end() || entry->second.resolved()) continue;
    copy.version == ring_.head() ? resolve(*entry, copy.id) : set_state(*entry, State::kUnknown);
    if (entry->second.state == State::kListed) items_.add_lacking(entry->second.id, lacking);
  }
  staged_.erase(due.begin(), due.end());
  if (staged_.empty()) staged_.shrink_to_fit();
  return all_in_time;
}

void TrackedKeys::resolve(Entry& entry, std::optional<RecordId> id, Version version) {
  TrackedKey& key = entry.second;
  key.since = version;
  set_state(entry, id ? State::kListed : State::kAbsent);
  if (id != key.id) let_item_go(key);
  if (!id) return;
  key.id = *id;
  if (key.item == nullptr) key.item = &items_.hold(*id, key.wanted);
  if (!listed_.emplace(*id, &entry).second) throw FormatError("two keys claim one id");
}

void TrackedKeys::apply(const Changes& changes) {
  if (!changes.range_changes.empty() || !changes.removals.empty() || !changes.listings.empty())
    ++key_changes_;
  hold_for_subscribers(changes.listings);
  for (const RecordId id : changes.removals) {
    if (const auto found = listed_.find(id); found != listed_.end())
      resolve(*found->second, std::nullopt, ring_.head() + 1);
  }
  for (const auto& [id, row] : changes.listings) {
    if (const auto found = by_key_.find(std::get<std::string>(row[kKeyField])); found != by_key_.end())
      resolve(*found, id, ring_.head() + 1);
  }
}

void TrackedKeys::forget_places() {
  ++key_changes_;
  for (Entry& entry : by_key_) {
    if (entry.second.resolved()) set_state(entry, State::kUnknown);
  }
}

std::size_t TrackedKeys::memory_bytes() const {
  constexpr std::size_t kKeyBytes = sizeof(Entry) + 48 + 40;
  constexpr std::size_t kUnknownBytes = 64;
  return by_key_.size() * kKeyBytes + key_bytes_ + unknown_.size() * kUnknownBytes +
         staged_.size() * sizeof(KeyCopy);
}

}  // namespace kestrel::core
