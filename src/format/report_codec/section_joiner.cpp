#include "format/report_codec/section_joiner.h"

#include <iterator>

namespace kestrel::report_codec {
namespace {

template <typename Item>
std::vector<Item> gather(std::vector<PlainPiece>& pieces, std::vector<Item> Changes::*member) {
  if (pieces.size() == 1) return std::move(pieces.front().keys.*member);
  std::vector<Item> all;
  for (PlainPiece& piece : pieces) std::ranges::move(piece.keys.*member, std::back_inserter(all));
  return all;
}

void require_in_order(bool holds) {
  if (!holds) throw FormatError("a report's pieces are out of order");
}

template <typename Items, typename Order>
void require_ascending(const Items& items, Order order) {
  require_in_order(std::ranges::adjacent_find(items, std::ranges::greater_equal(), order) == items.end());
}

/// Moves the edits that stand for the rest of a listing into its row.
void complete_listings(std::vector<Listing>& listings, CellList& edits) {
  std::vector<EditCell>& cells = edits.cells;
  if (cells.empty()) return;
  bool moved = false;
  for (auto listing = std::ranges::lower_bound(listings, cells.front().id, {}, &Listing::id);
       listing != listings.end() && listing->id <= cells.back().id; ++listing) {
    for (EditCell& cell : std::ranges::equal_range(cells, listing->id, {}, &EditCell::id)) {
      if (cell.is_relative()) throw FormatError("a listing has a difference");
      if (listing->row.size() <= cell.field) listing->row.resize(cell.field + 1U);
      edits.value_of(cell).copy_to(listing->row[std::exchange(cell.field, kEveryField)] = {});
      moved = true;
    }
  }
  if (moved) std::erase_if(cells, [](const EditCell& cell) { return cell.field == kEveryField; });
}

/// Consecutive edits of one section, which may lie in several pieces.
class EditRun {
 public:
  struct Part {
    const CellList* list = nullptr;
    const EditCell* next = nullptr;
    const EditCell* end = nullptr;
  };

  /// Those from the id `first` up to `end`.
  EditRun(const std::vector<PlainPiece>& pieces, std::uint64_t first, std::uint64_t end) {
    for (const PlainPiece& piece : pieces) {
      const std::vector<EditCell>& cells = piece.edits.cells;
      if (cells.empty() || cells.back().id < first || cells.front().id >= end) continue;
      const auto at = [&](std::uint64_t id) {
        return std::to_address(std::ranges::lower_bound(cells, id, {}, &EditCell::id));
      };
      const Part& part = parts_.emplace_back(Part{&piece.edits, at(first), at(end)});
      size_ += static_cast<std::size_t>(part.end - part.next);
    }
    std::ranges::reverse(parts_);
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  /// The first that has cells left, if any has.
  Part* part() {
    while (!parts_.empty() && parts_.back().next == parts_.back().end) parts_.pop_back();
    return parts_.empty() ? nullptr : &parts_.back();
  }

 private:
  std::vector<Part> parts_;  ///< The last comes first.
  std::size_t size_ = 0;
};

/// Merges until either part ends, with no branch on which comes next. Returns the end of what it wrote.
EditCell* merge_parts(EditRun::Part& first, EditRun::Part& other, CellList& merged, EditCell* out) {
  const EditCell* left = first.next;
  const EditCell* right = other.next;
  const EditCell* const left_end = first.end;
  const EditCell* const right_end = other.end;
  bool repeats = false;
  for (; left != left_end && right != right_end; ++out) {
    const std::uint64_t left_order = left->order();
    const std::uint64_t right_order = right->order();
    repeats |= left_order == right_order;
    const auto from_other = static_cast<std::size_t>(right_order < left_order);
    *out = *std::array{left, right}[from_other];
    left += 1 - from_other;
    right += from_other;
    if (out->has_text()) [[unlikely]]
      merged.take_texts(*out, *(from_other != 0 ? other : first).list);
  }
  require_in_order(!repeats);
  first.next = left;
  other.next = right;
  return out;
}

void merge_runs(EditRun first, EditRun other, CellList& merged) {
  const std::size_t count = first.size() + other.size();
  // What a far larger version has left is given up.
  if (merged.cells.capacity() > 4 * count + 4096 || merged.characters.capacity() > 4096) merged = {};
  merged.characters.clear();
  merged.cells.resize(count);
  EditCell* out = merged.cells.data();
  while (first.part() != nullptr && other.part() != nullptr)
    out = merge_parts(*first.part(), *other.part(), merged, out);
  for (EditRun* rest : {&first, &other}) {
    for (EditRun::Part* part = nullptr; (part = rest->part()) != nullptr; part->next = part->end) {
      for (const EditCell& cell : std::span(part->next, part->end))
        merged.take_texts(*out++ = cell, *part->list);
    }
  }
}

/// The first id of each page in which a piece's edits begin.
std::vector<std::uint64_t> starts_of(const std::vector<PlainPiece>& pieces) {
  std::vector<std::uint64_t> starts;
  const EditCell* last = nullptr;
  for (const PlainPiece& piece : pieces) {
    const std::vector<EditCell>& cells = piece.edits.cells;
    if (cells.empty()) continue;
    require_in_order(last == nullptr || last->order() < cells.front().order());
    const RecordId start = record_id(page_of(cells.front().id), 0);
    if (starts.empty() || start != starts.back()) starts.push_back(start);
    last = &cells.back();
  }
  return starts;
}

void merge_edits(const BySection<std::vector<PlainPiece>>& pieces, std::vector<CellList>& runs,
                 const ForEach& for_each) {
  std::vector<std::uint64_t> bounds =
      std::ranges::max({starts_of(pieces[kFirstSection]), starts_of(pieces[kOtherSection])}, {},
                       &std::vector<std::uint64_t>::size);
  runs.resize(bounds.size());
  if (runs.empty()) return;
  bounds.front() = 0;
  bounds.push_back(UINT64_MAX);
  std::size_t count = 0;
  for (const std::vector<PlainPiece>& section : pieces) {
    for (const PlainPiece& piece : section) count += piece.edits.cells.size();
  }
  share_out(for_each, count / kUsualEditsInRecord, runs.size(), [&](std::size_t at) {
    merge_runs({pieces[kFirstSection], bounds[at], bounds[at + 1]},
               {pieces[kOtherSection], bounds[at], bounds[at + 1]}, runs[at]);
  });
}

}  // namespace

void join_sections(BySection<std::vector<PlainPiece>> pieces, FlatChanges& changes, const ForEach& for_each) {
  // The other section only repeats the range changes and the removals.
  changes.keys = {gather(pieces[kFirstSection], &Changes::range_changes),
                  gather(pieces[kFirstSection], &Changes::removals),
                  gather(pieces[kFirstSection], &Changes::listings)};
  changes.removed.clear();
  require_ascending(changes.keys.range_changes, &RangeChange::page);
  require_ascending(changes.keys.removals, std::identity());
  require_ascending(changes.keys.listings, &Listing::id);
  for (PlainPiece& piece : pieces[kOtherSection]) complete_listings(changes.keys.listings, piece.edits);
  merge_edits(pieces, changes.runs, for_each);
}

}  // namespace kestrel::report_codec
