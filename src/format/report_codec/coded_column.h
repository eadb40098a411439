// A column's cells, coded apart from the others so that threads can share the work, and then dealt into rows.
#pragma once

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

class CodedColumn {
 public:
  /// Takes the bits of the next cell, until end_cell().
  [[nodiscard]] bits::BitWriter& out() { return out_; }
  void end_cell() { ends_.push_back(out_.bit_count()); }
  void reserve(std::size_t cells) { ends_.reserve(cells); }

  /// Appends the next cell that has not been dealt.
  void deal(bits::BitWriter& rows) {
    rows.append(out_, dealt_ == 0 ? 0 : ends_[dealt_ - 1], ends_[dealt_]);
    ++dealt_;
  }

 private:
  bits::BitWriter out_;
  std::vector<std::size_t> ends_;
  std::size_t dealt_ = 0;
};

}  // namespace kestrel::report_codec
