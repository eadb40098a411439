// The records that reads want, decoded and kept current one by one, whether or not their pages are kept.
#pragma once

#include <map>
#include <unordered_map>

#include "format/report_codec/edit_log.h"

namespace kestrel::core {

/// A record's values, packed. A Row would take several times the memory.
class PackedRow {
 public:
  void pack(const Row& row);
  /// Gives `row` exactly `fields` values.
  void unpack(Row& row, std::size_t fields) const;
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_.capacity(); }

 private:
  Bytes bytes_;
};

struct Tracked {
  enum class State : std::uint8_t { kUnknown, kAbsent, kListed };

  /// Whether an answer can be given for these groups.
  [[nodiscard]] bool has(GroupSet groups) const {
    return state == State::kAbsent || (state == State::kListed && (groups & ~valid) == 0);
  }
  [[nodiscard]] GroupSet missing() const { return state == State::kListed ? wanted & ~valid : 0; }

  PackedRow values;
  GroupSet wanted = 0;
  GroupSet valid = 0;
  std::uint64_t released = 0;  ///< Orders the records that no read holds.
  RecordId id = 0;
  std::uint32_t readers = 0;
  State state = State::kUnknown;
};

class TrackedRecords {
 public:
  using Entry = std::pair<const std::string, Tracked>;
  /// Roughly what a record costs before its key and values.
  static constexpr std::size_t kEntryBytes = 200;

  explicit TrackedRecords(const Layout& layout) : layout_(layout) {}

  /// The entry stays where it is until it is released.
  Entry& acquire(const std::string& key, GroupSet groups);
  /// A record that no read holds is still kept current, until shed().
  void release(Entry& entry);
  /// Forgets the longest-released records until those left take at most `bytes` in all, or none is released.
  /// Unless `bytes` is zero, it leaves them while they are under a thirty-second of all records.
  void shed(std::size_t bytes);

  void apply(const Changes& changes);
  /// After a gap.
  void forget_values();

  /// These two record what is true at the terminal's version.
  void resolve(Entry& entry, std::optional<RecordId> id);
  void fill(Entry& entry, GroupSet groups, const Row& row);

  /// Lists the records of a page that lack `group`, by slot.
  void lacking(GroupIndex group, PageNumber page, std::vector<Entry*>& found) const;
  /// Whether there are any. Every page that airs asks this.
  [[nodiscard]] bool any_lacking(GroupIndex group, PageNumber page);
  /// Lists the keys in a range whose ids are not known.
  void unresolved(const KeyRange& range, std::vector<Entry*>& found);
  [[nodiscard]] Entry* find(std::string_view key);
  [[nodiscard]] Entry* find(RecordId id) const;
  [[nodiscard]] bool any_unresolved() const { return by_key_.size() > resolved_; }
  [[nodiscard]] auto begin() { return by_key_.begin(); }
  [[nodiscard]] auto end() { return by_key_.end(); }

  /// Rises whenever a record gains or loses a group or its id.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  void unresolve(Entry& entry);
  template <typename Visit>
  void each_on_page(PageNumber page, const Visit& visit) const;
  void store(Tracked& record, const Row& row);
  void apply_edits(Entry& entry, std::span<const Edit> edits);

  const Layout& layout_;
  std::map<std::string, Tracked, std::less<>> by_key_;
  std::unordered_map<RecordId, Entry*> by_id_;
  /// By page: a bit for each slot in `by_id_`, modulo 64. It spares most changes a search.
  std::vector<std::uint64_t> on_page_;
  std::vector<bool> may_lack_;  ///< By page: false only if none of its records lacks a group.
  std::size_t resolved_ = 0;
  std::size_t released_ = 0;
  std::size_t bytes_ = 0;
  std::uint64_t generation_ = 1;
  std::uint64_t releases_ = 0;
  Row row_;
};

}  // namespace kestrel::core
