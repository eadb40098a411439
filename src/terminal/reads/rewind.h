// Takes what is known at a later version back to a snapshot's, by undoing the ring's differences and masks,
// and with the old values of its other edits.
#pragma once

#include <map>

#include "format/report_codec/undo_codec.h"
#include "terminal/cache/old_values.h"
#include "terminal/cache/page_lookup.h"

namespace kestrel::core {

/// One item's way back. It accounts for the versions since the snapshot in order: from the ring where that
/// has them, and otherwise from complete old values. A relative edit in the ring can be undone. Any other
/// needs the value that it replaced, so old values that were lost matter only if the item had such an edit in
/// their version.
class ItemRewind {
 public:
  /// What there is to go by.
  struct Sources {
    Coverage old_values;
    Coverage complete;  ///< Only these can stand in for reports.
    Version ring_tail = 0;
  };

  ItemRewind(Version snapshot, std::size_t fields) : known_(snapshot), fields_(fields) {}

  /// Every edit up to this version has been accounted for.
  [[nodiscard]] Version known() const { return known_; }
  /// Whether the edits of later versions may matter.
  [[nodiscard]] bool wants_more() const { return known_ < captured_ && !all_replaced(); }
  /// Takes the item's next edit from the ring. `place` is its field's in the group.
  void follow(Version version, const Edit& edit, std::size_t place);
  /// Says that the ring has given every edit up to this version.
  void followed_to(Version version);

  /// Gives its values at a version that is no earlier than known().
  void capture(std::vector<Value> values, Version version);

  /// Visits each run of versions, as after and through, whose old values it needs and which are in hand.
  void each_wanted(const Sources& sources, const std::function<void(Version, Version)>& visit) const;
  /// Takes the old values of those versions, in any order. It passes over any others.
  void take_old_value(const Sources& sources, Version version, std::size_t place, const Value& value);
  /// Says that it has been given them all.
  void took_old_values(const Sources& sources);
  /// The first version whose old values it is waiting for, if it is.
  [[nodiscard]] std::optional<Version> awaited(Version ring_tail) const;

  [[nodiscard]] bool done() const { return !wants_more() && !awaited(0); }
  [[nodiscard]] bool used_history() const { return used_history_; }
  /// What the edits that it will undo take.
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }
  /// Once it is done. Throws FormatError.
  [[nodiscard]] std::vector<Value> values() &&;

 private:
  struct FieldRewind {
    /// As captured, or else as it was just before `replaced_at`.
    Value value;
    std::vector<Value> undoing;        ///< Relative edits that lead from that to the snapshot, last first.
    Version replaced_at = UINT64_MAX;  ///< The first version whose edit cannot be undone.
    bool awaited = false;              ///< That version's old values have not come.
    /// They must name the field. Those of an emptied slot leave out the fields that had no value.
    bool unnamed = false;

    [[nodiscard]] bool is_replaced() const { return replaced_at != UINT64_MAX; }
    [[nodiscard]] bool can_be_given(const Coverage& coverage) const {
      return awaited && coverage.reach(replaced_at - 1) >= replaced_at;
    }
  };

  [[nodiscard]] bool all_replaced() const { return std::ranges::all_of(fields_, &FieldRewind::is_replaced); }
  /// How far old values can account for the versions that the ring lacks.
  [[nodiscard]] Version bridged_to(const Sources& sources) const;
  void undo_later(FieldRewind& field, const Value& change);

  Version known_;
  Version captured_ = UINT64_MAX;
  std::vector<FieldRewind> fields_;
  std::size_t memory_bytes_ = 0;
  bool used_history_ = false;
};

/// Where some keys were at the snapshot.
class KeyRewind {
 public:
  using Wanted = std::function<bool(std::string_view key)>;
  KeyRewind(Version snapshot, Wanted wanted)
      : followed_(snapshot), heard_(snapshot), wanted_(std::move(wanted)) {}

  /// Call with the first section's ring before its tail moves on.
  void follow(const ReportRing& ring);
  /// Throws FormatError.
  void hear(const Schema& schema, const OldValues& old_values);

  /// Whether the ring shows that a key which was at `id` at a later version was there at the snapshot too.
  /// `page` is the one whose range then held the key, if that is known.
  [[nodiscard]] bool unmoved(std::string_view key, std::optional<RecordId> id, std::optional<PageNumber> page,
                             Version version) const;
  /// No key came or went in the stretch that a scan read at `version` between the one returned and that. Zero
  /// says that none has since the snapshot.
  [[nodiscard]] Version last_move(const KeyScan& scan, const std::string& lower, Version version) const;
  /// The first version whose old keys have not been heard.
  [[nodiscard]] Version awaited() const { return heard_ + 1; }
  /// Visits each key that came, went or moved up to a version before awaited(), with its id at the snapshot.
  void each_moved(Version version,
                  const std::function<void(const std::string&, std::optional<RecordId>)>& visit) const;
  /// The same for one key, given its id at that version.
  [[nodiscard]] std::optional<RecordId> earlier_id(std::string_view key, std::optional<RecordId> id,
                                                   Version version) const;

 private:
  struct Happenings {
    Version first = 0;
    Version last = 0;
  };

  void note(Version version, const Changes& changes);
  /// Whether no key in a page's range, as that was at `version`, can have been removed since the snapshot.
  [[nodiscard]] bool lost_no_key(std::optional<PageNumber> page, Version version) const;

  Version followed_;
  Version heard_;
  Wanted wanted_;
  Version first_removal_ = UINT64_MAX;
  std::map<PageNumber, Happenings> losses_;  ///< When each page lost a key or changed its range.
  std::map<std::string, Happenings, std::less<>> listings_;
  std::map<std::string, std::pair<Version, std::optional<RecordId>>, std::less<>> first_moves_;
};

}  // namespace kestrel::core
