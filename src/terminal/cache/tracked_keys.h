// The keys that reads want, and the slot where each one is now.
#pragma once

#include <unordered_map>

#include "terminal/cache/tracked_items.h"

namespace kestrel::core {

struct TrackedKey {
  enum class State : std::uint8_t { kUnknown, kStaged, kAbsent, kListed };

  [[nodiscard]] bool resolved() const { return state >= State::kAbsent; }
  /// Whether an answer can be given for these groups.
  [[nodiscard]] bool has(GroupSet groups) const {
    return state == State::kAbsent ||
           (state == State::kListed && (groups & ~item->valid & ~only(kKeyGroup)) == 0);
  }

  /// Where it was last known to be. It is held through a gap, after which the key is probably still there.
  const TrackedItem* item = nullptr;
  GroupSet wanted = 0;
  std::uint64_t released = 0;  ///< Orders the keys that no read holds.
  Version since = 0;           ///< A key that is resolved has been as it is since this version.
  RecordId id = 0;
  std::uint32_t readers = 0;
  State state = State::kUnknown;
};

class TrackedKeys {
 public:
  using Entry = std::pair<const std::string, TrackedKey>;
  /// Holds keys from the moment that they are listed in a range. A listing carries the whole record, which
  /// would otherwise have to be awaited from its pages.
  struct Subscription {
    KeyRange range;
    GroupSet groups = 0;
    std::size_t most = 0;  ///< Further listings are passed over.
    std::vector<Entry*> held;
  };
  using SubscriptionId = std::uint64_t;
  /// What some of a key's holders want of it.
  struct Need {
    GroupSet groups = 0;
    std::uint32_t holders = 0;
  };
  using Needs = std::unordered_map<Entry*, Need>;
  static void add_needs(Needs& needs, std::span<Entry* const> held, GroupSet groups);
  /// Roughly what a key and its item cost, before their own bytes.
  static constexpr std::size_t kRecordBytes = 280;
  /// The same with those.
  static std::size_t bytes_of(const Entry& entry) {
    const auto& [key, tracked] = entry;
    return kRecordBytes + key.size() + (tracked.item != nullptr ? tracked.item->values.memory_bytes() : 0);
  }

  /// Both must outlive it.
  TrackedKeys(TrackedItems& items, const ReportRing& ring) : items_(items), ring_(ring) {}

  /// The entry stays where it is until it is released.
  Entry& hold(const std::string& key, GroupSet groups);
  /// A key that no read holds is still kept current, until shed().
  void release(Entry& entry);
  SubscriptionId subscribe(KeyRange range, GroupSet groups, std::size_t most);
  /// Releases the keys that it holds.
  void unsubscribe(SubscriptionId id);
  /// A key keeps every group that any holder has wanted. This cuts it down to what is needed now, if `needs`
  /// and the subscriptions account for all its holders.
  void narrow(Needs needs);
  /// Forgets the longest-released keys until at most `count` of them are left.
  void shed(std::size_t count);
  /// Forgets the keys that no read has held since the sweep before.
  void sweep();

  /// Null if it is not tracked.
  [[nodiscard]] const TrackedKey* find(std::string_view key) const {
    const auto entry = by_key_.find(key);
    return entry == by_key_.end() ? nullptr : &entry->second;
  }
  /// Those in a range, in order, that have no copy.
  [[nodiscard]] std::vector<std::string_view> unknown(const KeyRange& range) const;
  /// Those in a range, in order, that some read holds.
  [[nodiscard]] std::vector<const Entry*> held(const KeyRange& range) const;
  [[nodiscard]] bool is_unknown(std::string_view key) const { return unknown_.contains(key); }
  [[nodiscard]] bool any_unknown() const { return !unknown_.empty(); }

  /// Keeps the copies of unknown keys that the ring can bring forward.
  void stage(std::vector<KeyCopy> copies);
  /// Brings to the ring's head each copy that is not ahead of it, and appends what the keys' items then lack.
  /// Returns false if a copy has fallen behind the tail.
  bool catch_up(std::vector<ItemPlace>& lacking);
  /// Records what is true at the ring's head.
  void resolve(Entry& entry, std::optional<RecordId> id) { resolve(entry, id, ring_.head()); }

  /// Takes a piece of the first section's next version.
  void apply(const Changes& changes);
  /// Call when the ring skips.
  void forget_places();

  [[nodiscard]] std::size_t size() const { return by_key_.size(); }
  [[nodiscard]] std::size_t released() const { return released_; }
  /// Rises whenever a key gains or loses its place.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  /// Rises whenever any key, tracked or not, may have been listed, moved or removed.
  [[nodiscard]] std::uint64_t key_changes() const { return key_changes_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void resolve(Entry& entry, std::optional<RecordId> id, Version version);
  void set_state(Entry& entry, TrackedKey::State state);
  void hold_for_subscribers(std::span<const Listing> listings);
  void let_item_go(TrackedKey& key);
  std::vector<Entry*> released_up_to(std::uint64_t release);
  void forget(std::span<Entry* const> entries);

  TrackedItems& items_;
  const ReportRing& ring_;
  std::map<std::string, TrackedKey, std::less<>> by_key_;
  std::unordered_map<RecordId, Entry*> listed_;
  std::set<std::string_view> unknown_;
  std::vector<KeyCopy> staged_;
  std::map<SubscriptionId, Subscription> subscriptions_;
  SubscriptionId last_subscription_ = 0;
  std::uint64_t key_changes_ = 0;
  std::size_t released_ = 0;
  std::size_t key_bytes_ = 0;
  std::uint64_t generation_ = 1;
  std::uint64_t releases_ = 0;
  std::uint64_t swept_ = 0;
};

}  // namespace kestrel::core
