#include "format/report_codec/section_joiner.h"

#include <iterator>
#include <memory>

namespace kestrel::report_codec {
namespace {

template <typename Item>
std::vector<Item> gather(std::vector<Changes>& pieces, std::vector<Item> Changes::*member) {
  if (pieces.size() == 1) return std::move(pieces.front().*member);
  std::vector<Item> all;
  for (Changes& piece : pieces) std::ranges::move(piece.*member, std::back_inserter(all));
  return all;
}

template <typename Items, typename Order>
void require_ascending(const Items& items, Order order) {
  if (std::ranges::adjacent_find(items, std::ranges::greater_equal(), order) != items.end())
    throw FormatError("a report's pieces are out of order");
}

std::pair<RecordId, FieldIndex> place_of(const Edit& edit) { return {edit.id, edit.field}; }

/// Moves the edits that stand for the rest of a listing into its row.
void complete_listings(std::vector<Listing>& listings, std::vector<Edit>& edits) {
  if (edits.empty()) return;
  bool moved = false;
  for (auto listing = std::ranges::lower_bound(listings, edits.front().id, {}, &Listing::id);
       listing != listings.end() && listing->id <= edits.back().id; ++listing) {
    for (Edit& edit : std::ranges::equal_range(edits, listing->id, {}, &Edit::id)) {
      if (edit.relative) throw FormatError("a listing has a difference");
      if (listing->row.size() <= edit.field) listing->row.resize(edit.field + 1U);
      listing->row[std::exchange(edit.field, kEveryField)] = std::move(edit.value);
      moved = true;
    }
  }
  if (moved) std::erase_if(edits, [](const Edit& edit) { return edit.field == kEveryField; });
}

/// Never empty. The thread that merges the last of a piece frees it.
using PieceEdits = std::shared_ptr<std::vector<Edit>>;

std::vector<PieceEdits> take_edits(std::vector<Changes>& pieces) {
  std::vector<PieceEdits> taken;
  for (Changes& piece : pieces) {
    if (!piece.edits.empty()) taken.push_back(std::make_shared<std::vector<Edit>>(std::move(piece.edits)));
  }
  return taken;
}

/// Consecutive edits of one section, which may lie in several pieces.
class EditRun {
 public:
  /// Those from the id `first` up to `end`.
  EditRun(const std::vector<PieceEdits>& pieces, std::uint64_t first, std::uint64_t end) {
    for (const PieceEdits& piece : pieces) {
      if (piece->back().id < first || piece->front().id >= end) continue;
      held_.push_back(piece);
      const auto at = [&](std::uint64_t id) { return std::ranges::lower_bound(*piece, id, {}, &Edit::id); };
      if (at(first) != at(end)) size_ += spans_.emplace_back(at(first), at(end)).size();
    }
    std::ranges::reverse(spans_);
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] const Edit& front() const { return spans_.back().front(); }
  Edit&& take() {
    Edit& edit = spans_.back().front();
    spans_.back() = spans_.back().subspan(1);
    if (spans_.back().empty()) spans_.pop_back();
    --size_;
    return std::move(edit);
  }

 private:
  std::vector<PieceEdits> held_;
  std::vector<std::span<Edit>> spans_;  ///< The last comes first.
  std::size_t size_ = 0;
};

/// The id with which each piece's edits begin.
std::vector<std::uint64_t> starts_of(const std::vector<PieceEdits>& pieces) {
  std::vector<std::uint64_t> starts;
  const Edit* last = nullptr;
  for (const PieceEdits& piece : pieces) {
    if (last != nullptr)
      require_ascending(std::array{place_of(*last), place_of(piece->front())}, std::identity());
    starts.push_back(piece->front().id);
    last = &piece->back();
  }
  return starts;
}

void merge_edits(BySection<std::vector<PieceEdits>> pieces, std::vector<Edit>& merged,
                 const ForEach& for_each) {
  std::vector<std::uint64_t> bounds =
      std::ranges::max({starts_of(pieces[kFirstSection]), starts_of(pieces[kOtherSection]), {0}}, {},
                       &std::vector<std::uint64_t>::size);
  bounds.front() = 0;
  bounds.push_back(UINT64_MAX);
  struct Share {
    EditRun first;
    EditRun other;
    std::size_t at;
  };
  std::vector<Share> shares;
  std::size_t count = 0;
  for (std::size_t end = 1; end < bounds.size(); ++end) {
    shares.push_back({{pieces[kFirstSection], bounds[end - 1], bounds[end]},
                      {pieces[kOtherSection], bounds[end - 1], bounds[end]},
                      count});
    count += shares.back().first.size() + shares.back().other.size();
  }
  pieces = {};
  merged.resize(count);
  share_out(for_each, count / kUsualEditsInRecord, shares.size(), [&](std::size_t index) {
    auto [first, other, at] = std::move(shares[index]);
    const std::size_t begin = at;
    while (first.size() + other.size() > 0) {
      const bool from_first =
          other.size() == 0 || (first.size() > 0 && place_of(first.front()) < place_of(other.front()));
      merged[at++] = (from_first ? first : other).take();
    }
    require_ascending(std::span(merged).first(at).subspan(begin), place_of);
  });
}

}  // namespace

void check_order(const Changes& piece) { require_ascending(piece.edits, place_of); }

void join_sections(BySection<std::vector<Changes>> pieces, Changes& changes, const ForEach& for_each) {
  // The other section only repeats the range changes and the removals.
  changes.range_changes = gather(pieces[kFirstSection], &Changes::range_changes);
  changes.removals = gather(pieces[kFirstSection], &Changes::removals);
  changes.listings = gather(pieces[kFirstSection], &Changes::listings);
  require_ascending(changes.range_changes, &RangeChange::page);
  require_ascending(changes.removals, std::identity());
  require_ascending(changes.listings, &Listing::id);

  for (Changes& piece : pieces[kOtherSection]) complete_listings(changes.listings, piece.edits);
  merge_edits({take_edits(pieces[kFirstSection]), take_edits(pieces[kOtherSection])}, changes.edits,
              for_each);
}

}  // namespace kestrel::report_codec
