// The pieces of one unfinished file, on disk in the order of their arrival. Failures throw std::system_error.
#pragma once

#include <bitset>
#include <filesystem>

#include "format/files/pieces.h"

namespace kestrel::inbox {

/// It never syncs, since what a power cut takes will air again.
class PieceLog {
 public:
  /// Makes the file, or takes it up as far as it is undamaged.
  PieceLog(std::filesystem::path path, const files::Cut& cut);
  /// The size of that file once it has every piece that it needs.
  static std::uint64_t full_bytes(const files::Cut& cut);

  [[nodiscard]] bool wants(const files::Piece& piece) const;
  /// It must want it.
  void add(const files::Piece& piece);
  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] bool is_full() const { return count_ == cut_.all_needed(); }
  /// It must be full. Writes the first `size` bytes of the blocks to `target`, and syncs that.
  void solve(const std::filesystem::path& target, std::uint64_t size) const;

 private:
  struct Block {
    std::bitset<files::kPiecesOfBlock> numbers;
    std::vector<std::uint32_t> places;
  };

  void note(const files::Piece& piece);

  std::filesystem::path path_;
  files::Cut cut_;
  std::vector<Block> blocks_;
  std::uint32_t count_ = 0;
};

}  // namespace kestrel::inbox
