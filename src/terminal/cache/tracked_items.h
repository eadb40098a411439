// The slots that reads want, decoded and kept current one by one, whether or not their pages are cached.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "terminal/cache/edit_log.h"
#include "terminal/cache/page_lookup.h"

namespace kestrel::core {

/// A record's values, packed. A Row would take several times the memory.
class PackedRow {
 public:
  void pack(const Row& row);
  /// Gives `row` exactly `fields` values.
  void unpack(Row& row, std::size_t fields) const;
  /// One group's values, in its order.
  [[nodiscard]] std::vector<Value> unpack(const Layout& layout, GroupIndex group) const;
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_.capacity(); }

 private:
  Bytes bytes_;
};

struct TrackedItem {
  [[nodiscard]] GroupSet lacking() const { return wanted & ~valid & ~staged; }

  PackedRow values;
  GroupSet wanted = 0;
  GroupSet valid = 0;    ///< True at the head of their section's ring.
  GroupSet staged = 0;   ///< A copy is waiting to be brought to that head.
  GroupSet suspect = 0;  ///< True just before their section's latest hole.
  /// The valid groups of each section have been as they are since this version.
  BySection<Version> since{};
  std::uint32_t holders = 0;
};

class TrackedItems {
 public:
  /// What an item takes besides its values.
  static constexpr std::size_t kItemBytes = sizeof(std::pair<RecordId, TrackedItem>) + 64;

  /// Both must outlive it.
  TrackedItems(const Layout& layout, const BySection<ReportRing>& rings) : layout_(layout), rings_(rings) {}

  /// The item stays where it is until it has been released as often as it was held.
  const TrackedItem& hold(RecordId id, GroupSet groups);
  void release(RecordId id);
  /// Lets go of all but these groups of an item, unless it is held more than once.
  void narrow(RecordId id, GroupSet groups);

  /// Appends the places that a held item lacks.
  void add_lacking(RecordId id, std::vector<ItemPlace>& places) const;
  /// Those that are lacking in one group, among the ids from `first` up to `end`.
  [[nodiscard]] std::vector<ItemPlace> lacking(GroupIndex group, RecordId first, RecordId end) const;
  [[nodiscard]] const std::set<RecordId>& lacking_ids() const { return lacking_; }
  /// Whether a held item lacks any of these groups.
  [[nodiscard]] bool lacks(RecordId id, GroupSet groups) const {
    return (items_.at(id).lacking() & groups) != 0;
  }

  /// Keeps the copies that fill a lack. One that is older than the ring starts a log of its item's edits, by
  /// which the next can be brought forward.
  void stage(std::vector<ItemCopy> copies);
  [[nodiscard]] std::size_t staged() const { return staged_.size(); }
  /// Brings to its ring's head each copy that is not ahead of it. Returns false if one has fallen behind the
  /// tail.
  bool catch_up();

  [[nodiscard]] bool wants(RecordId id, GroupSet groups) const;
  /// It has every item's id.
  [[nodiscard]] const IdFilter& filter() const { return filter_; }
  /// All that any item wants, and perhaps more.
  [[nodiscard]] GroupSet groups() const { return groups_; }
  /// Takes a piece of a section's next version.
  void apply(Section section, const Changes& changes);
  /// Gives the items that want whole records some `added` groups, in which no record has a value yet.
  void add_blank_groups(GroupSet old_groups, GroupSet added);
  /// Call before the section's ring skips.
  void suspect(Section section);
  /// Stages the items that a window shows to be unchanged since then.
  void revalidate(const wire::WindowFrame& window);

  /// From now on, an item that changes leaves a copy for each of the versions that `snapshots` gives, while
  /// those take less than `most_bytes`.
  void keep_for(std::function<std::vector<Version>()> snapshots, std::size_t most_bytes) {
    snapshots_ = std::move(snapshots);
    most_earlier_bytes_ = most_bytes;
  }
  /// Frees all those copies.
  void forget_earlier() {
    earlier_.clear();
    earlier_bytes_ = 0;
  }
  /// Frees the copies for versions that it no longer gives.
  void forget_unpinned();
  /// Copies one group of an item as it was at a version that its ring has reached, if that is known.
  [[nodiscard]] std::optional<ItemCopy> copy_at(ItemPlace place, Version version) const;

  /// Rises whenever an item gains or loses a group.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  using Items = std::unordered_map<RecordId, TrackedItem>;

  /// A section's groups of an item, as they were at a snapshot's version.
  struct Earlier {
    PackedRow values;
    GroupSet valid = 0;
  };

  /// Call before a section's groups of an item are changed, as of that version.
  void supersede(Items::iterator item, Section section, Version version);
  void changed(Items::iterator item);
  void store(TrackedItem& item);
  void apply_edits(Items::iterator item, Section section, GroupSet gained, std::span<const Edit> edits);
  /// Brings a copy from before the ring's tail to its head, if the item's log can.
  bool roll_by_log(ItemCopy& copy);
  void log(Version version, const Edit& edit);
  void erase_logs(RecordId id, GroupSet groups);
  void rebuild_filter();

  const Layout& layout_;
  const BySection<ReportRing>& rings_;
  Items items_;
  std::set<RecordId> lacking_;
  std::vector<ItemCopy> staged_;
  std::map<std::pair<RecordId, GroupIndex>, EditLog> logs_;
  std::size_t logged_bytes_ = 0;  ///< Of the edits in all of those.
  IdFilter filter_;
  std::size_t filtered_ = 0;  ///< The ids that it has been given, which include some that have gone.
  GroupSet groups_ = 0;
  BySection<Version> suspect_at_{};
  std::size_t value_bytes_ = 0;
  std::uint64_t generation_ = 0;
  std::function<std::vector<Version>()> snapshots_;
  std::map<std::tuple<Version, RecordId, Section>, Earlier> earlier_;
  std::size_t earlier_bytes_ = 0;
  std::size_t most_earlier_bytes_ = 0;
  Row row_;
};

}  // namespace kestrel::core
