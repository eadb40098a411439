// The last rows of a stream, over which its sums are made.
#pragma once

#include <deque>

#include "base/record/bytes.h"

namespace kestrel::broadcast {

/// Rows lie side by side in blocks, so finding an old one costs no miss of the processor's cache.
class RowWindow {
 public:
  explicit RowWindow(std::size_t row_bytes) : row_bytes_(row_bytes) {}

  [[nodiscard]] std::size_t size() const { return end_ - first_; }
  /// The newest has the age 1.
  [[nodiscard]] std::span<std::uint8_t> row_of_age(std::size_t age) { return row_at(blocks_, end_ - age); }
  [[nodiscard]] ByteView row_of_age(std::size_t age) const { return row_at(blocks_, end_ - age); }

  /// Gives the new row, which is all `filler`.
  std::span<std::uint8_t> add(std::uint8_t filler) {
    if (end_++ % kRowsInBlock == 0) blocks_.emplace_back(kRowsInBlock * row_bytes_, filler);
    return row_of_age(1);
  }

  void keep_newest(std::size_t rows) {
    for (first_ = end_ - std::min(rows, size()); first_ >= kRowsInBlock; blocks_.pop_front()) {
      first_ -= kRowsInBlock;
      end_ -= kRowsInBlock;
    }
  }

 private:
  static constexpr std::size_t kRowsInBlock = 64;

  template <typename Blocks>
  auto row_at(Blocks& blocks, std::size_t place) const -> decltype(std::span(blocks.front())) {
    return std::span(blocks[place / kRowsInBlock]).subspan(place % kRowsInBlock * row_bytes_, row_bytes_);
  }

  std::size_t row_bytes_;
  std::deque<Bytes> blocks_;
  std::size_t first_ = 0;  ///< These count rows from the start of the first block.
  std::size_t end_ = 0;
};

}  // namespace kestrel::broadcast
