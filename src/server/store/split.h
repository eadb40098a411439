// Where to cut a page that has too many keys.
#pragma once

#include <cstddef>
#include <vector>

namespace kestrel::store {

/// Positions in key order, from `begin` up to but not including `end`.
struct Piece {
  std::size_t begin = 0;
  std::size_t end = 0;

  bool operator==(const Piece&) const = default;
};

struct Split {
  Piece kept;                 ///< What the page keeps.
  std::vector<Piece> opened;  ///< What each fresh page takes, in order.
};

/// `resident` says of each key, in order, whether it is already in the page: only those cost air to move.
/// `ascending` expects more keys above these. `movable` is about how many keys a split may move beyond those
/// that must.
Split choose_split(const std::vector<bool>& resident, bool ascending, std::size_t movable);

}  // namespace kestrel::store
