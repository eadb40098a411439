#include "server/store/split.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/record/limits.h"

namespace kestrel::store {
namespace {

/// A page that overflows is where keys come, so its pieces are left with more room than a loaded page.
constexpr std::size_t kSlotsAfterSplit = 160;

/// The piece that holds every resident key, if one page can, so that nothing moves.
std::optional<Piece> around_residents(const std::vector<bool>& resident, bool ascending,
                                      std::size_t least_piece) {
  const std::size_t count = resident.size();
  Piece piece;
  if (const auto first = std::ranges::find(resident, true); first != resident.end()) {
    piece.begin = first - resident.begin();
    piece.end = resident.rend() - std::find(resident.rbegin(), resident.rend(), true);
  }
  if (piece.begin < least_piece) piece.begin = 0;
  piece.end = std::min(
      count, std::max(piece.end, piece.begin + (ascending ? kLoadedSlotsPerPage : kSlotsAfterSplit)));
  if (!ascending && count - piece.end < least_piece) piece.end = count;
  if (piece.end - piece.begin > kSlotsPerPage) return std::nullopt;
  return piece;
}

/// The piece of this size with the most resident keys, among those that leave no sliver beside them.
Piece most_resident(const std::vector<bool>& resident, std::size_t size, std::size_t least_piece) {
  std::vector<std::size_t> before(resident.size() + 1);
  std::inclusive_scan(resident.begin(), resident.end(), before.begin() + 1, std::plus<>(), std::size_t{0});
  const auto residents = [&before](Piece piece) { return before[piece.end] - before[piece.begin]; };
  Piece best{0, size};
  for (Piece piece{least_piece, least_piece + size}; piece.end <= resident.size();
       ++piece.begin, ++piece.end) {
    const std::size_t above = resident.size() - piece.end;
    if ((above == 0 || above >= least_piece) && residents(piece) > residents(best)) best = piece;
  }
  return best;
}

void cut_evenly(Piece whole, std::vector<Piece>& pieces) {
  const std::size_t size = whole.end - whole.begin;
  const std::size_t count = (size + kLoadedSlotsPerPage - 1) / kLoadedSlotsPerPage;
  for (std::size_t index = 0; index < count; ++index) {
    pieces.push_back({whole.begin + size * index / count, whole.begin + size * (index + 1) / count});
  }
}

/// The last piece may be small, since the keys still to come will fill it.
void cut_from_below(Piece whole, std::vector<Piece>& pieces) {
  for (std::size_t begin = whole.begin; begin < whole.end; begin += kLoadedSlotsPerPage) {
    pieces.push_back({begin, std::min(whole.end, begin + kLoadedSlotsPerPage)});
  }
}

}  // namespace

Split choose_split(const std::vector<bool>& resident, bool ascending, std::size_t movable) {
  const bool is_load = resident.size() >= 2 * kLoadedSlotsPerPage;
  movable = std::min(movable, kSlotsPerPage - (is_load ? kLoadedSlotsPerPage : kSlotsAfterSplit));
  const std::size_t least_piece = (movable + 1) / 2;
  const auto unmoved = around_residents(resident, ascending, least_piece);
  Split split{unmoved ? *unmoved : most_resident(resident, kSlotsPerPage - movable, least_piece)};
  cut_evenly({0, split.kept.begin}, split.opened);
  (ascending ? cut_from_below : cut_evenly)({split.kept.end, resident.size()}, split.opened);
  return split;
}

}  // namespace kestrel::store
