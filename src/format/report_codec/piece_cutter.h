// Gathers changes into pieces that are each small enough to decode in bounded memory.
#pragma once

#include "base/record/layout.h"
#include "base/record/value_view.h"

namespace kestrel::report_codec {

struct PlainPiece {
  Changes changes;
  std::vector<Value> previous;  ///< For each edit, the value that it may air relative to, if any.
  RecordId first = UINT32_MAX;
  RecordId last = 0;
  GroupSet groups = 0;
};

/// Takes changes in the order in which they apply, each with the groups that feel it. It never parts the
/// edits of one record.
class PieceCutter {
 public:
  explicit PieceCutter(std::size_t most_plain_bytes) : most_bytes_(most_plain_bytes) {}

  void add(const RangeChange& change, GroupSet groups) {
    piece_for(record_id(change.page, 0), 2 * kMaxKeyBytes, groups).changes.range_changes.push_back(change);
  }
  void add_removal(RecordId id, GroupSet groups) {
    piece_for(id, sizeof id, groups).changes.removals.push_back(id);
  }
  void add(Listing listing, GroupSet groups) {
    std::size_t bytes = 0;
    for (const Value& value : listing.row) bytes += plain_bytes(value);
    piece_for(listing.id, bytes, groups).changes.listings.push_back(std::move(listing));
  }
  void add(const Edit& edit, const Value& previous, GroupSet groups) {
    const bool goes_on = !pieces_.empty() && !pieces_.back().changes.edits.empty() &&
                         pieces_.back().changes.edits.back().id == edit.id;
    PlainPiece& piece = piece_for(edit.id, plain_bytes(edit.value), groups, goes_on);
    if (piece.previous.empty()) {
      piece.previous.reserve(std::min(most_edits_, most_bytes_ / sizeof(Value) + kMaxFields));
      piece.changes.edits.reserve(piece.previous.capacity());
    }
    // Copying a variant takes a call, where this takes a few instructions.
    Edit& copy = piece.changes.edits.emplace_back();
    std::tie(copy.id, copy.field, copy.relative) = std::tie(edit.id, edit.field, edit.relative);
    ValueView::of(edit.value).copy_to(copy.value);
    ValueView::of(previous).copy_to(piece.previous.emplace_back());
  }
  /// A hint, which saves the pieces from growing.
  void expect_edits(std::size_t most) { most_edits_ = most; }

  std::vector<PlainPiece> finish() && { return std::move(pieces_); }

 private:
  static std::size_t plain_bytes(const Value& value) {
    const auto* text = std::get_if<std::string>(&value);
    return sizeof(Value) + (text != nullptr ? text->size() : 0);
  }

  PlainPiece& piece_for(RecordId id, std::size_t bytes, GroupSet groups, bool goes_on = false) {
    if (pieces_.empty() || (bytes_ >= most_bytes_ && !goes_on)) {
      pieces_.emplace_back();
      bytes_ = 0;
    }
    bytes_ += bytes;
    PlainPiece& piece = pieces_.back();
    piece.first = std::min(piece.first, id);
    piece.last = std::max(piece.last, id);
    piece.groups |= groups;
    return piece;
  }

  std::size_t most_bytes_;
  std::size_t most_edits_ = 0;
  std::size_t bytes_ = 0;
  std::vector<PlainPiece> pieces_;
};

}  // namespace kestrel::report_codec
