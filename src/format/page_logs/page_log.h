// The changes to one group of one page, as runs of bytes that lie in several places.
#pragma once

#include "format/report_codec/edit_log.h"

namespace kestrel::page_logs {

/// Anchors are whole multiples of two to this power, so that one takes four bytes.
inline constexpr unsigned kAnchorShift = 32;
using Anchor = std::int32_t;

constexpr report_codec::LogBasis log_basis(Anchor anchor, FieldIndex first_field) {
  return {std::int64_t{anchor} << kAnchorShift, first_field};
}

struct LogPiece {
  ByteView edits;
  Anchor anchor = 0;
};

/// It points into the logs that gave it, and is good until they change.
struct PageLog {
  /// Visits each edit in order, with its slot as its id. Throws FormatError.
  template <typename Visit>
  void each_edit(const Visit& visit) const {
    Edit edit;
    for (const LogPiece& piece : pieces) {
      for (report_codec::EditLogReader in(piece.edits, log_basis(piece.anchor, first_field), 0);
           in.next(edit);)
        visit(edit);
    }
  }

  /// These two append the whole log to `out`, under one anchor. Merging leaves at most one edit for each
  /// field of each slot. Throws FormatError.
  void join(Anchor anchor, Bytes& out) const;
  void merge(Anchor anchor, Bytes& out) const;

  FieldIndex first_field = 0;
  std::vector<LogPiece> pieces;
};

}  // namespace kestrel::page_logs
