// Gathers changes into pieces that are each small enough to decode in bounded memory.
#pragma once

#include <utility>

#include "format/report_codec/plain_piece.h"

namespace kestrel::report_codec {

/// Takes changes in the order in which they apply, each with the groups that feel it. It never parts the
/// edits of one record.
class PieceCutter {
 public:
  explicit PieceCutter(std::size_t most_plain_bytes) : most_bytes_(most_plain_bytes) {}

  void add(const RangeChange& change, GroupSet groups) {
    piece_for(record_id(change.page, 0), 2 * kMaxKeyBytes, groups).keys.range_changes.push_back(change);
  }
  void add_removal(RecordId id, GroupSet groups) {
    piece_for(id, sizeof id, groups).keys.removals.push_back(id);
  }
  void add(Listing listing, GroupSet groups) {
    std::size_t bytes = 0;
    for (const Value& value : listing.row) bytes += sizeof(Value) + ValueView::of(value).text().size();
    piece_for(listing.id, bytes, groups).keys.listings.push_back(std::move(listing));
  }
  /// Takes whole records of `list`, but only the cells whose field has a group in `groups_by_field`.
  void add(const CellList& list, std::span<const EditCell> cells, std::span<const GroupSet> groups_by_field) {
    const auto is_taken = [&](const EditCell& cell) { return groups_by_field[cell.field] != 0; };
    while (!(cells = {std::ranges::find_if(cells, is_taken), cells.end()}).empty())
      cells = cells.subspan(fill(piece_for(cells.front().id, 0, 0), list, cells, groups_by_field));
  }

  std::vector<PlainPiece> finish() && { return std::move(pieces_); }

 private:
  /// Returns how many cells it has passed. It copies each, and moves on only for those that are taken, since
  /// a branch would often be mispredicted.
  std::size_t fill(PlainPiece& piece, const CellList& list, std::span<const EditCell> cells,
                   std::span<const GroupSet> groups_by_field) {
    std::vector<EditCell>& taken = piece.edits.cells;
    if (taken.empty()) taken.reserve(std::min(list.cells.size(), most_bytes_ / sizeof(Value) + kMaxFields));
    EditCell* next = block_.data();
    std::size_t bytes = bytes_;
    GroupSet groups = 0;
    std::size_t at = 0;
    for (; at < cells.size() && (bytes < most_bytes_ || cells[at].id == cells[at - 1].id); ++at) {
      if (next == &block_.back())
        taken.insert(taken.end(), block_.data(), std::exchange(next, block_.data()));
      const GroupSet group = groups_by_field[cells[at].field];
      *next = cells[at];
      if (std::max(next->kind, next->old_kind) >= EditCell::Kind::kText && group != 0) [[unlikely]] {
        piece.edits.take_texts(*next, list);
        bytes += piece.edits.value_of(*next).text().size();
      }
      const auto count = static_cast<std::size_t>(group != 0);
      next += count;
      bytes += count * sizeof(Value);
      groups |= group;
    }
    taken.insert(taken.end(), block_.data(), next);
    bytes_ = bytes;
    piece.last = std::max(piece.last, taken.back().id);
    piece.groups |= groups;
    return at;
  }

  PlainPiece& piece_for(RecordId id, std::size_t bytes, GroupSet groups) {
    if (pieces_.empty() || bytes_ >= most_bytes_) {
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
  std::size_t bytes_ = 0;
  std::vector<PlainPiece> pieces_;
  std::array<EditCell, 128> block_;  ///< Those on their way to a piece.
};

}  // namespace kestrel::report_codec
