// Works out what one pinned read's records were at its mark.
#pragma once

#include "format/wire/frames.h"
#include "terminal/core/tracked_records.h"

namespace kestrel::core {

/// Each record is captured at some version since the mark. Any history frame from then or later names every
/// field that may differ, with its value at the mark. So gaps between the two do no harm.
class PinnedRows {
 public:
  /// `entries` must outlive this.
  PinnedRows(Version mark, const std::vector<TrackedRecords::Entry*>& entries);

  /// Captures the records that are in hand at the terminal's `version`.
  void capture(GroupSet groups, Version version);
  /// Throws FormatError.
  void take(const Schema& schema, const wire::HistoryFrame& frame);

  [[nodiscard]] std::size_t rows_settled() const { return settled_; }
  /// Null if the key was absent.
  [[nodiscard]] const PackedRow* values(const std::string& key) const;
  [[nodiscard]] bool complete() const { return settled_ == rows_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  struct Pinned {
    const Tracked* source = nullptr;
    std::optional<PackedRow> values;
    RecordId id = 0;
    Version captured = 0;  ///< Zero until it is.
    bool settled = false;
  };
  void settle(Pinned& row);

  Version mark_;
  std::map<std::string_view, Pinned> rows_;
  std::size_t settled_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::core
