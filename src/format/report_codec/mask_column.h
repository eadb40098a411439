// One field's masks. They share an alphabet, and their bits air as they are.
#pragma once

#include "format/report_codec/coded_column.h"
#include "format/report_codec/number_code.h"

namespace kestrel::report_codec {

/// Writes the column's code to `code`, and its masks to `cells`. Throws FormatError if their alphabets
/// differ.
void write_mask_column(std::span<const std::string_view> masks, bits::BitWriter& code, CodedColumn& cells);

/// Every call may throw FormatError.
class MaskColumnReader {
 public:
  /// `memory` must outlive it.
  MaskColumnReader(bits::BitReader& in, std::pmr::memory_resource& memory);

  [[nodiscard]] std::string get(bits::BitReader& in) const;
  void skip(bits::BitReader& in) const { in.skip(8 * whole_bytes(in) + last_bits_); }

 private:
  [[nodiscard]] std::size_t whole_bytes(bits::BitReader& in) const;

  std::pmr::string heading_;
  unsigned last_bits_ = 0;  ///< What is aired of each mask's last byte.
  NumberDecoder lengths_;
};

}  // namespace kestrel::report_codec
