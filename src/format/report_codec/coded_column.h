// A column's cells, coded apart from the others so that threads can share the work, and then dealt into rows.
#pragma once

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

class CodedColumn {
 public:
  /// Takes the bits of the next cell, until end_cell().
  [[nodiscard]] bits::BitWriter& out() { return out_; }
  void end_cell() { cells_.push_back(out_.bit_count() << kLengthBits | kInStream); }
  /// Takes a whole cell of up to bits::kBitsAtOnce, which is quicker.
  void add_cell(std::uint64_t word, unsigned length) { cells_.push_back(word << kLengthBits | length); }
  void reserve(std::size_t cells) { cells_.reserve(cells); }

  /// Appends the next cell that has not been dealt.
  void deal(bits::BitWriter& rows) {
    const auto length = static_cast<unsigned>(cells_[dealt_] & kInStream);
    const std::uint64_t rest = cells_[dealt_++] >> kLengthBits;
    length == kInStream ? rows.append(out_, std::exchange(position_, rest), rest) : rows.bits(rest, length);
  }

 private:
  static constexpr unsigned kLengthBits = 64 - bits::kBitsAtOnce;
  static constexpr unsigned kInStream = (1U << kLengthBits) - 1;

  bits::BitWriter out_;
  std::vector<std::uint64_t>
      cells_;  ///< Each one's bits and their count, or its end in `out_` and kInStream.
  std::size_t dealt_ = 0;
  std::size_t position_ = 0;
};

}  // namespace kestrel::report_codec
