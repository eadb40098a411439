// Works out what one pinned read's records were at its mark.
#pragma once

#include "terminal/replica.h"

namespace kestrel {

/// Each group of a record comes from an airing of its page and the differences beside it, or from the cache
/// if a window shows that the page has not changed since the mark.
class PinnedRows {
 public:
  /// `entries` must outlive this.
  PinnedRows(Version mark, const std::vector<TrackedRecords::Entry*>& entries);

  /// Captures the records that are in hand at the terminal's `version`.
  void capture(GroupSet groups, Version version);
  /// Throws FormatError.
  void take(Replica& replica, const HistoryFrame& frame, const PageFrame& page);
  void take(const Layout& layout, const WindowFrame& frame);

  [[nodiscard]] std::size_t rows_settled() const { return settled_; }
  /// Null if the key was absent.
  [[nodiscard]] const PackedRow* values(const std::string& key) const;
  [[nodiscard]] bool complete() const { return settled_ == rows_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  struct Pinned {
    const Tracked* source = nullptr;
    std::optional<PackedRow> values;
    PackedRow at_capture;
    RecordId id = 0;
    Version captured = 0;  ///< Zero until it is.
    Version located = 0;   ///< When `id` was learned. Zero until it is.
    bool listed = false;
    GroupSet undone = 0;
    bool settled = false;
  };
  void settle(Pinned& row);

  void take_keys(const HistoryFrame& frame, const KeyRange& range);
  void note_undone(Pinned& row, GroupIndex group);

  Version mark_;
  GroupSet groups_ = 0;
  std::multimap<PageNumber, Pinned*> by_page_;
  std::map<std::string_view, Pinned> rows_;
  std::size_t settled_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel
