// A column's cells, coded apart from the others so that threads can share the work, and then dealt into rows.
#pragma once

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

class CodedColumn {
 public:
  /// Takes the bits of the next cell, until end_cell().
  [[nodiscard]] bits::BitWriter& out() { return out_; }
  void end_cell() { ends_.push_back(static_cast<std::uint32_t>(out_.bit_count())); }
  void reserve(std::size_t cells) { ends_.reserve(cells); }

  /// Appends the next cell that has not been dealt.
  void deal(bits::BitWriter& rows) {
    const std::size_t end = ends_[dealt_++];
    rows.append(out_, std::exchange(position_, end), end);
  }

 private:
  bits::BitWriter out_;
  std::vector<std::uint32_t> ends_;
  std::size_t dealt_ = 0;
  std::size_t position_ = 0;
};

}  // namespace kestrel::report_codec
